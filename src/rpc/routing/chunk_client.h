#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/shared_bytes.h"
#include "base/units.h"
#include "protocol/content.pb.h"
#include "runtime/event_loop.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::rpc {

// From this size on, an admit_chunk request precedes a write.
inline constexpr std::size_t kMinAdmittedChunkBytes = 512 * kKibibyte;

// Stores and reads chunks, for clients and for the partitions that compact extents. Both calls
// retry on other servers, and give Error::kUnavailable at the deadline.
class ChunkClient {
 public:
  virtual ~ChunkClient() = default;

  // Stores 1 to kMaxChunkBytes bytes in some chunk group. The result may be used in exactly one
  // mutation of `owner`; if none commits it in time, it is collected. Error::kNoSpace means that no
  // group has space. `file_offset`, where the bytes will be, only selects the group.
  virtual Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t file_offset,
                                                          SharedBytes data,
                                                          runtime::MonotonicTime deadline) = 0;

  // Returns exactly `length` verified bytes. Error::kChunkExpired means that the chunk was deleted,
  // so the caller's extents are out of date. Error::kCorrupt means that no replica is intact.
  // Error::kUnavailable may come before the deadline, because the chunk may have been deleted.
  virtual Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                               std::uint32_t length,
                                               runtime::MonotonicTime deadline) = 0;
};

}  // namespace tetherfs::rpc
