#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/extended_client.h"
#include "runtime/state/state_store.h"
#include "vfs/kernel.h"
#include "vfs/requests.h"

namespace tetherfs::proto {
class SavedDescriptor;
class SavedInode;
}  // namespace tetherfs::proto

namespace tetherfs::vfs {

// One open file description. FileSystem::open creates it and FileSystem::release destroys it.
class OpenFile;
class PageFiles;

// Serves the upcalls for regular files, so that the kernel's sizes and pages never show or store a
// wrong byte. Names and permissions are the caller's job. See journal/kernel-rules.md.
//
// It runs on one event loop. Start each Task when its upcall arrives, or as soon as its arguments
// are known, and reply with its result. A Task may be destroyed if the upcall then gets an error.
// No reply may have an attribute timeout. The kernel must not use FUSE_WRITEBACK_CACHE,
// FUSE_AUTO_INVAL_DATA, FUSE_ASYNC_DIO, FUSE_ATOMIC_O_TRUNC or FOPEN_PARALLEL_DIRECT_WRITES, and
// must use FUSE_EXPLICIT_INVAL_DATA.
//
// A `file` argument holds attributes that were read during the upcall.
class FileSystem {
 public:
  // The references must outlive it.
  FileSystem(runtime::EventLoop& loop, client::ExtendedClient& client, Kernel& kernel);
  FileSystem(const FileSystem&) = delete;
  FileSystem& operator=(const FileSystem&) = delete;
  ~FileSystem();

  // For the upcalls of the page connection, and for the reply to each open.
  [[nodiscard]] PageFiles& get_pages() const;

  // Replies with an entry. Each returns the size that the entry must have.

  // LOOKUP.
  [[nodiscard]] std::uint64_t look_up(Caller caller, NodeId node, const Attributes& file);
  // Call when a LINK arrives. Its write barrier may wait for a READ that needs to know of it.
  void start_link(Caller caller, NodeId node);
  // LINK. The reply must name `node`, the source, because the caller holds the lock of that inode.
  Task<std::uint64_t> link(Caller caller, NodeId node, Attributes file);
  // CREATE, after `open` has returned `descriptor`, or MKNOD with null. Unless Kernel::can_observe
  // `caller`, a LOOKUP of another entry of the file must not get `node` before the caller returns.
  [[nodiscard]] std::uint64_t create(Caller caller, NodeId node, const Attributes& file,
                                     const OpenFile* descriptor);
  // Call before `open` when a CREATE finds an existing file. If false, the reply must be ESTALE.
  [[nodiscard]] bool can_create_existing(Caller caller, NodeId node) const;
  // Call when the kernel has forgotten every lookup of `node`.
  void forget(NodeId node);

  // Replies with attributes. `descriptor` is null unless the upcall names one.

  // GETATTR. Without a descriptor, read `file` after Client::drain_writes.
  Task<Result<Attributes>> get_attributes(Caller caller, NodeId node, Attributes file,
                                          OpenFile* descriptor);
  // SETATTR. `change` applies `changes` on the servers, and may be dropped without a start.
  Task<Result<Attributes>> set_attributes(Context context, ThreadId thread, NodeId node,
                                          AttributeChanges changes, OpenFile* descriptor,
                                          Task<Result<Attributes>> change);
  // GETXATTR of security.capability. The kernel sends it before a truncation, without the inode's
  // lock, and with that lock before a chown, an fallocate and a write through the page cache.
  Task<void> read_capability(Caller caller, NodeId node);

  // Descriptors

  // OPEN, or the first step of CREATE. The reply has FOPEN_KEEP_CACHE, and FOPEN_DIRECT_IO if
  // uses_direct_io. The descriptor is valid until release.
  Task<Result<OpenFile*>> open(NodeId node, Attributes file, OpenRequest request);
  // Returns the credentials of the open, without a timeout.
  [[nodiscard]] static Context get_context(const OpenFile& descriptor);
  [[nodiscard]] static bool is_writable(const OpenFile& descriptor);
  [[nodiscard]] static bool uses_direct_io(const OpenFile& descriptor);
  // After Error::kWouldBlock the reply must be EINTR, so that the caller repeats the read.
  Task<Result<std::string>> read(OpenFile& descriptor, ReadRequest request);
  // If anything suspends a WRITE with WriteRequest::fills_pages before `write`, call the first when
  // it arrives and the second when it ends. Write-backs of its pages then do not overtake it.
  static void start_cached_write(OpenFile& descriptor, std::uint64_t offset, std::uint64_t length);
  static void finish_cached_write(OpenFile& descriptor);
  // Success means that all bytes were written.
  Task<Result<void>> write(Context context, OpenFile& descriptor, WriteRequest request);
  // FLUSH, for the close(2) of every duplicate of the descriptor.
  Task<Result<void>> flush(Context context, ThreadId thread, OpenFile& descriptor);
  // FSYNC. Stores the writes, and then refreshes the size and the pages.
  Task<Result<void>> sync(Context context, ThreadId thread, OpenFile& descriptor);
  Task<Result<void>> allocate(Context context, OpenFile& descriptor, AllocateRequest request);
  // LSEEK, for SEEK_DATA and SEEK_HOLE. Nothing means ENXIO.
  Task<Result<std::optional<std::uint64_t>>> seek(OpenFile& descriptor, std::uint64_t offset,
                                                  SeekTarget target);
  // Destroys `descriptor` and then runs `on_destroyed`. That is postponed while a mapping of a page
  // inode needs it.
  void release(OpenFile& descriptor, runtime::Callback on_destroyed);
  // Await this before a RELEASE is answered. Until then the kernel keeps the inode.
  Task<void> wait_for_resize(NodeId node);

  // Lock upcalls need no entry point: Client::set_lock evicts the pages and refreshes the size
  // through each descriptor's ExternalCache and the client's lock listener.

  // Makes the kernel write back and drop the pages of each open inode of `file`.
  Task<void> evict_pages(ObjectId file);
  // Gives each open inode of `file` the current size.
  Task<void> refresh_size(Attributes file);
  // While `keeps_size` is true for a file, another client's truncation does not lower its i_size.
  // Its READs beyond the end then fail. The function may be empty.
  void set_size_retention(std::function<bool(ObjectId file)> keeps_size);
  // With up to this many open inodes, a lock queries each, which the cache usually answers. With
  // more, it confirms their watches instead.
  void set_max_queried_inode_count(std::size_t count);
  // Returns whether a LOOKUP of `file` must not return `node`. See running_programs.h.
  [[nodiscard]] bool needs_new_inode(NodeId node, const Attributes& file) const;
  // Returns whether `node` is a regular file that a reply has named.
  [[nodiscard]] bool contains(NodeId node) const;
  // Returns the size that the daemon has given, or is giving, to the inode. 0 for an unknown node.
  [[nodiscard]] std::uint64_t get_recorded_size(NodeId node) const;
  // Returns why the last upcall of `node` failed, if a rule of this layer made it fail, and
  // otherwise an empty string. Forgets the reason.
  [[nodiscard]] std::string_view take_failure_reason(NodeId node);
  // Call when the kernel has ended the connection. Each file that may have had modified pages has
  // then lost writes, which Client::drain_writes reports.
  void record_lost_pages();
  // Cancels the background tasks. Call when no further upcall is answered.
  void stop();

  // Takeover. The caller saves an inode before each reply that concerns it, and a descriptor before
  // the reply to its open. A successor calls the three restore functions in this order.

  // `commit_inode` must save the inode and commit `store`, which must outlive the FileSystem.
  void attach_store(runtime::StateStore& store, std::function<void(NodeId)> commit_inode);
  // Requires `contains`.
  void encode_inode(NodeId node, proto::SavedInode& saved) const;
  static void encode_descriptor(const OpenFile& descriptor, proto::SavedDescriptor& saved);
  void restore_inode(NodeId node, ObjectId file, const proto::SavedInode& saved);
  [[nodiscard]] OpenFile* restore_descriptor(const proto::SavedDescriptor& saved);
  // Also restores the page inodes. Afterwards, call `release` for each released descriptor.
  void restore_baselines();

 private:
  struct Parts;

  const std::unique_ptr<Parts> parts_;
};

}  // namespace tetherfs::vfs
