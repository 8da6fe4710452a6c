#include "engine/rocksdb/file_system_adapter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/page_cache_reader.h"
#include "engine/rocksdb/sst_tail.h"

// Null unless ThreadSanitizer is linked.
extern "C" {
[[gnu::weak]] void __tsan_acquire(const void* address);
[[gnu::weak]] void __tsan_release(const void* address);
}

namespace tenantdb::engine {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

// A larger block takes too long to copy and decompress on an event loop: LZ4 can expand it 255
// times.
constexpr std::size_t kMaxNonBlockingReadBytes = std::size_t{16} << 10;

enum class ReadMode : std::uint8_t { kBlocking, kNonBlocking, kRefused };
thread_local constinit ReadMode read_mode = ReadMode::kBlocking;

IOStatus refuse_read() {
  read_mode = ReadMode::kRefused;
  return IOStatus::IOError();
}

template <typename T>
IOStatus to_status(const Result<T>& result) {
  if (result.ok()) {
    return IOStatus::OK();
  }
  switch (result.error().code) {
    case ErrorCode::kNotFound:
      return IOStatus::PathNotFound(result.error().message);
    case ErrorCode::kNoSpace:
      return IOStatus::NoSpace(result.error().message);
    case ErrorCode::kCorruption:
      return IOStatus::Corruption(result.error().message);
    default:
      return IOStatus::IOError(result.error().message);
  }
}

template <typename T>
IOStatus record_outcome(const Result<T>& result, FileAccessState& state) {
  if (!result.ok()) {
    if (!state.is_read_only.exchange(true)) {
      state.is_disk_full = result.has_error(ErrorCode::kNoSpace);
      log_warning("storage engine stops writing until its next flush: {}", result.error().message);
    }
    ++state.error_count;
  }
  return to_status(result);
}

// For a write of a read-only instance. A flush must report a compaction's full disk as such.
IOStatus refuse_write(const FileAccessState& state) {
  return state.is_disk_full
             ? IOStatus::NoSpace("instance is read-only after a write to a full disk")
             : IOStatus::IOError("instance is read-only after an I/O error");
}

// For an operation that changes what CURRENT and the MANIFEST say.
IOStatus record_manifest_outcome(const Result<void>& result, FileAccessState& state) {
  if (!result.ok()) {
    state.has_manifest_error = true;
  }
  return record_outcome(result, state);
}

std::string_view get_file_name(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

// See ManifestCache.
bool is_cached_file_name(std::string_view name) {
  return name == kCurrentFileName || name.starts_with(kManifestPrefix);
}

struct OpenFile {
  IOStatus read(std::uint64_t offset, std::span<char> buffer, Slice* slice) const {
    return finish_read(file->read_at(offset, buffer), buffer.data(), slice);
  }
  IOStatus finish_read(const Result<std::size_t>& byte_count, const char* buffer,
                       Slice* slice) const {
    *slice = Slice(buffer, byte_count.ok() ? *byte_count : 0);
    return record_outcome(byte_count, state);
  }

  std::unique_ptr<File> file;
  FileAccessState& state;
};

class SequentialFile final : public rocksdb::FSSequentialFile {
 public:
  explicit SequentialFile(OpenFile file) : file_(std::move(file)) {}

  IOStatus Read(size_t size, const IOOptions&, Slice* slice, char* scratch,
                IODebugContext*) override {
    IOStatus status = file_.read(offset_, {scratch, size}, slice);
    offset_ += slice->size();
    return status;
  }
  IOStatus Skip(uint64_t byte_count) override {
    offset_ += byte_count;
    return IOStatus::OK();
  }

 private:
  OpenFile file_;
  std::uint64_t offset_ = 0;
};

class MemoryFile final : public rocksdb::FSSequentialFile {
 public:
  explicit MemoryFile(std::string contents) : contents_(std::move(contents)) {}

  IOStatus Read(size_t size, const IOOptions&, Slice* slice, char* scratch,
                IODebugContext*) override {
    *slice = Slice(scratch, contents_.copy(scratch, size, offset_));
    return Skip(size);
  }
  IOStatus Skip(uint64_t byte_count) override {
    offset_ += std::min(byte_count, contents_.size() - offset_);
    return IOStatus::OK();
  }

 private:
  const std::string contents_;
  std::size_t offset_ = 0;
};

class SstFile : public rocksdb::FSRandomAccessFile {
 public:
  SstFile(OpenFile file, FileSystem& file_system, std::string path)
      : file_(std::move(file)),
        page_cache_(dynamic_cast<PageCacheReader*>(file_.file.get())),
        file_system_(file_system),
        path_(std::move(path)) {}
  // RocksDB's reference counts order this after all reads, but are not instrumented. The
  // annotations cover only reads that have returned, and do not order reads among themselves.
  ~SstFile() override {
    if (__tsan_acquire != nullptr) {
      __tsan_acquire(&file_);
    }
  }

  // Must succeed before the first read.
  virtual IOStatus prepare_reads() {
    const Result<std::uint64_t> size = file_.file->get_size();
    size_ = size.ok() ? *size : 0;
    const Result<void> checked = size.ok() ? check_sst_tail(*file_.file, path_) : size.error();
    return checked.has_error(ErrorCode::kCorruption) ? to_status(checked)
                                                     : record_outcome(checked, file_.state);
  }

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* slice, char* scratch,
                IODebugContext*) const override {
    const absl::Cleanup annotate_read_end = [this] {
      if (__tsan_release != nullptr) {
        __tsan_release(&file_);
      }
    };
    if (read_mode != ReadMode::kBlocking) {
      const bool is_read = read_mode == ReadMode::kNonBlocking && page_cache_ != nullptr &&
                           size <= kMaxNonBlockingReadBytes &&
                           page_cache_->try_read_at(offset, {scratch, size});
      *slice = Slice(scratch, is_read ? size : 0);
      return is_read ? IOStatus::OK() : refuse_read();
    }
    // Compactions and verification set a priority, and hold none of RocksDB's locks.
    IOStatus status = file_.finish_read(
        options.rate_limiter_priority == rocksdb::Env::IO_TOTAL
            ? file_.file->read_at(offset, {scratch, size})
            : file_system_.read_in_background(*file_.file, offset, {scratch, size}),
        scratch, slice);
    if (status.IsIOError() && options.rate_limiter_priority != rocksdb::Env::IO_TOTAL) {
      file_.state.has_background_read_error = true;
    }
    // RocksDB's read-ahead fails an assertion if a short read is not at the expected end.
    if (status.ok() && slice->size() < size && offset + slice->size() < size_) {
      *slice = Slice();
      return IOStatus::Corruption(
          fmt::format("an SST file is truncated: path={} expected_size={}", path_, size_));
    }
    return status;
  }

 private:
  OpenFile file_;
  PageCacheReader* const page_cache_;  // May be null.
  FileSystem& file_system_;
  const std::string path_;
  std::uint64_t size_ = 0;
};

// See FileAccessState::staging_read_ranges.
class StagingFile final : public SstFile {
 public:
  StagingFile(OpenFile file, FileSystem& file_system, std::string path,
              std::vector<ByteRange>& read_ranges)
      : SstFile(std::move(file), file_system, std::move(path)), read_ranges_(read_ranges) {}

  IOStatus prepare_reads() override {
    IOStatus status = SstFile::prepare_reads();
    for (const auto [offset, size] : read_ranges_) {
      if (status.ok() && find_loaded_bytes(offset, size) == nullptr) {
        std::string& bytes = loaded_ranges_.emplace_back(offset, std::string(size, '\0')).second;
        Slice slice;
        status = SstFile::Read(offset, size, {}, &slice, bytes.data(), nullptr);
      }
    }
    return status;
  }

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* slice, char* scratch,
                IODebugContext* context) const override {
    if (const char* bytes = find_loaded_bytes(offset, size)) {
      std::copy_n(bytes, size, scratch);
      *slice = Slice(scratch, size);
      return IOStatus::OK();
    }
    IOStatus status = SstFile::Read(offset, size, options, slice, scratch, context);
    read_ranges_.push_back({offset, slice->size()});
    return status;
  }

 private:
  const char* find_loaded_bytes(std::uint64_t offset, std::size_t size) const {
    for (const auto& [start, bytes] : loaded_ranges_) {
      if (start <= offset && offset + size <= start + bytes.size()) {
        return bytes.data() + (offset - start);
      }
    }
    return nullptr;
  }

  std::vector<ByteRange>& read_ranges_;
  std::vector<std::pair<std::uint64_t, std::string>> loaded_ranges_;
};

class WritableFile : public rocksdb::FSWritableFile {
 public:
  explicit WritableFile(OpenFile file) : state_(file.state), file_(std::move(file.file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    if (state_.is_read_only) {
      return refuse_write(state_);
    }
    const Result<void> result = file_->write_at(size_, data.ToStringView());
    size_ += data.size();
    return report_outcome(result);
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    return report_outcome(file_->sync());
  }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return size_; }

 protected:
  virtual IOStatus report_outcome(const Result<void>& result) {
    return record_outcome(result, state_);
  }

  FileAccessState& state_;

 private:
  std::unique_ptr<File> file_;
  std::uint64_t size_ = 0;
};

class ManifestFile final : public WritableFile {
 public:
  ManifestFile(OpenFile file, std::string_view name) : WritableFile(std::move(file)), name_(name) {
    state_.manifest->begin_manifest(name_);
  }

  using WritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
    unsynced_records_ += data.ToStringView();
    return WritableFile::Append(data, options, context);
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    IOStatus status = WritableFile::Sync(options, context);
    if (status.ok()) {
      state_.manifest->add_synced_records(name_, std::exchange(unsynced_records_, {}));
    }
    return status;
  }

 private:
  IOStatus report_outcome(const Result<void>& result) override {
    return record_manifest_outcome(result, state_);
  }

  const std::string name_;
  std::string unsynced_records_;
};

// RocksDB 7.8 fails an assertion if it cannot write a compaction's output that has no keys. The
// error can be withheld, because it has made the instance read-only: the compaction fails when it
// opens its next file or writes to the MANIFEST.
class CompactionOutputFile final : public WritableFile {
 public:
  using WritableFile::Append;
  using WritableFile::WritableFile;

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
    state_.on_compaction_write(data.size());
    WritableFile::Append(data, options, context).PermitUncheckedError();
    return IOStatus::OK();
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    WritableFile::Sync(options, context).PermitUncheckedError();
    return IOStatus::OK();
  }
};

// Stands in for the WAL file that every writable open creates, and that stays empty.
class DiscardedFile final : public rocksdb::FSWritableFile {
 public:
  using FSWritableFile::Append;
  IOStatus Append(const Slice&, const IOOptions&, IODebugContext*) override {
    return IOStatus::OK();
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return 0; }
};

class Directory final : public rocksdb::FSDirectory {
 public:
  Directory(FileSystem& file_system, std::string path, FileAccessState& state)
      : file_system_(file_system), path_(std::move(path)), state_(state) {}

  IOStatus Fsync(const IOOptions&, IODebugContext*) override {
    return record_manifest_outcome(file_system_.sync_directory(path_), state_);
  }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

 private:
  FileSystem& file_system_;
  std::string path_;
  FileAccessState& state_;
};

// The other files are small, and RocksDB holds its locks while it writes them.
IoPriority get_write_priority(std::string_view path) {
  if (path.ends_with(".sst")) {
    return IoPriority::kBulk;
  }
  return path.ends_with(kStagingSuffix) ? IoPriority::kFlush : IoPriority::kImmediate;
}

class FileSystemAdapter final : public rocksdb::FileSystem {
 public:
  FileSystemAdapter(tenantdb::FileSystem& file_system, FileAccessState& state)
      : file_system_(file_system), state_(state) {}

  const char* Name() const override { return "TenantdbFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions&,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext*) override {
    const std::string_view name = get_file_name(path);
    if (!is_cached_file_name(name)) {
      return open_file<SequentialFile>(path, OpenMode::kRead, *file);
    }
    std::optional<Manifest> manifest = state_.manifest->get_manifest();
    if (!manifest) {
      return IOStatus::PathNotFound(path);
    }
    *file = std::make_unique<MemoryFile>(name == kCurrentFileName
                                             ? manifest->get_current_file_contents()
                                             : std::move(manifest->records));
    return IOStatus::OK();
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext*) override {
    if (read_mode != ReadMode::kBlocking) {
      return refuse_read();
    }
    // RocksDB opens these two this way only to test its options, and never reads them.
    if (is_cached_file_name(get_file_name(path))) {
      return IOStatus::OK();
    }
    std::unique_ptr<SstFile> sst;
    IOStatus status = path.ends_with(kStagingSuffix)
                          ? open_file<StagingFile>(path, OpenMode::kRead, sst, file_system_, path,
                                                   state_.staging_read_ranges[path])
                          : open_file<SstFile>(path, OpenMode::kRead, sst, file_system_, path);
    if (status.ok()) {
      status = sst->prepare_reads();
    }
    *file = std::move(sst);
    return status;
  }
  // ReopenWritableFile stays unsupported: ingestion would use it to sync a synced file again.
  IOStatus NewWritableFile(const std::string& path, const FileOptions&,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext*) override {
    const std::string_view name = get_file_name(path);
    if (name.ends_with(".log")) {
      *file = std::make_unique<DiscardedFile>();
      return IOStatus::OK();
    }
    if (state_.is_read_only || name.starts_with("OPTIONS-")) {
      return refuse(path);
    }
    if (name.ends_with(".sst")) {
      state_.compaction_output_names.emplace_back(name);
      return open_file<CompactionOutputFile>(path, OpenMode::kTruncate, *file);
    }
    return name.starts_with(kManifestPrefix)
               ? open_file<ManifestFile>(path, OpenMode::kTruncate, *file, name)
               : open_file<WritableFile>(path, OpenMode::kTruncate, *file);
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions&,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext*) override {
    *directory = std::make_unique<Directory>(file_system_, path, state_);
    return IOStatus::OK();
  }

  IOStatus FileExists(const std::string& path, const IOOptions&, IODebugContext*) override {
    if (get_file_name(path) == kCurrentFileName) {
      return state_.manifest->get_manifest() ? IOStatus::OK() : IOStatus::NotFound();
    }
    const Result<FileStatus> status = file_system_.get_status(path);
    return status.has_error(ErrorCode::kNotFound) ? IOStatus::NotFound()
                                                  : record_outcome(status, state_);
  }
  IOStatus GetChildren(const std::string& path, const IOOptions&, std::vector<std::string>* names,
                       IODebugContext*) override {
    Result<std::vector<std::string>> listing = file_system_.list_directory(path);
    *names = listing.ok() ? std::move(*listing) : std::vector<std::string>();
    return listing.has_error(ErrorCode::kNotFound) ? IOStatus::NotFound()
                                                   : record_outcome(listing, state_);
  }
  IOStatus GetFileSize(const std::string& path, const IOOptions&, uint64_t* size,
                       IODebugContext*) override {
    const Result<FileStatus> status = file_system_.get_status(path);
    *size = status.ok() ? status->size : 0;
    // RocksDB reports every error of this call as damage.
    return status.has_error(ErrorCode::kNotFound) ? to_status(status)
                                                  : record_outcome(status, state_);
  }
  IOStatus IsDirectory(const std::string& path, const IOOptions&, bool* is_directory,
                       IODebugContext*) override {
    const Result<FileStatus> status = file_system_.get_status(path);
    *is_directory = status.ok() && status->is_directory;
    return to_status(status);
  }
  IOStatus GetAbsolutePath(const std::string& path, const IOOptions&, std::string* absolute_path,
                           IODebugContext*) override {
    *absolute_path = path;  // Used only to name an info log, which is disabled.
    return IOStatus::OK();
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions&, IODebugContext*) override {
    return state_.is_read_only ? refuse(path) : to_status(file_system_.remove_path(path));
  }
  IOStatus RenameFile(const std::string& old_path, const std::string& new_path, const IOOptions&,
                      IODebugContext*) override {
    if (state_.is_read_only) {
      return refuse(new_path);
    }
    if (get_file_name(new_path) != kCurrentFileName) {
      return to_status(file_system_.rename_path(old_path, new_path));
    }
    // RocksDB does not make a new MANIFEST's directory entry durable before CURRENT names it.
    const Result<void> synced = file_system_.sync_directory(get_parent_path(new_path));
    const Result<void> renamed =
        synced.ok() ? file_system_.rename_path(old_path, new_path) : synced;
    if (renamed.ok()) {
      state_.manifest->switch_manifest();
    }
    return record_manifest_outcome(renamed, state_);
  }
  IOStatus LinkFile(const std::string& old_path, const std::string& new_path, const IOOptions&,
                    IODebugContext*) override {
    return state_.is_read_only ? refuse(new_path)
                               : to_status(file_system_.link_file(old_path, new_path));
  }
  // An instance has one directory, which exists before it is opened.
  IOStatus CreateDirIfMissing(const std::string&, const IOOptions&, IODebugContext*) override {
    return IOStatus::OK();
  }

  // The server locks its whole data directory.
  IOStatus LockFile(const std::string&, const IOOptions&, rocksdb::FileLock** lock,
                    IODebugContext*) override {
    *lock = &lock_;
    return IOStatus::OK();
  }
  IOStatus UnlockFile(rocksdb::FileLock*, const IOOptions&, IODebugContext*) override {
    return IOStatus::OK();
  }

  IOStatus CreateDir(const std::string& path, const IOOptions&, IODebugContext*) override {
    return refuse(path);
  }
  IOStatus DeleteDir(const std::string& path, const IOOptions&, IODebugContext*) override {
    return refuse(path);
  }
  IOStatus GetFileModificationTime(const std::string& path, const IOOptions&, uint64_t*,
                                   IODebugContext*) override {
    return refuse(path);
  }
  IOStatus GetTestDirectory(const IOOptions&, std::string*, IODebugContext*) override {
    return IOStatus::NotSupported();
  }

 private:
  IOStatus refuse(const std::string& path) const {
    return state_.is_disk_full ? refuse_write(state_) : IOStatus::NotSupported(path);
  }

  template <typename Adapter, typename Interface, typename... Arguments>
  IOStatus open_file(const std::string& path, OpenMode mode, std::unique_ptr<Interface>& adapter,
                     Arguments&... arguments) {
    Result<std::unique_ptr<File>> file = file_system_.open_file(
        path,
        {.mode = mode,
         .priority = mode == OpenMode::kRead ? IoPriority::kImmediate : get_write_priority(path),
         .reads_ahead = false});
    if (file.ok()) {
      adapter = std::make_unique<Adapter>(OpenFile{std::move(*file), state_}, arguments...);
    }
    return to_status(file);
  }

  tenantdb::FileSystem& file_system_;
  FileAccessState& state_;
  rocksdb::FileLock lock_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_file_system_adapter(FileSystem& file_system,
                                                              FileAccessState& state) {
  return std::make_shared<FileSystemAdapter>(file_system, state);
}

NonBlockingReadScope::NonBlockingReadScope() {
  read_mode = ReadMode::kNonBlocking;
}

NonBlockingReadScope::~NonBlockingReadScope() {
  read_mode = ReadMode::kBlocking;
}

bool NonBlockingReadScope::has_refused_read() const {
  return read_mode == ReadMode::kRefused;
}

Result<void> to_result(const rocksdb::Status& status, std::string_view directory) {
  if (status.ok()) {
    return {};
  }
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound();
  const ErrorCode code = is_damaged           ? ErrorCode::kCorruption
                         : status.IsNoSpace() ? ErrorCode::kNoSpace
                                              : ErrorCode::kIoError;
  return make_error(code, "storage engine failed: directory={} cause={}", directory,
                    status.ToString());
}

}  // namespace tenantdb::engine
