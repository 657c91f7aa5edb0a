#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "runtime/file_descriptor.h"
#include "tetherfs/types.h"

namespace tetherfs::cli {

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;  // Exclusive.

  bool operator==(const ByteRange&) const = default;
};

// One open object of the local tree. It follows no symbolic link, so a concurrent rename cannot
// lead outside the tree. The methods are thread-safe, and throw std::runtime_error.
class SourceEntry {
 public:
  // Opens `name` in the directory with the descriptor `parent`.
  SourceEntry(int parent, const std::string& name);

  // As of the construction. The id is the inode number.
  [[nodiscard]] const Attributes& get_attributes() const { return attributes_; }
  [[nodiscard]] std::pair<dev_t, ObjectId> get_inode() const { return {device_, attributes_.id}; }
  // Is an O_PATH descriptor, except for a regular file or a directory.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Throws for a name that TetherFS cannot store, unless it is in `ignored_names`.
  [[nodiscard]] std::map<std::string, std::string> read_xattrs(
      const std::vector<std::string>& ignored_names) const;
  [[nodiscard]] std::string read_link_target() const;
  // Returns the ranges that are not holes, in ascending order.
  [[nodiscard]] std::vector<ByteRange> list_data_ranges() const;
  [[nodiscard]] std::string read_range(ByteRange range) const;
  // Throws if the regular file has changed since the construction.
  void validate_unchanged() const;

 private:
  runtime::FileDescriptor descriptor_;
  Attributes attributes_;
  dev_t device_ = 0;
};

}  // namespace tetherfs::cli
