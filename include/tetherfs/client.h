#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tetherfs/client_counters.h"
#include "tetherfs/directory_reader.h"
#include "tetherfs/file.h"
#include "tetherfs/file_lock.h"
#include "tetherfs/handle.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/trash.h"
#include "tetherfs/types.h"

namespace tetherfs {

struct CreateOptions {
  std::uint32_t mode = 0644;
  std::string content;  // Stored atomically with a new file. At most 32 KiB.
  // If false and the name exists, the existing object is returned unchanged.
  bool exclusive = true;
  // Set this if a File will write the new file at once. It spares its first write a commit.
  bool prepares_writes = false;
  std::uint32_t umask = 0;  // Cleared from `mode`, unless the directory has a default ACL.
  FileNaming naming = FileNaming::kNamed;  // Any other value requires an empty name.
};

struct CreateResult {
  Attributes attributes;
  bool created = false;
};

struct DirectoryOptions {
  std::uint32_t mode = 0755;
  // Stores the directory in this partition, modulo the partition count. Empty lets servers choose.
  std::optional<std::uint32_t> partition;
  std::uint32_t umask = 0;  // As in CreateOptions.
};

struct SpecialFileOptions {
  ObjectType type = ObjectType::kFifo;  // A FIFO, a socket or a device.
  std::uint32_t mode = 0644;
  std::uint64_t device = 0;  // The dev_t of a device.
  std::uint32_t umask = 0;   // As in CreateOptions.
};

// The values are wire numbers.
enum class XattrCondition : std::uint8_t {
  kNone = 0,
  kMustBeAbsent = 1,
  kMustExist = 2,
};

struct EntryWithAttributes {
  DirectoryEntry entry;
  Attributes attributes;
};

// The asynchronous client. Each operation is linearizable unless its comment says otherwise, is
// durable when it succeeds, and is applied at most once however often the client retries it.
//
// A Client belongs to one event loop, and its Tasks must be awaited there. Any number may be in
// progress. Destroying a Task abandons the call; a mutation may still be applied.
//
// A query may be answered from a cache, which servers keep current through leases.
//
// Only a File buffers writes. The calls of the same Client see them, and are ordered after them.
class Client {
 public:
  virtual ~Client() = default;

  // Names

  // Returns the entry alone, in one round trip.
  virtual Task<Result<DirectoryEntry>> lookup_entry(Context context, ObjectId directory,
                                                    std::string name) = 0;
  // Finds the entry, then reads its object's attributes: one instant if both are in one partition,
  // otherwise two, as with stat(2).
  virtual Task<Result<Attributes>> lookup(Context context, ObjectId directory,
                                          std::string name) = 0;
  // Looks up each component of `path` from the root. Symbolic links are not followed.
  virtual Task<Result<Attributes>> lookup_path(Context context, std::string path) = 0;
  // Like lookup_path for a directory, but returns only its id. That stays cached while other
  // clients change the directory's entries, and with them its attributes.
  virtual Task<Result<ObjectId>> lookup_directory(Context context, std::string path) = 0;
  // Returns up to `max_entries` entries with a cookie above `after_cookie`, read at one instant.
  virtual Task<Result<DirectoryPage>> read_directory(Context context, ObjectId directory,
                                                     std::uint64_t after_cookie,
                                                     std::uint32_t max_entries) = 0;
  // Like read_directory, and needs search permission too. Attributes are read as by lookup, in
  // batches. An object that is deleted in between has link_count 0, and only its id and type.
  virtual Task<Result<std::vector<EntryWithAttributes>>> lookup_entries(
      Context context, ObjectId directory, std::uint64_t after_cookie,
      std::uint32_t max_entries) = 0;
  // Sends no request. `context` applies to each page.
  [[nodiscard]] virtual std::unique_ptr<DirectoryReader> open_directory(Context context,
                                                                        ObjectId directory,
                                                                        ListingOptions options) = 0;
  virtual Task<Result<CreateResult>> create_file(Context context, ObjectId directory,
                                                 std::string name, CreateOptions options) = 0;
  virtual Task<Result<Attributes>> create_directory(Context context, ObjectId directory,
                                                    std::string name, DirectoryOptions options) = 0;
  virtual Task<Result<Attributes>> create_symlink(Context context, ObjectId directory,
                                                  std::string name, std::string target) = 0;
  // Only root may create a device.
  virtual Task<Result<Attributes>> create_special_file(Context context, ObjectId directory,
                                                       std::string name,
                                                       SpecialFileOptions options) = 0;
  // A write barrier for `object`, as rename is.
  virtual Task<Result<Attributes>> create_link(Context context, ObjectId object, ObjectId directory,
                                               std::string name) = 0;
  virtual Task<Result<void>> unlink(Context context, ObjectId directory, std::string name) = 0;
  virtual Task<Result<void>> remove_directory(Context context, ObjectId directory,
                                              std::string name) = 0;
  // First stores every client's buffered writes to each file that it moves, also below a
  // directory. If one of those files may be incomplete, it fails and changes nothing, until the
  // file is removed, truncated to zero or accepted (docs/writers.md).
  virtual Task<Result<void>> rename(Context context, ObjectId source_directory,
                                    std::string source_name, ObjectId target_directory,
                                    std::string target_name, RenameMode mode) = 0;

  // Objects

  virtual Task<Result<Attributes>> get_attributes(Context context, ObjectId object, Via via) = 0;
  virtual Task<Result<Attributes>> set_attributes(Context context, ObjectId object,
                                                  AttributeChanges changes, Via via) = 0;
  // Checks `access_mask` against the object's permissions, as open(2) does. Succeeds for an object
  // that lost its last name within the orphan grace period.
  virtual Task<Result<Attributes>> check_access(Context context, ObjectId object,
                                                std::uint32_t access_mask) = 0;
  // Returns fewer than `length` bytes only at the end of the file.
  virtual Task<Result<FileContent>> read(Context context, ObjectId file, std::uint64_t offset,
                                         std::uint32_t length, Via via) = 0;
  // Combines lookup with a read of the whole file, which may have up to 1 GiB.
  virtual Task<Result<FileContent>> read_file(Context context, ObjectId directory,
                                              std::string name) = 0;
  // Stores up to 64 MiB atomically. An empty `offset` appends.
  virtual Task<Result<Attributes>> write(Context context, ObjectId file,
                                         std::optional<std::uint64_t> offset, std::string data,
                                         Via via) = 0;
  // Succeeds for a link that lost its last name within the orphan grace period.
  virtual Task<Result<std::string>> read_symlink(Context context, ObjectId symlink) = 0;
  // Returns the directory that contains `directory`. The root is its own parent.
  virtual Task<Result<ObjectId>> get_parent(Context context, ObjectId directory) = 0;
  // Returns the size of the file system, as measured within about the last second.
  virtual Task<Result<SpaceUsage>> get_space_usage(Context context) = 0;
  // The usage in other partitions than that of `object` is about 2 s old.
  virtual Task<Result<ProjectQuotas>> get_quotas(Context context, ObjectId object) = 0;

  // Makes `object` and everything below it immutable for ever, from the leaves up. The caller must
  // own it all. Nothing is sealed if a file has a writer (Error::kWritesPending), may be
  // incomplete, or has a link outside the tree (Error::kTooManyLinks). A concurrent change gives
  // Error::kWouldBlock, and another call then seals the rest. The timeout applies to each request.
  // `report` may be null, and must otherwise outlive the Task. See docs/sealed-trees.md.
  virtual Task<Result<void>> seal_tree(Context context, ObjectId object, SealReport* report) = 0;
  // Atomically removes the name of a sealed directory that the caller owns, with all below it.
  virtual Task<Result<void>> remove_sealed_tree(Context context, ObjectId directory,
                                                std::string name) = 0;

  // While an object has more retains than releases, the client reports it as open, so that it stays
  // usable through Via::kDescriptor after its last name is removed. Neither call sends a request.
  virtual void retain(ObjectId object) = 0;
  virtual void release(ObjectId object) = 0;

  // The trash of projects. See docs/trash.md. None of these calls is atomic, and the timeout
  // applies to each request. A caller other than root reaches only its own objects.

  // Returns every removed name in `selection`, ordered by path and then by removal time.
  virtual Task<Result<TrashListing>> list_trash(Context context, TrashSelection selection) = 0;
  // Copies the newest version of each selected path that does not exist into a new object. A tree
  // appears only when it is complete, and another call resumes an interrupted one. Gives
  // Error::kNotFound if nothing is selected. `report` may be null, and must otherwise outlive the
  // Task.
  virtual Task<Result<void>> restore_trash(Context context, TrashSelection selection,
                                           RestoreOptions options, RestoreReport* report) = 0;
  // Erases what list_trash returns, for ever. Returns the number of entries.
  virtual Task<Result<std::uint64_t>> purge_trash(Context context, TrashSelection selection) = 0;

  // Extended attributes. A name outside "user." and "trusted." gives Error::kUnsupported without a
  // request, except those of tetherfs/acl.h. Only root may use "trusted.". Permissions are checked
  // with either Via.

  virtual Task<Result<std::string>> get_xattr(Context context, ObjectId object, std::string name,
                                              Via via) = 0;
  virtual Task<Result<std::vector<std::string>>> list_xattrs(Context context, ObjectId object,
                                                             Via via) = 0;
  virtual Task<Result<void>> set_xattr(Context context, ObjectId object, std::string name,
                                       std::string value, XattrCondition condition, Via via) = 0;
  virtual Task<Result<void>> remove_xattr(Context context, ObjectId object, std::string name,
                                          Via via) = 0;

  // Advisory locks. They survive any server failure. If the client cannot renew its lease, they
  // expire once another client needs them (docs/locks.md). Every mutation of this client, reads of
  // the file and requests for its locks then fail with Error::kLockLost until every owner in this
  // client has unlocked what it held.

  // Gives `range` its mode as F_SETLK does, or fails with Error::kWouldBlock. Stores the file's
  // buffered writes before it weakens a lock, and drops its cached bytes once it has taken one.
  // Before it weakens an exclusive lock, it also stores every file that was written under the lock.
  // Unlocking bytes that `owner` does not hold sends no request.
  //
  // A request for a lock that fails or whose Task is destroyed leaves `owner` with no more than it
  // held, though others may see the lock briefly. An unlock that times out completes in the
  // background, and so may a downgrade that gives Error::kOutcomeUnknown.
  // Waiting is not fair. At the timeout it returns kWouldBlock.
  virtual Task<Result<void>> set_lock(Context context, ObjectId file, LockOwner owner,
                                      LockRange range, OnLockConflict on_conflict) = 0;
  // Returns a lock that would make the same set_lock fail, if there is one.
  virtual Task<Result<std::optional<LockRange>>> test_lock(Context context, ObjectId file,
                                                           LockOwner owner, LockRange range) = 0;
  // Unlocks everything. Call it before destroying the Client, whose locks otherwise have to expire.
  virtual Task<Result<void>> release_all_locks(Context context) = 0;

  // Buffered I/O

  // `file` holds the attributes of a regular file, from any call. Sends no request: check_access
  // checks permissions.
  [[nodiscard]] virtual std::unique_ptr<File> open_file(const Attributes& file,
                                                        std::optional<ExternalCache> cache) = 0;
  // Waits until the earlier buffered writes to `file` are stored or lost. An empty `file` means all
  // files, with the writes in their external caches. Call that before destroying the Client, which
  // discards its buffers. Fails only by timeout: File::flush reports lost writes.
  virtual Task<Result<void>> drain_writes(Context context, std::optional<ObjectId> file) = 0;

  // The cache

  // Returns all grants and fences, and stops caching. Call it before destroying the Client, or
  // another client's next change may wait for their timeouts. It takes at most 500 ms.
  virtual Task<void> close_cache() = 0;
  [[nodiscard]] virtual ClientCounters get_counters() const = 0;

  // Handles

  // Returns the directory at which paths start: kRootId, or the root of the key's project.
  [[nodiscard]] virtual ObjectId get_root() const = 0;
  [[nodiscard]] virtual Handle get_handle(ObjectId object) const = 0;
  // Returns the attributes of each handle's object, or Error::kStale, in the order of `handles`.
  // Costs one lookup per handle at any depth, in batched requests per partition.
  virtual Task<std::vector<Result<Attributes>>> open_handles(Context context,
                                                             std::vector<Handle> handles) = 0;
  // Returns for each handle a path from the root that named its object at one instant during the
  // call, or Error::kStale. Common ancestors are read once per batch.
  virtual Task<std::vector<Result<std::string>>> resolve_paths(Context context,
                                                               std::vector<Handle> handles) = 0;
};

}  // namespace tetherfs
