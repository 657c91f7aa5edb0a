#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <vector>

#include <gtest/gtest.h>

#include "cluster/mount/support/mount_calls.h"

namespace tetherfs::cluster_test {

// A result of name_to_handle_at(2).
class KernelHandle {
 public:
  explicit KernelHandle(const std::filesystem::path& path)
      : storage_(sizeof(file_handle) + MAX_HANDLE_SZ) {
    get_header()->handle_bytes = MAX_HANDLE_SZ;
    int mount_id = 0;
    EXPECT_EQ(get_errno(name_to_handle_at(AT_FDCWD, path.c_str(), get_header(), &mount_id, 0)), 0);
  }

  FileDescriptor open_on(const std::filesystem::path& mountpoint) {
    return open_on(open_file(mountpoint, O_RDONLY));
  }
  FileDescriptor open_on(const FileDescriptor& root, int flags = O_RDONLY) {
    return FileDescriptor(open_by_handle_at(root.get(), get_header(), flags | O_CLOEXEC));
  }

  // Keeps the generation, which follows the node id in a FUSE handle.
  void copy_node_id(KernelHandle other) {
    std::copy_n(other.get_header()->f_handle, sizeof(std::uint64_t), get_header()->f_handle);
  }

  void set_identity(std::uint32_t node, std::uint32_t generation) {
    const std::array<std::uint32_t, 3> words{0, node, generation};
    std::memcpy(get_header()->f_handle, words.data(), sizeof words);
  }

 private:
  file_handle* get_header() { return reinterpret_cast<file_handle*>(storage_.data()); }

  std::vector<char> storage_;
};

}  // namespace tetherfs::cluster_test
