#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/content_limits.h"
#include "base/shared_bytes.h"
#include "client/data/file_change.h"
#include "client/session.h"
#include "client/truncation_limit.h"

namespace tetherfs::client {

// The file of a write, and the conditions on it.
struct WriteTarget {
  ObjectId file{};
  Via via = Via::kDescriptor;
  // The rest is as in WriteRequest.
  std::uint64_t lease = 0;
  bool appends = false;
  std::optional<Timestamp> expected_change_time{};
  std::optional<std::uint64_t> expected_size{};
  const proto::WriterUpdate* writer = nullptr;
  std::optional<Timestamp> max_truncation_time{};
  const proto::WriterFence* fence = nullptr;
  TruncationLimit truncation_limit{};
};

// Ranges of one file whose bytes are stored together: inline, or as one chunk.
struct WriteBlock {
  struct Range {
    std::uint64_t offset = 0;
    std::uint32_t length = 0;
  };

  [[nodiscard]] bool is_inline() const { return data.size() <= max_inline_bytes; }
  // Returns how many extents its commit has. An inline range takes one per kMaxInlineBytes.
  [[nodiscard]] std::size_t count_extents() const {
    if (!is_inline()) return ranges.size();
    std::size_t extent_count = 0;
    for (const Range& range : ranges)
      extent_count += (range.length + kMaxInlineBytes - 1) / kMaxInlineBytes;
    return extent_count;
  }

  std::vector<Range> ranges;
  SharedBytes data;                            // The bytes of all ranges, concatenated.
  std::optional<proto::ChunkReference> chunk;  // Set by upload_block.
  std::size_t max_inline_bytes = kMaxInlineBytes;
};

// Does nothing if `block` is inline or has its chunk.
Task<Result<void>> upload_block(Session& session, ObjectId file, WriteBlock& block,
                                runtime::MonotonicTime deadline);

// Uploads `blocks` and stores them in one atomic mutation, whose limits they must respect. If a
// chunk is collected before that commits, the mutation has no effect and everything is repeated.
Task<Result<FileChange>> commit_blocks(Session& session, const Call& call, WriteTarget target,
                                       std::span<WriteBlock* const> blocks);

// Implement the methods of Client and File that have the same names, without regard to buffers.
Task<Result<FileChange>> write(Session& session, const Call& call, WriteTarget target,
                               std::uint64_t offset, std::string_view data);
Task<Result<FileChange>> punch_hole(Session& session, const Call& call, WriteTarget target,
                                    std::uint64_t offset, std::uint64_t length);
Task<Result<FileChange>> extend(Session& session, const Call& call, WriteTarget target,
                                std::uint64_t size);

// Returns whether a file may contain the range.
[[nodiscard]] constexpr bool is_valid_range(std::uint64_t offset, std::uint64_t length) {
  return length <= kMaxFileBytes && offset <= kMaxFileBytes - length;
}

}  // namespace tetherfs::client
