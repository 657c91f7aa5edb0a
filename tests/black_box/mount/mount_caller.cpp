#include "black_box/mount/mount_caller.h"

#include <dirent.h>
#include <dlfcn.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "base/check.h"
#include "base/ids.h"
#include "black_box/mount/promises.h"
#include "cluster/support/build_paths.h"
#include "verify/history_format.h"

namespace tetherfs::black_box::mount {
namespace {

using runtime::FileDescriptor;
using SteadyClock = std::chrono::steady_clock;

// Bounds the wait for a daemon's replacement.
constexpr std::chrono::minutes kRetryTimeout{5};
constexpr std::chrono::milliseconds kRetryInterval{10};

// Makes no upcall.
long get_inode(const FileDescriptor& descriptor, ObjectId& inode) {
  struct statx values{};
  const int result =
      statx(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &values);
  inode = ObjectId{values.stx_ino};
  return result;
}

CallDescription describe_mutation(std::string name, const Entry& source, const Entry& target) {
  return {std::move(name),
          {source.get_path(), target.get_path()},
          true,
          get_partition(source.directory.inode) != get_partition(target.directory.inode)};
}

std::string describe_bytes(std::string_view bytes) {
  constexpr std::size_t kMaxShownBytes = 24;
  if (bytes.size() <= kMaxShownBytes) return verify::quote_bytes(bytes);
  return fmt::format("{}... of {} bytes", verify::quote_bytes(bytes.substr(0, kMaxShownBytes)),
                     bytes.size());
}

void append_entries(std::string_view buffer, std::vector<DirectoryEntry>& entries) {
  while (!buffer.empty()) {
    const auto* entry = reinterpret_cast<const dirent64*>(buffer.data());
    const std::string name = entry->d_name;
    if (name != "." && name != "..") {
      entries.push_back({name, ObjectId{entry->d_ino}, ObjectType{entry->d_type},
                         static_cast<std::uint64_t>(entry->d_off)});
    }
    buffer.remove_prefix(entry->d_reclen);
  }
}

decltype(&renameat) load_preloaded_renameat() {
  const auto path = std::filesystem::path(cluster_test::kTetherfsBinary)
                        .replace_filename("libtetherfs_preload.so");
  void* library = dlopen(path.c_str(), RTLD_NOW);
  check(library != nullptr, "cannot load libtetherfs_preload.so");
  return reinterpret_cast<decltype(&renameat)>(dlsym(library, "renameat"));
}

}  // namespace

Attributes to_attributes(const struct stat& values) {
  return {.id = ObjectId{values.st_ino},
          .type = static_cast<ObjectType>(values.st_mode >> 12),
          .mode = values.st_mode & ALLPERMS,
          .uid = values.st_uid,
          .gid = values.st_gid,
          .link_count = static_cast<std::uint32_t>(values.st_nlink),
          .size = static_cast<std::uint64_t>(values.st_size),
          .modification_time = Timestamp(std::chrono::seconds(values.st_mtim.tv_sec) +
                                         std::chrono::nanoseconds(values.st_mtim.tv_nsec))};
}

MountCaller::MountCaller(CallLog& log, std::size_t mount_index, bool creates_top)
    : log_(log), mount_index_(mount_index) {
  const auto deadline = SteadyClock::now() + kRetryTimeout;
  while (!try_connect(creates_top)) {
    if (SteadyClock::now() > deadline) {
      log_.report_violation(promises::kAvailability,
                            fmt::format("mount {} stayed unusable", mount_index), "");
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

bool MountCaller::try_connect(bool creates_top) {
  log_.get_state().throw_if_aborted();
  const WorkloadContext& context = log_.get_state().get_context();
  connected_at_ = WallTime::clock::now();
  OpenObject root{.descriptor = FileDescriptor(
                      ::open(context.mountpoints[mount_index_].c_str(), O_PATH | O_CLOEXEC))};
  struct statfs values{};
  if (fstatfs(root.descriptor.get(), &values) != 0 || values.f_type != FUSE_SUPER_MAGIC) {
    return false;
  }
  try {
    if (creates_top) mkdir({root, context.directory_name}, {EEXIST});
    top_ = *open({root, context.directory_name}, O_RDONLY | O_DIRECTORY);
    top_.path.clear();
    return true;
  } catch (const OutcomeUnknown&) {
    return false;
  }
}

bool MountCaller::may_have_been_silent(const OpenObject& file, std::chrono::seconds period) const {
  return may_have_been_silent(file.opened_at, period);
}

bool MountCaller::may_have_been_silent(WallTime start, std::chrono::seconds period) const {
  // A client needs up to this long to replace a connection that a fault has silenced.
  constexpr std::chrono::seconds kReconnectTime{2};
  constexpr std::chrono::milliseconds kStep{10};
  const WallTime now = WallTime::clock::now();
  const FaultLog& faults = log_.get_state().get_context().faults;
  for (WallTime time = start, contact_time = time; time <= now; time += kStep) {
    if (!faults.overlaps_fault(time - kReconnectTime, time)) contact_time = time;
    if (time - contact_time >= period) return true;
  }
  return false;
}

bool MountCaller::is_transient(const CallDescription& description, int error,
                               WallTime start) const {
  // The guard after a lapse refuses to publish a file that another mount has opened for writing
  // since. The call changes nothing, and must succeed once the guard has ended.
  if (error == EIO &&
      (description.name == "link" || description.name.find("rename") != std::string::npos)) {
    constexpr std::chrono::seconds kLapseTimeout{3};
    constexpr std::chrono::seconds kMaxGuardDuration{11};
    return may_have_been_silent(start - kMaxGuardDuration - kLapseTimeout, kLapseTimeout);
  }
  return error == ENOSPC && description.creates_object &&
         log_.get_state().get_context().has_few_object_numbers();
}

bool MountCaller::was_killed() const {
  return log_.get_state().get_context().faults.was_mount_killed(mount_index_, connected_at_,
                                                                WallTime::clock::now());
}

int MountCaller::make_call(const CallDescription& description, AllowedErrors allowed,
                           const std::function<long()>& system_call) {
  const std::string call_text = fmt::format("{}({}) on mount {}", description.name,
                                            fmt::join(description.paths, ", "), mount_index_);
  const PendingCalls::Scope pending_call(log_.get_state().get_context().pending_calls, call_text);
  while (true) {
    log_.get_state().throw_if_aborted();
    const WallTime start = get_wall_time();
    last_call_ = log_.record_invocation(mount_index_, description);
    const int error = system_call() < 0 ? errno : 0;
    const std::string result = error == 0 ? "ok" : strerrorname_np(error);
    const bool is_unknown = error != 0 && was_killed();
    log_.record_return(last_call_, is_unknown ? "unknown outcome" : result, is_unknown);
    if (is_unknown) throw OutcomeUnknown();
    if (error == 0 || std::ranges::count(allowed, error) > 0) return error;
    if (!is_transient(description, error, start)) {
      log_.report_violation(fmt::format("{} failed with {}", call_text, result),
                            description.paths.back());
    }
    log_.get_state().add_count("retries_after_" + result);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

CallResult<OpenObject> MountCaller::make_open_call(const CallDescription& description,
                                                   AllowedErrors allowed,
                                                   const std::function<int()>& system_call) {
  OpenObject object{.path = description.paths.front(), .opened_at = WallTime::clock::now()};
  const int error = make_call(description, allowed, [&] {
    object.descriptor = FileDescriptor(system_call());
    return object.descriptor.is_open() ? get_inode(object.descriptor, object.inode) : -1;
  });
  if (error != 0) return tl::unexpected(error);
  describe_result(verify::format_id(object.inode));
  return object;
}

CallResult<OpenObject> MountCaller::open(const Entry& entry, int flags, AllowedErrors allowed) {
  const bool is_create = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  auto object = make_open_call(
      {is_create ? "create" : "open", {entry.get_path()}, is_create, false, is_create}, allowed,
      [&] {
        return openat(entry.directory.descriptor.get(), entry.name.c_str(), flags | O_CLOEXEC,
                      0644);
      });
  if (object && (flags & O_EXCL) != 0 &&
      !log_.get_state().register_new_inode(to_underlying(object->inode))) {
    log_.report_violation(promises::kHandleIdentity,
                          "a new file has an earlier file's inode number", object->path);
  }
  return object;
}

OpenObject MountCaller::open_directory(const std::string& path) {
  return *open({top_, path}, O_RDONLY | O_DIRECTORY);
}

ObjectId MountCaller::create_file(const Entry& entry, std::string_view content) {
  OpenObject file = *open(entry, O_WRONLY | O_CREAT | O_EXCL);
  const ObjectId inode = file.inode;
  if (!content.empty()) write(file, content, 0);
  close(std::move(file));
  return inode;
}

std::string MountCaller::read_file(const Entry& entry) { return *read(*open(entry, O_RDONLY)); }

CallResult<struct stat> MountCaller::stat(const Entry& entry, AllowedErrors allowed) {
  struct stat values{};
  const int error = make_call({"stat", {entry.get_path()}}, allowed, [&] {
    return fstatat(entry.directory.descriptor.get(), entry.name.c_str(), &values, 0);
  });
  if (error != 0) return tl::unexpected(error);
  describe_result(verify::format_id(ObjectId{values.st_ino}));
  return values;
}

int MountCaller::mkdir(const Entry& entry, AllowedErrors allowed) {
  return make_call({"mkdir", {entry.get_path()}, true, false, true}, allowed, [&] {
    return mkdirat(entry.directory.descriptor.get(), entry.name.c_str(), 0755);
  });
}

int MountCaller::rmdir(const Entry& entry, AllowedErrors allowed) {
  return make_call({"rmdir", {entry.get_path()}, true}, allowed, [&] {
    return unlinkat(entry.directory.descriptor.get(), entry.name.c_str(), AT_REMOVEDIR);
  });
}

int MountCaller::unlink(const Entry& entry, AllowedErrors allowed) {
  return make_call({"unlink", {entry.get_path()}, true}, allowed, [&] {
    return unlinkat(entry.directory.descriptor.get(), entry.name.c_str(), 0);
  });
}

int MountCaller::link(const Entry& source, const Entry& target, AllowedErrors allowed) {
  return make_call(describe_mutation("link", source, target), allowed, [&] {
    return linkat(source.directory.descriptor.get(), source.name.c_str(),
                  target.directory.descriptor.get(), target.name.c_str(), 0);
  });
}

int MountCaller::rename(const Entry& source, const Entry& target, unsigned flags,
                        AllowedErrors allowed) {
  const char* name = flags == RENAME_EXCHANGE    ? "exchange"
                     : flags == RENAME_NOREPLACE ? "rename_noreplace"
                                                 : "rename";
  return make_call(describe_mutation(name, source, target), allowed, [&] {
    return renameat2(source.directory.descriptor.get(), source.name.c_str(),
                     target.directory.descriptor.get(), target.name.c_str(), flags);
  });
}

void MountCaller::link_descriptor(const OpenObject& file, const Entry& target) {
  const std::string path = fmt::format("/proc/thread-self/fd/{}", file.descriptor.get());
  make_call({"link of a descriptor", {target.get_path()}, true}, {}, [&] {
    return linkat(AT_FDCWD, path.c_str(), target.directory.descriptor.get(), target.name.c_str(),
                  AT_SYMLINK_FOLLOW);
  });
}

void MountCaller::rename_with_preload_library(const Entry& source, const Entry& target) {
  static const auto preloaded_renameat = load_preloaded_renameat();
  make_call(describe_mutation("preloaded rename", source, target), {}, [&] {
    return preloaded_renameat(source.directory.descriptor.get(), source.name.c_str(),
                              target.directory.descriptor.get(), target.name.c_str());
  });
}

void MountCaller::chmod(const Entry& entry, mode_t mode) {
  make_call({fmt::format("chmod {:04o}", mode), {entry.get_path()}, true}, {}, [&] {
    return fchmodat(entry.directory.descriptor.get(), entry.name.c_str(), mode, 0);
  });
}

void MountCaller::chown(const Entry& entry, uid_t owner) {
  make_call({fmt::format("chown {}", owner), {entry.get_path()}, true}, {}, [&] {
    return fchownat(entry.directory.descriptor.get(), entry.name.c_str(), owner, -1, 0);
  });
}

CallResult<std::vector<DirectoryEntry>> MountCaller::list(const OpenObject& directory,
                                                          std::size_t buffer_bytes,
                                                          AllowedErrors allowed) {
  std::vector<DirectoryEntry> entries;
  const int error = make_call({"list", {directory.path}}, allowed, [&]() -> long {
    const FileDescriptor stream(openat(directory.descriptor.get(), ".", O_RDONLY | O_CLOEXEC));
    if (!stream.is_open()) return -1;
    std::vector<char> buffer(buffer_bytes);
    while (true) {
      const ssize_t size = getdents64(stream.get(), buffer.data(), buffer.size());
      if (size <= 0) return size;
      append_entries(std::string_view(buffer.data(), size), entries);
    }
  });
  if (error != 0) return tl::unexpected(error);
  describe_result(fmt::format("{} entries", entries.size()));
  return entries;
}

OpenObject MountCaller::enter_directory(const OpenObject& directory) {
  make_call({"fchdir", {directory.path}}, {},
            [&] { return unshare(CLONE_FS) == 0 ? fchdir(directory.descriptor.get()) : -1; });
  return {FileDescriptor(AT_FDCWD), directory.path, directory.inode, directory.opened_at};
}

std::string MountCaller::get_working_path() {
  std::array<char, PATH_MAX> buffer{};
  // Unlike getcwd(3), this never falls back to listing the ancestors.
  make_call({"getcwd", {"."}}, {},
            [&] { return syscall(SYS_getcwd, buffer.data(), buffer.size()); });
  const std::string path = buffer.data();
  const std::string prefix = log_.get_state().get_context().directory_name + "/";
  const std::size_t offset = path.find(prefix);
  return offset == std::string::npos ? path : path.substr(offset + prefix.size());
}

CallResult<std::string> MountCaller::read(const OpenObject& file, AllowedErrors allowed) {
  std::string content;
  const int error = make_call({"read", {file.path}}, allowed, [&] {
    while (true) {
      const std::size_t offset = content.size();
      content.resize(2 * offset + 4096);
      const ssize_t size = pread(file.descriptor.get(), &content[offset], content.size() - offset,
                                 static_cast<off_t>(offset));
      content.resize(offset + std::max<ssize_t>(size, 0));
      if (size <= 0) return size;
    }
  });
  if (error != 0) return tl::unexpected(error);
  describe_result(describe_bytes(content));
  return content;
}

std::string MountCaller::read_range(const OpenObject& file, std::size_t offset,
                                    std::size_t length) {
  std::string bytes(length, '\0');
  make_call({fmt::format("pread at {}", offset), {file.path}}, {}, [&] {
    const ssize_t size =
        pread(file.descriptor.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    bytes.resize(std::max<ssize_t>(size, 0));
    return size;
  });
  describe_result(fmt::format("{} bytes", bytes.size()));
  return bytes;
}

std::optional<std::string> MountCaller::read_possible_orphan(const OpenObject& file) {
  CallResult<std::string> content = read(file, {ESTALE});
  if (content) return std::move(*content);
  if (!may_have_been_silent(file, log_.get_state().get_context().orphan_grace)) {
    log_.report_violation(promises::kOpenOrphans, "an open descriptor became stale", file.path);
  }
  log_.get_state().add_count("collected_open_orphans");
  return std::nullopt;
}

int MountCaller::write(const OpenObject& file, std::string_view data, off_t offset,
                       AllowedErrors allowed) {
  return make_call({"write " + describe_bytes(data), {file.path}, true}, allowed, [&] {
    errno = ERANGE;  // Stands for a short write.
    return pwrite(file.descriptor.get(), data.data(), data.size(), offset) == std::ssize(data) ? 0
                                                                                               : -1;
  });
}

int MountCaller::fsync(const OpenObject& file, AllowedErrors allowed) {
  return make_call({"fsync", {file.path}, true}, allowed,
                   [&] { return ::fsync(file.descriptor.get()); });
}

void MountCaller::close(OpenObject file) {
  make_call({"close", {file.path}, true}, {}, [&] { return ::close(file.descriptor.release()); });
}

int MountCaller::set_lock(const OpenObject& file, LockKind kind, bool is_locked,
                          AllowedErrors allowed) {
  return make_call({is_locked ? "lock" : "unlock", {file.path}, true}, allowed, [&] {
    if (kind == LockKind::kFlock)
      return flock(file.descriptor.get(), is_locked ? LOCK_EX : LOCK_UN);
    struct flock range{.l_type = static_cast<short>(is_locked ? F_WRLCK : F_UNLCK)};
    return fcntl(file.descriptor.get(), F_OFD_SETLKW, &range);
  });
}

KernelHandle MountCaller::get_handle(const Entry& entry) {
  KernelHandle handle{std::vector<char>(sizeof(file_handle) + MAX_HANDLE_SZ), entry.get_path()};
  make_call({"name_to_handle_at", {handle.path}}, {}, [&] {
    auto* header = reinterpret_cast<file_handle*>(handle.bytes.data());
    header->handle_bytes = MAX_HANDLE_SZ;
    int mount_id = 0;
    return name_to_handle_at(entry.directory.descriptor.get(), entry.name.c_str(), header,
                             &mount_id, 0);
  });
  return handle;
}

CallResult<OpenObject> MountCaller::open_handle(KernelHandle handle, AllowedErrors allowed) {
  return make_open_call({"open_by_handle_at", {handle.path}}, allowed, [&] {
    return open_by_handle_at(top_.descriptor.get(),
                             reinterpret_cast<file_handle*>(handle.bytes.data()),
                             O_RDONLY | O_CLOEXEC);
  });
}

}  // namespace tetherfs::black_box::mount
