#include "client/data/change_merger.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/content_limits.h"
#include "client/data/dirty_ranges.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// Up to this many runs become an extent each, without a read.
constexpr std::size_t kMaxUnmergedRuns = 32;
// After this many conflicts, the runs become extents however many there are.
constexpr int kMaxMergeAttempts = 100;

Task<Result<FileChange>> commit_block(Session& session, const Call& call, WriteTarget target,
                                      WriteBlock& block) {
  co_return co_await commit_blocks(session, call, target, std::array{&block});
}

Task<Result<FileChange>> commit_runs(Session& session, const Call& call, WriteTarget target,
                                     const WriteBlock& block, std::string_view baseline) {
  DirtyRanges runs;
  std::optional<FileChange> earlier_blocks;
  std::string_view data = block.data.get_view();
  for (const WriteBlock::Range& range : block.ranges) {
    for (const auto& run : find_changes(baseline, data.substr(0, range.length), range.length)) {
      if (runs.get_free_bytes() == 0) {
        WriteBlock full_block = runs.take_block();
        Call partial_call = call;
        partial_call.last_write_number = 0;
        auto change = co_await commit_block(session, partial_call, target, full_block);
        if (!change) co_return change;
        change->prepend(earlier_blocks);
        earlier_blocks = *change;
      }
      runs.write(range.offset + run.offset, data.substr(run.offset, run.length));
    }
    data.remove_prefix(range.length);
    baseline.remove_prefix(range.length);
  }
  WriteBlock last_block = runs.take_block();
  auto change = co_await commit_block(session, call, target, last_block);
  if (change) change->prepend(earlier_blocks);
  co_return change;
}

// Returns the concatenated bytes of `ranges`, with the attributes of the earliest read.
Task<Result<FileContent>> read_ranges(Session& session, ContentReader& content, const Call& call,
                                      ObjectId file, std::span<const WriteBlock::Range> ranges) {
  std::vector<Task<Result<FileContent>>> reads;
  for (const WriteBlock::Range& range : ranges) {
    reads.push_back(content.read(call, file, range.offset, range.length, Via::kDescriptor));
  }
  auto parts = co_await runtime::when_all(session.get_loop(), std::move(reads));
  FileContent result{.attributes = {.change_time = Timestamp::max()}};
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    Result<FileContent>& part = parts[index];
    if (!part) co_return part.error();
    if (part->attributes.change_time < result.attributes.change_time) {
      result.attributes = part->attributes;
    }
    part->data.resize(ranges[index].length);
    result.data += part->data;
  }
  co_return result;
}

void copy_changes(std::string_view baseline, std::string_view data, std::span<char> output) {
  for (std::size_t index = 0; index < data.size(); ++index) {
    output[index] = data[index] != baseline[index] ? data[index] : output[index];
  }
}

}  // namespace

std::vector<WriteBlock::Range> find_changes(std::string_view baseline, std::string_view data,
                                            std::size_t max_count) {
  std::vector<WriteBlock::Range> runs;
  for (std::size_t begin = 0, end = 0; begin < data.size() && runs.size() < max_count;
       begin = ++end) {
    while (end < data.size() && end - begin < kMaxChunkBytes && data[end] != baseline[end]) ++end;
    if (end == begin) continue;
    runs.push_back({begin, static_cast<std::uint32_t>(end - begin)});
    --end;
  }
  return runs;
}

Task<Result<FileChange>> commit_changes(Session& session, ContentReader& content, const Call& call,
                                        WriteTarget target, const WriteBlock& block,
                                        std::string_view baseline) {
  const bool should_merge =
      find_changes(baseline, block.data.get_view(), kMaxUnmergedRuns + 1).size() > kMaxUnmergedRuns;
  WriteBlock merged{.ranges = block.ranges};
  for (int attempt = 0; should_merge && attempt < kMaxMergeAttempts; ++attempt) {
    auto current = co_await read_ranges(session, content, call, target.file, block.ranges);
    if (!current) co_return current.error();
    copy_changes(baseline, block.data.get_view(), current->data);
    // After a conflict elsewhere in the file, the uploaded chunk is still right.
    if (current->data != merged.data.get_view()) merged.chunk.reset();
    merged.data = SharedBytes(std::move(current->data));
    WriteTarget unchanged_target = target;
    unchanged_target.expected_change_time = current->attributes.change_time;
    auto file = co_await commit_block(session, call, unchanged_target, merged);
    if (!file.has_error(Error::kWouldBlock)) co_return file;
  }
  co_return co_await commit_runs(session, call, target, block, baseline);
}

}  // namespace tetherfs::client
