#include "mount/data/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <tuple>
#include <utility>

#include "client/data/buffered_file.h"
#include "client/data/file_table.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kInheritedCloseTimeout{2};
constexpr std::chrono::seconds kWatchInterval{1};  // The client buffers a write this long.
constexpr std::chrono::milliseconds kChangeTimeQueryTimeout{500};
// Before Feature::kExpectedSize, an overwrite of another part of the file is a conflict too.
constexpr int kMaxConditionalWriteAttempts = 64;
constexpr std::uint64_t kMaxSinglePageCount = 16;

// Writing is better off without the page cache: the kernel would split writes at page boundaries,
// which tears appends, and would clear setuid bits with a chmod that only the owner may make. But
// without direct mmap, a shared mapping needs a descriptor that uses the cache.
bool should_use_direct_io(const Attributes& file, int flags, bool has_direct_mmap,
                          bool can_cache_reads) {
  if ((flags & O_ACCMODE) == O_RDONLY) return has_direct_mmap && !can_cache_reads;
  return has_direct_mmap || (flags & O_ACCMODE) != O_RDWR || (flags & O_APPEND) != 0 ||
         (file.mode & (S_ISUID | S_ISGID)) != 0;
}

// sendfile(2), splice(2) and RWF_APPEND use the kernel's copy of the size without an upcall.
Task<void> refresh_size(OpenFile::Services services, ObjectId id) {
  const auto file =
      co_await services.client.get_attributes({.timeout = std::nullopt}, id, Via::kDescriptor);
  if (!file) co_return;
  for (const fuse_ino_t node : services.page_cache.list_open_nodes(id)) {
    std::ignore = co_await services.sizes.synchronize(node, *file, /*thread=*/0);
    services.sizes.clear_replaced_sizes(node);
  }
}

Task<void> store_pages(OpenFile::Services services, ObjectId id) {
  for (const fuse_ino_t node : services.page_cache.list_open_nodes(id)) {
    if (!services.page_cache.may_be_modified(node)) continue;
    if (!co_await services.inode_control.store_pages(node))
      co_await services.page_cache.start_eviction(node);
  }
}

bool has_lost_writes(client::ExtendedClient& client, ObjectId id) {
  const auto state = client.get_file_table().find(id);
  return state && state->failure;
}

}  // namespace

OpenFile::OpenFile(const Services& services, fuse_ino_t node, const Attributes& file, int flags,
                   pid_t thread, Credentials credentials)
    : loop_(services.loop),
      client_(services.client),
      page_cache_(services.page_cache),
      inode_control_(services.inode_control),
      sizes_(services.sizes),
      node_(node),
      id_(file.id),
      credentials_(std::move(credentials)),
      mode_at_open_(file.mode),
      open_time_(services.loop.get_monotonic_time()),
      is_writable_((flags & O_ACCMODE) != O_RDONLY),
      can_modify_pages_((flags & O_ACCMODE) == O_RDWR),
      uses_direct_io_(should_use_direct_io(file, flags, page_cache_.has_direct_mmap(),
                                           page_cache_.can_cache_reads(file, flags, thread))),
      commit_mutex_(services.loop) {
  // Pages without a baseline must not be mapped for writing. With direct I/O, mmap(2) drops them.
  // A lost write may remain in the pages, and does not advance the change time.
  keeps_pages_ = !NodeTable::is_alias(node) && page_cache_.get_versions().has_version(file) &&
                 (uses_direct_io_ || !is_writable_) && !has_lost_writes(client_, id_);
  page_cache_.add_descriptor(node, can_modify_pages_, uses_direct_io_, keeps_pages_);
  file_ = client_.open_file(
      file,
      ExternalCache{.evict = [services, id = id_] { return services.page_cache.evict(id); },
                    .is_writable = can_modify_pages_,
                    .refresh = [services, id = id_] { return refresh_size(services, id); },
                    .write_back = [services, id = id_] { return store_pages(services, id); }});
  if (!keeps_pages_ && !NodeTable::is_alias(node)) unconfirmed_version_ = file;
}

OpenFile::~OpenFile() {
  if (has_written_) page_cache_.get_versions().clear_version(id_);
  page_cache_.remove_descriptor(node_, can_modify_pages_, uses_direct_io_);
}

void OpenFile::set_cache_flags(fuse_file_info& reply) const {
  reply.direct_io = uses_direct_io_;
  reply.keep_cache = keeps_pages_;
}

Task<Result<std::string>> OpenFile::read(pid_t thread, std::uint64_t offset, std::uint32_t length,
                                         fuse_file_info request) {
  confirm_version();
  if (is_page_read(request)) co_return co_await fill_pages(thread, offset, length);
  if ((request.flags & O_DIRECT) == 0)
    co_return co_await file_->read(get_context(), offset, length);
  auto content = co_await client_.read(get_context(), id_, offset, length, Via::kDescriptor);
  if (!content) co_return content.error();
  co_return std::move(content->data);
}

Task<Result<void>> OpenFile::write(Context context, pid_t thread, std::uint64_t offset,
                                   std::string data, fuse_file_info request, bool may_be_append) {
  // A write that is lost may leave its bytes in the pages, and does not move the change time.
  has_written_ = true;
  unconfirmed_version_.reset();
  page_cache_.get_versions().clear_version(id_);
  writers_.add(request.writepage ? 0 : thread);
  if (request.writepage) return write_back_pages(offset, std::move(data));
  if (uses_direct_io_) {
    return write_directly(std::move(context), thread, offset, std::move(data), request,
                          may_be_append);
  }
  return write_through_pages(std::move(context), thread, offset, std::move(data), request);
}

Task<Result<void>> OpenFile::close(Context context, pid_t thread) {
  confirm_version();
  sizes_.record_return(node_, thread);
  if (!is_writable_) co_return {};
  const auto status = co_await file_->flush(
      {.credentials = context.credentials, .timeout = kInheritedCloseTimeout});
  if (!status.has_error(Error::kUnavailable)) co_return status;
  // A child closes the descriptors that it inherited, and may be the program that restarts the
  // servers. The writers still wait in their own close.
  if (writers_.has_only_other_processes(thread)) co_return {};
  client_.abandon_writes(*file_, client::WriteCondition::kNotTruncated);
  co_return co_await file_->flush(std::move(context));
}

Task<Result<void>> OpenFile::sync_file(Context context) {
  const auto status = co_await file_->flush(std::move(context));
  // `file_` ignores a failure that a write(2) or close(2) returned before the open. But an exiting
  // process drops that error, and a writer may leave the fsync(2) to another process.
  const auto state = client_.get_file_table().find(id_);
  const auto failure = state->failure;
  if (!failure || failure->is_superseded || failure->is_acknowledged) co_return status;
  bool is_truncated = false;
  if (status) is_truncated = co_await client_.get_file_table().check_truncated_after_loss(*state);
  if (state->failure && state->failure->sequence == failure->sequence)
    state->failure->is_acknowledged = true;
  co_return is_truncated ? status : failure->error;
}

void OpenFile::abandon_writes(pid_t thread) {
  if (writers_.may_include_process(thread))
    client_.abandon_writes(*file_, client::WriteCondition::kUnchangedContent);
}

Task<Result<std::string>> OpenFile::fill_pages(pid_t thread, std::uint64_t offset,
                                               std::uint32_t length) {
  const auto page_upcall = page_cache_.track_page_upcall(node_);
  page_cache_.start_read(node_);
  if (can_modify_pages_ && !page_cache_.may_be_modified(node_)) {
    // The file is not polled yet. In an outage, an unseen truncation would refuse later stores.
    std::ignore = co_await client_.get_attributes({.timeout = kChangeTimeQueryTimeout}, id_,
                                                  Via::kDescriptor);
  }
  const auto read_range = [=, this] { return file_->read(get_context(), offset, length); };
  auto data = co_await sizes_.read_pages(node_, id_, offset, length, thread, read_range);
  if (data) page_cache_.finish_read(node_, offset, length, *data);
  co_return data;
}

// No upcall follows a munmap(2), and it does not wait for pages that are already written back. So
// each write-back is committed, whatever has caused it.
//
// The client records a loss and reports it in FLUSH and FSYNC. After an error here, close(2) would
// send no FLUSH, and so would release no lock.
Task<Result<void>> OpenFile::write_back_pages(std::uint64_t offset, std::string data) {
  const auto page_upcall = page_cache_.track_page_upcall(node_);
  // An eviction writes one page at a time, which would take a commit per page.
  const bool is_single_page =
      std::cmp_less_equal(data.size(), getpagesize()) && !commit_mutex_.is_locked();
  single_page_count_ = is_single_page ? single_page_count_ + 1 : 0;
  if (single_page_count_ == kMaxSinglePageCount) {
    single_page_count_ = 0;
    inode_control_.start_write_back(node_);
  }
  std::string baseline = page_cache_.exchange_baseline(node_, offset, data);
  const auto read_change_time = page_cache_.get_read_change_time(node_, offset, data.size());
  const auto buffered = co_await client::write_page_changes(
      *file_, get_context(), offset, std::move(baseline), std::move(data), read_change_time);
  // The stores may be those of a descriptor that ignores an earlier loss.
  if (!buffered) client_.record_lost_write(id_, buffered.error());
  start_watch();
  const std::uint64_t number = ++write_back_count_;
  const FifoMutex::Guard guard = co_await commit_mutex_.lock();
  if (committed_write_back_count_ >= number) co_return {};
  const std::uint64_t buffered_count = write_back_count_;
  const auto status = co_await client_.drain_writes(get_context(), id_);
  if (status) committed_write_back_count_ = buffered_count;
  co_return status;
}

Task<Result<void>> OpenFile::write_through_pages(Context context, pid_t thread,
                                                 std::uint64_t offset, std::string data,
                                                 fuse_file_info request) {
  // fcntl(2) has set O_APPEND. This may be a fragment of the write(2), and the kernel would cache
  // it at `offset`.
  if ((request.flags & O_APPEND) != 0) co_return Error::kUnsupported;
  page_cache_.record_cached_write(node_, offset, data);
  const std::uint64_t end_offset = offset + data.size();
  const auto status = co_await store(std::move(context), offset, std::move(data), request);
  if (status) sizes_.prepare_cached_write(node_, end_offset, thread);
  co_return status;
}

Task<Result<void>> OpenFile::write_directly(Context context, pid_t thread, std::uint64_t offset,
                                            std::string data, fuse_file_info request,
                                            bool may_be_append) {
  const std::size_t length = data.size();
  // Such a kernel does not first write back earlier stores to the same bytes.
  if (!page_cache_.has_direct_mmap()) co_await page_cache_.evict(id_, offset, length);
  // For an append, `offset` is the kernel's copy of the size, which may be out of date.
  Result<void> status;
  if ((request.flags & O_APPEND) != 0) {
    status = co_await file_->append(std::move(context), std::move(data));
  } else if (may_be_append) {
    status = co_await store_at_end(std::move(context), thread, offset, std::move(data));
  } else {
    status = co_await store(std::move(context), offset, std::move(data), request);
  }
  // Other descriptors must not keep reading the old bytes from the page cache.
  co_await page_cache_.evict(id_, offset, length);
  bool is_beyond_end = false;
  if (status && (request.flags & O_APPEND) != 0 && page_cache_.may_have_pages(node_)) {
    // After another client's truncation, the data may lie below `offset`.
    const auto file = co_await client_.get_attributes(get_context(), id_, Via::kDescriptor);
    is_beyond_end = file && file->size < offset + length;
    if (!file || file->size != offset + length) co_await page_cache_.evict(id_);
  }
  if (status) co_await sizes_.prepare_direct_write(node_, offset + length, thread, is_beyond_end);
  co_return status;
}

Task<Result<void>> OpenFile::store_at_end(Context context, pid_t thread, std::uint64_t offset,
                                          std::string data) {
  if (const auto flushed = co_await file_->flush(context); !flushed) co_return flushed;
  for (int attempt = 1;; ++attempt) {
    const auto file = co_await client_.get_attributes(get_context(), id_, Via::kDescriptor);
    if (!file) co_return file.error();
    if (file->size > offset) {
      // A repetition of the write gets the new size, and so has the right effect in either case.
      std::ignore = co_await sizes_.synchronize_under_lock(node_, *file, thread);
      // Clients that write disjoint parts of a file find a hole.
      const auto data_offset = co_await file_->seek(get_context(), offset, SeekTarget::kData);
      if (!data_offset) co_return data_offset.error();
      if (data_offset->value_or(UINT64_MAX) < offset + data.size()) co_return Error::kWouldBlock;
      break;
    }
    if (file->size < offset) {
      // Another client has truncated the file, so an append at `offset` would follow zeros.
      const auto status = co_await sizes_.synchronize_under_lock(node_, *file, thread);
      co_return status ? Error::kWouldBlock : status.error();
    }
    if (attempt > kMaxConditionalWriteAttempts) co_return Error::kWouldBlock;
    const auto written = co_await client_.write_if_unchanged(context, *file, offset, data);
    if (written) co_return {};
    if (!written.has_error(Error::kWouldBlock)) co_return written.error();
  }
  co_return co_await store(std::move(context), offset, std::move(data), {.flags = O_DSYNC});
}

Task<Result<void>> OpenFile::store(Context context, std::uint64_t offset, std::string data,
                                   fuse_file_info request) {
  auto status = co_await file_->write(context, offset, std::move(data));
  if (status) {
    start_watch();
    // O_SYNC includes the bit of O_DSYNC.
    if ((request.flags & (O_DSYNC | O_DIRECT)) != 0) status = co_await file_->flush(context);
  }
  if (status.has_error(Error::kNoSpace)) {
    // As on NFS, a job that resumes after write(2) has reported the loss does not get ENOSPC again.
    auto& failure = client_.get_file_table().find(id_)->failure;
    if (failure && failure->error == Error::kNoSpace) failure->is_acknowledged = true;
  }
  co_return status;
}

void OpenFile::start_watch() {
  if (watch_.get_task_count() == 0) watch_.spawn(watch_buffered_writes());
}

// A job that is cut off from the servers may be run again elsewhere. No upcall needs to precede
// that: an exiting process receives no SIGKILL, and may be blocked in the close of another file.
Task<void> OpenFile::watch_buffered_writes() {
  while (client_.has_buffered_writes(id_)) {
    const auto deadline = loop_.get_monotonic_time() + kWatchInterval + kInheritedCloseTimeout;
    co_await runtime::sleep_for(loop_, kWatchInterval);
    if (loop_.get_monotonic_time() < deadline) {  // The daemon may have been paused.
      const auto status = co_await client_.drain_writes({.timeout = kInheritedCloseTimeout}, id_);
      if (status) continue;
    }
    client_.abandon_writes(*file_, client::WriteCondition::kNotTruncated);
    // A successful process may have written its part of a shared file, and would see no error.
    const auto have_failed = [writers = writers_] { return writers.has_only_failed_processes(); };
    const bool is_abandoned = co_await inode_control_.inspect_threads(have_failed);
    if (is_abandoned) client_.abandon_writes(*file_, client::WriteCondition::kUnchangedContent);
  }
}

void OpenFile::confirm_version() {
  if (const auto version = std::exchange(unconfirmed_version_, std::nullopt)) {
    page_cache_.get_versions().set_version(*version);
  }
}

}  // namespace tetherfs::mount
