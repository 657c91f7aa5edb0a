#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/import/source_entry.h"
#include "client/snapshots/snapshot_objects.h"

namespace tetherfs::cli {

inline constexpr std::string_view kDataDirectory = "data";
// Has the objects that are between two names during an incremental run.
inline constexpr std::string_view kStagingDirectory = "staging";
// Has hard links of the old trees whose paths an incremental run gives to other objects.
inline constexpr std::string_view kPreviousDirectory = "previous";

// The system calls of a backup on its TARGET. Paths are relative to it, have any length, and are
// never resolved through a symbolic link. The methods block, are thread-safe, and throw
// std::runtime_error.
class TargetDirectory {
 public:
  explicit TargetDirectory(const std::filesystem::path& path);

  // Returns no value if `path` does not exist.
  [[nodiscard]] std::optional<SourceEntry> find_entry(const std::string& path) const;
  [[nodiscard]] std::vector<std::string> list_names(const std::string& path) const;

  // Keeps an existing directory, and replaces any other object.
  void create_directory(const std::string& path) const;
  // Both replace an existing entry. The new object is accessible only to its owner.
  [[nodiscard]] runtime::FileDescriptor create_file(const std::string& path) const;
  void create_special_file(const std::string& path, const Attributes& attributes,
                           const std::string& link_target) const;
  void create_link(const SourceEntry& object, const std::string& path) const;

  // Recreates the tree at `old_path` at `new_path`, with a hard link of each non-directory.
  void link_tree(const std::string& old_path, const std::string& new_path) const;
  // Both paths must exist.
  void clone_attributes(const std::string& old_path, const std::string& new_path) const;

  // Replaces whatever has `new_path`. Does nothing if `old_path` does not exist.
  void move_entry(const std::string& old_path, const std::string& new_path) const;
  // Also removes a directory's entries. Does nothing if `path` does not exist.
  void remove_entry(const std::string& path) const;

 private:
  struct Location {
    runtime::FileDescriptor parent;  // Not open if that directory does not exist.
    std::string name;
  };

  [[nodiscard]] Location find_location(std::string_view path) const;
  // Removes an existing entry. Throws if the parent does not exist.
  [[nodiscard]] Location clear_location(const std::string& path) const;

  runtime::FileDescriptor root_;
};

// Returns the attributes in which `copy` differs from `version`, or an empty string. Ignores the
// content, the link count, and the access and change times.
[[nodiscard]] std::string describe_attribute_differences(const SourceEntry& copy,
                                                         const client::ObjectVersion& version);

// Gives `copy` the owner, mode, extended attributes, ACLs and times of `version`. Throws if its
// file system stores other values.
void copy_attributes(const SourceEntry& copy, const client::ObjectVersion& version);

}  // namespace tetherfs::cli
