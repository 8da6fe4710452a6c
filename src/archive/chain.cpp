#include "archive/chain.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::archive {
namespace {

Result<bool> contains_head(Repository& repository, const Extent& extent, Head head,
                           std::optional<Timeline> timeline) {
  if (extent.through.sequence == head.sequence) {
    return extent.through == head;
  }
  if (extent.origin.timeline == timeline) {
    return true;
  }
  const Result<std::string> records =
      repository.read_block(extent.key, extent.block, extent.get_label());
  if (is_object_lost(records)) {
    return make_lost_range_error({extent.after.sequence, extent.through.sequence}, records.error());
  }
  TDB_TRY(records);
  for (std::string_view rest = *records; !rest.empty();) {
    TDB_ASSIGN(const changelog::Record record, changelog::parse_record(rest));
    if (record.header.sequence == head.sequence && record.header.hash == head.hash) {
      return true;
    }
    yield_if_due();
  }
  return false;
}

class ChainBuilder {
 public:
  ChainBuilder(Repository& repository, const AccountListing& listing, Head end,
               std::optional<Timeline> timeline)
      : repository_(repository), listing_(listing), chain_{end}, head_(end), timeline_(timeline) {
    for (const Extent& extent : listing.extents) {
      earlier_.push_back(&extent);
    }
    std::ranges::stable_sort(earlier_, {},
                             [](const Extent* extent) { return extent->through.sequence; });
    if (timeline) {
      enter_timeline(*timeline);
      chain_.end_timeline = *timeline;
    }
    chain_.login_changes = listing.login_changes;
  }

  Result<Chain> build_chain() {
    while (head_.sequence > chain_.floor) {
      TDB_ASSIGN(const Extent* extent, find_containing_extent());
      if (extent == nullptr) {
        skip_gap();
        continue;
      }
      enter_timeline(extent->origin.timeline);
      chain_.links.push_back({*extent, head_.sequence});
      head_ = extent->after;
    }
    std::ranges::reverse(chain_.links);
    std::ranges::reverse(chain_.gaps);
    for (const Snapshot& snapshot : listing_.snapshots) {
      const auto end = timeline_ends_.find(snapshot.origin.timeline);
      if (snapshot.head == chain_.end ||
          (end != timeline_ends_.end() && snapshot.head.sequence <= end->second &&
           snapshot.head.sequence >= chain_.floor)) {
        chain_.snapshots.push_back(snapshot);
      }
    }
    std::ranges::stable_sort(chain_.snapshots, {}, [](const Snapshot& snapshot) {
      return std::tuple(snapshot.head.sequence, snapshot.origin.epoch, snapshot.upload_time);
    });
    return std::move(chain_);
  }

 private:
  void enter_timeline(Timeline timeline) {
    timeline_ = timeline;
    if (timeline_ends_.emplace(timeline, head_.sequence).second) {
      chain_.floor = std::max(chain_.floor, std::min(listing_.get_floor(timeline), head_.sequence));
    }
  }

  // Prefers the highest timeline, and then the extent that reaches back furthest.
  Result<const Extent*> find_containing_extent() {
    for (; !earlier_.empty() && earlier_.back()->through.sequence >= head_.sequence;
         earlier_.pop_back()) {
      candidates_.push_back(earlier_.back());
    }
    std::erase_if(candidates_, [this](const Extent* extent) {
      return extent->after.sequence >= head_.sequence;
    });
    std::ranges::stable_sort(candidates_, [](const Extent* left, const Extent* right) {
      return std::pair(right->origin.timeline, left->after.sequence) <
             std::pair(left->origin.timeline, right->after.sequence);
    });
    for (const Extent* extent : candidates_) {
      TDB_ASSIGN(const bool is_match, contains_head(repository_, *extent, head_, timeline_));
      if (is_match) {
        return extent;
      }
      TDB_PROBE("archive.abandoned_extent_skipped");
    }
    return nullptr;
  }

  // No hash links the two sides of a gap, so only the same timeline continues before it.
  void skip_gap() {
    Head previous{chain_.floor};
    for (const Extent* extent : earlier_) {
      if (extent->origin.timeline == timeline_ && extent->through.sequence > previous.sequence) {
        previous = extent->through;
      }
    }
    chain_.gaps.push_back({previous.sequence, head_.sequence});
    head_ = previous;
  }

  Repository& repository_;
  const AccountListing& listing_;
  Chain chain_;
  Head head_;  // The links so far begin after it.
  std::optional<Timeline> timeline_;
  std::map<Timeline, Sequence> timeline_ends_;  // The last commit that the chain shares with each.
  std::vector<const Extent*> earlier_;          // These end before `head_`; ascending by their end.
  std::vector<const Extent*> candidates_;
};

class ChainReader final : public changelog::Reader {
 public:
  ChainReader(Repository& repository, const Chain& chain, Sequence after)
      : repository_(repository), chain_(chain), sequence_(after), link_end_(after) {}

  Sequence get_sequence() const { return sequence_; }

  Result<std::optional<changelog::Record>> read_next() override {
    while (sequence_ < chain_.end.sequence) {
      if (sequence_ == link_end_) {
        TDB_TRY(read_link());
      }
      yield_if_due();
      std::string_view rest = unread_;
      TDB_ASSIGN(const changelog::Record record, changelog::parse_record(rest));
      const changelog::RecordHeader& header = record.header;
      if (header.sequence <= sequence_) {
        unread_ = rest;
        continue;
      }
      const bool is_end = header.is_last_part() && header.sequence == chain_.end.sequence;
      if (header.previous_hash != hash_.value_or(header.previous_hash) ||
          (is_end && header.hash != chain_.end.hash)) {
        return make_error(ErrorCode::kCorruption,
                          "an archived commit belongs to another history: sequence={}",
                          to_number(header.sequence));
      }
      unread_ = rest;
      hash_ = header.hash;
      if (header.is_last_part()) {
        sequence_ = header.sequence;
      }
      return record;
    }
    return std::nullopt;
  }

 private:
  Result<void> read_link() {
    const auto link = std::ranges::upper_bound(chain_.links, sequence_, {}, &Chain::Link::through);
    const Sequence start =
        link == chain_.links.end() ? chain_.end.sequence : link->extent.after.sequence;
    if (start > sequence_) {
      return make_error(ErrorCode::kCorruption, "the archive lacks {}",
                        describe_range({sequence_, start}));
    }
    const Extent& extent = link->extent;
    Result<std::string> records =
        repository_.read_block(extent.key, extent.block, extent.get_label());
    if (is_object_lost(records)) {
      return make_lost_range_error({sequence_, link->through}, records.error());
    }
    TDB_ASSIGN(records_, std::move(records));
    unread_ = records_;
    link_end_ = link->through;
    return {};
  }

  Repository& repository_;
  const Chain& chain_;
  Sequence sequence_;  // The last commit that has been returned completely.
  Sequence link_end_;
  std::optional<std::uint64_t> hash_;
  std::string records_;
  std::string_view unread_;
};

class ChainStream final : public txn::CommitStream {
 public:
  ChainStream(Repository& repository, const Chain& chain, Sequence after, LostCommits lost_commits)
      : reader_(repository, chain, after), lost_commits_(lost_commits) {}

  Result<std::size_t> read_records(std::string& output, std::size_t max_bytes) override {
    const std::size_t old_size = output.size();
    while (output.size() - old_size < max_bytes) {
      const Result<std::optional<changelog::Record>> record = reader_.read_next();
      if (output.size() == old_size &&
          (lost_commits_ == LostCommits::kFail || !is_object_lost(record))) {
        TDB_TRY(record);  // After some records, the next call repeats the error.
      }
      if (!record.ok() || !*record) {
        break;
      }
      output.append((*record)->bytes);
    }
    return output.size() - old_size;
  }

  Sequence get_sequence() const override { return reader_.get_sequence(); }

 private:
  ChainReader reader_;
  const LostCommits lost_commits_;
};

}  // namespace

Sequence Chain::get_readable_start() const {
  const Sequence contiguous_start = get_contiguous_start();
  Sequence start = contiguous_start;
  for (const auto& [extent, through] : links) {
    if (extent.oldest_staging != Sequence{0} && extent.oldest_staging <= contiguous_start) {
      start = std::max(start, through);
    }
  }
  return start;
}

bool Chain::is_restorable() const {
  const Sequence base = snapshots.empty() ? Sequence{0} : snapshots.back().head.sequence;
  return base >= get_contiguous_start();
}

Result<Chain> find_chain(Repository& repository, const AccountListing& listing, Head end,
                         std::optional<Timeline> timeline) {
  return ChainBuilder(repository, listing, end, timeline).build_chain();
}

std::unique_ptr<changelog::Reader> open_chain_reader(Repository& repository, const Chain& chain,
                                                     Sequence after) {
  return std::make_unique<ChainReader>(repository, chain, after);
}

std::unique_ptr<txn::CommitStream> open_chain_stream(Repository& repository, const Chain& chain,
                                                     Sequence after, LostCommits lost_commits) {
  return std::make_unique<ChainStream>(repository, chain, after, lost_commits);
}

std::string describe_range(SequenceRange range) {
  return fmt::format("sequences {} to {}", to_number(range.after) + 1, to_number(range.through));
}

Error make_lost_range_error(SequenceRange range, const Error& cause) {
  return make_error(ErrorCode::kCorruption, "the archive lacks {}: {}", describe_range(range),
                    cause.message);
}

}  // namespace tenantdb::archive
