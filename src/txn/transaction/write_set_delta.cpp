#include "txn/transaction/write_set_delta.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

// Neither side yields within a piece.
constexpr std::uint64_t kRunPieceBytes = std::uint64_t{256} << 10;
constexpr std::size_t kMemtablePieceBytes = std::size_t{16} << 10;

}  // namespace

WriteSetDelta::WriteSetDelta(WriteSet::View view, WriteSet::Mark unchanged_mark, Position& position)
    : view_(std::move(view)) {
  const std::span<const WriteSet::Run> runs = view_.get_runs();
  WriteSet::Mark common_mark = std::min(position.mark, unchanged_mark);
  while (run_index_ < std::min(position.run_count, runs.size()) &&
         runs[run_index_].begin < common_mark) {
    ++run_index_;
  }
  WriteSet::Mark memtable_mark = common_mark;
  if (run_index_ < runs.size()) {
    // A new run replaces the memtable that it was made from.
    common_mark = runs[run_index_].begin;
    memtable_mark = runs.back().end;
  }
  TDB_CHECK(common_mark <= position.mark && memtable_mark <= view_.end,
            "a rollback was not reported: common_mark={} exported_mark={} end_mark={}", common_mark,
            position.mark, view_.end);
  if (common_mark < position.mark) {
    rollback_mark_ = common_mark;
  }
  for (const WriteSet::Run& run : runs.subspan(run_index_)) {
    byte_count_ += run.contents->get_file_bytes();
  }
  if (memtable_mark < view_.end) {
    byte_count_ += view_.end - memtable_mark;
    view_.memtable->visit_writes(memtable_mark, view_.end,
                                 [this](const auto& version) { writes_.push_back(&version); });
  }
  position = {view_.end, runs.size()};
}

Result<void> WriteSetDelta::export_piece(transfer::Update& output) {
  if (rollback_mark_) {
    output.set_rollback_mark(*std::exchange(rollback_mark_, std::nullopt));
  }
  if (run_index_ < view_.get_runs().size()) {
    return export_run_piece(output);
  }
  for (; write_index_ < writes_.size() && output.writes().size() < kMemtablePieceBytes;
       ++write_index_) {
    const std::string_view key = writes_[write_index_]->get_node().get_key();
    const std::string_view images = *writes_[write_index_]->get_value();
    append_length_prefixed(*output.mutable_writes(), key);
    append_length_prefixed(*output.mutable_writes(), images);
    byte_count_ -= key.size() + images.size();
  }
  return {};
}

Result<void> WriteSetDelta::export_run_piece(transfer::Update& output) {
  const WriteSet::Run& run = view_.get_runs()[run_index_];
  std::string& bytes = *output.mutable_run_bytes();
  bytes.resize(std::min(kRunPieceBytes, run.contents->get_file_bytes() - run_offset_));
  TDB_TRY(run.contents->read_bytes(run_offset_, bytes));
  run_offset_ += bytes.size();
  byte_count_ -= bytes.size();
  if (run_offset_ == run.contents->get_file_bytes()) {
    TDB_PROBE("txn.run_exported");
    output.mutable_run()->set_end_mark(run.end);
    run.contents->export_index(*output.mutable_run());
    ++run_index_;
    run_offset_ = 0;
  }
  return {};
}

}  // namespace tenantdb::txn
