#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tetherfs/file.h"
#include "tetherfs/handle.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs {

struct CreateOptions {
  std::uint32_t mode = 0644;
  std::string content;  // Stored atomically with a new file. At most 32 KiB.
  // If false and the name exists, the existing object is returned unchanged.
  bool exclusive = true;
};

struct CreateResult {
  Attributes attributes;
  bool created = false;
};

struct DirectoryOptions {
  std::uint32_t mode = 0755;
  // Stores the directory in this partition, modulo the partition count. Empty lets servers choose.
  std::optional<std::uint32_t> partition;
};

// The asynchronous client. Each operation is linearizable unless its comment says otherwise, is
// durable when it succeeds, and is applied at most once however often the client retries it.
//
// A Client belongs to one event loop, and its Tasks must be awaited there. Any number may be in
// progress. Destroying a Task abandons the call; a mutation may still be applied.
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
  // Returns up to `max_entries` entries with a cookie above `after_cookie`, read at one instant.
  virtual Task<Result<DirectoryPage>> read_directory(Context context, ObjectId directory,
                                                     std::uint64_t after_cookie,
                                                     std::uint32_t max_entries) = 0;
  virtual Task<Result<CreateResult>> create_file(Context context, ObjectId directory,
                                                 std::string name, CreateOptions options) = 0;
  virtual Task<Result<Attributes>> create_directory(Context context, ObjectId directory,
                                                    std::string name, DirectoryOptions options) = 0;
  virtual Task<Result<Attributes>> create_symlink(Context context, ObjectId directory,
                                                  std::string name, std::string target) = 0;
  // A write barrier for `object`, as rename is.
  virtual Task<Result<Attributes>> create_link(Context context, ObjectId object, ObjectId directory,
                                               std::string name) = 0;
  virtual Task<Result<void>> unlink(Context context, ObjectId directory, std::string name) = 0;
  virtual Task<Result<void>> remove_directory(Context context, ObjectId directory,
                                              std::string name) = 0;
  // First flushes this client's buffered writes to every file that it moves, also below a
  // directory. If one of those files has lost a write, it returns that error and changes nothing,
  // until the file is removed or this client truncates it to zero.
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

  // While an object has more retains than releases, the client reports it as open, so that it stays
  // usable through Via::kDescriptor after its last name is removed. Neither call sends a request.
  virtual void retain(ObjectId object) = 0;
  virtual void release(ObjectId object) = 0;

  // Buffered I/O

  // `file` holds the attributes of a regular file, from any call. Sends no request: check_access
  // checks permissions.
  [[nodiscard]] virtual std::unique_ptr<File> open_file(const Attributes& file,
                                                        std::optional<ExternalCache> cache) = 0;
  // Waits until the earlier buffered writes to `file` are stored or lost. An empty `file` means all
  // files, with the writes in their external caches. Call that before destroying the Client, which
  // discards its buffers. Fails only by timeout: File::flush reports lost writes.
  virtual Task<Result<void>> drain_writes(Context context, std::optional<ObjectId> file) = 0;

  // Handles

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
