#include "engine/rocksdb/file_system_adapter.h"

#include <string>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/page_cache_reader.h"
#include "engine/rocksdb/manifest_tail.h"
#include "engine/rocksdb/sst_tail.h"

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

enum class ReadMode : std::uint8_t { kBlocking, kNonBlocking, kPending, kRefused };
thread_local constinit ReadMode read_mode = ReadMode::kBlocking;
thread_local constinit bool has_read_page_cache = false;

IOStatus refuse_read(ReadMode next_mode = ReadMode::kRefused) {
  read_mode = next_mode;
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
      log_warning("storage engine stops writing until its next flush: {}", result.error().message);
    }
    ++state.error_count;
  }
  return to_status(result);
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

class ManifestFile final : public rocksdb::FSSequentialFile {
 public:
  explicit ManifestFile(std::string contents) : contents_(std::move(contents)) {}

  IOStatus Read(size_t size, const IOOptions&, Slice* slice, char* scratch,
                IODebugContext*) override {
    *slice = Slice(scratch, unread_.copy(scratch, size));
    return Skip(size);
  }
  IOStatus Skip(uint64_t byte_count) override {
    unread_.remove_prefix(std::min(byte_count, unread_.size()));
    return IOStatus::OK();
  }

 private:
  const std::string contents_;
  std::string_view unread_ = remove_torn_tail(contents_);
};

class RandomAccessFile : public rocksdb::FSRandomAccessFile {
 public:
  explicit RandomAccessFile(OpenFile file)
      : file_(std::move(file)), page_cache_(dynamic_cast<PageCacheReader*>(file_.file.get())) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions&, Slice* slice, char* scratch,
                IODebugContext*) const override {
    if (read_mode == ReadMode::kBlocking) {
      return file_.read(offset, {scratch, size}, slice);
    }
    *slice = Slice();
    if (read_mode != ReadMode::kNonBlocking) {
      return IOStatus::IOError();
    }
    if (page_cache_ == nullptr || size > kMaxNonBlockingReadBytes) {
      return refuse_read();
    }
    if (!page_cache_->try_read_at(offset, {scratch, size})) {
      return refuse_read(ReadMode::kPending);
    }
    has_read_page_cache = true;
    *slice = Slice(scratch, size);
    return IOStatus::OK();
  }

 protected:
  OpenFile file_;

 private:
  PageCacheReader* const page_cache_;  // May be null.
};

class SstFile final : public RandomAccessFile {
 public:
  SstFile(OpenFile file, FileSystem& file_system)
      : RandomAccessFile(std::move(file)), file_system_(file_system) {}

  // Compactions and verification set a priority. They hold none of RocksDB's locks while they read.
  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* slice, char* scratch,
                IODebugContext* context) const override {
    if (options.rate_limiter_priority == rocksdb::Env::IO_TOTAL) {
      return RandomAccessFile::Read(offset, size, options, slice, scratch, context);
    }
    return file_.finish_read(file_system_.read_in_background(*file_.file, offset, {scratch, size}),
                             scratch, slice);
  }

 private:
  FileSystem& file_system_;
};

// After a failed read of the file that it ingests, RocksDB 7.8 dereferences an invalid iterator.
// The file has just been written, so such a read fails only on a broken machine.
class StagingFile final : public RandomAccessFile {
 public:
  StagingFile(OpenFile file, Runtime& runtime)
      : RandomAccessFile(std::move(file)), runtime_(runtime) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* slice, char* scratch,
                IODebugContext* context) const override {
    IOStatus status = RandomAccessFile::Read(offset, size, options, slice, scratch, context);
    if (!status.ok()) {
      runtime_.fail_process("cannot read back a new SST file: " + status.ToString());
    }
    return status;
  }

 private:
  Runtime& runtime_;
};

class WritableFile : public rocksdb::FSWritableFile {
 public:
  explicit WritableFile(OpenFile file) : file_(std::move(file.file)), state_(file.state) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    if (state_.is_read_only) {
      return IOStatus::IOError("instance is read-only after an I/O error");
    }
    const Result<void> result = file_->write_at(size_, data.ToStringView());
    size_ += data.size();
    return record_outcome(result, state_);
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    return record_outcome(file_->sync(), state_);
  }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return size_; }

 private:
  std::unique_ptr<File> file_;
  FileAccessState& state_;
  std::uint64_t size_ = 0;
};

// RocksDB 7.8 fails an assertion if it cannot write a compaction's output that has no keys. The
// error can be withheld, because it has made the instance read-only: the compaction fails when it
// opens its next file or writes to the MANIFEST.
class CompactionOutputFile final : public WritableFile {
 public:
  using WritableFile::Append;
  using WritableFile::WritableFile;

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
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
    return record_outcome(file_system_.sync_directory(path_), state_);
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
  FileSystemAdapter(Runtime& runtime, tenantdb::FileSystem& file_system, FileAccessState& state)
      : runtime_(runtime), file_system_(file_system), state_(state) {}

  const char* Name() const override { return "TenantdbFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions&,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext*) override {
    if (!std::string_view(path).substr(path.rfind('/') + 1).starts_with("MANIFEST-")) {
      return open_file<SequentialFile>(path, OpenMode::kRead, *file);
    }
    Result<std::string> contents = read_file(file_system_, path);
    if (contents.ok()) {
      *file = std::make_unique<ManifestFile>(std::move(*contents));
    }
    return contents.has_error(ErrorCode::kIoError) ? record_outcome(contents, state_)
                                                   : to_status(contents);
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext*) override {
    if (read_mode != ReadMode::kBlocking) {
      return refuse_read();
    }
    if (path.ends_with(kStagingSuffix)) {
      return open_file<StagingFile>(path, OpenMode::kRead, *file, runtime_);
    }
    if (!path.ends_with(".sst")) {
      return open_file<RandomAccessFile>(path, OpenMode::kRead, *file);
    }
    Result<std::unique_ptr<File>> sst = file_system_.open_file(path, {.reads_ahead = false});
    if (!sst.ok()) {
      return to_status(sst);
    }
    const Result<void> checked = check_sst_tail(**sst, path);
    *file = std::make_unique<SstFile>(OpenFile{std::move(*sst), state_}, file_system_);
    return checked.has_error(ErrorCode::kCorruption) ? to_status(checked)
                                                     : record_outcome(checked, state_);
  }
  // ReopenWritableFile stays unsupported: ingestion would use it to sync a synced file again.
  IOStatus NewWritableFile(const std::string& path, const FileOptions&,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext*) override {
    const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
    if (name.ends_with(".log")) {
      *file = std::make_unique<DiscardedFile>();
      return IOStatus::OK();
    }
    if (state_.is_read_only || name.starts_with("OPTIONS-")) {
      return refuse(path);
    }
    return name.ends_with(".sst")
               ? open_file<CompactionOutputFile>(path, OpenMode::kTruncate, *file)
               : open_file<WritableFile>(path, OpenMode::kTruncate, *file);
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions&,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext*) override {
    *directory = std::make_unique<Directory>(file_system_, path, state_);
    return IOStatus::OK();
  }

  IOStatus FileExists(const std::string& path, const IOOptions&, IODebugContext*) override {
    const Result<FileStatus> status = file_system_.get_status(path);
    return status.has_error(ErrorCode::kNotFound) ? IOStatus::NotFound() : to_status(status);
  }
  IOStatus GetChildren(const std::string& path, const IOOptions&, std::vector<std::string>* names,
                       IODebugContext*) override {
    Result<std::vector<std::string>> listing = file_system_.list_directory(path);
    *names = listing.ok() ? std::move(*listing) : std::vector<std::string>();
    return listing.has_error(ErrorCode::kNotFound) ? IOStatus::NotFound() : to_status(listing);
  }
  IOStatus GetFileSize(const std::string& path, const IOOptions&, uint64_t* size,
                       IODebugContext*) override {
    const Result<FileStatus> status = file_system_.get_status(path);
    *size = status.ok() ? status->size : 0;
    return to_status(status);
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
    // RocksDB does not make a new MANIFEST's directory entry durable before CURRENT names it.
    const Result<void> synced = new_path.ends_with("/CURRENT")
                                    ? file_system_.sync_directory(get_parent_path(new_path))
                                    : Result<void>();
    return to_status(synced.ok() ? file_system_.rename_path(old_path, new_path) : synced);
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
  static IOStatus refuse(const std::string& path) { return IOStatus::NotSupported(path); }

  template <typename Adapter, typename Interface, typename... Arguments>
  IOStatus open_file(const std::string& path, OpenMode mode, std::unique_ptr<Interface>& adapter,
                     Arguments&... arguments) {
    Result<std::unique_ptr<File>> file = file_system_.open_file(
        path,
        {.mode = mode,
         .priority = mode == OpenMode::kRead ? IoPriority::kImmediate : get_write_priority(path)});
    if (file.ok()) {
      adapter = std::make_unique<Adapter>(OpenFile{std::move(*file), state_}, arguments...);
    }
    return to_status(file);
  }

  Runtime& runtime_;
  tenantdb::FileSystem& file_system_;
  FileAccessState& state_;
  rocksdb::FileLock lock_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_file_system_adapter(Runtime& runtime,
                                                              FileSystem& file_system,
                                                              FileAccessState& state) {
  return std::make_shared<FileSystemAdapter>(runtime, file_system, state);
}

NonBlockingReadScope::NonBlockingReadScope() {
  read_mode = ReadMode::kNonBlocking;
  has_read_page_cache = false;
}

NonBlockingReadScope::~NonBlockingReadScope() {
  read_mode = ReadMode::kBlocking;
}

bool NonBlockingReadScope::has_refused_read() const {
  return read_mode != ReadMode::kNonBlocking;
}

bool NonBlockingReadScope::has_completed_read() const {
  return has_read_page_cache;
}

bool NonBlockingReadScope::has_pending_read() const {
  return read_mode == ReadMode::kPending;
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
