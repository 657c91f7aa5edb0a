#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {

struct ParentDirectory {
  std::string name;  // In the workload's directory.
  ObjectId inode{};
};

[[nodiscard]] std::vector<ParentDirectory> create_parents(MountCaller& caller, Round& round,
                                                          std::size_t count);

// Creates a file in `source`, renames it into `target` and removes it. These calls hold the
// kernel's locks of both directories and its rename lock, which the lookup of a moved directory
// needs too.
void contend_for_kernel_locks(const Worker& worker, const OpenObject& source,
                              const OpenObject& target);

// A directory with the subdirectory "inner", which one writer keeps renaming. Each version has a
// new name, and each odd version also the next parent. Thread-safe.
class MovedDirectory {
 public:
  // Creates version 0. `parents` must outlive this object.
  MovedDirectory(MountCaller& caller, CallLog& log, const std::vector<ParentDirectory>& parents,
                 std::string name);

  [[nodiscard]] const VersionBounds& get_bounds() const { return bounds_; }
  [[nodiscard]] const ParentDirectory& get_parent(int version) const;
  [[nodiscard]] std::string get_path(int version) const;

  void move_directory(MountCaller& caller);

  // Requires that the result of a call `matches` a version from `minimum`, the lower bound before
  // the call, to the newest. Returns the first such version.
  int check_result(std::string_view description, int minimum,
                   const std::function<bool(int version)>& matches);
  // Requires that `entry` is a current parent. Returns the first version that explains it.
  int check_parent(MountCaller& caller, const Entry& entry);

 private:
  CallLog& log_;
  const std::vector<ParentDirectory>& parents_;
  const std::string name_;
  VersionBounds bounds_;
};

}  // namespace tetherfs::black_box::mount
