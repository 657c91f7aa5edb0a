#include <chrono>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/request_limits.h"
#include "metadata/operations/queries.h"

namespace tetherfs::metadata {
namespace {

// Returns the applied record of `id`, and adds the parents that intents would give it to `item`.
Result<Object> read_past_intents(View& view, ObjectId id, proto::ReadLinksReply::Item& item) {
  view.forget_conflict();
  for (const auto& [directory, priority] : view.get_state().intents.list_pending_parents(id)) {
    auto& parent = *item.add_pending_parents();
    parent.set_directory(to_underlying(directory));
    encode(priority, *parent.mutable_priority());
  }
  return view.get_state().objects.find(id);
}

// A batch waits for a recent intent on a directory, because all of its paths may pass that one.
bool must_skip(const proto::ReadLinksRequest& request, const PartitionState& state, ObjectId id) {
  constexpr std::chrono::nanoseconds kMaxIntentAge = std::chrono::milliseconds(500);
  if (!request.skips_blocked_objects()) return false;
  const auto object = state.objects.find(id);
  return !object || !object->is_directory() ||
         state.intents.has_holder({id, Lock::Scope::kLinks, {}}, [&](const auto& intent) {
           return intent.priority.time < request.priority().time() - kMaxIntentAge.count();
         });
}

}  // namespace

Result<void> read_links(const proto::ReadLinksRequest& request, View& view,
                        proto::ReadLinksReply& reply) {
  const PartitionState& state = view.get_state();
  // The requested objects come first, so only ancestors are cut off by the batch limit.
  std::vector<std::uint64_t> queue(request.objects().begin(), request.objects().end());
  absl::flat_hash_set<std::uint64_t> queued(queue.begin(), queue.end());

  reply.Clear();
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const ObjectId id{queue[index]};
    auto& item = *reply.add_items();
    item.set_object(queue[index]);
    auto object = view.read_object({id, Lock::Scope::kLinks, {}}, Via::kHandle);
    if (object.has_error(Error::kConflict)) {
      if (must_skip(request, state, id)) {
        view.forget_conflict();
        reply.mutable_items()->RemoveLast();
        continue;
      }
      if (!request.reports_pending_parents()) return Error::kConflict;
      object = read_past_intents(view, id, item);
    }
    if (!object || object->is_orphan()) continue;

    encode(object->first_link, *item.mutable_link());
    item.set_version(object->link_version);
    item.set_project(object->project);
    const ObjectId parent = object->first_link.directory;
    // The caller may not need the parent, so its intent must not delay the reply.
    if (object->id != kRootId && parent != kRootId && state.is_local(parent) &&
        !state.intents.is_locked({parent, Lock::Scope::kLinks, {}}, std::nullopt) &&
        queue.size() < kMaxAttributeBatch && queued.insert(to_underlying(parent)).second) {
      queue.push_back(to_underlying(parent));
    }
  }
  return {};
}

}  // namespace tetherfs::metadata
