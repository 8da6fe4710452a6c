#pragma once

#include "archive/segments.h"
#include "changelog/fragment.h"

namespace tenantdb::archive {

// Reads the last gapless part of a chain as change logs. Used by one task at a time.
class ArchivedCommits final : public changelog::FragmentSource,
                              public std::enable_shared_from_this<ArchivedCommits> {
 public:
  ArchivedCommits(Repository& repository, Chain chain);

  const Chain& get_chain() const { return chain_; }
  // The commits after this one are readable.
  Sequence get_start() const { return start_; }

  // nullopt if no readable commit wrote `database`.
  Result<std::optional<LogPosition>> find_oldest_position(DatabaseId database);
  // As Account::open_log(), up to the chain's end. Requires: `first` is not below that position.
  Result<std::unique_ptr<changelog::Reader>> open_log(DatabaseId database, LogPosition first);

  // Takes constant time for the fragment after the last one that it returned.
  Result<std::shared_ptr<const std::string>> read_fragment(changelog::StagingId staging,
                                                           std::uint64_t offset) const override;

 private:
  class LogReader;

  struct FragmentCursor {
    changelog::StagingId staging{};
    std::uint64_t offset = 0;
    std::unique_ptr<changelog::Reader> reader;
  };

  Sequence get_link_start(std::size_t index) const;
  Result<FirstPositions> read_positions(std::size_t index);
  // The first link in [`begin`, `end`) that has a commit of `database`, or `end`.
  Result<std::size_t> find_link(DatabaseId database, std::size_t begin, std::size_t end);

  Repository& repository_;
  const Chain chain_;
  const Sequence start_;
  const std::size_t first_link_;
  std::vector<std::optional<FirstPositions>> positions_;  // By link, once they have been read.
  mutable FragmentCursor fragment_cursor_;
};

}  // namespace tenantdb::archive
