#include "mount/data/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kInheritedCloseTimeout{2};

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
Task<void> refresh_size(Client& client, PageCache& page_cache, ObjectId id) {
  const auto file = co_await client.get_attributes({.timeout = std::nullopt}, id, Via::kDescriptor);
  if (file) co_await page_cache.raise_size(*file);
}

}  // namespace

OpenFile::OpenFile(Client& client, PageCache& page_cache, fuse_ino_t node, const Attributes& file,
                   int flags, pid_t thread)
    : client_(client),
      page_cache_(page_cache),
      id_(file.id),
      was_opened_with_setgid_((file.mode & S_ISGID) != 0),
      is_writable_((flags & O_ACCMODE) != O_RDONLY),
      uses_direct_io_(should_use_direct_io(file, flags, page_cache.has_direct_mmap(),
                                           page_cache.can_cache_reads(file, flags, thread))),
      uses_page_cache_(!uses_direct_io_ || (flags & O_ACCMODE) != O_WRONLY) {
  // Pages without a baseline must not be mapped for writing. With direct I/O, mmap(2) drops them.
  keeps_pages_ = !NodeTable::is_alias(node) && page_cache_.get_versions().has_version(file) &&
                 (uses_direct_io_ || !is_writable_);
  if (uses_page_cache_) page_cache_.add_descriptor(file, is_writable_, keeps_pages_);
  file_ = client_.open_file(
      file, ExternalCache{.evict = [&page_cache, id = id_] { return page_cache.evict(id); },
                          .is_writable = is_writable_ && uses_page_cache_,
                          .refresh = [&client, &page_cache,
                                      id = id_] { return refresh_size(client, page_cache, id); }});
  if (!keeps_pages_ && !NodeTable::is_alias(node)) unconfirmed_version_ = file;
}

OpenFile::~OpenFile() {
  if (has_written_) page_cache_.get_versions().clear_version(id_);
  if (uses_page_cache_) page_cache_.remove_descriptor(id_, is_writable_);
}

void OpenFile::set_cache_flags(fuse_file_info& reply) const {
  reply.direct_io = uses_direct_io_;
  reply.keep_cache = keeps_pages_;
}

Task<Result<std::string>> OpenFile::read(Context context, std::uint64_t offset,
                                         std::uint32_t length, fuse_file_info request) {
  confirm_version();
  if (is_page_read(request)) co_return co_await fill_pages(std::move(context), offset, length);
  if ((request.flags & O_DIRECT) == 0) {
    co_return co_await file_->read(std::move(context), offset, length);
  }
  auto content = co_await client_.read(std::move(context), id_, offset, length, Via::kDescriptor);
  if (!content) co_return content.error();
  co_return std::move(content->data);
}

Task<Result<void>> OpenFile::write(Context context, pid_t thread, std::uint64_t offset,
                                   std::string data, fuse_file_info request) {
  // A write that is lost may leave its bytes in the pages, and does not move the change time.
  has_written_ = true;
  unconfirmed_version_.reset();
  page_cache_.get_versions().clear_version(id_);
  writers_.add(request.writepage ? 0 : thread);
  if (request.writepage) return write_back_pages(std::move(context), offset, std::move(data));
  if (uses_direct_io_) return write_directly(std::move(context), offset, std::move(data), request);
  return write_through_pages(std::move(context), offset, std::move(data), request);
}

Task<Result<void>> OpenFile::close(Context context, pid_t thread) {
  confirm_version();
  has_been_closed_ = true;
  if (!is_writable_) co_return {};
  const auto status = co_await file_->flush(
      {.credentials = context.credentials, .timeout = kInheritedCloseTimeout});
  if (!status.has_error(Error::kUnavailable)) co_return status;
  // A child closes the descriptors that it inherited, and may be the program that restarts the
  // servers. The writers still wait in their own close.
  if (writers_.has_only_other_processes(thread)) co_return {};
  co_return co_await file_->flush(std::move(context));
}

Task<Result<std::string>> OpenFile::fill_pages(Context context, std::uint64_t offset,
                                               std::uint32_t length) {
  page_cache_.start_read(id_);
  auto data = co_await file_->read(std::move(context), offset, length);
  if (data) page_cache_.finish_read(id_, offset, length, *data);
  co_return data;
}

Task<Result<void>> OpenFile::write_back_pages(Context context, std::uint64_t offset,
                                              std::string data) {
  std::string baseline = page_cache_.exchange_baseline(id_, offset, data);
  const auto status =
      co_await file_->write_changes(context, offset, std::move(baseline), std::move(data));
  // No FLUSH follows the munmap of a closed file. An eviction writes one page at a time, and its
  // caller flushes afterwards.
  if (!status || !has_been_closed_ || page_cache_.is_evicting(id_)) co_return status;
  co_return co_await file_->flush(context);
}

Task<Result<void>> OpenFile::write_through_pages(Context context, std::uint64_t offset,
                                                 std::string data, fuse_file_info request) {
  // fcntl(2) has set O_APPEND. This may be a fragment of the write(2), and the kernel would cache
  // it at `offset`.
  if ((request.flags & O_APPEND) != 0) co_return Error::kUnsupported;
  page_cache_.record_cached_write(id_, offset, data);
  co_return co_await store(std::move(context), offset, std::move(data), request);
}

Task<Result<void>> OpenFile::write_directly(Context context, std::uint64_t offset, std::string data,
                                            fuse_file_info request) {
  const std::size_t length = data.size();
  // Such a kernel does not first write back earlier stores to the same bytes.
  if (!page_cache_.has_direct_mmap()) co_await page_cache_.evict(id_, offset, length);
  // For an append, `offset` is the kernel's copy of the size, which may be out of date.
  const auto status = co_await ((request.flags & O_APPEND) != 0
                                    ? file_->append(std::move(context), std::move(data))
                                    : store(std::move(context), offset, std::move(data), request));
  // Other descriptors must not keep reading the old bytes from the page cache.
  co_await page_cache_.evict(id_, offset, length);
  if (status) co_await page_cache_.prepare_growth(id_, offset + length);
  co_return status;
}

Task<Result<void>> OpenFile::store(Context context, std::uint64_t offset, std::string data,
                                   fuse_file_info request) {
  const auto status = co_await file_->write(context, offset, std::move(data));
  // O_SYNC includes the bit of O_DSYNC.
  if (!status || (request.flags & (O_DSYNC | O_DIRECT)) == 0) co_return status;
  co_return co_await file_->flush(context);
}

void OpenFile::confirm_version() {
  if (const auto version = std::exchange(unconfirmed_version_, std::nullopt)) {
    page_cache_.get_versions().set_version(*version);
  }
}

}  // namespace tetherfs::mount
