#include "client/cache/prefetch_policy.h"

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/request_limits.h"

namespace tetherfs::client {
namespace {

// Each of the 20 threads of `git status` visits a directory of its own.
constexpr std::size_t kMaxDirectoryCount = 32;
constexpr std::uint64_t kMinMissCount = 3;
// A prefetch waits until the misses have cost a server about as much as it will.
constexpr std::uint64_t kEntriesPerMiss = 16;
constexpr std::uint64_t kEntriesPerMissAfterListing = 256;
// On average, for a directory of several pages.
constexpr std::uint32_t kAttributeWindowEntries = 256;
// Three standard deviations more.
constexpr std::uint32_t kMaxAttributeWindowEntries = 304;
// For a prefetch that starts at the missed entry.
constexpr std::uint32_t kContentWindowEntries = 64;

proto::ReadDirectoryRequest make_prefetch(EntryPosition first, std::uint32_t entry_count) {
  proto::ReadDirectoryRequest request;
  request.set_directory(to_underlying(first.directory));
  request.set_after_cookie(first.cookie - 1);
  request.set_max_entries(entry_count);
  request.set_prefetch_count(entry_count);
  return request;
}

}  // namespace

void PrefetchPolicy::MissSequence::add_miss(ObjectId missed_directory) {
  if (directory != missed_directory) *this = {.directory = missed_directory};
  ++miss_count;
}

PrefetchPolicy::MissSequence& PrefetchPolicy::get_lookups(ObjectId directory) {
  auto sequence = std::ranges::find(lookups_, directory, &MissSequence::directory);
  if (sequence == lookups_.end()) {
    if (lookups_.size() == kMaxDirectoryCount) lookups_.pop_back();
    sequence = lookups_.insert(lookups_.end(), {.directory = directory});
  }
  std::rotate(lookups_.begin(), sequence, sequence + 1);
  return lookups_.front();
}

PrefetchPolicy::Prefetch PrefetchPolicy::record_lookup_miss(CacheView& view, ObjectId directory,
                                                            std::string_view name) {
  MissSequence& lookups = get_lookups(directory);
  ++lookups.miss_count;
  const auto attributes = view.find_attributes(directory, kAccessRead | kAccessExecute);
  if (!attributes || attributes->value.type != ObjectType::kDirectory) return std::nullopt;
  const std::uint64_t entry_count = attributes->value.size;
  if (entry_count > kMaxPageEntries) {
    lookups.max_entry_count = std::max(lookups.max_entry_count, entry_count);
    const std::uint64_t window_count = lookups.max_entry_count / kAttributeWindowEntries;
    // With more misses, the cache is too small for the order in which the program visits them.
    if (!lookups.is_listed || lookups.miss_count > 2 * window_count) return std::nullopt;
    // Cookies are uniform. Fixed windows are each fetched once, also by rm(1), which sorts each
    // 100,000 entries of the listing by their inode numbers.
    const std::uint64_t cookie = view.compute_cookie(name);
    const std::uint64_t first_cookie = cookie - cookie % (protocol::kMaxCookie / window_count);
    return make_prefetch({directory, std::max(first_cookie, protocol::kMinCookie)},
                         kMaxAttributeWindowEntries);
  }
  const std::uint64_t threshold = lookups.is_listed ? 1 + entry_count / kEntriesPerMissAfterListing
                                                    : kMinMissCount + entry_count / kEntriesPerMiss;
  // A prefetch that overlaps a change of the directory gets no grant of the listing.
  if (lookups.miss_count < threshold || (lookups.is_prefetched && view.find_listing(directory))) {
    return std::nullopt;
  }
  lookups = {.directory = directory, .is_prefetched = true};
  return make_prefetch({directory, protocol::kMinCookie}, kMaxPageEntries);
}

PrefetchPolicy::Prefetch PrefetchPolicy::record_content_miss(CacheView& view, ObjectId file) {
  auto position = view.find_listed_position(file);
  if (!position) return std::nullopt;
  const auto attributes = view.find_attributes(file, kAccessRead);
  if (!attributes || attributes->value.size > kMaxInlineBytes) return std::nullopt;
  reads_.add_miss(position->directory);
  const auto directory = view.find_attributes(position->directory);
  if (reads_.miss_count < 2 || !directory) return std::nullopt;
  // cp(1) reads in the order of inode numbers, and not in that of the listing.
  if (directory->value.size <= kContentWindowEntries &&
      !std::exchange(reads_.is_prefetched, true)) {
    position->cookie = protocol::kMinCookie;
  }
  proto::ReadDirectoryRequest request = make_prefetch(*position, kContentWindowEntries);
  request.set_prefetch_bytes(kMaxInlineBytes);
  return request;
}

}  // namespace tetherfs::client
