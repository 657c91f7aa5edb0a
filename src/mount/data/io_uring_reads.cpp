#include "mount/data/io_uring_reads.h"

#include <linux/io_uring.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tetherfs::mount {
namespace {

// io_uring_sqe ends with an array of size 0, so it cannot be an element.
using EntryBytes = std::array<char, sizeof(io_uring_sqe)>;

QueuedRead decode_read(pid_t thread, const io_uring_sqe& entry, ObjectId file,
                       std::uint64_t offset) {
  QueuedRead read;
  const bool is_vector = entry.opcode == IORING_OP_READV;
  // The caller may have reused the memory of a vector. A registered buffer is no mapping of a file.
  if (is_vector) read.buffers = read_io_vector(thread, entry.addr, entry.len);
  const bool is_plain = entry.opcode == IORING_OP_READ && (entry.flags & IOSQE_BUFFER_SELECT) == 0;
  if (is_plain) read.buffers = {{entry.addr, entry.len}};
  const auto covers_offset = [&](std::uint64_t start_offset) {
    return start_offset <= offset && (is_vector || offset - start_offset < entry.len);
  };
  const bool uses_position = entry.off == UINT64_MAX;
  read.may_cover_offset = uses_position || covers_offset(entry.off);
  if (!read.may_cover_offset || (entry.flags & IOSQE_FIXED_FILE) != 0) return read;
  const auto position = read_position(thread, entry.fd, file);
  const std::uint64_t start_offset = uses_position ? position.value_or(0) : entry.off;
  read.may_cover_offset = position && covers_offset(start_offset);
  if (read.may_cover_offset && is_plain) read.offset = start_offset;
  return read;
}

}  // namespace

std::vector<QueuedRead> list_queued_reads(pid_t thread, const std::vector<SharedMapping>& mappings,
                                          ObjectId file, std::uint64_t offset) {
  std::vector<QueuedRead> reads;
  for (const SharedMapping& mapping : mappings) {
    if (!mapping.is_io_uring || mapping.offset != IORING_OFF_SQES) continue;
    std::vector<EntryBytes> entries(mapping.length / sizeof(EntryBytes));
    if (transfer_bytes(process_vm_readv, thread, {mapping.address, mapping.length},
                       entries.data()) != 0)
      continue;
    for (const EntryBytes& bytes : entries) {
      io_uring_sqe entry{};
      std::memcpy(&entry, bytes.data(), sizeof entry);
      if (entry.opcode == IORING_OP_READ || entry.opcode == IORING_OP_READV ||
          entry.opcode == IORING_OP_READ_FIXED)
        reads.push_back(decode_read(thread, entry, file, offset));
    }
  }
  return reads;
}

}  // namespace tetherfs::mount
