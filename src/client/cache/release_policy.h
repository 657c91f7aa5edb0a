#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/cache/object_cache.h"

namespace tetherfs::client {

// Detects a directory whose files this client reads once and other clients then remove or replace,
// as with the intermediate results of a pipeline. It releases their grants with the next request
// to their partition, so that those changes wait for no recall. See journal/mount-mutations.md.
class ReleasePolicy {
 public:
  // Call when a server has answered a lookup of `entry` with a regular file.
  void record_fetch(EntryPosition entry, ObjectId file);
  // Call when the application has read `file` whole, or closed it.
  void record_use(ObjectId file);
  void record_recall(ObjectId object);

  // Returns at most kMaxItemsPerPartition items, which the cache may no longer hold.
  [[nodiscard]] std::vector<protocol::LeaseItem> take_items(GroupId partition);

 private:
  static constexpr std::size_t kMaxItemsPerPartition = 128;

  struct FetchedFile {
    EntryPosition entry;
    bool is_used = false;
  };

  // A released grant is not recalled, so the prediction is tested again after each window.
  struct ReleaseWindow {
    std::uint32_t file_count = 0;  // Doubles with each confirmation.
    std::uint32_t remaining_count = 0;
  };

  void add_item(protocol::LeaseItem item);

  absl::flat_hash_map<ObjectId, FetchedFile> files_;
  absl::flat_hash_map<ObjectId, ReleaseWindow> windows_;  // By directory.
  absl::flat_hash_map<GroupId, std::vector<protocol::LeaseItem>> items_;
};

}  // namespace tetherfs::client
