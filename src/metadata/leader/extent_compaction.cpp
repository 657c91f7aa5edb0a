#include "metadata/leader/extent_compaction.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "protocol/extent.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxVisitedExtents = 8192;
constexpr std::size_t kMaxRepackedExtents = 1024;
// Fewer chunks and inline extents than this are not worth merging.
constexpr std::size_t kMinSourceCount = 8;
constexpr int kMaxMarksPerCommand = 256;
constexpr std::size_t kMaxConcurrentRepacks = 16;
constexpr std::size_t kMaxConcurrentRepackBytes = kMebibyte;
constexpr runtime::Duration kTransferTimeout = std::chrono::seconds(10);

// Why an extent should be repacked, most urgent first.
enum class Defect : std::uint8_t { kWastesChunk, kInline, kShort, kNone };

struct Fragment {
  proto::ExtentRecord record;
  Defect defect = Defect::kNone;

  [[nodiscard]] std::uint64_t get_offset() const { return record.extent().offset(); }
};

Defect find_defect(const PartitionState& state, const Object& file, const proto::Extent& extent) {
  if (extent.has_data()) return file.size > kMaxInlineBytes ? Defect::kInline : Defect::kNone;
  const proto::ChunkReference& chunk = extent.slice().chunk();
  if (2 * state.chunks.get_referenced_bytes(file.id, chunk.id()) < chunk.length()) {
    return Defect::kWastesChunk;
  }
  return extent.length() < kShortExtentBytes ? Defect::kShort : Defect::kNone;
}

// Returns the most urgent fragments of the window that fit in one chunk, by offset.
std::vector<Fragment> select_fragments(const PartitionState& state, const Object& file,
                                       std::uint64_t window) {
  const std::uint64_t end_offset = std::min(file.size, (window + 1) * kWindowBytes);
  std::vector<Fragment> fragments;
  state.extents.visit(file.id, window * kWindowBytes, [&](proto::ExtentRecord record) {
    if (protocol::get_end_offset(record.extent()) > end_offset) return false;
    fragments.push_back({std::move(record)});
    return fragments.size() < kMaxVisitedExtents;
  });
  for (Fragment& fragment : fragments) {
    fragment.defect = find_defect(state, file, fragment.record.extent());
  }
  std::ranges::sort(fragments, {},
                    [](const Fragment& item) { return std::pair(item.defect, item.get_offset()); });

  std::size_t byte_count = 0;
  std::size_t fragment_count = 0;
  for (const Fragment& fragment : fragments) {
    byte_count += fragment.record.extent().length();
    if (fragment.defect == Defect::kNone || byte_count > kMaxChunkBytes) break;
    if (++fragment_count == kMaxRepackedExtents) break;
  }
  fragments.resize(fragment_count);
  std::ranges::sort(fragments, {}, &Fragment::get_offset);
  return fragments;
}

// False for the result of repacking, so that compaction ends.
bool is_worth_repacking(const std::vector<Fragment>& fragments) {
  std::set<std::string> chunks;
  std::size_t inline_count = 0;
  std::size_t inline_bytes = 0;
  for (const auto& [record, defect] : fragments) {
    if (defect == Defect::kWastesChunk) return true;
    if (defect == Defect::kShort)
      chunks.insert(record.extent().slice().chunk().SerializeAsString());
    inline_count += defect == Defect::kInline ? 1 : 0;
    inline_bytes += record.extent().data().size();
  }
  return chunks.size() + inline_count >= kMinSourceCount || inline_bytes > kMaxInlineBytes;
}

Task<Result<std::string>> read_extent(ShardContext& shard, const proto::Extent& extent,
                                      runtime::MonotonicTime deadline) {
  if (extent.has_data()) co_return extent.data();
  co_return co_await shard.chunk_client.read_chunk(extent.slice().chunk(), extent.slice().offset(),
                                                   extent.length(), deadline);
}

// A client can write an extent with the guessed id of another file's chunk. A copy would belong to
// `file`, and so be readable with its permissions.
Task<bool> are_chunks_owned(ShardContext& shard, ObjectId file,
                            const std::vector<Fragment>& fragments,
                            runtime::MonotonicTime deadline) {
  std::map<std::uint32_t, std::vector<proto::ChunkId>> chunks_by_group;
  for (const Fragment& fragment : fragments) {
    if (!fragment.record.extent().has_slice()) continue;
    const proto::ChunkId& chunk = fragment.record.extent().slice().chunk().id();
    chunks_by_group[chunk.group()].push_back(chunk);
  }
  const auto is_owned = [&](const auto& record) { return ObjectId{record.owner()} == file; };
  for (auto& [group, chunks] : chunks_by_group) {
    while (!chunks.empty()) {
      proto::Request request = make_request(GroupId{group});
      auto& batch = *request.mutable_lookup_chunks()->mutable_chunks();
      for (; !chunks.empty() && std::cmp_less(batch.size(), kMaxChunkBatch); chunks.pop_back())
        *batch.Add() = chunks.back();
      const auto response = co_await shard.caller.call(std::move(request), deadline);
      if (!response || !std::ranges::all_of(response->lookup_chunks().records(), is_owned))
        co_return false;
    }
  }
  co_return true;
}

// Returns the bytes of `fragments`, concatenated.
Task<Result<std::string>> read_fragments(ShardContext& shard,
                                         const std::vector<Fragment>& fragments,
                                         runtime::MonotonicTime deadline) {
  std::vector<Task<Result<std::string>>> reads;
  reads.reserve(fragments.size());
  for (const Fragment& fragment : fragments) {
    reads.push_back(read_extent(shard, fragment.record.extent(), deadline));
  }
  std::string data;
  for (const auto& part : co_await runtime::when_all(shard.loop, std::move(reads))) {
    if (!part) co_return part.error();
    data += *part;
  }
  co_return data;
}

// Returns a command whose new extents are slices of a chunk that is still to be filled in.
proto::ReplaceExtentsCommand make_replacement(ObjectId file,
                                              const std::vector<Fragment>& fragments) {
  proto::ReplaceExtentsCommand replacement;
  replacement.set_object(to_underlying(file));
  proto::Extent* run = nullptr;
  std::uint32_t chunk_offset = 0;
  for (const Fragment& fragment : fragments) {
    const proto::Extent& extent = fragment.record.extent();
    proto::ExtentRecord& old_extent = *replacement.add_old_extents();
    old_extent.set_version(fragment.record.version());
    old_extent.mutable_extent()->set_offset(extent.offset());
    old_extent.mutable_extent()->set_length(extent.length());

    if (run == nullptr || protocol::get_end_offset(*run) != extent.offset()) {
      run = replacement.add_new_extents();
      run->set_offset(extent.offset());
      run->mutable_slice()->set_offset(chunk_offset);
    }
    run->set_length(run->length() + extent.length());
    chunk_offset += extent.length();
  }
  return replacement;
}

// After a failure the window stays marked, so the next pass tries again.
Task<Result<void>> repack(LeaderTerm& term, Object file, std::vector<Fragment> fragments) {
  ShardContext& shard = term.shard;
  const runtime::MonotonicTime deadline = shard.loop.get_monotonic_time() + kTransferTimeout;
  if (!co_await are_chunks_owned(shard, file.id, fragments, deadline))
    co_return Error::kUnavailable;
  auto data = co_await read_fragments(shard, fragments, deadline);
  if (!data) co_return data.error();

  proto::PartitionCommand command;
  auto& replacement = *command.mutable_replace_extents() = make_replacement(file.id, fragments);
  if (file.size <= kMaxInlineBytes) {
    for (proto::Extent& extent : *replacement.mutable_new_extents()) {
      extent.set_data(data->substr(extent.slice().offset(), extent.length()));
    }
  } else {
    const auto chunk = co_await shard.chunk_client.write_chunk(
        file.id, replacement.new_extents(0).offset(), SharedBytes(std::move(*data)), deadline);
    if (!chunk) co_return chunk.error();
    for (proto::Extent& extent : *replacement.mutable_new_extents()) {
      *extent.mutable_slice()->mutable_chunk() = *chunk;
    }
  }
  const auto is_replaced = co_await term.propose(command);
  if (!is_replaced) co_return is_replaced.error();
  if (std::any_cast<bool>(*is_replaced)) {
    hit_probe<"metadata.window_compacted">();
    ++shard.counters.windows_compacted;
  }
  co_return {};
}

// The windows that are repacked concurrently, so that their log entries share syncs.
struct RepackBatch {
  [[nodiscard]] bool is_full() const {
    return tasks.size() == kMaxConcurrentRepacks || byte_count >= kMaxConcurrentRepackBytes;
  }

  std::vector<Task<Result<void>>> tasks;
  std::size_t byte_count = 0;
};

// Returns false if the window needs no compaction.
bool add_repack(LeaderTerm& term, WindowMark mark, RepackBatch& batch) {
  const auto file = term.state.objects.find_including_trashed(mark.object);
  if (!file) return false;
  std::vector<Fragment> fragments = select_fragments(term.state, *file, mark.window);
  if (!is_worth_repacking(fragments)) return false;
  for (const Fragment& fragment : fragments) batch.byte_count += fragment.record.extent().length();
  batch.tasks.push_back(repack(term, *file, std::move(fragments)));
  return true;
}

// Returns false if a repack has failed.
Task<bool> compact_marked_windows(LeaderTerm& term, LogIndex max_index) {
  bool is_complete = true;
  auto mark = term.state.window_marks.find_first(ObjectId{}, 0);
  while (mark) {
    proto::PartitionCommand command;
    RepackBatch batch;
    for (int count = 0; mark && count < kMaxMarksPerCommand && !batch.is_full(); ++count) {
      if (mark->index <= max_index && !add_repack(term, *mark, batch)) {
        auto& cleared = *command.mutable_clear_window_marks()->add_marks();
        cleared.set_object(to_underlying(mark->object));
        cleared.set_window(mark->window);
        cleared.set_index(mark->index);
      }
      mark = term.state.window_marks.find_first(mark->object, mark->window + 1);
    }
    const auto results = co_await runtime::when_all(term.shard.loop, std::move(batch.tasks));
    for (const Result<void>& result : results) is_complete &= result.has_value();
    if (command.has_clear_window_marks()) std::ignore = co_await term.propose(command);
    co_await runtime::sleep_for(term.shard.loop, {});
  }
  co_return is_complete;
}

}  // namespace

Task<void> compact_extents_periodically(LeaderTerm& term) {
  while (true) {
    const LogIndex old_index = term.get_applied_index();
    const std::size_t old_backlog_bytes = term.inline_backlog_bytes;
    co_await runtime::sleep_for(term.shard.loop, term.shard.options.compaction_delay);
    const bool is_complete = co_await compact_marked_windows(term, old_index);
    if (is_complete) term.inline_backlog_bytes -= old_backlog_bytes;
  }
}

}  // namespace tetherfs::metadata
