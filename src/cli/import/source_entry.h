#pragma once

#include <sys/types.h>

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "runtime/file_descriptor.h"
#include "tetherfs/types.h"

namespace tetherfs::cli {

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;  // Exclusive.

  bool operator==(const ByteRange&) const = default;
};

// Identifies an object of the source. A file system reuses inode numbers, so the birth time is part
// of it. That is 0 if the file system reports none.
struct SourceInode {
  dev_t device = 0;
  ObjectId number{};
  std::int64_t birth_seconds = 0;
  std::uint32_t birth_nanoseconds = 0;

  auto operator<=>(const SourceInode&) const = default;
};

// One open object of the local tree. It follows no symbolic link, so a concurrent rename cannot
// lead outside the tree. The methods are thread-safe, and throw std::runtime_error.
class SourceEntry {
 public:
  // Opens `name` in the directory with the descriptor `parent`. Error messages call it `role`.
  SourceEntry(int parent, const std::string& name, const char* role = "the source");

  // As of the construction. The id is the inode number.
  [[nodiscard]] const Attributes& get_attributes() const { return attributes_; }
  [[nodiscard]] const SourceInode& get_inode() const { return inode_; }
  // Is an O_PATH descriptor, except for a regular file or a directory.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // The path leads to the object itself, even to a symbolic link.
  [[nodiscard]] std::string get_path() const;

  // Throws for a name that TetherFS cannot store, unless it is in `ignored_names`.
  [[nodiscard]] std::map<std::string, std::string> read_xattrs(
      const std::vector<std::string>& ignored_names) const;
  [[nodiscard]] std::map<std::string, std::string> read_xattrs(
      absl::FunctionRef<bool(const std::string& name)> is_included) const;
  [[nodiscard]] std::string read_link_target() const;
  // Returns the ranges that are not holes, in ascending order.
  [[nodiscard]] std::vector<ByteRange> list_data_ranges() const;
  [[nodiscard]] std::string read_range(ByteRange range) const;
  // Throws if the regular file has changed since the construction.
  void validate_unchanged() const;

 private:
  const char* role_;
  runtime::FileDescriptor descriptor_;
  Attributes attributes_;
  SourceInode inode_;
};

}  // namespace tetherfs::cli
