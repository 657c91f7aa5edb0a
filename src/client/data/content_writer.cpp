#include "client/data/content_writer.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "base/content_limits.h"
#include "base/probe.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/run_concurrently.h"
#include "protocol/conversions.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// A mutation of punch_hole frees less than a page of extents more than this.
constexpr int kMaxExtentsPerHoleStep = 4096;
constexpr int kRetentionsPerGracePeriod = 4;
constexpr runtime::Duration kMinRetentionInterval = std::chrono::seconds(1);

proto::Mutation make_write(const WriteTarget& target) {
  proto::Mutation mutation;
  proto::WriteRequest& request = *mutation.mutable_write();
  request.set_object(to_underlying(target.file));
  request.set_via_descriptor(target.via == Via::kDescriptor);
  request.set_appends(target.appends);
  request.set_lease(target.lease);
  if (target.expected_change_time) {
    request.set_expected_change_time(protocol::encode_time(*target.expected_change_time));
  }
  if (target.expected_size) request.set_expected_size(*target.expected_size);
  if (target.max_truncation_time) {
    request.set_max_truncation_time(protocol::encode_time(*target.max_truncation_time));
  }
  if (target.writer != nullptr) *request.mutable_writer() = *target.writer;
  if (target.fence != nullptr) *request.mutable_fence() = *target.fence;
  set_truncation_limit(target.truncation_limit, mutation);
  return mutation;
}

// The extent is a hole until it is given a source.
proto::Extent& add_extent(proto::Mutation& mutation, WriteBlock::Range range) {
  proto::Extent& extent = *mutation.mutable_write()->add_extents();
  extent.set_offset(range.offset);
  extent.set_length(range.length);
  return extent;
}

void add_inline_extents(proto::Mutation& mutation, std::uint64_t offset, std::string_view data) {
  for (std::size_t position = 0; position < data.size(); position += kMaxInlineBytes) {
    const std::string_view part = data.substr(position, kMaxInlineBytes);
    const WriteBlock::Range range{offset + position, static_cast<std::uint32_t>(part.size())};
    *add_extent(mutation, range).mutable_data() = part;
  }
}

void add_block(proto::Mutation& mutation, const WriteBlock& block) {
  std::uint32_t data_offset = 0;
  for (const WriteBlock::Range& range : block.ranges) {
    if (block.chunk) {
      proto::Extent& extent = add_extent(mutation, range);
      *extent.mutable_slice()->mutable_chunk() = *block.chunk;
      extent.mutable_slice()->set_offset(data_offset);
    } else {
      add_inline_extents(mutation, range.offset,
                         block.data.get_view().substr(data_offset, range.length));
    }
    data_offset += range.length;
  }
}

// Returns the next part of [offset, end_offset) for one mutation to free. It skips a leading hole
// if the range needs several. If the extents cannot be read, only its length is bounded.
Task<WriteBlock::Range> select_hole_step(Session& session, const Call& call, ObjectId file,
                                         std::uint64_t offset, std::uint64_t end_offset) {
  // The extents no longer show which steps a predecessor has chosen.
  if (const proto::Mutation* inherited =
          session.get_operations().find_applied_mutation(call.operation_id);
      inherited != nullptr && inherited->write().keeps_size() &&
      inherited->write().extents_size() == 1) {
    const proto::Extent& extent = inherited->write().extents(0);
    co_return WriteBlock::Range{extent.offset(), extent.length()};
  }
  int extent_count = 0;
  for (std::uint64_t position = offset;
       position + kMaxExtentsPerHoleStep < std::min(end_offset, offset + kMaxWriteBytes);) {
    const auto page = co_await read_extents(session, call, file, position, end_offset - position,
                                            Via::kDescriptor);
    if (!page) break;
    const auto& extents = page->content().extents();
    if (position == offset && end_offset - offset > kMaxWriteBytes) {
      offset = extents.empty() ? end_offset - kMaxWriteBytes : extents[0].offset();
    }
    position = page->content().end_offset();
    if (position >= page->attributes().size()) break;
    extent_count += extents.size();
    if (extent_count >= kMaxExtentsPerHoleStep) end_offset = position;
  }
  co_return WriteBlock::Range{offset, static_cast<std::uint32_t>(std::min<std::uint64_t>(
                                          end_offset - offset, kMaxWriteBytes))};
}

// Keeps the chunks of `blocks` from being collected while the other blocks are uploaded. After a
// failure the commit gives Error::kChunkExpired.
Task<void> retain_chunks_periodically(Session& session, std::span<WriteBlock* const> blocks) {
  if (!co_await session.load_cluster_map(runtime::kNoDeadline)) co_return;
  runtime::EventLoop& loop = session.get_loop();
  const runtime::Duration interval = std::max(
      session.get_orphan_grace_period() / kRetentionsPerGracePeriod, kMinRetentionInterval);
  while (true) {
    co_await runtime::sleep_for(loop, interval);
    const runtime::MonotonicTime deadline = loop.get_monotonic_time() + interval;
    std::vector<Task<Result<proto::Response>>> calls;
    for (const WriteBlock* block : blocks) {
      if (block->chunk) calls.push_back(session.retain_chunk(block->chunk->id(), deadline));
    }
    std::ignore = co_await runtime::when_all(loop, std::move(calls));
  }
}

}  // namespace

Task<Result<void>> upload_block(Session& session, ObjectId file, WriteBlock& block,
                                runtime::MonotonicTime deadline) {
  if (block.is_inline() || block.chunk) co_return {};
  if (const auto loaded = co_await session.load_cluster_map(deadline); !loaded) co_return loaded;
  TransferWindow& window = session.get_upload_window(block.data.size());
  if (!co_await window.wait_for_capacity(deadline)) co_return Error::kUnavailable;
  TransferWindow::Slot slot(window, block.data.size());
  auto chunk = co_await session.get_chunk_client().write_chunk(file, block.ranges.front().offset,
                                                               block.data, deadline);
  if (!chunk) co_return chunk.error();
  slot.record_success();
  block.chunk = std::move(*chunk);
  co_return {};
}

Task<Result<FileChange>> commit_blocks(Session& session, const Call& call, WriteTarget target,
                                       std::span<WriteBlock* const> blocks) {
  runtime::TaskScope retention;
  if (blocks.size() > 1) retention.spawn(retain_chunks_periodically(session, blocks));
  while (true) {
    std::vector<Task<Result<void>>> uploads;
    for (WriteBlock* block : blocks) {
      uploads.push_back(upload_block(session, target.file, *block, call.deadline));
    }
    const auto uploaded = co_await run_concurrently(session.get_loop(), std::move(uploads));
    if (!uploaded) co_return uploaded.error();

    proto::Mutation mutation = make_write(target);
    for (const WriteBlock* block : blocks) add_block(mutation, *block);
    const auto change = co_await mutate_file(session, call, target.file, std::move(mutation));
    if (!change.has_error(Error::kChunkExpired)) co_return change;
    hit_probe<"client.collected_chunk_uploaded_again">();
    for (WriteBlock* block : blocks) block->chunk.reset();
  }
}

Task<Result<FileChange>> write(Session& session, const Call& call, WriteTarget target,
                               std::uint64_t offset, std::string_view data) {
  if (data.size() > kMaxAtomicWriteBytes || !is_valid_range(offset, data.size())) {
    co_return Error::kFileTooLarge;
  }
  std::vector<WriteBlock> blocks((data.size() + kMaxChunkBytes - 1) / kMaxChunkBytes);
  std::vector<WriteBlock*> pointers;
  for (WriteBlock& block : blocks) {
    const std::size_t data_offset = pointers.size() * kMaxChunkBytes;
    block.data = SharedBytes(std::string(data.substr(data_offset, kMaxChunkBytes)));
    block.ranges = {{offset + data_offset, static_cast<std::uint32_t>(block.data.size())}};
    pointers.push_back(&block);
  }
  co_return co_await commit_blocks(session, call, target, pointers);
}

Task<Result<FileChange>> punch_hole(Session& session, const Call& call, WriteTarget target,
                                    std::uint64_t offset, std::uint64_t length) {
  offset = std::min(offset, kMaxFileBytes);
  const std::uint64_t end_offset = offset + std::min(length, kMaxFileBytes - offset);
  for (std::optional<FileChange> earlier_steps;;) {
    const WriteBlock::Range step =
        co_await select_hole_step(session, call, target.file, offset, end_offset);
    proto::Mutation mutation = make_write(target);
    mutation.mutable_write()->set_keeps_size(true);
    add_extent(mutation, step);
    auto change = co_await mutate_file(session, call, target.file, std::move(mutation));
    if (change.has_error(Error::kUnavailable) && earlier_steps) co_return Error::kOutcomeUnknown;
    if (!change) co_return change;
    change->prepend(earlier_steps);
    offset = step.offset + step.length;
    if (offset >= std::min(end_offset, change->attributes.size)) co_return change;
    earlier_steps = *change;
  }
}

Task<Result<FileChange>> extend(Session& session, const Call& call, WriteTarget target,
                                std::uint64_t size) {
  proto::Mutation mutation = make_write(target);
  add_extent(mutation, {size, 0});
  return mutate_file(session, call, target.file, std::move(mutation));
}

}  // namespace tetherfs::client
