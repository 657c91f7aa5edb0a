#include "cluster/mount/support/mount_calls.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <latch>
#include <thread>

#include <gtest/gtest.h>

namespace tetherfs::cluster_test {

namespace fs = std::filesystem;

int get_errno(long result) { return result < 0 ? errno : 0; }

FileDescriptor open_file(const fs::path& path, int flags, mode_t mode) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, mode));
}

int try_open(const fs::path& path, int flags) { return get_errno(open_file(path, flags).get()); }

int try_stat(const fs::path& path) {
  struct stat values{};
  return get_errno(lstat(path.c_str(), &values));
}

int try_rename(const fs::path& source, const fs::path& target, unsigned flags) {
  return get_errno(renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

struct stat get_stat(const fs::path& path) {
  struct stat values{};
  EXPECT_EQ(get_errno(lstat(path.c_str(), &values)), 0) << path;
  return values;
}

std::string read_content(const FileDescriptor& file) {
  std::string content;
  std::array<char, 4096> buffer{};
  while (file.is_open()) {
    const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), std::ssize(content));
    if (size == 0) return content;
    if (size < 0) break;
    content.append(buffer.data(), size);
  }
  return std::string("error: ") + std::strerror(errno);
}

std::string read_content(const fs::path& path) { return read_content(open_file(path, O_RDONLY)); }

int try_write(const FileDescriptor& file, std::string_view data) {
  const ssize_t size = write(file.get(), data.data(), data.size());
  return size < 0 || size == std::ssize(data) ? get_errno(size) : EIO;
}

std::vector<std::string> list_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::path& path : fs::directory_iterator(directory)) names.push_back(path.filename());
  std::ranges::sort(names);
  return names;
}

void run_concurrently(int thread_count, const std::function<void(int)>& function) {
  std::latch all_started(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      all_started.arrive_and_wait();
      EXPECT_NO_THROW(function(index));
    });
  }
}

}  // namespace tetherfs::cluster_test
