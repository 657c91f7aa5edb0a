#pragma once

#include <sys/mman.h>

#include <span>
#include <string_view>
#include <system_error>

#include "cluster/mount/support/mount_calls.h"

namespace tetherfs::cluster_test {

// A writable MAP_SHARED mapping of the start of a file.
class SharedMapping {
 public:
  SharedMapping(const FileDescriptor& file, std::size_t length)
      : bytes_(static_cast<char*>(
                   mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)),
               length) {
    if (bytes_.data() == MAP_FAILED)
      throw std::system_error(errno, std::generic_category(), "mmap");
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { munmap(bytes_.data(), bytes_.size()); }

  void store(std::string_view data, std::size_t offset = 0) const {
    data.copy(&bytes_[offset], bytes_.size() - offset);
  }
  [[nodiscard]] char* get_address() const { return bytes_.data(); }
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  [[nodiscard]] int sync() const { return get_errno(msync(bytes_.data(), bytes_.size(), MS_SYNC)); }

 private:
  std::span<char> bytes_;
};

}  // namespace tetherfs::cluster_test
