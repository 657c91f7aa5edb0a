#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "simulation/kernel/inode.h"

namespace tetherfs::simulation::kernel {

// The inode cache, and the calls that take a name (fs/namei.c and fs/fuse/dir.c). Each call looks
// its names up again, and is repeated once after ESTALE. The inodes of directories are not modeled:
// a name may be a path, which the daemon resolves.
class Directory {
 public:
  using InodePointer = std::shared_ptr<Inode>;

  // `connection` must outlive the directory.
  explicit Directory(Connection& connection) : connection_(connection) {}
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;
  ~Directory();

  // fuse_lookup, or fuse_dentry_revalidate.
  Task<Result<InodePointer>> lookup_name(Thread& thread, std::string name);
  // open_by_handle_at(2) with O_PATH: fuse_get_dentry. Returns null if the lookup fails.
  Task<InodePointer> open_handle(Thread& thread, std::uint64_t node);
  // path_openat.
  Task<Result<std::shared_ptr<File>>> open_name(Thread& thread, std::string name, int flags);
  // vfs_link and vfs_rename, which hold the inode lock of the source.
  Task<Result<void>> link_name(Thread& thread, std::string name, std::string new_name);
  Task<Result<void>> rename_name(Thread& thread, std::string name, std::string new_name);
  // vfs_unlink.
  Task<Result<void>> unlink_name(Thread& thread, std::string name);
  // vfs_mkdir, and vfs_rename of a directory.
  Task<Result<void>> create_directory(Thread& thread, std::string name);
  Task<Result<void>> rename_directory(Thread& thread, std::string name, std::string new_name);

  // fuse_ilookup. Returns null if the inode is not cached.
  [[nodiscard]] InodePointer find_inode(std::uint64_t node) const;
  [[nodiscard]] std::vector<InodePointer> list_inodes() const;
  // prune_icache_sb and fuse_evict_inode, which sends FORGET.
  void evict_unused_inodes();

 private:
  Task<Result<InodePointer>> send_lookup(Thread& thread, std::string name);
  Task<InodePointer> install_entry(Thread& thread, Reply reply, std::uint64_t request_version);
  Task<Result<std::shared_ptr<File>>> try_open(Thread& thread, std::string name, int flags);
  Task<Result<std::shared_ptr<File>>> create_file(Thread& thread, std::string name, int flags);
  Task<Result<void>> change_directory(Thread& thread, Request request);
  Task<Result<void>> change_name(Thread& thread, Request request);
  Task<Result<void>> try_change_name(Thread& thread, Request request);

  Connection& connection_;
  std::map<std::uint64_t, InodePointer> inodes_;
  std::set<std::string> cached_names_;  // The positive dentries. Their revalidation takes no lock.
  InodeLock lock_;  // Of all directories. A CREATE and the LOOKUP of another name hold it.
};

}  // namespace tetherfs::simulation::kernel
