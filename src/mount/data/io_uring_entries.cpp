#include "mount/data/io_uring_entries.h"

#include <algorithm>
#include <array>
#include <vector>

#include <absl/algorithm/container.h>

#include "mount/data/caller_memory.h"

namespace tetherfs::mount {
namespace {

constexpr auto kWriteOpcodes =
    std::to_array<std::uint8_t>({IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED});
constexpr auto kReadOpcodes =
    std::to_array<std::uint8_t>({IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED});
constexpr std::uint64_t kCurrentPosition = UINT64_MAX;

struct Submissions {
  std::vector<io_uring_sqe> entries;
  int ring_count = 0;
};

// Returns nothing if a ring is unreadable, as before Linux 6.10.
Submissions read_submissions(pid_t thread) {
  Submissions result;
  for (const SharedMapping& mapping : list_shared_mappings(thread)) {
    if (!mapping.has_submission_entries) continue;
    const std::size_t index = result.entries.size();
    result.entries.resize(index + (mapping.length / sizeof(io_uring_sqe)));
    if (transfer_bytes(process_vm_readv, thread, {mapping.address, mapping.length},
                       &result.entries[index]) != 0)
      return {};
    ++result.ring_count;
  }
  return result;
}

bool has_registered_file(const io_uring_sqe& entry) {
  return (entry.flags & IOSQE_FIXED_FILE) != 0;
}

bool is_for_file(pid_t thread, const io_uring_sqe& entry, ObjectId file) {
  return !has_registered_file(entry) && read_position(thread, entry.fd, file);
}

bool may_be_for_file(pid_t thread, const io_uring_sqe& entry, ObjectId file) {
  return has_registered_file(entry) || is_for_file(thread, entry, file);
}

bool may_append(pid_t thread, const std::vector<io_uring_sqe>& entries, ObjectId file) {
  return std::ranges::any_of(entries, [&](const io_uring_sqe& entry) {
    return absl::c_linear_search(kWriteOpcodes, entry.opcode) &&
           (entry.rw_flags & RWF_APPEND) != 0 && may_be_for_file(thread, entry, file);
  });
}

// The vector of a submitted entry may have been freed, so its length is unknown.
bool may_read(pid_t thread, const io_uring_sqe& entry, ObjectId file, std::uint64_t offset) {
  if (entry.opcode == IORING_OP_SPLICE || entry.opcode > IORING_OP_SENDMSG_ZC) return true;
  if (!absl::c_linear_search(kReadOpcodes, entry.opcode)) return false;
  const bool may_cover_offset =
      entry.off == kCurrentPosition ||
      (entry.off <= offset &&
       (entry.opcode == IORING_OP_READV || entry.len == 0 || offset - entry.off < entry.len));
  return may_cover_offset && may_be_for_file(thread, entry, file);
}

}  // namespace

bool has_append_entry(pid_t thread, ObjectId file) {
  return may_append(thread, read_submissions(thread).entries, file);
}

bool has_only_positional_entries(pid_t thread, ObjectId file, std::uint64_t offset) {
  const std::vector<io_uring_sqe> entries = read_submissions(thread).entries;
  return !may_append(thread, entries, file) &&
         std::ranges::any_of(entries, [&](const io_uring_sqe& entry) {
           return absl::c_linear_search(kWriteOpcodes, entry.opcode) && entry.off == offset &&
                  is_for_file(thread, entry, file);
         });
}

// Entries of one ring are overwritten oldest first. So the only candidate is that of the upcall,
// or a later request for the same byte.
std::optional<io_uring_sqe> find_read_entry(pid_t thread, ObjectId file, std::uint64_t offset) {
  const Submissions submissions = read_submissions(thread);
  if (submissions.ring_count != 1) return std::nullopt;
  std::optional<io_uring_sqe> result;
  for (const io_uring_sqe& entry : submissions.entries) {
    if (!may_read(thread, entry, file, offset)) continue;
    if (result || entry.opcode != IORING_OP_READ || entry.off == kCurrentPosition ||
        (entry.flags & (IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT)) != 0) {
      return std::nullopt;
    }
    result = entry;
  }
  return result;
}

}  // namespace tetherfs::mount
