#include "cluster/mount/support/io_uring_calls.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include <gtest/gtest.h>

#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

FileDescriptor create_ring(io_uring_params& parameters) {
  return FileDescriptor(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
}

}  // namespace

bool has_io_uring() {
  io_uring_params parameters{};
  return create_ring(parameters).get() >= 0;
}

int run_io_uring(std::uint8_t opcode, const FileDescriptor& file, std::span<const char> buffer,
                 off_t offset, int flags, bool uses_worker) {
  io_uring_params parameters{};
  const FileDescriptor ring = create_ring(parameters);
  const SharedMapping queues(ring, parameters.cq_off.cqes + sizeof(io_uring_cqe));
  void* entries = mmap(nullptr, sizeof(io_uring_sqe), PROT_READ | PROT_WRITE, MAP_SHARED,
                       ring.get(), IORING_OFF_SQES);
  if (entries == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  auto& request = *static_cast<io_uring_sqe*>(entries);
  request.opcode = opcode;
  request.flags = uses_worker ? IOSQE_ASYNC : 0;
  request.fd = file.get();
  request.off = offset;
  request.addr = reinterpret_cast<std::uintptr_t>(buffer.data());
  request.len = buffer.size();
  request.rw_flags = flags;
  const std::uint32_t tail = 1;
  std::memcpy(queues.get_address() + parameters.sq_off.tail, &tail, sizeof tail);
  EXPECT_EQ(syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0), 1);
  munmap(entries, sizeof request);
  int result = 0;
  std::memcpy(&result, queues.get_address() + parameters.cq_off.cqes + offsetof(io_uring_cqe, res),
              sizeof result);
  return result;
}

}  // namespace tetherfs::cluster_test
