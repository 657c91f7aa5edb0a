#include "cluster/mount/support/mount_data_calls.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include <gtest/gtest.h>

#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {

namespace fs = std::filesystem;

FileDescriptor open_cached_reader(const fs::path& path) {
  FileDescriptor file = open_file(path, O_RDONLY | O_DIRECT);
  EXPECT_EQ(get_errno(fcntl(file.get(), F_SETFL, 0)), 0);
  return file;
}

FileDescriptor open_registered_writer(const std::filesystem::path& path) {
  FileDescriptor file = open_file(path, O_RDWR);
  EXPECT_NE(SharedMapping(file, 1).get_bytes(), std::string(1, '\0'));
  EXPECT_EQ(posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  return file;
}

std::vector<std::int64_t> run_async_io(std::uint16_t opcode, const FileDescriptor& file,
                                       std::span<const char> buffer,
                                       const std::vector<off_t>& offsets, int flags) {
  aio_context_t context = 0;
  EXPECT_EQ(get_errno(syscall(SYS_io_setup, offsets.size(), &context)), 0);
  long submitted_count = 0;
  for (const off_t offset : offsets) {
    iocb request{};
    request.aio_lio_opcode = opcode;
    request.aio_fildes = file.get();
    request.aio_buf = reinterpret_cast<std::uintptr_t>(buffer.data());
    request.aio_nbytes = buffer.size();
    request.aio_rw_flags = flags;
    request.aio_offset = offset;
    const iocb* pointer = &request;
    if (syscall(SYS_io_submit, context, 1, &pointer) == 1) ++submitted_count;
  }
  std::vector<io_event> events(submitted_count);
  EXPECT_EQ(
      syscall(SYS_io_getevents, context, events.size(), events.size(), events.data(), nullptr),
      offsets.size());
  syscall(SYS_io_destroy, context);
  std::vector<std::int64_t> results(events.size());
  std::ranges::transform(events, results.begin(), &io_event::res);
  return results;
}

std::jthread start_loop(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested()) function();
  });
}

std::jthread start_mapping_loop(fs::path path) {
  return start_loop([path = std::move(path)] {
    const SharedMapping mapping(open_file(path, O_RDWR), 1);
    usleep(1000);
  });
}

bool has_direct_mmap() {
  return strverscmp(read_content("/proc/sys/kernel/osrelease").c_str(), "6.6") >= 0;
}

}  // namespace tetherfs::cluster_test
