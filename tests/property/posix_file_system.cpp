#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <functional>

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "property/file_system.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::property_test {
namespace {

namespace fs = std::filesystem;
using runtime::FileDescriptor;

Outcome to_outcome(long result) { return result < 0 ? tl::unexpected(errno) : Outcome(); }

// `fill` is a system call that stores up to 64 KiB in a buffer and returns their length.
Outcome fill_buffer(const std::function<ssize_t(char*, std::size_t)>& fill) {
  std::string buffer(XATTR_SIZE_MAX, '\0');
  const ssize_t size = fill(buffer.data(), buffer.size());
  return size < 0 ? to_outcome(size) : buffer.substr(0, size);
}

Outcome stat_object(const char* path) {
  struct stat values{};
  if (lstat(path, &values) != 0) return tl::unexpected(errno);
  return Attributes{.id = ObjectId{values.st_ino},
                    .type = static_cast<ObjectType>(IFTODT(values.st_mode)),
                    .mode = values.st_mode & ALLPERMS,
                    .uid = values.st_uid,
                    .gid = values.st_gid,
                    .link_count = static_cast<std::uint32_t>(values.st_nlink),
                    .size = static_cast<std::uint64_t>(values.st_size)};
}

Outcome list_directory(const char* path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path), closedir);
  if (!directory) return tl::unexpected(errno);
  Listing listing;
  errno = 0;
  while (const dirent* entry = readdir(directory.get())) {
    listing.emplace(entry->d_name, ObjectType{entry->d_type});
  }
  if (errno != 0) return tl::unexpected(errno);
  listing.erase(".");
  listing.erase("..");
  return listing;
}

Outcome read_file(const char* path) {
  const FileDescriptor file(open(path, O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return tl::unexpected(errno);
  std::string content;
  while (true) {
    const Outcome piece = fill_buffer(std::bind_front(read, file.get()));
    if (!piece) return tl::unexpected(piece.error());
    if (std::get<std::string>(*piece).empty()) return content;
    content += std::get<std::string>(*piece);
  }
}

Outcome write_file(const Call& call, int flags) {
  FileDescriptor file(open(call.path.c_str(), O_WRONLY | O_CLOEXEC | flags, call.mode));
  if (!file.is_open()) return tl::unexpected(errno);
  if (!call.data.empty() &&
      pwrite(file.get(), call.data.data(), call.data.size(), static_cast<off_t>(call.offset)) < 0) {
    return tl::unexpected(errno);
  }
  return to_outcome(close(file.release()));
}

Outcome list_xattrs(const char* path) {
  return fill_buffer(std::bind_front(llistxattr, path)).map([](const Value& buffer) {
    XattrNames names =
        absl::StrSplit(std::get<std::string>(buffer), absl::ByChar('\0'), absl::SkipEmpty());
    // A security module of the host may label local files.
    std::erase_if(names, [](const std::string& name) { return name.starts_with("security."); });
    return Value(names);
  });
}

Outcome make_system_call(const Call& call) {
  const char* path = call.path.c_str();
  const char* target = call.target.c_str();
  switch (call.kind) {
    case CallKind::kMkdir:
      return to_outcome(mkdir(path, call.mode));
    case CallKind::kCreate:
      return write_file(call, O_CREAT | O_EXCL);
    case CallKind::kSymlink:
      return to_outcome(symlink(target, path));
    case CallKind::kLink:
      return to_outcome(link(path, target));
    case CallKind::kRename:
      return to_outcome(renameat2(AT_FDCWD, path, AT_FDCWD, target, call.mode));
    case CallKind::kUnlink:
      return to_outcome(unlink(path));
    case CallKind::kRmdir:
      return to_outcome(rmdir(path));
    case CallKind::kStat:
      return stat_object(path);
    case CallKind::kList:
      return list_directory(path);
    case CallKind::kReadlink:
      return fill_buffer(std::bind_front(readlink, path));
    case CallKind::kRead:
      return read_file(path);
    case CallKind::kWrite:
      return write_file(call, 0);
    case CallKind::kAppend:
      return write_file(call, O_APPEND);
    case CallKind::kTruncate:
      return to_outcome(truncate(path, static_cast<off_t>(call.offset)));
    case CallKind::kChmod:
      return to_outcome(chmod(path, call.mode));
    case CallKind::kChown:
      return to_outcome(lchown(path, call.uid, call.gid));
    case CallKind::kSetXattr:
      return to_outcome(
          lsetxattr(path, target, call.data.data(), call.data.size(), static_cast<int>(call.mode)));
    case CallKind::kGetXattr:
      return fill_buffer(std::bind_front(lgetxattr, path, target));
    case CallKind::kListXattrs:
      return list_xattrs(path);
    case CallKind::kRemoveXattr:
      return to_outcome(lremovexattr(path, target));
  }
  abort_process("unknown CallKind");
}

// Affects only this thread. A user other than root loses the capabilities for file access.
void set_credentials(const Credentials& user) {
  const auto& groups = user.supplementary_groups;
  check(syscall(SYS_setgroups, groups.size(), groups.data()) == 0, "setgroups failed");
  setfsgid(user.gid);
  setfsuid(user.uid);
}

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(fs::path root) : root_(std::move(root)) {
    umask(0);
    fs::create_directory(root_);
  }

  Outcome execute(const Call& call) override {
    fs::current_path(root_);
    umask(call.umask);
    set_credentials(call.user);
    Outcome outcome = make_system_call(call);
    set_credentials({});
    fs::current_path("/");
    return outcome;
  }

 private:
  fs::path root_;
};

}  // namespace

std::unique_ptr<FileSystem> make_posix_file_system(const fs::path& parent,
                                                   const std::string& name) {
  return std::make_unique<PosixFileSystem>(parent / name);
}

}  // namespace tetherfs::property_test
