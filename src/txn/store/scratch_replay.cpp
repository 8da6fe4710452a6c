#include "txn/store/scratch_replay.h"

#include <absl/strings/escaping.h>

#include "base/task.h"
#include "txn/store/account_state.h"
#include "txn/store/account_storage.h"
#include "txn/store/retained_log_check.h"
#include "txn/store/scratch_engine.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;

constexpr std::size_t kCopyBufferBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxPrintedKeyBytes = 64;
// Precedes a key to mark it as undone. No database with keys has this identifier.
constexpr std::string_view kUndoneKeyPrefix = "\xff\xff\xff\xff";

Result<void> copy_file(FileSystem& file_system, const std::string& source_path,
                       const std::string& target_path) {
  TDB_ASSIGN(auto source, file_system.open_file(source_path, {}));
  TDB_ASSIGN(auto target, file_system.open_file(target_path, {.mode = OpenMode::kTruncate}));
  std::string buffer(kCopyBufferBytes, '\0');
  for (std::uint64_t offset = 0;; offset += buffer.size()) {
    TDB_ASSIGN(const std::size_t byte_count, source->read_at(offset, buffer));
    TDB_TRY(target->write_at(offset, {buffer.data(), byte_count}));
    if (byte_count < buffer.size()) {
      return {};
    }
  }
}

// SST files never change, so they are linked where the file system allows it.
Result<void> clone_engine_files(FileSystem& file_system, const std::string& source_directory,
                                const std::string& target_directory) {
  TDB_ASSIGN(const auto names, file_system.list_directory(source_directory));
  TDB_TRY(file_system.create_directory(target_directory));
  for (const std::string& name : names) {
    const std::string source_path = source_directory + "/" + name;
    const std::string target_path = target_directory + "/" + name;
    if (!name.ends_with(".sst") || !file_system.link_file(source_path, target_path).ok()) {
      TDB_TRY(copy_file(file_system, source_path, target_path));
    }
  }
  return {};
}

// Each record is a commit of the scratch engine, so that a large commit needs no special case.
class ScratchReplay final : public Replay {
 public:
  ScratchReplay(StoreContext& context, RecordExpander& source, ScratchSpace::Path directory,
                std::unique_ptr<engine::Engine> engine, AccountState state)
      : context_(context),
        source_(source),
        engine_(context, std::move(directory), std::move(engine)),
        state_(std::move(state)) {}

  AccountContents get_contents() override { return state_.get_contents(); }
  engine::Snapshot get_snapshot() override { return engine_.get_snapshot(); }

  Result<void> apply_records(std::string_view records) override {
    while (!records.empty()) {
      TDB_ASSIGN(const changelog::Record record, changelog::parse_record(records));
      TDB_TRY(
          source_.visit_expanded(record, [this](const auto& part) { return apply_part(part); }));
      TDB_TRY(state_.apply_record(record));
    }
    return {};
  }

  Result<void> check_earlier_log(DatabaseId database, changelog::Reader& reader,
                                 RecordVisitor on_record) override {
    const DatabaseState& state = state_.get_database(database);
    return check_retained_log(
        context_, reader, get_snapshot(),
        {.id = database, .position = state.position, .checksum = state.checksum}, on_record);
  }

  Result<AccountContents> verify_contents() override {
    TDB_TRY(engine_.verify_files());
    TDB_TRY(state_.check_against(engine_.get_snapshot()));
    return get_contents();
  }

  Result<void> undo_records(std::string_view records) override {
    while (!records.empty()) {
      TDB_ASSIGN(const changelog::Record record, changelog::parse_record(records));
      TDB_TRY(source_.visit_expanded(record, [this](const auto& part) { return undo_part(part); }));
    }
    return {};
  }

  std::uint64_t get_counter(Space space) override { return state_.get_space(space).counter; }

 private:
  Result<void> undo_part(const changelog::Record& part) {
    const engine::Snapshot snapshot = engine_.get_snapshot();
    std::vector<std::pair<std::string, std::optional<std::string_view>>> first_images;
    TDB_TRY(part.visit_mutations([&](const Mutation& mutation) -> Result<void> {
      if (mutation.kind == Mutation::Kind::kWrite) {
        key_ = kUndoneKeyPrefix;
        append_engine_key(key_, {part.header.database, mutation.space}, mutation.key);
        TDB_ASSIGN(const engine::Snapshot::Lookup marker, snapshot.get(key_, value_buffer_));
        if (!marker.value) {
          first_images.emplace_back(key_, mutation.before);
        }
      }
      return {};
    }));
    return engine_.commit_writes([&](engine::Writer& writer) {
      for (const auto& [marker_key, image] : first_images) {
        writer.write(std::string_view(marker_key).substr(kUndoneKeyPrefix.size()), image);
      }
      for (const auto& [marker_key, image] : first_images) {
        writer.write(marker_key, "");
      }
    });
  }

  Result<void> apply_part(const changelog::Record& part) {
    TDB_TRY(check_before_images(part));
    return engine_.commit_writes(
        [&](engine::Writer& writer) { write_to_engine(part, writer).value(); });
  }

  // An absent before image needs no lookup: an insert over an existing key leaves its space's key
  // count too high for good, which the scan before the space's drop, or the final one, detects.
  Result<void> check_before_images(const changelog::Record& record) {
    const engine::Snapshot snapshot = engine_.get_snapshot();
    return record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
      key_.clear();
      append_engine_key(key_, {record.header.database, mutation.space}, mutation.key);
      if (mutation.kind == Mutation::Kind::kDropSpace) {
        return state_.check_against(snapshot, key_);
      }
      if (mutation.kind == Mutation::Kind::kDropDatabase) {
        return state_.check_against(snapshot, key_.substr(0, sizeof(DatabaseId)));
      }
      if (mutation.kind != Mutation::Kind::kWrite || !mutation.before) {
        return {};
      }
      TDB_ASSIGN(const engine::Snapshot::Lookup lookup, snapshot.get(key_, value_buffer_));
      if (lookup.value == mutation.before) {
        return {};
      }
      const std::string key(mutation.key.substr(0, kMaxPrintedKeyBytes));
      return make_error(ErrorCode::kCorruption,
                        "a before image differs from the replayed data: database_id={} "
                        "position={} space_id={} key={}",
                        to_number(record.header.database), to_number(record.header.position),
                        to_number(mutation.space), absl::BytesToHexString(key));
    });
  }

  StoreContext& context_;
  RecordExpander& source_;
  ScratchEngine engine_;
  AccountState state_;
  std::string key_;
  std::string value_buffer_;
};

}  // namespace

Result<std::unique_ptr<Replay>> open_scratch_replay(StoreContext& context, RecordExpander& source,
                                                    const std::string& snapshot_directory) {
  ScratchSpace::Path directory = context.scratch.allocate_path();
  if (!snapshot_directory.empty()) {
    TDB_TRY(context.runtime.run_blocking([&] {
      return clone_engine_files(context.file_system,
                                fmt::format("{}/{}", snapshot_directory, kEngineDirectory),
                                *directory);
    }));
  }
  TDB_ASSIGN(auto engine, engine::Engine::open(context.engine_environment, *directory));
  std::string_view log_manifest;
  TDB_ASSIGN(AccountState state,
             AccountState::decode_metadata(engine->get_metadata(), log_manifest));
  return std::make_unique<ScratchReplay>(context, source, std::move(directory), std::move(engine),
                                         std::move(state));
}

}  // namespace tenantdb::txn
