#include "simulation/kernel/directory.h"

#include <fcntl.h>

#include <absl/cleanup/cleanup.h>

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/descriptors.h"

namespace tetherfs::simulation::kernel {

// A queued write refers to its inode through its file.
Directory::~Directory() {
  for (const auto& [node, inode] : inodes_) inode->queued_writes.clear();
}

Task<Result<Directory::InodePointer>> Directory::lookup_name(Thread& thread, std::string name) {
  if (cached_names_.contains(name)) co_return co_await send_lookup(thread, std::move(name));
  co_await lock_.lock(thread);
  auto inode = co_await send_lookup(thread, std::move(name));
  lock_.unlock();
  co_return inode;
}

Task<Directory::InodePointer> Directory::open_handle(Thread& thread, std::uint64_t node) {
  if (InodePointer inode = find_inode(node)) co_return inode;
  const std::uint64_t version = connection_.get_attribute_version();
  Request request{.opcode = Opcode::kLookup, .node = node};
  const auto reply = co_await connection_.send(thread, std::move(request));
  if (!reply) co_return nullptr;
  co_return co_await install_entry(thread, *reply, version);
}

Task<Result<std::shared_ptr<File>>> Directory::open_name(Thread& thread, std::string name,
                                                         int flags) {
  auto file = co_await try_open(thread, name, flags);
  if (file.has_error(Error::kStale)) file = co_await try_open(thread, name, flags);
  co_return file;
}

Task<Result<void>> Directory::link_name(Thread& thread, std::string name, std::string new_name) {
  return change_name(
      thread, {.opcode = Opcode::kLink, .name = std::move(name), .new_name = std::move(new_name)});
}

Task<Result<void>> Directory::rename_name(Thread& thread, std::string name, std::string new_name) {
  return change_name(
      thread,
      {.opcode = Opcode::kRename, .name = std::move(name), .new_name = std::move(new_name)});
}

Task<Result<void>> Directory::unlink_name(Thread& thread, std::string name) {
  return change_name(thread, {.opcode = Opcode::kUnlink, .name = std::move(name)});
}

Task<Result<void>> Directory::create_directory(Thread& thread, std::string name) {
  return change_directory(thread, {.opcode = Opcode::kMakeDirectory, .name = std::move(name)});
}

Task<Result<void>> Directory::rename_directory(Thread& thread, std::string name,
                                               std::string new_name) {
  return change_directory(
      thread,
      {.opcode = Opcode::kRename, .name = std::move(name), .new_name = std::move(new_name)});
}

Directory::InodePointer Directory::find_inode(std::uint64_t node) const {
  const auto entry = inodes_.find(node);
  return entry != inodes_.end() ? entry->second : nullptr;
}

std::vector<Directory::InodePointer> Directory::list_inodes() const {
  std::vector<InodePointer> inodes;
  inodes.reserve(inodes_.size());
  for (const auto& [node, inode] : inodes_) inodes.push_back(inode);
  return inodes;
}

void Directory::evict_unused_inodes() {
  std::erase_if(inodes_, [this](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    connection_.send_in_background(
        nullptr,
        {.opcode = Opcode::kForget, .node = entry.first, .length = entry.second->lookup_count},
        [](const Result<Reply>&) {});
    return true;
  });
}

Task<Result<Directory::InodePointer>> Directory::send_lookup(Thread& thread, std::string name) {
  const std::uint64_t version = connection_.get_attribute_version();
  Request request{.opcode = Opcode::kLookup, .name = name};
  const auto reply = co_await connection_.send(thread, std::move(request));
  if (!reply) {
    cached_names_.erase(name);
    co_return reply.error();
  }
  InodePointer inode = co_await install_entry(thread, *reply, version);
  cached_names_.insert(std::move(name));
  co_return inode;
}

// fuse_iget. A new inode takes the size of the reply, however old that is.
Task<Directory::InodePointer> Directory::install_entry(Thread& thread, Reply reply,
                                                       std::uint64_t request_version) {
  InodePointer inode = find_inode(reply.node);
  if (!inode) {
    inode = std::make_shared<Inode>(connection_, reply.node, reply.size);
    inodes_.emplace(reply.node, inode);
  }
  ++inode->lookup_count;
  co_await install_size(thread, *inode, reply.size, request_version);
  co_return inode;
}

// fuse_atomic_open, may_open with fuse_permission, and handle_truncate.
Task<Result<std::shared_ptr<File>>> Directory::try_open(Thread& thread, std::string name,
                                                        int flags) {
  auto inode = co_await lookup_name(thread, name);
  if (inode.has_error(Error::kNotFound) && (flags & O_CREAT) != 0) {
    co_await lock_.lock(thread);
    const absl::Cleanup unlock = [this] { lock_.unlock(); };
    inode = co_await send_lookup(thread, name);
    if (inode.has_error(Error::kNotFound)) co_return co_await create_file(thread, name, flags);
  }
  if (!inode) co_return inode.error();
  const auto size = co_await get_attributes(thread, **inode, nullptr);
  if (!size) co_return size.error();
  auto file = co_await open_inode(thread, **inode, flags);
  if (file && (flags & O_TRUNC) != 0) {
    const auto status = co_await truncate_file(thread, **inode, nullptr, 0);
    if (!status) co_return status.error();
  }
  co_return file;
}

// fuse_create_open. The inode may be cached under another name, and its lock is not held.
Task<Result<std::shared_ptr<File>>> Directory::create_file(Thread& thread, std::string name,
                                                           int flags) {
  Request request{.opcode = Opcode::kCreate, .flags = flags, .name = std::move(name)};
  const auto reply = co_await connection_.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  const InodePointer inode = co_await install_entry(thread, *reply, kUnconditionalVersion);
  co_return co_await finish_open(thread, *inode, flags, *reply);
}

Task<Result<void>> Directory::change_directory(Thread& thread, Request request) {
  const auto reply = co_await connection_.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  co_return {};
}

Task<Result<void>> Directory::change_name(Thread& thread, Request request) {
  auto status = co_await try_change_name(thread, request);
  if (status.has_error(Error::kStale)) status = co_await try_change_name(thread, request);
  co_return status;
}

// fuse_link installs its reply. fuse_update_ctime and fuse_entry_unlinked change no size.
Task<Result<void>> Directory::try_change_name(Thread& thread, Request request) {
  const auto source = co_await lookup_name(thread, request.name);
  if (!source) co_return source.error();
  Inode& inode = **source;
  request.node = inode.node;
  co_await inode.lock.lock(thread);
  const auto reply = co_await connection_.send(thread, request);
  if (reply && request.opcode == Opcode::kLink)
    co_await install_entry(thread, *reply, kUnconditionalVersion);
  if (reply && request.opcode == Opcode::kUnlink)
    inode.attribute_version = connection_.advance_attribute_version();
  inode.lock.unlock();
  if (!reply) co_return reply.error();
  co_return {};
}

}  // namespace tetherfs::simulation::kernel
