#include "metadata/path_resolver.h"

#include <numeric>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/error_table.h"
#include "base/limits.h"
#include "base/probe.h"
#include "metadata/link_collector.h"

namespace tetherfs::metadata {
namespace {

Result<std::string> format_path(const Chain& chain) {
  std::string path;
  for (const auto link : std::views::reverse(chain.links)) {
    path += '/';
    path += link->second->link.name;
    if (path.size() > kMaxResolvedPathBytes) return Error::kNameTooLong;
  }
  return path.empty() ? "/" : path;
}

// Returns Error::kConflict if the chain changed. A stale ancestor is such a change: the object left
// it before it was removed.
Result<std::string> confirm_path(ObjectId object, const LinkMap& earlier, const LinkMap& later) {
  if (object != kRootId && !later.at(object)) return Error::kStale;
  const Chain chain = follow_links(earlier, object);
  if (!chain.reaches_end || !chain.is_confirmed_by(later)) return Error::kConflict;
  return format_path(chain);
}

}  // namespace

Task<Result<proto::ResolvePathsReply>> resolve_paths(ShardContext& shard,
                                                     const proto::ResolvePathsRequest& request) {
  if (request.objects_size() > static_cast<int>(kMaxPathBatch)) co_return Error::kInvalidArgument;
  proto::ResolvePathsReply reply;
  std::vector<ObjectId> objects;
  for (const std::uint64_t object : request.objects()) {
    objects.push_back(ObjectId{object});
    reply.add_items();
  }
  std::vector<int> unresolved(objects.size());
  std::iota(unresolved.begin(), unresolved.end(), 0);

  const runtime::MonotonicTime deadline = shard.make_deadline();
  LinkCollector collector(shard, shard.make_priority(), std::nullopt, deadline);
  auto earlier = co_await collector.collect(objects);
  if (!earlier) co_return earlier.error();
  while (!unresolved.empty()) {
    if (shard.loop.get_monotonic_time() >= deadline) co_return Error::kUnavailable;
    auto later = co_await collector.collect_again(*earlier);
    if (!later) co_return later.error();
    std::erase_if(unresolved, [&](int index) {
      auto path = confirm_path(objects[index], *earlier, *later);
      if (path.has_error(Error::kConflict)) {
        hit_probe<"metadata.path_changed_during_resolution">();
        return false;
      }
      reply.mutable_items(index)->set_error(encode_status(path));
      if (path) reply.mutable_items(index)->set_path(std::move(*path));
      return true;
    });
    earlier = std::move(later);
  }
  co_return reply;
}

}  // namespace tetherfs::metadata
