#pragma once

#include <map>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "metadata/shard_context.h"
#include "metadata/state/object.h"
#include "metadata/state/transactions/intent_table.h"

namespace tetherfs::metadata {

struct VersionedLink {
  Link link;
  std::uint64_t version = 0;
  std::uint64_t project = 0;  // Of the linked object.

  bool operator==(const VersionedLink&) const = default;
};

// The first parent link of each object, or nothing for a stale object. Each was read at its own
// instant, so together they need not form a tree.
using LinkMap = std::map<ObjectId, std::optional<VersionedLink>>;

// The links from an object upward, as far as a LinkMap leads.
struct Chain {
  std::vector<LinkMap::const_iterator> links;
  bool reaches_end = false;  // False if it met a stale object or looped.

  // If `later` was collected after this chain's map and agrees with it, the whole chain existed at
  // every instant between the two collections.
  [[nodiscard]] bool is_confirmed_by(const LinkMap& later) const;
};

// Follows `links` from `start` to `end` or to the root, whichever comes first.
[[nodiscard]] Chain follow_links(const LinkMap& links, ObjectId start, ObjectId end = kRootId);

// Reads parent links across partitions, each with a linearizable read.
class LinkCollector {
 public:
  // A collector for `attempt` fails with Error::kConflict on the intent of an older request. Each
  // read has its own timeout, so that the collection of a long chain is not started over.
  LinkCollector(ShardContext& shard, Priority priority, std::optional<AttemptId> attempt)
      : shard_(shard), priority_(priority), attempt_(attempt) {}

  // Later results omit each object that has an undecided intent or whose partition is unavailable.
  void skip_blocked_objects() { skips_blocked_objects_ = true; }
  [[nodiscard]] bool has_skipped(GroupId partition) const {
    return skipped_partitions_.contains(partition);
  }

  // Reads the links of `objects` in one round, each at an instant when it has no intent.
  Task<Result<LinkMap>> read_links(std::vector<ObjectId> objects);
  // Reads the links of `objects` and of their ancestors below `end`, each once.
  Task<Result<LinkMap>> collect(std::vector<ObjectId> objects, ObjectId end = kRootId);
  // Reads all objects of `previous` again, in parallel.
  Task<Result<LinkMap>> collect_again(const LinkMap& previous, ObjectId end = kRootId);

 private:
  [[nodiscard]] std::vector<proto::Request> make_requests(std::vector<ObjectId> objects) const;
  // Both add the parent in each link that they read to `parents`.
  Task<Result<void>> read_in_parallel(std::vector<ObjectId> objects, LinkMap& links,
                                      std::vector<ObjectId>& parents);
  Task<Result<void>> send_request(proto::Request request, LinkMap& links,
                                  std::vector<ObjectId>& parents);

  ShardContext& shard_;
  Priority priority_;
  std::optional<AttemptId> attempt_;
  bool skips_blocked_objects_ = false;
  absl::flat_hash_set<GroupId> skipped_partitions_;
};

}  // namespace tetherfs::metadata
