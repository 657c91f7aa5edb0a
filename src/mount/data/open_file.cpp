#include "mount/data/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <tuple>
#include <utility>

namespace tetherfs::mount {
namespace {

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

}  // namespace

OpenFile::OpenFile(const Services& services, fuse_ino_t node, const Attributes& file, int flags,
                   pid_t thread, Credentials credentials)
    : client_(services.client),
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
                                           page_cache_.can_cache_reads(file, flags, thread))) {
  // Pages without a baseline must not be mapped for writing. With direct I/O, mmap(2) drops them.
  // A lost write may remain in the pages, and does not advance the change time.
  keeps_pages_ = !NodeTable::is_alias(node) && page_cache_.get_versions().has_version(file) &&
                 (uses_direct_io_ || !is_writable_) && client_.get_loss_count(id_) == 0;
  page_cache_.add_descriptor(node, can_modify_pages_, uses_direct_io_, keeps_pages_);
  file_ = client_.open_descriptor(
      file, {.is_writable = is_writable_,
             .cache = {.evict = [services, id = id_] { return services.page_cache.evict(id); },
                       .is_writable = can_modify_pages_,
                       .refresh = [services, id = id_] { return refresh_size(services, id); },
                       .write_back = [services, id = id_] { return store_pages(services, id); }}});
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
  co_return co_await file_->commit_writes(std::move(context));
}

Task<Result<void>> OpenFile::sync_file(Context context) { return file_->flush(std::move(context)); }

Task<Result<std::string>> OpenFile::fill_pages(pid_t thread, std::uint64_t offset,
                                               std::uint32_t length) {
  const auto page_upcall = page_cache_.track_page_upcall(node_);
  page_cache_.start_read(node_);
  if (const auto status = co_await file_->prepare_page_fill(get_context()); !status)
    co_return status.error();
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
      std::cmp_less_equal(data.size(), getpagesize()) && write_back_count_ == 0;
  single_page_count_ = is_single_page ? single_page_count_ + 1 : 0;
  if (single_page_count_ == kMaxSinglePageCount) {
    single_page_count_ = 0;
    inode_control_.start_write_back(node_);
  }
  std::string baseline = page_cache_.exchange_baseline(node_, offset, data);
  ++write_back_count_;
  const absl::Cleanup finish_write_back = [this] { --write_back_count_; };
  co_await file_->write_back(get_context(), offset, std::move(baseline), std::move(data));
  co_return {};
}

Task<Result<void>> OpenFile::write_through_pages(Context context, pid_t thread,
                                                 std::uint64_t offset, std::string data,
                                                 fuse_file_info request) {
  // fcntl(2) has set O_APPEND. This may be a fragment of the write(2), and the kernel would cache
  // it at `offset`.
  if ((request.flags & O_APPEND) != 0) co_return Error::kUnsupported;
  if (const auto status = co_await file_->prepare_page_fill(context); !status) co_return status;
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
  if (const auto flushed = co_await file_->commit_writes(context); !flushed) co_return flushed;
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
  // O_SYNC includes the bit of O_DSYNC.
  if ((request.flags & (O_DSYNC | O_DIRECT)) != 0)
    return file_->write_synchronously(std::move(context), offset, std::move(data));
  return file_->write(std::move(context), offset, std::move(data));
}

void OpenFile::confirm_version() {
  if (const auto version = std::exchange(unconfirmed_version_, std::nullopt)) {
    page_cache_.get_versions().set_version(*version);
  }
}

}  // namespace tetherfs::mount
