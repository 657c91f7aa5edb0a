#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs {

// The caller's own cache of a file's bytes, such as the kernel's page cache.
struct ExternalCache {
  // Passes the modified bytes to File::write, then drops all bytes. The client calls it when it
  // takes or releases a lock on the file, and may destroy the Task at any time.
  std::function<Task<void>()> evict;
  // If set, a rename or link that publishes the file calls `evict` too, and so does a lock on
  // another file if this one has changed.
  bool is_writable = false;
  // Optional. The client calls that of one File after it has taken a lock and called `evict`.
  std::function<Task<void>()> refresh;
  // Optional. As `evict`, but may keep the bytes. The client calls that of one writable cache of
  // each file before it releases an exclusive lock on any file.
  std::function<Task<void>()> write_back{};
};

enum class SeekTarget : std::uint8_t { kData, kHole };

// Buffered access to a regular file. Reads see every write of the same Client, and every write that
// another client flushed before this File was opened. The file stays usable after its last name is
// removed. Permissions are not checked.
//
// Destroying a File does not wait: its buffered writes are still stored, but only `flush` tells
// whether that succeeded. A File must outlive its Tasks, and the Client must outlive the File.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `length` bytes only at the end of the file. Sequential reads are prefetched.
  // Buffered writes that affect the result are stored first.
  virtual Task<Result<std::string>> read(Context context, std::uint64_t offset,
                                         std::uint32_t length) = 0;

  // Buffers `data`, and waits only while the buffers are full. Storing starts within a second.
  // After a timeout, a prefix of `data` may be buffered.
  virtual Task<Result<void>> write(Context context, std::uint64_t offset, std::string data) = 0;

  // Like write, for only those bytes of `data` that differ from `baseline`, which must be as long.
  // What other clients write between them is kept.
  virtual Task<Result<void>> write_changes(Context context, std::uint64_t offset,
                                           std::string baseline, std::string data);

  // Stores `data` at the end of the file, atomically among all clients and without buffering.
  virtual Task<Result<void>> append(Context context, std::string data) = 0;

  // Makes this client's earlier writes to the file durable and visible. After Error::kUnavailable
  // they remain buffered. Any other error means that some were lost: flush, write and append then
  // repeat it until this client truncates the file to zero. A File that is opened after another has
  // returned the error does not, but the file still cannot be renamed or linked.
  virtual Task<Result<void>> flush(Context context) = 0;

  // Frees a range, which then reads as zeros. The size does not change. Atomic per GiB and per
  // 4,096 separately written ranges.
  virtual Task<Result<void>> punch_hole(Context context, std::uint64_t offset,
                                        std::uint64_t length) = 0;

  // Grows the file to `size` with a hole, unless it is already as large.
  virtual Task<Result<void>> extend(Context context, std::uint64_t size) = 0;

  // Returns the first offset of `target` at or after `offset`, or nothing if there is none. The end
  // of the file is a hole for any `offset` before it.
  virtual Task<Result<std::optional<std::uint64_t>>> seek(Context context, std::uint64_t offset,
                                                          SeekTarget target) = 0;
};

}  // namespace tetherfs
