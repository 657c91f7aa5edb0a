#include "metadata/paths/path_resolver.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/error_table.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "metadata/paths/link_collector.h"
#include "protocol/key_scope.h"

namespace tetherfs::metadata {
namespace {

// Confirmations after which a batch skips a path. The client's next batch collects it from the
// start.
constexpr int kMaxBatchRoundCount = 8;

// Returns the path from the root of `scope`, if it has one.
Result<std::string> format_path(const Chain& chain, const proto::KeyScope& scope) {
  const ObjectId root = scope.projects().empty() ? kRootId : ObjectId{scope.root()};
  const auto root_link =
      std::ranges::find_if(chain.links, [root](const auto link) { return link->first == root; });
  if (root != kRootId && root_link == chain.links.end()) return Error::kAccessDenied;
  std::string path;
  for (const auto link : std::views::reverse(std::span(chain.links.begin(), root_link))) {
    if (!protocol::is_in_scope(scope, link->second->project)) return Error::kAccessDenied;
    path += '/';
    path += link->second->link.name;
    if (path.size() > kMaxResolvedPathBytes) return Error::kNameTooLong;
  }
  return path.empty() ? "/" : path;
}

// Returns Error::kConflict if the chain changed or has an intent, and Error::kUnavailable if
// `collector` has skipped one of its partitions.
Result<std::string> confirm_path(ObjectId object, const proto::KeyScope& scope,
                                 const LinkCollector& collector, const LinkMap& earlier,
                                 const LinkMap& later) {
  if (const auto link = later.find(object); link != later.end() && !link->second) {
    return Error::kStale;
  }
  const Chain chain = follow_links(earlier, object);
  if (!chain.is_confirmed_by(later)) return Error::kConflict;
  if (chain.reaches_end) return format_path(chain, scope);
  const ObjectId top = chain.links.empty() ? object : chain.links.back()->second->link.directory;
  if (chain.links.empty() || !earlier.contains(top)) {
    return collector.has_skipped(get_partition(top)) ? Error::kUnavailable : Error::kConflict;
  }
  // The object is in a removed sealed tree, or a forced recovery has left a loop or a lost parent.
  return Error::kNotFound;
}

}  // namespace

Task<Result<proto::ResolvePathsReply>> resolve_paths(ShardContext& shard,
                                                     const proto::ResolvePathsRequest& request,
                                                     const proto::KeyScope& scope) {
  if (request.objects_size() > static_cast<int>(kMaxPathBatch)) co_return Error::kInvalidArgument;
  proto::ResolvePathsReply reply;
  std::vector<ObjectId> objects;
  for (const std::uint64_t object : request.objects()) {
    objects.push_back(ObjectId{object});
    reply.add_items();
  }
  std::vector<int> unresolved(objects.size());
  std::iota(unresolved.begin(), unresolved.end(), 0);

  LinkCollector collector(shard, shard.make_priority(), std::nullopt);
  if (request.skips_blocked_objects()) collector.skip_blocked_objects();
  auto earlier = co_await collector.collect(objects);
  if (!earlier) co_return earlier.error();
  const runtime::MonotonicTime deadline = shard.make_deadline();
  for (int round = 1;; ++round) {
    auto later = co_await collector.collect_again(*earlier);
    if (!later) co_return later.error();
    const std::vector<int> indexes = std::exchange(unresolved, {});
    for (const int index : indexes) {
      if (earlier->size() > kMaxAttributeBatch) {
        co_await shard.read_scheduler.wait_for_turn(ReadClass::kBulk);
      }
      auto path = confirm_path(objects[index], scope, collector, *earlier, *later);
      reply.mutable_items(index)->set_error(encode_status(path));
      if (path.has_error(Error::kConflict)) {
        hit_probe<"metadata.path_changed_during_resolution">();
        unresolved.push_back(index);
      } else if (path) {
        reply.mutable_items(index)->set_path(std::move(*path));
      }
    }
    const bool has_timed_out = shard.loop.get_monotonic_time() >= deadline;
    if (unresolved.empty() ||
        (request.skips_blocked_objects() &&
         (has_timed_out || round == kMaxBatchRoundCount || *earlier == *later))) {
      co_return reply;
    }
    if (has_timed_out) co_return Error::kUnavailable;
    earlier = std::move(later);
  }
}

}  // namespace tetherfs::metadata
