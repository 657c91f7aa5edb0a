#include "chunk/coding/stripe_packing.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "base/content_limits.h"
#include "base/request_limits.h"

namespace tetherfs::chunk {
namespace {

std::vector<ListedChunk> order_chunks(std::vector<ListedChunk> chunks, std::size_t run_length) {
  const auto get_class = [](const ListedChunk& chunk) {
    return std::pair(chunk.record.length() != kMaxChunkBytes, chunk.record.owner());
  };
  std::ranges::sort(
      chunks, {}, [&](const ListedChunk& chunk) { return std::pair(get_class(chunk), chunk.key); });
  std::vector<ListedChunk> runs;
  std::vector<ListedChunk> others;
  for (std::span<const ListedChunk> rest = chunks; !rest.empty();) {
    const bool starts_run = rest.size() >= run_length &&
                            rest.front().record.length() == kMaxChunkBytes &&
                            get_class(rest.front()) == get_class(rest[run_length - 1]);
    const auto taken = rest.first(starts_run ? run_length : 1);
    std::ranges::copy(taken, std::back_inserter(starts_run ? runs : others));
    rest = rest.subspan(taken.size());
  }
  std::ranges::move(others, std::back_inserter(runs));
  return runs;
}

}  // namespace

std::vector<StripePlan> plan_stripes(std::vector<ListedChunk> chunks,
                                     const proto::ErasureCode& code) {
  const std::size_t max_bytes = code.data_count() * kMaxChunkBytes;
  const auto has_capacity = [max_bytes](const StripePlan& plan, std::size_t byte_count) {
    return plan.chunks.size() < kMaxChunkBatch && plan.byte_count + byte_count <= max_bytes;
  };
  std::vector<StripePlan> plans;
  for (ListedChunk& chunk : order_chunks(std::move(chunks), code.data_count())) {
    if (plans.empty() || !has_capacity(plans.back(), chunk.record.length())) plans.emplace_back();
    StripePlan& plan = plans.back();
    plan.byte_count += chunk.record.length();
    plan.chunks.push_back(std::move(chunk));
    plan.is_full = !has_capacity(plan, kMaxChunkBytes);
  }
  return plans;
}

}  // namespace tetherfs::chunk
