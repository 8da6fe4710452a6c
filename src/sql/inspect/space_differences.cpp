#include "sql/inspect/space_differences.h"

#include "sql/inspect/catch_errors.h"

namespace tenantdb::sql {
namespace {

using changelog::Mutation;

constexpr std::size_t kMaxCandidateBytes = std::size_t{64} << 20;
constexpr std::size_t kReadBytes = std::size_t{256} << 10;

// Returns the key within its space, or nullopt at the end or if `cursor` is null.
std::optional<std::string_view> read_next_key(engine::Cursor* cursor) {
  if (cursor == nullptr || !get_or_throw(cursor->next())) {
    return std::nullopt;
  }
  return cursor->key().substr(txn::kSpacePrefixBytes);
}

std::optional<std::string_view> read_value(const engine::Snapshot& snapshot, txn::Space space,
                                           std::string_view key, std::string& buffer) {
  std::string engine_key;
  txn::append_engine_key(engine_key, space, key);
  return get_or_throw(snapshot.get(engine_key, buffer)).value;
}

}  // namespace

std::unique_ptr<engine::Cursor> open_space_cursor(const engine::Snapshot& snapshot,
                                                  txn::Space space, std::string_view prefix) {
  std::string lower;
  txn::append_engine_key(lower, space, prefix);
  return snapshot.open_cursor({lower, engine::get_prefix_end(lower)});
}

void visit_key_pairs(engine::Cursor& live, engine::Cursor* source, DifferenceVisitor visitor) {
  std::optional<std::string_view> source_key = read_next_key(source);
  std::optional<std::string_view> live_key = read_next_key(&live);
  while (source_key || live_key) {
    const std::string_view key =
        !source_key || (live_key && *live_key < *source_key) ? *live_key : *source_key;
    const KeyDifference pair{key, live_key == key ? std::optional(live.value()) : std::nullopt,
                             source_key == key ? std::optional(source->value()) : std::nullopt};
    visitor(pair);
    live_key = pair.live ? read_next_key(&live) : live_key;
    source_key = pair.source ? read_next_key(source) : source_key;
  }
}

void SpaceDifferences::compare_spaces(txn::Space source_space, const engine::Snapshot& live,
                                      txn::Space live_space,
                                      absl::FunctionRef<void()> check_cancelled) {
  candidates_[live_space] = {source_space};
  visit_key_pairs(*open_space_cursor(live, live_space),
                  open_space_cursor(source_, source_space).get(), [&](const KeyDifference& pair) {
                    check_cancelled();
                    if (pair.live != pair.source) {
                      add_key(live_space, pair.key);
                    }
                  });
}

void SpaceDifferences::add_key(txn::Space live_space, std::string_view key) {
  const auto entry = candidates_.find(live_space);
  if (entry == candidates_.end() || !entry->second.keys.emplace(key).second) {
    return;
  }
  const std::size_t byte_count = key.size() + sizeof(std::string);
  entry->second.byte_count += byte_count;
  byte_count_ += byte_count;
  if (byte_count_ > kMaxCandidateBytes) {
    const auto largest = std::ranges::max_element(
        candidates_, {}, [](const auto& other) { return other.second.byte_count; });
    byte_count_ -= largest->second.byte_count;
    candidates_.erase(largest);
  }
}

void SpaceDifferences::follow_commits() {
  // A damaged change log must not prevent a restore from a snapshot.
  if (!candidates_.empty() && !read_commits().ok()) {
    candidates_.clear();
  }
}

Result<void> SpaceDifferences::read_commits() {
  const auto add_part = [this](const changelog::Record& part) {
    return part.visit_mutations([&](const Mutation& mutation) {
      const txn::Space space{part.header.database, mutation.space};
      if (mutation.kind == Mutation::Kind::kWrite) {
        add_key(space, mutation.key);
      } else if (mutation.is_drop()) {
        std::erase_if(candidates_, [&](const auto& entry) {
          return mutation.kind == Mutation::Kind::kDropSpace
                     ? entry.first == space
                     : entry.first.database == space.database;
        });
      }
      return Result<void>();
    });
  };
  const Sequence end = account_.get_progress().applied;
  TDB_ASSIGN(const auto stream, account_.open_stream(sequence_, txn::StreamEnd::kApplied));
  for (std::string records; stream->get_sequence() < end; records.clear()) {
    TDB_TRY(stream->read_records(records, kReadBytes));
    if (records.empty()) {
      return Error{ErrorCode::kCorruption, "the change logs end early"};
    }
    for (std::string_view rest = records; !rest.empty();) {
      if (const changelog::Record record = changelog::take_record(rest);
          !record.header.is_fragment()) {
        TDB_TRY(account_.visit_expanded(record, add_part));
      }
    }
  }
  sequence_ = stream->get_sequence();
  return {};
}

bool SpaceDifferences::visit_candidates(txn::Space source_space, const engine::Snapshot& live,
                                        txn::Space live_space, DifferenceVisitor visitor) const {
  const auto entry = candidates_.find(live_space);
  if (entry == candidates_.end() || entry->second.source_space != source_space) {
    return false;
  }
  std::string live_buffer;
  std::string source_buffer;
  for (const std::string& key : entry->second.keys) {
    visitor({key, read_value(live, live_space, key, live_buffer),
             read_value(source_, source_space, key, source_buffer)});
  }
  return true;
}

}  // namespace tenantdb::sql
