#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "chunk/files/chunk_key.h"
#include "chunk/shard_context.h"

namespace tetherfs::chunk {

struct FragmentRange {
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  proto::ReadFragmentRequest::Purpose purpose = proto::ReadFragmentRequest::CLIENT;
};

// Reads the fragments of stripes from their servers, and decodes those that cannot be read. It
// works by blocks, so a stripe is readable while each block is intact in any `data_count`
// fragments.
//
// Error::kNotFound means that too many fragments are known to be absent or corrupt, which is also
// the result for an outdated record. Error::kUnavailable means that some of them may be intact. A
// stripe must outlive the Task that reads it.
class StripeReader {
 public:
  // Called with a stripe and the index of a fragment that its server could not supply.
  using SuspicionHandler = std::function<void(ChunkKey, int)>;

  StripeReader(ShardContext& shard, SuspicionHandler on_suspicion)
      : shard_(shard), on_suspicion_(std::move(on_suspicion)) {}

  // Answers `range`, whose chunk is at `chunk_offset` in the data of `stripe`, up to the end of a
  // fragment.
  Task<Result<proto::ReadChunkReply>> read_chunk(const proto::StripeRecord& stripe,
                                                 std::uint32_t chunk_offset,
                                                 const proto::ReadChunkRequest& range);
  // Asks only the fragment's server. The reply is unverified, and may be a prefix.
  Task<Result<proto::ReadChunkReply>> read_fragment(const proto::StripeRecord& stripe, int index,
                                                    FragmentRange range);
  // Decodes the whole fragments at `indexes`, within the repair rates of the disks.
  Task<Result<std::vector<std::string>>> rebuild_fragments(const proto::StripeRecord& stripe,
                                                           std::vector<int> indexes);

 private:
  using Replies = std::map<int, proto::ReadChunkReply>;

  // Returns a prefix of `range` for each fragment at `indexes`.
  Task<Result<std::vector<proto::ReadChunkReply>>> decode_range(const proto::StripeRecord& stripe,
                                                                std::vector<int> indexes,
                                                                FragmentRange range);
  // Reads `data_count` fragments, and those at `avoided_indexes` only if the others do not suffice.
  Task<Result<Replies>> read_sources(const proto::StripeRecord& stripe,
                                     std::vector<int> avoided_indexes, FragmentRange range);
  [[nodiscard]] DiskCondition get_condition(const proto::StripeRecord& stripe, int index) const {
    return shard_.cluster_disks.get_condition(get_address(stripe.fragments(index)));
  }

  ShardContext& shard_;
  SuspicionHandler on_suspicion_;
};

}  // namespace tetherfs::chunk
