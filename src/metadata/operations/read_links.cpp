#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/limits.h"
#include "metadata/operations/queries.h"

namespace tetherfs::metadata {

Result<proto::ReadLinksReply> read_links(const proto::ReadLinksRequest& request, View& view) {
  // The requested objects come first, so only ancestors are cut off by the batch limit.
  std::vector<std::uint64_t> queue(request.objects().begin(), request.objects().end());
  absl::flat_hash_set<std::uint64_t> queued(queue.begin(), queue.end());

  proto::ReadLinksReply reply;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const auto object =
        view.read_object({ObjectId{queue[index]}, Lock::Scope::kLinks, {}}, Via::kHandle);
    if (object.has_error(Error::kConflict)) return Error::kConflict;
    auto& item = *reply.add_items();
    item.set_object(queue[index]);
    if (!object) continue;

    encode(object->first_link, *item.mutable_link());
    item.set_version(object->link_version);
    const ObjectId parent = object->first_link.directory;
    if (object->id != kRootId && parent != kRootId && view.get_state().is_local(parent) &&
        queue.size() < kMaxAttributeBatch && queued.insert(to_underlying(parent)).second) {
      queue.push_back(to_underlying(parent));
    }
  }
  return reply;
}

}  // namespace tetherfs::metadata
