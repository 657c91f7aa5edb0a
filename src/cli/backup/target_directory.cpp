#include "cli/backup/target_directory.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <stdexcept>
#include <system_error>

#include <absl/time/time.h>
#include <fmt/format.h>
#include <linux/openat2.h>

#include "base/escape.h"
#include "base/xattr_names.h"
#include "cli/system_call.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

fs::path get_descriptor_path(const runtime::FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

// Returns no descriptor if `path` is no directory.
runtime::FileDescriptor open_directory(int parent, const std::string& path) {
  open_how options{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC,
                   .mode = 0,
                   .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  const auto descriptor =
      static_cast<int>(syscall(SYS_openat2, parent, path.c_str(), &options, sizeof options));
  if (descriptor < 0 && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) return {};
  return runtime::FileDescriptor(check_system_call("open a directory of the copy", descriptor));
}

void remove_tree(const runtime::FileDescriptor& parent, const std::string& name) {
  if (unlinkat(parent.get(), name.c_str(), 0) == 0 || errno == ENOENT) return;
  if (errno != EISDIR) check_system_call("remove the copy", -1);
  std::error_code error;
  fs::remove_all(get_descriptor_path(parent) / name, error);
  if (error) throw std::system_error(error, "cannot remove the copy");
}

std::map<std::string, std::string> read_xattrs(const SourceEntry& copy) {
  return copy.read_xattrs([](const std::string& name) { return is_supported_xattr_name(name); });
}

// Returns the first failure, or an empty string. It is no std::system_error, because a file system
// also gives ENOSPC for a value above its limit.
std::string copy_xattrs(const SourceEntry& copy, const std::map<std::string, std::string>& xattrs) {
  const std::string path = copy.get_path();
  std::string failure;
  const auto record_status = [&](const std::string& name, int status) {
    if (status == 0 || !failure.empty()) return;
    const std::string cause = std::generic_category().message(errno);
    failure = fmt::format("cannot store the extended attribute {}: {}", escape_name(name), cause);
  };
  const std::map<std::string, std::string> existing = read_xattrs(copy);
  for (const auto& [name, value] : existing) {
    if (!xattrs.contains(name)) record_status(name, removexattr(path.c_str(), name.c_str()));
  }
  for (const auto& [name, value] : xattrs) {
    if (const auto other = existing.find(name); other == existing.end() || other->second != value)
      record_status(name, setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0));
  }
  return failure;
}

timespec to_timespec(Timestamp time) {
  return absl::ToTimespec(absl::FromUnixNanos(time.time_since_epoch().count()));
}

}  // namespace

TargetDirectory::TargetDirectory(const fs::path& path)
    : root_(check_system_call("open TARGET",
                              open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))) {}

TargetDirectory::Location TargetDirectory::find_location(std::string_view path) const {
  const std::size_t name_offset = path.rfind('/') + 1;
  Location location{{}, std::string(path.substr(name_offset))};
  path = name_offset == 0 ? "./" : path.substr(0, name_offset);
  for (int directory = root_.get(); !path.empty() && directory >= 0;
       directory = location.parent.get()) {
    const std::size_t length = path.rfind('/', PATH_MAX - 2) + 1;
    location.parent = open_directory(directory, std::string(path.substr(0, length)));
    path.remove_prefix(length);
  }
  return location;
}

TargetDirectory::Location TargetDirectory::clear_location(const std::string& path) const {
  Location location = find_location(path);
  if (!location.parent.is_open()) throw std::runtime_error("the copy lacks its parent directory");
  remove_tree(location.parent, location.name);
  return location;
}

std::optional<SourceEntry> TargetDirectory::find_entry(const std::string& path) const {
  const Location location = find_location(path);
  if (!location.parent.is_open()) return std::nullopt;
  try {
    return SourceEntry(location.parent.get(), location.name, "the copy");
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return std::nullopt;
  }
}

std::vector<std::string> TargetDirectory::list_names(const std::string& path) const {
  const Location location = find_location(path + "/");
  std::vector<std::string> names;
  if (!location.parent.is_open()) return names;
  for (const auto& entry : fs::directory_iterator(get_descriptor_path(location.parent)))
    names.push_back(entry.path().filename());
  return names;
}

void TargetDirectory::create_directory(const std::string& path) const {
  if (find_location(path + "/").parent.is_open()) return;
  const Location location = clear_location(path);
  check_system_call("create the copy",
                    mkdirat(location.parent.get(), location.name.c_str(), S_IRWXU));
}

runtime::FileDescriptor TargetDirectory::create_file(const std::string& path) const {
  const Location location = clear_location(path);
  return runtime::FileDescriptor(check_system_call(
      "create the copy", openat(location.parent.get(), location.name.c_str(),
                                O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR)));
}

void TargetDirectory::create_special_file(const std::string& path, const Attributes& attributes,
                                          const std::string& link_target) const {
  const Location location = clear_location(path);
  const int parent = location.parent.get();
  check_system_call("create the copy",
                    attributes.type == ObjectType::kSymlink
                        ? symlinkat(link_target.c_str(), parent, location.name.c_str())
                        : mknodat(parent, location.name.c_str(),
                                  static_cast<mode_t>(attributes.type) << 12, attributes.device));
}

void TargetDirectory::create_link(const SourceEntry& object, const std::string& path) const {
  const Location location = clear_location(path);
  check_system_call("link the copy",
                    linkat(AT_FDCWD, object.get_path().c_str(), location.parent.get(),
                           location.name.c_str(), AT_SYMLINK_FOLLOW));
}

void TargetDirectory::link_tree(const std::string& old_path, const std::string& new_path) const {
  {
    const std::optional<SourceEntry> entry = find_entry(old_path);
    if (!entry) return;
    if (entry->get_attributes().type != ObjectType::kDirectory)
      return create_link(*entry, new_path);
  }
  create_directory(new_path);
  for (const std::string& name : list_names(old_path))
    link_tree(fmt::format("{}/{}", old_path, name), fmt::format("{}/{}", new_path, name));
  clone_attributes(old_path, new_path);
}

void TargetDirectory::clone_attributes(const std::string& old_path,
                                       const std::string& new_path) const {
  const std::optional<SourceEntry> original = find_entry(old_path);
  const std::optional<SourceEntry> clone = find_entry(new_path);
  if (!original || !clone) throw std::runtime_error("the copy lacks this directory");
  copy_attributes(
      *clone,
      {.attributes = original->get_attributes(), .links = {}, .xattrs = read_xattrs(*original)});
}

void TargetDirectory::move_entry(const std::string& old_path, const std::string& new_path) const {
  const Location source = find_location(old_path);
  if (!source.parent.is_open()) return;
  const Location destination = find_location(new_path);
  if (!destination.parent.is_open())
    throw std::runtime_error("the copy lacks its parent directory");
  const auto rename_entry = [&] {
    return renameat(source.parent.get(), source.name.c_str(), destination.parent.get(),
                    destination.name.c_str());
  };
  if (rename_entry() == 0 || errno == ENOENT) return;
  if (errno != EISDIR && errno != ENOTDIR && errno != ENOTEMPTY && errno != EEXIST)
    check_system_call("rename the copy", -1);
  remove_tree(destination.parent, destination.name);
  check_system_call("rename the copy", rename_entry());
}

void TargetDirectory::remove_entry(const std::string& path) const {
  if (const Location location = find_location(path); location.parent.is_open())
    remove_tree(location.parent, location.name);
}

std::string describe_attribute_differences(const SourceEntry& copy,
                                           const client::ObjectVersion& version) {
  struct stat actual{};
  check_system_call("read the attributes of the copy", fstat(copy.get_descriptor(), &actual));
  const Attributes& expected = version.attributes;
  std::vector<std::string_view> differences;
  if (actual.st_uid != expected.uid || actual.st_gid != expected.gid)
    differences.emplace_back("owner");
  if ((actual.st_mode & ALLPERMS) != expected.mode && expected.type != ObjectType::kSymlink)
    differences.emplace_back("mode");
  if (absl::TimeFromTimespec(actual.st_mtim) !=
      absl::TimeFromTimespec(to_timespec(expected.modification_time)))
    differences.emplace_back("modification time");
  if (read_xattrs(copy) != version.xattrs) differences.emplace_back("extended attributes or ACLs");
  return fmt::to_string(fmt::join(differences, ", "));
}

// A change of the owner clears the setuid bit, so the mode follows it.
void copy_attributes(const SourceEntry& copy, const client::ObjectVersion& version) {
  if (describe_attribute_differences(copy, version).empty()) return;
  const std::string path = copy.get_path();
  const Attributes& expected = version.attributes;
  if (copy.get_attributes().uid != expected.uid || copy.get_attributes().gid != expected.gid)
    check_system_call("set the owner of the copy", chown(path.c_str(), expected.uid, expected.gid));
  const std::string xattr_failure = copy_xattrs(copy, version.xattrs);
  if (expected.type != ObjectType::kSymlink)
    check_system_call("set the mode of the copy", chmod(path.c_str(), expected.mode));
  const std::array times{to_timespec(expected.access_time),
                         to_timespec(expected.modification_time)};
  check_system_call("set the times of the copy",
                    utimensat(AT_FDCWD, path.c_str(), times.data(), 0));
  if (!xattr_failure.empty()) throw std::runtime_error(xattr_failure);
  // Linux clamps and rounds a time to what the file system can store, without an error.
  if (const std::string differences = describe_attribute_differences(copy, version);
      !differences.empty())
    throw std::runtime_error("the file system of TARGET cannot store its " + differences);
}

}  // namespace tetherfs::cli
