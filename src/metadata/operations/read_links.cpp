#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/limits.h"
#include "metadata/operations/queries.h"

namespace tetherfs::metadata {

Result<proto::ReadLinksReply> read_links(const proto::ReadLinksRequest& request, View& view) {
  const PartitionState& state = view.get_state();
  // The requested objects come first, so only ancestors are cut off by the batch limit.
  std::vector<std::uint64_t> queue(request.objects().begin(), request.objects().end());
  absl::flat_hash_set<std::uint64_t> queued(queue.begin(), queue.end());

  proto::ReadLinksReply reply;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const Lock lock{ObjectId{queue[index]}, Lock::Scope::kLinks, {}};
    const auto object = request.reports_pending_parents() ? state.objects.find(lock.object)
                                                          : view.read_object(lock, Via::kHandle);
    if (object.has_error(Error::kConflict)) return Error::kConflict;
    auto& item = *reply.add_items();
    item.set_object(queue[index]);
    if (request.reports_pending_parents()) {
      for (const auto& [directory, priority] : state.intents.list_pending_parents(lock.object)) {
        auto& parent = *item.add_pending_parents();
        parent.set_directory(to_underlying(directory));
        encode(priority, *parent.mutable_priority());
      }
    }
    if (!object || object->is_orphan()) continue;

    encode(object->first_link, *item.mutable_link());
    item.set_version(object->link_version);
    const ObjectId parent = object->first_link.directory;
    // The caller may not need the parent, so its intent must not delay the reply.
    if (object->id != kRootId && parent != kRootId && state.is_local(parent) &&
        !state.intents.is_locked({parent, Lock::Scope::kLinks, {}}, std::nullopt) &&
        queue.size() < kMaxAttributeBatch && queued.insert(to_underlying(parent)).second) {
      queue.push_back(to_underlying(parent));
    }
  }
  return reply;
}

}  // namespace tetherfs::metadata
