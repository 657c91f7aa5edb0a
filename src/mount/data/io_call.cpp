#include "mount/data/io_call.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <climits>
#include <fstream>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "mount/data/caller_memory.h"
#include "mount/threads/thread_progress.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

constexpr std::uintptr_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
// Each further attempt needs an eviction during the copy of the same page.
constexpr int kMaxCopyAttempts = 100;
// Each upcall of an io_submit(2) reads all of its requests.
constexpr std::size_t kMaxAsyncRequestCount = IOV_MAX;

// The list of mappings is faster for a larger buffer.
constexpr std::size_t kMaxInspectedBufferBytes = std::size_t{16} << 20;

// The buffers of a read, and the offset in the file of their first byte, unless the call has it.
struct ReadRequest {
  std::vector<AddressRange> buffers;
  std::optional<std::uint64_t> offset{};
};

std::vector<AddressRange> read_io_vector(pid_t thread, std::uintptr_t address, std::size_t count) {
  std::vector<AddressRange> buffers(std::min<std::size_t>(count, IOV_MAX));
  const AddressRange vector{address, buffers.size() * sizeof(iovec)};
  if (transfer_bytes(process_vm_readv, thread, vector, buffers.data()) != 0) buffers.clear();
  return buffers;
}

std::vector<AddressRange> list_buffers(pid_t thread, const SystemCall& call) {
  const std::uintptr_t address = call.arguments[1];
  const std::size_t count = call.arguments[2];
  if (call.number == SYS_read || call.number == SYS_pread64) return {{address, count}};
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2)
    return {};
  return read_io_vector(thread, address, count);
}

// Much faster than list_shared_mappings. A page that a READ has pinned is present unless it has
// been evicted.
bool are_buffers_private(pid_t thread, const std::vector<AddressRange>& buffers) {
  constexpr std::uint64_t kPresentBit = std::uint64_t{1} << 63;
  constexpr std::uint64_t kFilePageBit = std::uint64_t{1} << 61;
  const runtime::FileDescriptor pages(
      open(fmt::format("/proc/{}/pagemap", thread).c_str(), O_RDONLY | O_CLOEXEC));
  return std::ranges::all_of(buffers, [&](const AddressRange& buffer) {
    if (buffer.length > kMaxInspectedBufferBytes) return false;
    const std::uintptr_t first_page = buffer.address / getpagesize();
    std::vector<std::uint64_t> entries(
        (buffer.address % getpagesize() + buffer.length + getpagesize() - 1) / getpagesize());
    const std::size_t byte_count = entries.size() * sizeof(std::uint64_t);
    const auto offset = static_cast<off_t>(first_page * sizeof(std::uint64_t));
    return std::cmp_equal(pread(pages.get(), entries.data(), byte_count, offset), byte_count) &&
           std::ranges::all_of(entries, [](std::uint64_t entry) {
             return (entry & (kPresentBit | kFilePageBit)) == kPresentBit;
           });
  });
}

// Returns the offset at which `call` began, or nothing unless its descriptor is of `file`.
std::optional<std::uint64_t> read_start_offset(pid_t thread, const SystemCall& call,
                                               ObjectId file) {
  const auto position = read_position(thread, static_cast<int>(call.arguments[0]), file);
  const bool has_offset =
      call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINTPTR_MAX;
  return position && has_offset ? call.arguments[3] : position;
}

// Returns the requests of an io_submit(2) for `file` that satisfy `predicate`. The kernel completes
// each before it starts the next.
std::vector<iocb> list_async_requests(pid_t thread, const SystemCall& call, ObjectId file,
                                      const auto& predicate) {
  if (call.arguments[1] > kMaxAsyncRequestCount) return {};
  std::vector<iocb> requests;
  absl::flat_hash_map<int, bool> is_of_file;  // By descriptor.
  std::vector<std::uintptr_t> addresses(call.arguments[1]);
  const AddressRange array{call.arguments[2], addresses.size() * sizeof(std::uintptr_t)};
  if (transfer_bytes(process_vm_readv, thread, array, addresses.data()) != 0) return {};
  std::vector<iovec> ranges;
  ranges.reserve(addresses.size());
  for (const std::uintptr_t address : addresses) {
    ranges.push_back(std::bit_cast<iovec>(AddressRange{address, sizeof(iocb)}));
  }
  std::vector<iocb> batch(addresses.size());
  const iovec local{batch.data(), batch.size() * sizeof(iocb)};
  const ssize_t byte_count =
      process_vm_readv(thread, &local, 1, ranges.data(), ranges.size(), /*flags=*/0);
  if (std::cmp_not_equal(byte_count, local.iov_len)) return {};
  for (const iocb& request : batch) {
    if (!predicate(request)) continue;
    const auto [entry, is_new] = is_of_file.try_emplace(static_cast<int>(request.aio_fildes));
    if (is_new) entry->second = read_position(thread, entry->first, file).has_value();
    if (entry->second) requests.push_back(request);
  }
  return requests;
}

ReadRequest to_read_request(pid_t thread, const iocb& request) {
  ReadRequest result{.offset = static_cast<std::uint64_t>(request.aio_offset)};
  if (request.aio_lio_opcode == IOCB_CMD_PREAD)
    result.buffers = {{request.aio_buf, request.aio_nbytes}};
  if (request.aio_lio_opcode == IOCB_CMD_PREADV) {
    result.buffers = read_io_vector(thread, request.aio_buf, request.aio_nbytes);
  }
  return result;
}

bool has_buffer_on_device(const ReadRequest& request, const std::vector<SharedMapping>& mappings,
                          dev_t device) {
  return std::ranges::any_of(mappings, [&](const SharedMapping& mapping) {
    return mapping.device == device &&
           std::ranges::any_of(request.buffers, [&](const AddressRange& buffer) {
             return buffer.address < mapping.address + mapping.length &&
                    mapping.address < buffer.address + buffer.length;
           });
  });
}

// Of several requests that read `offset`, only the last is certain to be incomplete. Returns
// nothing if another one reads into a mapping of `mapped_device`.
std::optional<ReadRequest> find_async_read(pid_t thread, const SystemCall& call, ObjectId file,
                                           std::uint64_t offset,
                                           std::optional<dev_t> mapped_device) {
  const auto requests = list_async_requests(thread, call, file, [&](const iocb& request) {
    const ReadRequest read = to_read_request(thread, request);
    std::uint64_t end_offset = request.aio_offset;
    for (const AddressRange& buffer : read.buffers) end_offset += buffer.length;
    return std::cmp_less_equal(request.aio_offset, offset) && offset < end_offset;
  });
  if (requests.size() > 1 && mapped_device) {
    const std::vector<SharedMapping> mappings = list_shared_mappings(thread);
    const auto is_mapped = [&](const iocb& request) {
      return has_buffer_on_device(to_read_request(thread, request), mappings, *mapped_device);
    };
    if (std::any_of(requests.begin(), requests.end() - 1, is_mapped)) return std::nullopt;
  }
  return requests.empty() ? ReadRequest{} : to_read_request(thread, requests.back());
}

int merge_append_flags(std::uintptr_t call_flags, int descriptor_flags) {
  if ((call_flags & RWF_APPEND) != 0) return descriptor_flags | O_APPEND;
  return (call_flags & kNoAppendFlag) != 0 ? descriptor_flags & ~O_APPEND : descriptor_flags;
}

// process_vm_readv requires PROT_READ. /proc/PID/mem does not, but it holds the caller's mmap lock
// during a page fault.
int read_stored_bytes(pid_t thread, std::uintptr_t address, std::string& bytes) {
  const int error = transfer_bytes(process_vm_readv, thread, {address, bytes.size()}, bytes.data());
  if (error != EFAULT) return error;
  const runtime::FileDescriptor memory(
      open(fmt::format("/proc/{}/mem", thread).c_str(), O_RDONLY | O_CLOEXEC));
  const ssize_t byte_count =
      pread(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(address));
  return std::cmp_equal(byte_count, bytes.size()) ? 0 : EFAULT;
}

// The copy pins pages too. Bytes that can be read back are in the file's current pages.
int store_and_verify(pid_t thread, std::uintptr_t address, std::string_view data) {
  for (int attempt = 0; attempt < kMaxCopyAttempts; ++attempt) {
    const AddressRange range{address, data.size()};
    std::string stored(data.size(), '\0');
    int error = transfer_bytes(process_vm_writev, thread, range, data.data());
    if (error == 0) error = read_stored_bytes(thread, address, stored);
    if (error != 0 || stored == data) return error;
    const std::size_t equal_count = std::ranges::mismatch(data, stored).in1 - data.begin();
    if (equal_count > 0) attempt = 0;
    address += equal_count;
    data.remove_prefix(equal_count);
  }
  return EAGAIN;
}

}  // namespace

int apply_append_flags(pid_t thread, const SystemCall& call, ObjectId file, int descriptor_flags) {
  const std::uintptr_t call_flags = call.number == SYS_pwritev2 ? call.arguments.back() : 0;
  if ((call_flags & (RWF_APPEND | kNoAppendFlag)) == 0 || !read_start_offset(thread, call, file)) {
    return descriptor_flags;
  }
  return merge_append_flags(call_flags, descriptor_flags);
}

std::optional<int> apply_async_append_flags(pid_t thread, const SystemCall& call, ObjectId file,
                                            int descriptor_flags) {
  const auto is_write = [](const iocb& request) {
    return request.aio_lio_opcode == IOCB_CMD_PWRITE || request.aio_lio_opcode == IOCB_CMD_PWRITEV;
  };
  std::optional<int> result;
  for (const iocb& request : list_async_requests(thread, call, file, is_write)) {
    const int flags = merge_append_flags(request.aio_rw_flags, descriptor_flags);
    if (std::exchange(result, flags).value_or(flags) != flags) return std::nullopt;
  }
  return result;
}

bool is_io_uring_call(pid_t thread, const SystemCall& call) {
  static const bool has_own_proc = has_own_proc_file_system();
  if (call.signature != kUnknownSignature) return call.number == SYS_io_uring_enter;
  std::string name;
  if (thread != 0 && has_own_proc) std::ifstream(fmt::format("/proc/{}/comm", thread)) >> name;
  return name.starts_with("iou-");
}

bool may_have_mapped_buffer(pid_t thread, const SystemCall& call) {
  return call.number == SYS_io_submit || !are_buffers_private(thread, list_buffers(thread, call));
}

int copy_to_mapped_buffer(pid_t thread, const SystemCall& call, ObjectId file, std::uint64_t offset,
                          std::string_view data, std::optional<dev_t> mapped_device) {
  const auto request = call.number == SYS_io_submit
                           ? find_async_read(thread, call, file, offset, mapped_device)
                           : ReadRequest{list_buffers(thread, call)};
  if (!request) return EINVAL;
  const std::vector<AddressRange>& buffers = request->buffers;
  if (are_buffers_private(thread, buffers)) return 0;
  std::uintptr_t begin_address = UINTPTR_MAX;
  std::uintptr_t end_address = 0;
  for (const auto& [address, length] : buffers) {
    begin_address = std::min(begin_address, address);
    end_address = std::max(end_address, address + length);
  }
  const std::vector<SharedMapping> mappings =
      list_shared_mappings(thread, begin_address, end_address);
  if (mappings.empty()) return 0;
  const auto start_offset =
      request->offset ? request->offset : read_start_offset(thread, call, file);
  if (!start_offset) return 0;
  std::uint64_t buffer_offset = *start_offset;
  for (const auto& [address, length] : buffers) {
    const auto to_file_offset = [&](std::uintptr_t other) {
      return buffer_offset + (std::clamp(other, address, address + length) - address);
    };
    for (const AddressRange& mapping : mappings) {
      const std::uint64_t begin = std::max(offset, to_file_offset(mapping.address));
      const std::uint64_t end =
          std::min(offset + data.size(), to_file_offset(mapping.address + mapping.length));
      if (begin >= end) continue;
      const int error = store_and_verify(thread, address + (begin - buffer_offset),
                                         data.substr(begin - offset, end - begin));
      if (error != 0) return error;
    }
    buffer_offset += length;
  }
  return 0;
}

}  // namespace tetherfs::mount
