#include "black_box/mount/moved_directory.h"

#include <fcntl.h>

#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "verify/history_format.h"

namespace tetherfs::black_box::mount {

std::vector<ParentDirectory> create_parents(MountCaller& caller, Round& round, std::size_t count) {
  std::vector<ParentDirectory> parents(count);
  for (ParentDirectory& parent : parents) {
    parent.name = round.create_top_directory(caller);
    parent.inode = ObjectId{caller.stat({caller.get_top(), parent.name})->st_ino};
  }
  return parents;
}

void contend_for_kernel_locks(const Worker& worker, const OpenObject& source,
                              const OpenObject& target) {
  const std::string name = fmt::format("file-{}", worker.index);
  // A writer whose mount is killed would leave an abandoned file, which fails the directory's
  // rename.
  std::ignore = worker.caller.open({source, name}, O_RDONLY | O_CREAT | O_EXCL);
  worker.caller.rename({source, name}, {target, name});
  worker.caller.unlink({target, name});
}

MovedDirectory::MovedDirectory(MountCaller& caller, CallLog& log,
                               const std::vector<ParentDirectory>& parents, std::string name)
    : log_(log), parents_(parents), name_(std::move(name)) {
  caller.mkdir({caller.get_top(), get_path(0)});
  caller.mkdir({caller.get_top(), get_path(0) + "/inner"});
}

const ParentDirectory& MovedDirectory::get_parent(int version) const {
  return parents_[(version + 1) / 2 % parents_.size()];
}

std::string MovedDirectory::get_path(int version) const {
  return fmt::format("{}/{}.{}", get_parent(version).name, name_, version);
}

void MovedDirectory::move_directory(MountCaller& caller) {
  const int version = bounds_.begin_write();
  caller.rename({caller.get_top(), get_path(version - 1)}, {caller.get_top(), get_path(version)});
  bounds_.raise_minimum(version);
}

int MovedDirectory::check_result(std::string_view description, int minimum,
                                 const std::function<bool(int version)>& matches) {
  if (const auto version = bounds_.find_version(minimum, matches)) {
    bounds_.raise_minimum(*version);
    return *version;
  }
  log_.report_violation(
      fmt::format("{}, but the directory was at {} or a later path up to {}", description,
                  get_path(minimum), get_path(bounds_.get_maximum())),
      get_parent(minimum).name);
}

int MovedDirectory::check_parent(MountCaller& caller, const Entry& entry) {
  const int minimum = bounds_.get_minimum();
  const ObjectId inode{caller.stat(entry)->st_ino};
  return check_result(fmt::format("stat({}) on mount {} returned {}", entry.get_path(),
                                  caller.get_mount_index(), verify::format_id(inode)),
                      minimum, [&](int version) { return get_parent(version).inode == inode; });
}

}  // namespace tetherfs::black_box::mount
