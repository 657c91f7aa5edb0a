#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "runtime/file_descriptor.h"

namespace tetherfs::runtime {

// Gives a directory a path in /proc/self/fd, which no later mount, rename or change of a symbolic
// link redirects.
class PinnedDirectory {
 public:
  // Throws std::system_error unless `path` is a directory.
  explicit PinnedDirectory(std::filesystem::path path);

  // Valid until this object is destroyed.
  [[nodiscard]] std::filesystem::path get_path() const;
  // Returns whether the constructor's `path` now resolves to another directory.
  [[nodiscard]] bool is_replaced() const;

 private:
  std::filesystem::path original_path_;
  FileDescriptor descriptor_;
};

// Replaces each pinned path in `message` by its original path, also after its PinnedDirectory has
// been destroyed. Thread-safe.
[[nodiscard]] std::string translate_pinned_paths(std::string_view message);

}  // namespace tetherfs::runtime
