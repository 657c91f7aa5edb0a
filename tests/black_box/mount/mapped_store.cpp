#include "black_box/mount/mapped_store.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <future>
#include <stdexcept>
#include <string>
#include <thread>

#include <asio/post.hpp>
#include <fmt/format.h>

#include "cluster/support/process.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::black_box::mount {

using namespace std::chrono_literals;

int store_through_mapping(asio::thread_pool& launcher, int descriptor, std::size_t offset,
                          char value) {
  const cluster_test::Arguments command = {
      "/proc/self/exe", kMappedStoreCommand,
      fmt::format("/proc/{}/task/{}/fd/{}", getpid(), gettid(), descriptor), std::to_string(offset),
      std::to_string(value)};
  std::packaged_task start_child([&command] {
    return std::async(std::launch::async, cluster_test::run_command, command, 1h);
  });
  auto child = start_child.get_future();
  asio::post(launcher, [task = std::move(start_child)]() mutable { task(); });
  const int exit_status = child.get().get().exit_status;
  errno = exit_status > 128 ? EFAULT : exit_status;
  return exit_status == 0 ? 0 : -1;
}

int run_mapped_store_command(std::span<char*> arguments) {
  if (arguments.size() != 3) throw std::invalid_argument("expected PATH OFFSET VALUE");
  const runtime::FileDescriptor file(open(arguments[0], O_RDWR));
  if (!file.is_open()) return errno;
  const std::size_t offset = std::stoul(arguments[1]);
  void* mapping = mmap(nullptr, offset + 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return errno;
  static_cast<char*>(mapping)[offset] = static_cast<char>(std::stoi(arguments[2]));
  std::this_thread::sleep_for(20ms);
  return msync(mapping, offset + 1, MS_SYNC) == 0 ? 0 : errno;
}

}  // namespace tetherfs::black_box::mount
