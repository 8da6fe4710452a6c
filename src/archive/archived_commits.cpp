#include "archive/archived_commits.h"

#include <algorithm>

#include "base/probe.h"
#include "base/task_group.h"
#include "changelog/staged_readers.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kMaxConcurrentReads = 16;

}  // namespace

// Downloads only the links that have commits of its database.
class ArchivedCommits::LogReader final : public changelog::Reader {
 public:
  LogReader(std::shared_ptr<ArchivedCommits> commits, DatabaseId database, LogPosition first,
            std::size_t link_index)
      : commits_(std::move(commits)), database_(database), first_(first), next_link_(link_index) {}

  Result<std::optional<changelog::Record>> read_next() override {
    const Chain& chain = commits_->chain_;
    while (true) {
      if (reader_ == nullptr) {
        TDB_ASSIGN(next_link_, commits_->find_link(database_, next_link_, chain.links.size()));
        if (next_link_ == chain.links.size()) {
          return std::nullopt;
        }
        link_end_ = chain.links[next_link_].through;
        reader_ =
            open_chain_reader(commits_->repository_, chain, commits_->get_link_start(next_link_++));
        is_link_read_ = false;
      }
      if (is_link_read_) {
        reader_ = nullptr;
        continue;
      }
      TDB_ASSIGN(const std::optional<changelog::Record> record, reader_->read_next());
      const changelog::RecordHeader& header = record.value().header;
      is_link_read_ = header.sequence == link_end_ && header.is_last_part();
      if (header.database == database_ && header.position >= first_) {
        return record;
      }
    }
  }

 private:
  const std::shared_ptr<ArchivedCommits> commits_;
  const DatabaseId database_;
  const LogPosition first_;
  std::size_t next_link_;
  Sequence link_end_{};
  bool is_link_read_ = false;
  std::unique_ptr<changelog::Reader> reader_;
};

ArchivedCommits::ArchivedCommits(Repository& repository, Chain chain)
    : repository_(repository),
      chain_(std::move(chain)),
      start_(chain_.get_readable_start()),
      first_link_(std::ranges::upper_bound(chain_.links, start_, {}, &Chain::Link::through) -
                  chain_.links.begin()),
      positions_(chain_.links.size()) {}

Sequence ArchivedCommits::get_link_start(std::size_t index) const {
  return std::max(start_, chain_.links[index].extent.after.sequence);
}

Result<FirstPositions> ArchivedCommits::read_positions(std::size_t index) {
  const auto& [extent, through] = chain_.links[index];
  if (!extent.is_packed() && extent.after.sequence >= start_ &&
      extent.through.sequence == through) {
    return read_first_positions(repository_, extent);
  }
  FirstPositions positions;
  const auto reader = open_chain_reader(repository_, chain_, get_link_start(index));
  while (true) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
    const changelog::RecordHeader& header = record.value().header;
    positions.try_emplace(header.database, header.position);
    if (header.sequence == through && header.is_last_part()) {
      return positions;
    }
  }
}

Result<std::size_t> ArchivedCommits::find_link(DatabaseId database, std::size_t begin,
                                               std::size_t end) {
  // The batches grow, since a database is either in nearly every link or in few.
  std::size_t batch_size = 1;
  for (std::size_t index = begin; index < end; ++index) {
    if (!positions_[index]) {
      std::vector<Result<void>> results(std::min(batch_size, end - index));
      const auto load_positions = [&](std::size_t link) -> Result<void> {
        if (!positions_[link]) {
          TDB_ASSIGN(positions_[link], read_positions(link));
        }
        return {};
      };
      run_in_parallel(
          repository_.get_runtime(), results.size(), results.size(),
          [&](std::size_t offset) { results[offset] = load_positions(index + offset); },
          Placement::kBulkLoop);
      TDB_TRY(results.front());
      batch_size = std::min(2 * batch_size, kMaxConcurrentReads);
    }
    if (positions_[index]->contains(database)) {
      return index;
    }
  }
  return end;
}

Result<std::optional<LogPosition>> ArchivedCommits::find_oldest_position(DatabaseId database) {
  TDB_ASSIGN(const std::size_t index, find_link(database, first_link_, positions_.size()));
  if (index == positions_.size()) {
    return std::nullopt;
  }
  return positions_[index]->at(database);
}

Result<std::unique_ptr<changelog::Reader>> ArchivedCommits::open_log(DatabaseId database,
                                                                     LogPosition first) {
  // Bisects for the last link whose first position is not above `first`.
  std::size_t lower = first_link_;
  for (std::size_t upper = positions_.size(); lower + 1 < upper;) {
    const std::size_t middle = (lower + upper) / 2;
    TDB_ASSIGN(const std::size_t index, find_link(database, middle, upper));
    if (index < upper && positions_[index]->at(database) <= first) {
      lower = index;
    } else {
      upper = middle;
    }
  }
  return changelog::expand_staged_commits(
      std::make_unique<LogReader>(shared_from_this(), database, first, lower), *this);
}

Result<std::shared_ptr<const std::string>> ArchivedCommits::read_fragment(
    changelog::StagingId staging, std::uint64_t offset) const {
  FragmentCursor& cursor = fragment_cursor_;
  if (cursor.reader == nullptr || cursor.staging != staging || cursor.offset > offset) {
    TDB_PROBE("archive.fragments_read");
    cursor = {staging, 0, open_chain_reader(repository_, chain_, Sequence{to_number(staging) - 1})};
  }
  while (true) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, cursor.reader->read_next());
    if (!record) {
      return make_error(ErrorCode::kCorruption,
                        "the archive lacks a fragment: staging_id={} offset={}", to_number(staging),
                        offset);
    }
    if (!record->header.is_fragment()) {
      continue;
    }
    if (const changelog::FragmentHeader header = changelog::get_fragment_header(record->bytes);
        header.staging == staging && header.offset == offset &&
        record->bytes.size() == changelog::kFragmentStubBytes + header.payload_bytes) {
      cursor.offset = offset + record->bytes.size();
      return std::make_shared<const std::string>(record->bytes);
    }
  }
}

}  // namespace tenantdb::archive
