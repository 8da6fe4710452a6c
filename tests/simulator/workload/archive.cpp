#include "simulator/workload/archive.h"

#include <algorithm>

namespace tenantdb::simulator {
namespace {

using changelog::Mutation;
using changelog::Record;

Value to_value(std::optional<std::string_view> bytes) {
  return bytes ? Value(*bytes) : Value();
}

// The copy may then be a rejected disk image, whose last, unacknowledged commit the real disk
// lacks.
bool needs_recovery(Server& server, const SimulatedAccount& account) {
  const auto status = server.node->get_copy_status(account.name);
  return status.ok() && status->record.needs_recovery;
}

// Without `appends_commits`, it only detects corruption.
Result<void> read_new_commits(txn::Account& copy, std::vector<LoggedCommit>& archive,
                              bool appends_commits) {
  TDB_ASSIGN(const auto stream,
             copy.open_stream(Sequence{archive.size()}, txn::StreamEnd::kApplied));
  LoggedCommit commit;
  for (std::size_t byte_count = 1; byte_count > 0;) {
    std::string records;
    TDB_ASSIGN(byte_count, stream->read_records(records, 1 << 20));
    for (std::string_view rest = records; !rest.empty();) {
      TDB_ASSIGN(const Record record, changelog::parse_record(rest));
      commit.is_fragment = record.header.is_fragment();
      if (!commit.is_fragment) {
        TDB_TRY(copy.visit_expanded(record,
                                    [&](const Record& part) { return add_record(part, commit); }));
      }
      if (record.header.is_last_part()) {
        // The reader of another copy may have been faster.
        if (appends_commits && to_number(record.header.sequence) > archive.size()) {
          archive.push_back(std::move(commit));
        }
        commit = {};
      }
    }
  }
  return {};
}

}  // namespace

Result<void> add_record(const Record& record, LoggedCommit& commit) {
  const changelog::RecordHeader& header = record.header;
  commit.id = header.transaction_id;
  commit.epoch = header.epoch;
  commit.positions[header.database] = header.position;
  commit.record_hashes.insert(header.hash);
  return record.visit_mutations([&](const Mutation& mutation) {
    std::string key;
    txn::append_engine_key(key, {header.database, mutation.space}, mutation.key);
    if (mutation.kind == Mutation::Kind::kWrite) {
      commit.changes.writes[key] = {to_value(mutation.before), to_value(mutation.after)};
    } else if (mutation.kind == Mutation::Kind::kReceipt) {
      constexpr std::uint64_t kAbortFlags = 8 | 16;  // See docs/storage.md.
      const std::uint64_t flags = ByteReader(mutation.annotation).read_varint();
      commit.has_abort_receipt = flags != 0 && (flags & ~kAbortFlags) == 0;
    } else if (mutation.kind == Mutation::Kind::kDropSpace) {
      commit.changes.dropped_prefixes.insert(key);
    } else if (mutation.kind == Mutation::Kind::kDropDatabase) {
      commit.changes.dropped_prefixes.insert(key.substr(0, sizeof(DatabaseId)));
    } else if (mutation.kind == Mutation::Kind::kAnnotation) {
      commit.changes.annotations[header.database] = mutation.annotation;
    }
    return Result<void>();
  });
}

void update_archives(World& world, Server& server) {
  decltype(server.pins) pins;
  for (const auto& copy : server.store->list_copies()) {
    const auto account =
        std::ranges::find(world.accounts, copy->get_key().account, &SimulatedAccount::id);
    if (account != world.accounts.end() &&
        (world.scenario.has_archive_pins || needs_recovery(server, *account))) {
      pins.emplace_back(copy, copy->pin_history(Sequence{account->archive.size()}));
    }
  }
  server.pins.swap(pins);  // The previous pins last until the reads have ended.
  for (SimulatedAccount& account : world.accounts) {
    for (const auto& copy : server.store->list_copies()) {
      if (copy->get_key().account == account.id &&
          to_number(copy->get_progress().applied) > account.archive.size()) {
        const Result<void> status =
            read_new_commits(*copy, account.archive, !needs_recovery(server, account));
        TDB_CHECK(!status.has_error(ErrorCode::kCorruption) || copy->get_quarantine_reason(), "{}",
                  status.error().message);
      }
    }
  }
}

Archiver::Archiver(World& world) : tasks_(world.root) {
  tasks_.spawn("archiver", [this, &world] {
    for (; world.scenario.has_retention && !is_stopped_; world.root.sleep_for(10ms)) {
      for (Machine& machine : world.machines) {
        if (machine.is_ready() && busy_machines_.insert(machine.get_name()).second) {
          tasks_.spawn("archive", [this, &world, &machine] {
            machine.call("archive", std::bind_front(update_archives, std::ref(world)));
            busy_machines_.erase(machine.get_name());
          });
        }
      }
    }
  });
}

}  // namespace tenantdb::simulator
