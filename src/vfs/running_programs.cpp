#include "vfs/running_programs.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "base/logger.h"
#include "base/units.h"

namespace tetherfs::vfs {
namespace {

// For one copy, and for the recent ones together.
constexpr std::size_t kMaxCopyBytes = 256 * kMebibyte;
constexpr std::size_t kMaxTotalCopyBytes = 1024 * kMebibyte;
constexpr std::size_t kMaxRecentCopyCount = 1024;
constexpr std::uint32_t kReadBytes = 4 * kMebibyte;

std::size_t count_copy_bytes(Services& services) {
  std::erase_if(services.program_copies, [](const auto& copy) { return copy.expired(); });
  std::size_t byte_count = 0;
  for (const auto& copy : services.program_copies) byte_count += copy.lock()->bytes.capacity();
  return byte_count;
}

// Returns null unless the copy fits, and the file has kept the content version of `file`.
Task<ProgramCopyPointer> read_program(Services& services, Context context, Attributes file) {
  if (count_copy_bytes(services) + file.size > kMaxTotalCopyBytes) co_return nullptr;
  const auto copy = std::make_shared<ProgramCopy>(ProgramCopy{file.id, file.content_version});
  copy->bytes.reserve(file.size);
  services.program_copies.emplace_back(copy);
  while (copy->bytes.size() < file.size) {
    const auto content = co_await services.client.read(context, file.id, copy->bytes.size(),
                                                       kReadBytes, Via::kDescriptor);
    if (!content || content->data.empty()) co_return nullptr;
    copy->bytes += content->data;
  }
  const auto current = co_await services.query_attributes(file.id);
  const bool is_unchanged = current && current->content_version == file.content_version &&
                            copy->bytes.size() == file.size;
  co_return is_unchanged ? copy : nullptr;
}

void add_recent_copy(std::list<ProgramCopyPointer>& copies, const ProgramCopyPointer& copy) {
  std::erase_if(copies, [&](const auto& other) { return other->file == copy->file; });
  copies.push_front(copy);
  std::size_t byte_count = 0;
  std::erase_if(copies, [&](const auto& other) {
    byte_count += other->bytes.size();
    return byte_count > kMaxCopyBytes;
  });
  if (copies.size() > kMaxRecentCopyCount) copies.pop_back();
}

Task<void> copy_program(Services& services, InodePointer inode, Context context) {
  const runtime::FifoMutex::Guard guard = co_await inode->program_mutex.lock();
  // A successor restores the version after the descriptor.
  co_await runtime::sleep_for(services.loop, {});
  if (!inode->program_version || inode->program_copy) co_return;
  std::list<ProgramCopyPointer>& copies = services.recent_program_copies;
  const auto recent = std::ranges::find_if(copies, [&](const ProgramCopyPointer& copy) {
    return copy->file == inode->file && copy->content_version == inode->program_version;
  });
  ProgramCopyPointer copy = recent != copies.end() ? *recent : nullptr;
  if (!copy) {
    const auto file = co_await services.query_attributes(inode->file);
    if (!file || file->content_version != inode->program_version || file->size > kMaxCopyBytes)
      co_return;
    copy = co_await read_program(services, std::move(context), *file);
  }
  if (!copy) co_return;
  if (inode->program_version == copy->content_version) inode->program_copy = copy;
  add_recent_copy(copies, copy);
}

}  // namespace

void record_program_open(Inode& inode, const Attributes& file, int flags) {
  // The kernel admits a writer only after each program has exited, whose RELEASE may be queued.
  if ((flags & O_ACCMODE) != O_RDONLY) {
    inode.program_version.reset();
    inode.program_copy.reset();
  }
  if ((flags & kOpenForExecution) == 0) return;
  ++inode.program_descriptor_count;
  inode.program_version = file.content_version;
  if (inode.program_copy && inode.program_copy->content_version != file.content_version)
    inode.program_copy.reset();
}

void record_program_release(Inode& inode, int flags) {
  if ((flags & kOpenForExecution) == 0 || --inode.program_descriptor_count > 0) return;
  inode.program_version.reset();
  inode.program_copy.reset();
  inode.is_overwrite_logged = false;
}

void start_program_copy(Services& services, const InodePointer& inode, Context context, int flags) {
  if ((flags & kOpenForExecution) != 0 && !inode->program_copy)
    services.background.spawn(copy_program(services, inode, std::move(context)));
}

// With a writer, the execve(2) has failed with ETXTBSY.
bool is_overwritten_program(const Inode& inode, const Attributes& file) {
  return inode.program_version && inode.program_version != file.content_version &&
         inode.writable_descriptor_count == 0;
}

Task<Result<void>> check_program_content(Services& services, InodePointer inode) {
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return file.error();
  if (!is_overwritten_program(*inode, *file)) co_return {};
  if (!std::exchange(inode->is_overwrite_logged, true)) {
    get_logger().warn(
        "another client has overwritten the running program with inode number {}, so its processes "
        "get SIGBUS",
        to_underlying(inode->file));
  }
  co_return Error::kStale;
}

}  // namespace tetherfs::vfs
