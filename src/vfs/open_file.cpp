#include "vfs/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

#include "base/planted_bug.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/running_programs.h"

namespace tetherfs::vfs {
namespace {

constexpr std::uint64_t kMaxSinglePageCount = 16;

// A cached read(2) sends no upcall, so it can return old bytes, or the padding of the last page in
// place of an append. See journal/bugs/cached-reads-of-changing-files.md.
bool can_cache_reads(const Services& services, const Attributes& file, const OpenRequest& request) {
  if (file.is_sealed) return true;
  // A growth could not always wait for a read(2) of this thread that has a padded page.
  if (!services.kernel.can_observe(request.thread)) return false;
  // With direct I/O, the asynchronous reads of O_DIRECT would not refresh the size, and each start
  // of a program would drop its pages. Neither copies from a page with read(2).
  return (request.flags & (O_DIRECT | kOpenForExecution)) != 0;
}

// Writing is better off without the page cache: the kernel would split writes at page boundaries,
// which tears appends, and would clear setuid bits with a chmod that only the owner may make. But
// without direct mmap, a shared mapping needs a descriptor that uses the cache.
bool should_use_direct_io(const Services& services, const Attributes& file,
                          const OpenRequest& request) {
  const int access_mode = request.flags & O_ACCMODE;
  if (access_mode == O_RDONLY)
    return services.has_direct_mmap() && !can_cache_reads(services, file, request);
  return services.has_direct_mmap() || access_mode != O_RDWR || (request.flags & O_APPEND) != 0 ||
         (file.mode & (S_ISUID | S_ISGID)) != 0;
}

// sendfile(2), splice(2) and RWF_APPEND use i_size without an upcall.
Task<void> refresh_after_lock(Services& services, ObjectId id) {
  const auto file = co_await services.query_attributes(id);
  if (!file) co_return;
  co_await synchronize_open_inodes(services, *file);
  co_await synchronize_pages(services, id);
  for (const InodePointer& inode : services.inodes.list_open_inodes(id))
    co_await prepare_later_writes(services, inode, /*caller=*/0);
}

}  // namespace

OpenFile::OpenFile(Services& services, InodePointer inode, const Attributes& file,
                   const OpenRequest& request)
    : services_(services),
      inode_(std::move(inode)),
      credentials_(request.credentials),
      open_flags_(request.flags),
      is_writable_((request.flags & O_ACCMODE) != O_RDONLY),
      uses_direct_io_(request.restored ? request.restored->uses_direct_io
                                       : should_use_direct_io(services, file, request)),
      can_modify_pages_((request.flags & O_ACCMODE) == O_RDWR &&
                        (services.has_direct_mmap() || !uses_direct_io_)),
      is_sealed_(file.is_sealed),
      needs_reader_watch_(!is_sealed_ && (request.flags & O_ACCMODE) != O_WRONLY &&
                          (request.flags & kOpenForExecution) == 0) {
  ++inode_->descriptor_count;
  if (needs_reader_watch_) ++inode_->readable_descriptor_count;
  if (!is_sealed_) ++inode_->unsealed_descriptor_count;
  if (!is_sealed_ && !uses_direct_io_) ++inode_->cached_descriptor_count;
  record_program_open(*inode_, file, open_flags_);
  if (!is_sealed_) start_program_copy(services, inode_, get_context(), open_flags_);
  if (is_writable_) ++inode_->writable_descriptor_count;
  inode_->open_time = services.get_time();
  // sendfile(2), and a read(2) that starts before a truncation, reach the end without a GETATTR.
  if ((open_flags_ & O_ACCMODE) != O_WRONLY && !request.restored &&
      !is_planted(PlantedBug::kOpenerIsNoReader))
    record_reader(services, *this, request.thread, /*reaches_end=*/!uses_direct_io_);
  services.inodes.update_open_state(inode_);
  services.lock_candidates.insert(inode_->node);
  if (can_modify_pages_) {
    // By the first page fill, a lazy unmount may have left no path to the mount.
    if (services.mappable_descriptor_count++ == 0) services.kernel.set_connection_pinned(true);
    // Pages without a baseline must not be mapped for writing. With direct I/O, mmap(2) drops them.
    if (inode_->mappable_descriptor_count++ == 0 && !services.has_direct_mmap())
      reset_page_version(*inode_);
  }
  client::DescriptorOptions options{.is_writable = is_writable_, .credentials = credentials_};
  options.cache = make_external_cache(services, file.id);
  options.cache.is_writable = can_modify_pages_;
  if (request.restored) options.restored_error_count = request.restored->error_count;
  options.on_change = [this](std::optional<std::uint64_t> version, const Attributes& changed_file) {
    advance_page_version(*inode_, version, changed_file.content_version);
    if (inode_->page_inode) record_own_commit(services_, version, changed_file);
  };
  file_ = services.client.open_descriptor(file, std::move(options));
}

OpenFile::~OpenFile() {
  // No descriptor may remain to be told of their loss.
  if (services_.client.has_buffered_writes(inode_->file)) reset_page_version(*inode_);
  inode_->size.confirm_descriptor(*this, PendingReply::Type::kCreate);
  inode_->size.confirm_descriptor(*this, PendingReply::Type::kWrite);
  inode_->size.confirm_descriptor(*this, PendingReply::Type::kSetAttributes);
  inode_->changed.notify_all();
  if (!is_sealed_) --inode_->unsealed_descriptor_count;
  if (!is_sealed_ && !uses_direct_io_) --inode_->cached_descriptor_count;
  record_program_release(*inode_, open_flags_);
  if (can_modify_pages_ && --inode_->mappable_descriptor_count == 0)
    drop_baselines(services_, *inode_);
  if (can_modify_pages_ && --services_.mappable_descriptor_count == 0)
    services_.kernel.set_connection_pinned(false);
  if (is_writable_ && --inode_->writable_descriptor_count == 0) {
    inode_->size.clear_replaced_sizes();
    inode_->size_watch.reset();
  }
  if (needs_reader_watch_ && --inode_->readable_descriptor_count == 0) inode_->reader_watch.reset();
  services_.lock_candidates.insert(inode_->node);
  std::erase_if(inode_->readers, [this](const auto& entry) { return entry.first.second == this; });
  if (--inode_->descriptor_count == 0) {
    inode_->reader_watch.reset();
    services_.lock_candidates.erase(inode_->node);
    inode_->readers.clear();
    inode_->has_unobservable_reader = inode_->is_read = false;
  }
  services_.inodes.update_open_state(inode_);
}

void OpenFile::start_cached_write(std::uint64_t offset, std::uint64_t length) {
  inode_->unbuffered_write_pages = services_.get_pages(offset, length);
}

void OpenFile::finish_cached_write() {
  inode_->unbuffered_write_pages = {};
  inode_->changed.notify_all();
}

bool OpenFile::start_write_back(bool is_single_page) {
  single_page_count_ = is_single_page && write_back_count_ == 0 ? single_page_count_ + 1 : 0;
  ++write_back_count_;
  return single_page_count_ > 0 && single_page_count_ % kMaxSinglePageCount == 0;
}

ExternalCache make_external_cache(Services& services, ObjectId file) {
  ExternalCache cache;
  cache.evict = [&services, file] { return evict_file(services, file); };
  cache.refresh = [&services, file] { return refresh_after_lock(services, file); };
  cache.write_back = [&services, file] { return write_back_file(services, file); };
  return cache;
}

Task<void> synchronize_open_inodes(Services& services, Attributes file) {
  for (const InodePointer& inode : services.inodes.list_open_inodes(file.id))
    std::ignore = co_await synchronize_size(services, inode, file.size, /*caller=*/0);
}

}  // namespace tetherfs::vfs
