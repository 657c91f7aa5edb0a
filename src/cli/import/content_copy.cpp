#include "cli/import/content_copy.h"

#include <algorithm>
#include <future>
#include <optional>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include "base/content_limits.h"
#include "base/ids.h"

namespace tetherfs::cli {
namespace {

constexpr std::uint64_t kSegmentBytes = kMaxChunkBytes;
constexpr std::size_t kMaxThreadsPerFile = 16;

std::uint64_t get_segment_end(std::uint64_t offset) {
  return (offset / kSegmentBytes + 1) * kSegmentBytes;
}

// The ranges may include holes, which saves a request for each.
void append_data_ranges(BlockingClient& client, const Attributes& target,
                        std::vector<ByteRange>& ranges) {
  BlockingFile file = client.open_file(target);
  std::uint64_t end = 0;
  while (const auto begin =
             require_success("find the data of the target", file.seek(end, SeekTarget::kData))) {
    end = get_segment_end(*begin);
    ranges.emplace_back(*begin, end);
  }
}

// Returns disjoint segments that cover `ranges` up to the offset `size`.
std::vector<ByteRange> split_ranges(std::vector<ByteRange> ranges, std::uint64_t size) {
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  std::vector<ByteRange> segments;
  std::uint64_t offset = 0;
  for (const ByteRange& range : ranges) {
    const std::uint64_t range_end = std::min(range.end, size);
    for (offset = std::max(offset, range.begin); offset < range_end; offset = segments.back().end) {
      segments.emplace_back(offset, std::min(range_end, get_segment_end(offset)));
    }
  }
  return segments;
}

// Calls `function` with each segment of `ranges` and a client index, until it returns false or
// throws. Returns whether every call has returned true.
bool visit_segments(ImportState& state, const SourceEntry& source, std::vector<ByteRange> ranges,
                    absl::FunctionRef<bool(ByteRange, std::size_t)> function) {
  const std::vector<ByteRange> segments =
      split_ranges(std::move(ranges), source.get_attributes().size);
  std::atomic<std::size_t> next_index = 0;
  const auto visit_remaining_segments = [&] {
    const absl::Cleanup stop_other_threads = [&] { next_index = segments.size(); };
    for (std::size_t index = next_index++; index < segments.size(); index = next_index++) {
      const std::uint64_t byte_count = segments[index].end - segments[index].begin;
      state.segment_window.start_segment(byte_count);
      const absl::Cleanup finish_segment = [&] { state.segment_window.finish_segment(byte_count); };
      if (state.has_timed_out) throw RequestError("copy the content", Error::kUnavailable);
      try {
        if (!function(segments[index], to_underlying(source.get_attributes().id) + index))
          return false;
      } catch (const RequestError& error) {
        if (error.is_timeout()) state.has_timed_out = true;
        throw;
      }
    }
    return true;
  };
  std::vector<std::future<bool>> results;
  while (results.size() + 1 < std::min(segments.size(), kMaxThreadsPerFile)) {
    results.push_back(std::async(std::launch::async, visit_remaining_segments));
  }
  bool is_complete = visit_remaining_segments();
  for (std::future<bool>& result : results) is_complete &= result.get();
  return is_complete;
}

std::string read_segment(BlockingClient& client, ObjectId file, ByteRange segment) {
  const auto length = static_cast<std::uint32_t>(segment.end - segment.begin);
  return require_success("read the target", client.read(file, segment.begin, length)).data;
}

}  // namespace

bool has_same_content(ImportState& state, const SourceEntry& source, const Attributes& target) {
  const auto compare_segment = [&](ByteRange segment, std::size_t client_index) {
    return read_segment(state.get_client(client_index), target.id, segment) ==
           source.read_range(segment);
  };
  if (target.size != source.get_attributes().size) return false;
  std::vector<ByteRange> ranges = source.list_data_ranges();
  if (target.size > 0 && ranges != std::vector{ByteRange{0, target.size}}) {
    append_data_ranges(state.get_client(0), target, ranges);
  }
  const bool is_equal = visit_segments(state, source, std::move(ranges), compare_segment);
  source.validate_unchanged();
  return is_equal;
}

void copy_content(ImportState& state, const SourceEntry& source, const Attributes& target) {
  const std::uint64_t size = source.get_attributes().size;
  std::atomic<bool> has_final_size = target.size == size;
  visit_segments(
      state, source, source.list_data_ranges(), [&](ByteRange segment, std::size_t client_index) {
        const std::string data = source.read_range(segment);
        const auto is_stored = [&] {
          return read_segment(state.get_client(client_index + 1), target.id, segment) == data;
        };
        if (segment.begin < target.size && is_stored()) return true;
        const Attributes result =
            require_success("write the target",
                            state.get_client(client_index).write(target.id, segment.begin, data));
        if (!is_stored()) {
          throw std::runtime_error(
              fmt::format("verification failed: the target differs in bytes {} to {}",
                          segment.begin, segment.end));
        }
        if (result.size == size) has_final_size = true;
        state.counters.copied_bytes += data.size();
        return true;
      });
  if (!has_final_size || target.size > size) {
    require_success("set the size", state.get_client(0).set_attributes(target.id, {.size = size}));
  }
  source.validate_unchanged();
}

}  // namespace tetherfs::cli
