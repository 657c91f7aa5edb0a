#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/shared_bytes.h"
#include "client/session.h"

namespace tetherfs::client {

// The file of a write, and the conditions on it.
struct WriteTarget {
  ObjectId file{};
  Via via = Via::kDescriptor;
  std::uint64_t lease = 0;  // See WriteRequest.
  bool appends = false;
  std::optional<Timestamp> expected_change_time;                   // See WriteRequest.
  const proto::SetAttributesRequest* attribute_changes = nullptr;  // See WriteRequest.
  std::optional<Timestamp> max_truncation_time{};                  // See WriteRequest.
  const proto::BufferReport* buffer_report = nullptr;              // See WriteRequest.
  std::optional<std::uint64_t> expected_size{};                    // See WriteRequest.
  bool* follows_metadata_change = nullptr;  // Output of commit_blocks. See MutationReply.
};

// Ranges of one file whose bytes are stored together: inline, or as one chunk.
struct WriteBlock {
  struct Range {
    std::uint64_t offset = 0;
    std::uint32_t length = 0;
  };

  [[nodiscard]] bool is_inline() const { return data.size() <= kMaxInlineBytes; }

  std::vector<Range> ranges;
  SharedBytes data;                            // The bytes of all ranges, concatenated.
  std::optional<proto::ChunkReference> chunk;  // Set by upload_block.
};

// Does nothing if `block` is inline or has its chunk.
Task<Result<void>> upload_block(Session& session, ObjectId file, WriteBlock& block,
                                runtime::MonotonicTime deadline);

// Uploads `blocks` and stores them in one atomic mutation, whose limits they must respect. If a
// chunk is collected before that commits, the mutation has no effect and everything is repeated.
Task<Result<Attributes>> commit_blocks(Session& session, const Call& call, WriteTarget target,
                                       std::span<WriteBlock* const> blocks);

// Implement the methods of Client and File that have the same names, without regard to buffers.
Task<Result<Attributes>> write(Session& session, const Call& call, WriteTarget target,
                               std::uint64_t offset, std::string data);
Task<Result<Attributes>> punch_hole(Session& session, const Call& call, WriteTarget target,
                                    std::uint64_t offset, std::uint64_t length);
Task<Result<Attributes>> extend(Session& session, const Call& call, WriteTarget target,
                                std::uint64_t size);

// Returns whether a file may contain the range.
[[nodiscard]] constexpr bool is_valid_range(std::uint64_t offset, std::uint64_t length) {
  return length <= kMaxFileBytes && offset <= kMaxFileBytes - length;
}

}  // namespace tetherfs::client
