#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "client/cache/cache_view.h"
#include "protocol/namespace.pb.h"

namespace tetherfs::client {

// Detects a program that visits the entries of a directory one after another, such as `ls -l`,
// `git status` or `cp -r`. One listing then replaces its remaining requests. Only a directory whose
// attributes are granted is prefetched, so never one that other clients keep changing.
class PrefetchPolicy {
 public:
  using Prefetch = std::optional<proto::ReadDirectoryRequest>;

  // Call when the application lists `directory`.
  void record_listing(ObjectId directory) {
    get_lookups(directory) = {.directory = directory, .is_listed = true};
  }

  // Each returns the request to send before the cache is asked again, if any.
  [[nodiscard]] Prefetch record_lookup_miss(CacheView& view, ObjectId directory,
                                            std::string_view name);
  [[nodiscard]] Prefetch record_content_miss(CacheView& view, ObjectId file);

 private:
  // Recent misses in one directory.
  struct MissSequence {
    ObjectId directory{};
    std::uint64_t miss_count = 0;
    std::uint64_t max_entry_count = 0;  // Removals leave the other windows as full as they were.
    bool is_listed = false;
    bool is_prefetched = false;

    void add_miss(ObjectId missed_directory);
  };

  // The result is valid until the next call.
  MissSequence& get_lookups(ObjectId directory);

  std::vector<MissSequence> lookups_;  // The most recently used first.
  MissSequence reads_;
};

}  // namespace tetherfs::client
