#include "txn/store/retained_log_check.h"

#include <absl/container/flat_hash_set.h>

#include "base/coding.h"
#include "base/task.h"
#include "txn/store/account_state.h"
#include "txn/store/scratch_engine.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;

// Stands for an image in the scratch engine. An absent key has the empty digest.
std::string compute_digest(std::optional<std::string_view> image) {
  std::string digest;
  if (image) {
    append_fixed(digest, changelog::hash_entry({}, {}, *image));
  }
  return digest;
}

// Replays a change log whose initial state is unknown. A key's first before image and the first
// record's checksum are taken as given; every later one must follow from the records before it.
class RetainedLogCheck {
 public:
  RetainedLogCheck(ScratchEngine& digests, const DatabaseStatus& database)
      : digests_(digests), database_(database) {}

  Result<void> apply_record(const changelog::Record& record) {
    position_ = record.header.position;
    TDB_TRY(check_record(record));
    return digests_.commit_writes([&](engine::Writer& writer) {
      DigestWriter digest_writer(writer);
      write_to_engine(record, digest_writer).value();
    });
  }

  // Every key that the records wrote must have their last after image in `data`.
  Result<void> compare_with(const engine::Snapshot& data) {
    if (position_ != database_.position || checksum_ != database_.checksum) {
      return make_mismatch_error("the last record differs from the database's checksum");
    }
    const std::unique_ptr<engine::Cursor> cursor = digests_.get_snapshot().open_cursor({});
    while (true) {
      TDB_ASSIGN(const bool has_key, cursor->next());
      if (!has_key) {
        return {};
      }
      TDB_ASSIGN(const engine::Snapshot::Lookup stored, data.get(cursor->key(), value_buffer_));
      if (compute_digest(stored.value) != cursor->value()) {
        return make_mismatch_error("a key's last after image differs from the data");
      }
    }
  }

 private:
  class DigestWriter final : public engine::Writer {
   public:
    explicit DigestWriter(engine::Writer& output) : output_(output) {}

    void write(std::string_view key, std::optional<std::string_view> value) override {
      output_.write(key, compute_digest(value));
    }
    void erase_range(engine::KeyRange range) override { output_.erase_range(range); }

   private:
    engine::Writer& output_;
  };

  Result<void> check_record(const changelog::Record& record) {
    const engine::Snapshot snapshot = digests_.get_snapshot();
    TDB_TRY(record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
      if (mutation.is_drop()) {
        checksum_.reset();  // The record does not hold the checksum of what it drops.
      }
      return mutation.kind == Mutation::Kind::kWrite ? check_write(snapshot, mutation)
                                                     : Result<void>();
    }));
    if (checksum_ && checksum_ != record.header.checksum) {
      return make_mismatch_error("a record's checksum does not follow from its changes");
    }
    checksum_ = record.header.checksum;
    return {};
  }

  Result<void> check_write(const engine::Snapshot& snapshot, const Mutation& write) {
    key_.clear();
    append_engine_key(key_, {database_.id, write.space}, write.key);
    TDB_ASSIGN(const engine::Snapshot::Lookup digest, snapshot.get(key_, value_buffer_));
    if (digest.value && digest.value != compute_digest(write.before)) {
      return make_mismatch_error("a before image differs from the key's previous after image");
    }
    if (checksum_ && write.before) {
      *checksum_ -= changelog::hash_entry(write.space, write.key, *write.before);
    }
    if (checksum_ && write.after) {
      *checksum_ += changelog::hash_entry(write.space, write.key, *write.after);
    }
    return {};
  }

  Error make_mismatch_error(std::string_view reason) const {
    return make_error(ErrorCode::kCorruption, "{}: database_id={} position={}", reason,
                      to_number(database_.id), to_number(position_));
  }

  ScratchEngine& digests_;
  const DatabaseStatus& database_;
  LogPosition position_{};
  std::optional<Checksum> checksum_;  // The database's, after the last record.
  std::string key_;
  std::string value_buffer_;
};

}  // namespace

Result<void> check_retained_log(StoreContext& context, changelog::Reader& reader,
                                const engine::Snapshot& data, const DatabaseStatus& database,
                                changelog::RecordVisitor on_record) {
  const ScratchSpace::Path directory = context.scratch.allocate_path();
  TDB_ASSIGN(auto engine, engine::Engine::open(context.engine_environment, *directory));
  ScratchEngine digests(context, directory, std::move(engine));
  RetainedLogCheck check(digests, database);
  while (true) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader.read_next());
    if (!record || record->header.position > database.position) {
      return check.compare_with(data);
    }
    TDB_TRY(check.apply_record(*record));
    TDB_TRY(on_record(*record));
  }
}

}  // namespace tenantdb::txn
