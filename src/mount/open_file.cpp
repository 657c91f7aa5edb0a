#include "mount/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kInheritedCloseTimeout{2};

// Writing is better off without the page cache: the kernel would split writes at page boundaries,
// which tears appends, and would clear setuid bits with a chmod that only the owner may make. But
// without direct mmap, a shared mapping needs a descriptor that uses the cache.
bool should_use_direct_io(const Attributes& file, int flags, bool has_direct_mmap) {
  if ((flags & O_ACCMODE) == O_RDONLY) return false;
  return has_direct_mmap || (flags & O_ACCMODE) != O_RDWR || (flags & O_APPEND) != 0 ||
         (file.mode & (S_ISUID | S_ISGID)) != 0;
}

bool is_append(const fuse_file_info& write_request) {
  return (write_request.flags & O_APPEND) != 0 && !write_request.writepage;
}

}  // namespace

OpenFile::OpenFile(Client& client, PageCache& page_cache, fuse_ino_t node, const Attributes& file,
                   int flags)
    : client_(client),
      page_cache_(page_cache),
      id_(file.id),
      was_opened_with_setgid_((file.mode & S_ISGID) != 0),
      is_writable_((flags & O_ACCMODE) != O_RDONLY),
      uses_direct_io_(should_use_direct_io(file, flags, page_cache.has_direct_mmap())),
      uses_page_cache_(!uses_direct_io_ || (flags & O_ACCMODE) == O_RDWR) {
  std::optional<ExternalCache> cache;
  if (uses_page_cache_) {
    page_cache_.add_reader(id_);
    if (is_writable_) page_cache_.add_writer(id_);
    cache = {.evict = [&page_cache, id = id_] { return page_cache.evict(id); },
             .is_writable = is_writable_};
  }
  file_ = client_.open_file(file, std::move(cache));
  keeps_pages_ = !NodeTable::is_alias(node) && page_cache_.has_version(id_, file.change_time);
  if (is_writable_) {
    // A write that is lost leaves its bytes in the pages and does not move the change time.
    page_cache_.clear_version(id_);
  } else if (!NodeTable::is_alias(node)) {
    unconfirmed_version_ = file.change_time;
  }
}

OpenFile::~OpenFile() {
  if (uses_page_cache_) page_cache_.remove_reader(id_);
  if (uses_page_cache_ && is_writable_) page_cache_.remove_writer(id_);
}

void OpenFile::set_cache_flags(fuse_file_info& reply) const {
  reply.direct_io = uses_direct_io_;
  reply.keep_cache = keeps_pages_;
}

Task<Result<std::string>> OpenFile::read(Context context, std::uint64_t offset,
                                         std::uint32_t length, fuse_file_info request) {
  confirm_version();
  if ((request.flags & O_DIRECT) == 0) {
    co_return co_await file_->read(std::move(context), offset, length);
  }
  auto content = co_await client_.read(std::move(context), id_, offset, length, Via::kDescriptor);
  if (!content) co_return content.error();
  co_return std::move(content->data);
}

Task<Result<void>> OpenFile::write(Context context, pid_t thread, std::uint64_t offset,
                                   std::string data, fuse_file_info request) {
  writers_.add(request.writepage ? 0 : thread);
  co_await page_cache_.wait_for_appends(id_);
  if (request.writepage) {
    page_cache_.apply_direct_writes(id_, data, offset);
  } else if (uses_direct_io_) {
    co_return co_await write_directly(std::move(context), offset, std::move(data), request);
  } else if (is_append(request)) {
    // fcntl(2) has set O_APPEND. This may be a fragment of the write(2), and the kernel would cache
    // it at `offset`.
    co_return Error::kUnsupported;
  }
  co_return co_await store(std::move(context), offset, std::move(data), request);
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

Task<Result<void>> OpenFile::write_directly(Context context, std::uint64_t offset, std::string data,
                                            fuse_file_info request) {
  const std::size_t length = data.size();
  std::optional<PageCache::DirectWrite> registration;
  if (page_cache_.has_writers(id_)) {
    // For an append, `offset` is the kernel's copy of the size, which may be out of date.
    registration.emplace(page_cache_, id_,
                         is_append(request) ? std::nullopt : std::optional(offset), data);
  }
  const auto status =
      co_await (is_append(request) ? append(std::move(context), std::move(data), registration)
                                   : store(std::move(context), offset, std::move(data), request));
  // Other descriptors must not keep reading the old bytes from the page cache.
  if (page_cache_.has_readers(id_)) {
    co_await page_cache_.evict(id_, offset, is_append(request) ? 0 : length);
  }
  co_return status;
}

Task<Result<void>> OpenFile::append(Context context, std::string data,
                                    std::optional<PageCache::DirectWrite>& registration) {
  const std::size_t length = data.size();
  Result<Attributes> file;
  if (const auto flushed = co_await file_->flush(context); !flushed) {
    file = flushed.error();
  } else {
    file = co_await client_.write(context, id_, std::nullopt, std::move(data), Via::kDescriptor);
  }
  if (!file) {
    registration.reset();  // The eviction would wait for a write-back, and that for the offset.
    co_return file.error();
  }
  if (registration) registration->set_offset(file->size - length);
  co_return {};
}

Task<Result<void>> OpenFile::store(Context context, std::uint64_t offset, std::string data,
                                   fuse_file_info request) {
  auto status = co_await file_->write(context, offset, std::move(data));
  if (status && must_flush(request)) status = co_await file_->flush(context);
  co_return status;
}

bool OpenFile::must_flush(const fuse_file_info& write_request) const {
  // O_SYNC includes the bit of O_DSYNC.
  if (!write_request.writepage) return (write_request.flags & (O_DSYNC | O_DIRECT)) != 0;
  // No FLUSH follows the munmap of a closed file. An eviction writes one page at a time, and its
  // caller flushes afterwards.
  return has_been_closed_ && !page_cache_.is_evicting(id_);
}

void OpenFile::confirm_version() {
  if (const auto version = std::exchange(unconfirmed_version_, std::nullopt)) {
    page_cache_.set_version(id_, *version);
  }
}

}  // namespace tetherfs::mount
