#include "simulator/environment/disk.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::simulator {
namespace {

constexpr std::uint64_t kSectorBytes = 512;

void write_bytes(std::string& contents, std::uint64_t offset, std::string_view bytes) {
  contents.resize(std::max<std::uint64_t>(contents.size(), offset + bytes.size()));
  contents.replace(offset, bytes.size(), bytes);
}

void apply_change(const Inode::Change& change, std::string& contents) {
  change.bytes ? write_bytes(contents, change.offset, *change.bytes)
               : contents.resize(change.offset);
}

void set_entry(Inode::Entries& entries, const Disk::EntryChange& change) {
  if (change.target == nullptr) {
    entries.erase(change.name);
  } else {
    entries[change.name] = change.target;
  }
}

void collect_files(const Inode& directory, std::string_view suffix, std::vector<Inode*>& files) {
  for (const auto& [name, child] : directory.entries) {
    collect_files(*child, suffix, files);
    if (name.ends_with(suffix) && !child->durable_contents.empty()) {
      files.push_back(child.get());
    }
  }
}

}  // namespace

Disk::Disk(Scheduler& scheduler, const DiskOptions& options)
    : scheduler_(scheduler), options_(options), root_(std::make_shared<Inode>()) {
  root_->is_directory = true;
}

DiskSpace Disk::get_space() const {
  const std::uint64_t taken_bytes = std::min(options_.capacity_bytes, used_bytes_ + foreign_bytes_);
  return {options_.capacity_bytes, options_.capacity_bytes - taken_bytes};
}

void Disk::limit_free_bytes(std::optional<std::uint64_t> byte_count) {
  foreign_bytes_ = 0;
  const std::uint64_t free_bytes = get_space().available_bytes;
  foreign_bytes_ = free_bytes - std::min(free_bytes, byte_count.value_or(free_bytes));
}

bool Disk::flip_bit(std::string_view suffix) {
  std::vector<Inode*> files;
  collect_files(*root_, suffix, files);
  if (files.empty()) {
    return false;
  }
  Random& random = scheduler_.get_random();
  Inode& file = *random.pick(files);
  const std::size_t offset = random.draw_below(file.durable_contents.size()) / 2;
  file.contents[offset] = file.durable_contents[offset] ^=
      static_cast<char>(1 << random.draw_below(8));
  return true;
}

Result<void> Disk::begin_read(std::string_view path) {
  const bool is_broken = broken_files_ &&
                         path.find(broken_files_->first) != std::string_view::npos &&
                         path.ends_with(broken_files_->second);
  if (scheduler_.get_random().draw_chance(error_probability_) || is_broken) {
    TDB_PROBE("disk.io_error");
    log_info("injected EIO: path={}", path);
    return make_error(ErrorCode::kIoError, "Input/output error: path={}", path);
  }
  return {};
}

Result<void> Disk::begin_change(std::string_view path) {
  if (on_change) {
    on_change();
  }
  return begin_read(path);
}

Result<void> Disk::reserve_growth(const Inode& file, std::uint64_t size, std::string_view path) {
  if (size > file.contents.size() + get_space().available_bytes) {
    TDB_PROBE("disk.no_space");
    return make_error(ErrorCode::kNoSpace, "No space left on device: path={}", path);
  }
  used_bytes_ += size - file.contents.size();
  return {};
}

Result<void> Disk::write(Inode& file, std::uint64_t offset, std::string_view bytes,
                         std::string_view path) {
  Result<void> status = begin_change(path);
  if (!status.ok()) {
    bytes = bytes.substr(0, scheduler_.get_random().draw_below(bytes.size() + 1));
  }
  if (!bytes.empty()) {
    TDB_TRY(reserve_growth(file, std::max(file.contents.size(), offset + bytes.size()), path));
    write_bytes(file.contents, offset, bytes);
    scheduler_.add_to_fingerprint(XXH3_64bits(bytes.data(), bytes.size()));
    file.unsynced_changes.push_back({++last_change_number_, offset, std::string(bytes)});
  }
  return status;
}

Result<void> Disk::resize(Inode& file, std::uint64_t size, std::string_view path) {
  TDB_TRY(begin_change(path));
  TDB_TRY(reserve_growth(file, size, path));
  file.contents.resize(size);
  file.unsynced_changes.push_back({++last_change_number_, size, std::nullopt});
  return {};
}

void Disk::drop_stale_cache(Inode& file) {
  if (std::exchange(file.has_stale_cache, false)) {
    const std::size_t size = file.contents.size();
    file.contents = file.durable_contents;
    for (const Inode::Change& change : file.unsynced_changes) {
      apply_change(change, file.contents);
    }
    file.contents.resize(size);
  }
}

void Disk::wait_for_sync(std::string_view path) {
  const bool is_wal = path.find("/wal") != std::string_view::npos;
  scheduler_.get_current_process().sleep_for(
      (is_wal ? Duration::zero() : data_sync_delay_) +
      sync_time_factor_ *
          scheduler_.get_random().draw_duration(options_.min_sync_time, options_.max_sync_time));
}

Result<void> Disk::sync_file(Inode& file, bool may_suspend, std::string_view path) {
  const std::uint64_t last_number = last_change_number_;
  if (may_suspend) {
    wait_for_sync(path);
  }
  Result<void> status = begin_change(path);
  std::vector<Inode::Change>& changes = file.unsynced_changes;
  const auto end = std::ranges::upper_bound(changes, last_number, {}, &Inode::Change::number);
  if (status.ok()) {
    std::for_each(changes.begin(), end,
                  [&](const auto& change) { apply_change(change, file.durable_contents); });
  } else {
    // As Linux does, mark the pages clean although they were not written.
    apply_torn_changes({changes.begin(), end}, file.durable_contents);
    file.has_stale_cache = true;
  }
  changes.erase(changes.begin(), end);
  return status;
}

Result<void> Disk::sync_directory(Inode& directory, bool may_suspend, std::string_view path) {
  const std::uint64_t last_number = last_change_number_;
  if (may_suspend) {
    wait_for_sync(path);
  }
  TDB_TRY(begin_change(path));
  // A rename between directories also makes the other one's earlier changes durable.
  std::set<const Inode*> directories = {&directory};
  std::set<std::uint64_t> numbers;
  std::for_each(unsynced_operations_.rbegin(), unsynced_operations_.rend(), [&](auto& operation) {
    const auto is_synced = [&](auto& change) { return directories.contains(&*change.directory); };
    if (operation.number <= last_number && std::ranges::any_of(operation.changes, is_synced)) {
      numbers.insert(operation.number);
      directories.insert(
          {&*operation.changes.front().directory, &*operation.changes.back().directory});
    }
  });
  for (const DirectoryOperation& operation : unsynced_operations_) {
    for (const EntryChange& change : operation.changes) {
      if (numbers.contains(operation.number)) {
        set_entry(change.directory->durable_entries, change);
      }
    }
  }
  std::erase_if(unsynced_operations_,
                [&](auto& synced) { return numbers.contains(synced.number); });
  return {};
}

void Disk::change_entries(std::vector<EntryChange> changes) {
  for (const EntryChange& change : changes) {
    Inode::Entries& entries = change.directory->entries;
    if (change.target != nullptr) {
      ++change.target->link_count;
    }
    if (const auto replaced = entries.find(change.name); replaced != entries.end()) {
      --replaced->second->link_count;
      release_if_unused(*replaced->second);
    }
    set_entry(entries, change);
  }
  unsynced_operations_.push_back({++last_change_number_, std::move(changes)});
}

void Disk::release_if_unused(const Inode& inode) {
  if (inode.link_count == 0 && inode.open_count == 0) {
    used_bytes_ -= inode.contents.size();
  }
}

void Disk::open_file(const std::shared_ptr<Inode>& file) {
  ++file->open_count;
  open_files_.push_back(file);
}

void Disk::close_file(const std::shared_ptr<Inode>& file) {
  --file->open_count;
  release_if_unused(*file);
  open_files_.erase(std::ranges::find(open_files_, file));
}

void Disk::close_all_files() {
  while (!open_files_.empty()) {
    const std::shared_ptr<Inode> file = open_files_.back();
    file->is_locked = false;
    close_file(file);
  }
}

void Disk::apply_torn_changes(std::span<const Inode::Change> changes, std::string& contents) {
  Random& random = scheduler_.get_random();
  constexpr std::array kSurvivalProbabilities = {0.0, 0.0, 0.5, 0.9, 1.0};
  const double probability = changes.empty() ? 0 : random.pick(kSurvivalProbabilities);
  for (const Inode::Change& change : changes) {
    if (!change.bytes) {
      contents.resize(random.draw_chance(probability) ? change.offset : contents.size());
      continue;
    }
    const std::string_view bytes = *change.bytes;
    for (std::uint64_t start = 0, size = 0; start < bytes.size(); start += size) {
      size = kSectorBytes - (change.offset + start) % kSectorBytes;
      if (random.draw_chance(probability)) {
        write_bytes(contents, change.offset + start, bytes.substr(start, size));
      } else {
        TDB_PROBE("disk.sector_lost");
      }
    }
  }
}

std::shared_ptr<Inode> Disk::copy_after_power_loss(
    const Inode& inode, const std::vector<EntryChange>& surviving_changes, InodeCopies& copies,
    std::uint64_t& byte_count) {
  std::shared_ptr<Inode>& copy = copies[&inode];
  if (copy == nullptr) {
    copy = std::make_shared<Inode>();
    copy->is_directory = inode.is_directory;
    copy->contents = inode.durable_contents;
    apply_torn_changes(inode.unsynced_changes, copy->contents);
    copy->durable_contents = copy->contents;
    byte_count += copy->contents.size();

    Inode::Entries entries = inode.durable_entries;
    for (const EntryChange& change : surviving_changes) {
      if (change.directory.get() == &inode) {
        set_entry(entries, change);
      }
    }
    for (auto& [name, child] : entries) {
      child = copy_after_power_loss(*child, surviving_changes, copies, byte_count);
    }
    copy->entries = copy->durable_entries = entries;
  }
  ++copy->link_count;
  return copy;
}

std::unique_ptr<Disk> Disk::take_image() {
  Random& random = scheduler_.get_random();
  const double probability = random.draw_fraction();
  std::vector<EntryChange> surviving_changes;
  for (const DirectoryOperation& operation : unsynced_operations_) {
    if (random.draw_chance(probability)) {
      std::ranges::copy(operation.changes, std::back_inserter(surviving_changes));
    } else {
      TDB_PROBE("disk.directory_change_lost");
    }
  }
  auto image = std::make_unique<Disk>(scheduler_, options_);
  InodeCopies copies;
  image->root_ = copy_after_power_loss(*root_, surviving_changes, copies, image->used_bytes_);
  return image;
}

void Disk::lose_power() {
  const std::unique_ptr<Disk> image = take_image();
  root_ = image->root_;
  used_bytes_ = image->used_bytes_;
  unsynced_operations_.clear();
  open_files_.clear();
}

}  // namespace tenantdb::simulator
