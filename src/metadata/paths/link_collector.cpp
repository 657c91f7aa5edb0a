#include "metadata/paths/link_collector.h"

#include <algorithm>
#include <utility>

#include "base/request_limits.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {

bool Chain::is_confirmed_by(const LinkMap& later) const {
  return std::ranges::all_of(links, [&](LinkMap::const_iterator link) {
    const auto later_link = later.find(link->first);
    return later_link != later.end() && later_link->second == link->second;
  });
}

Chain follow_links(const LinkMap& links, ObjectId start, ObjectId end) {
  Chain chain;
  for (ObjectId object = start; object != end && object != kRootId;) {
    const auto link = links.find(object);
    if (link == links.end() || !link->second || chain.links.size() == links.size()) return chain;
    chain.links.push_back(link);
    object = link->second->link.directory;
  }
  chain.reaches_end = true;
  return chain;
}

Task<Result<LinkMap>> LinkCollector::read_links(std::vector<ObjectId> objects) {
  LinkMap links;
  std::vector<ObjectId> parents;
  const auto status = co_await read_in_parallel(std::move(objects), links, parents);
  if (!status) co_return status.error();
  co_return links;
}

Task<Result<LinkMap>> LinkCollector::collect(std::vector<ObjectId> objects, ObjectId end) {
  const auto is_end = [end](ObjectId object) { return object == end || object == kRootId; };
  LinkMap links;
  std::erase_if(objects, is_end);
  while (!objects.empty()) {
    const auto status = co_await read_in_parallel(std::exchange(objects, {}), links, objects);
    if (!status) co_return status.error();
    std::erase_if(objects,
                  [&](ObjectId parent) { return is_end(parent) || links.contains(parent); });
  }
  co_return links;
}

Task<Result<LinkMap>> LinkCollector::collect_again(const LinkMap& previous, ObjectId end) {
  std::vector<ObjectId> objects;
  objects.reserve(previous.size());
  for (const auto& [object, link] : previous) objects.push_back(object);
  return collect(std::move(objects), end);
}

std::vector<proto::Request> LinkCollector::make_requests(std::vector<ObjectId> objects) const {
  std::ranges::sort(objects);
  objects.erase(std::unique(objects.begin(), objects.end()), objects.end());

  std::vector<proto::Request> requests;
  for (const ObjectId object : objects) {
    if (requests.empty() || GroupId{requests.back().group()} != get_partition(object) ||
        requests.back().read_links().objects_size() == kMaxAttributeBatch) {
      auto& read = *requests.emplace_back(make_request(get_partition(object))).mutable_read_links();
      encode(priority_, *read.mutable_priority());
      read.set_skips_blocked_objects(skips_blocked_objects_);
      if (attempt_) encode(*attempt_, *read.mutable_attempt());
    }
    requests.back().mutable_read_links()->add_objects(to_underlying(object));
  }
  return requests;
}

Task<Result<void>> LinkCollector::read_in_parallel(std::vector<ObjectId> objects, LinkMap& links,
                                                   std::vector<ObjectId>& parents) {
  std::vector<Task<Result<void>>> reads;
  for (proto::Request& request : make_requests(std::move(objects))) {
    reads.push_back(send_request(std::move(request), links, parents));
  }
  for (const auto& status : co_await runtime::when_all(shard_.loop, std::move(reads))) {
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> LinkCollector::send_request(proto::Request request, LinkMap& links,
                                               std::vector<ObjectId>& parents) {
  const GroupId partition{request.group()};
  if (skips_blocked_objects_ && shard_.partition_monitor.is_unavailable(partition)) {
    skipped_partitions_.insert(partition);
  }
  if (skipped_partitions_.contains(partition)) co_return {};
  Result<proto::Response> response = Error::kStale;
  if (is_partition(partition)) {
    response = co_await shard_.partition_monitor.call_partition(request, shard_.make_deadline());
  }
  // The objects of a partition that does not exist are stale.
  if (response.has_error(Error::kStale)) {
    for (const std::uint64_t object : request.read_links().objects()) links[ObjectId{object}];
    co_return {};
  }
  if (!response) {
    if (!skips_blocked_objects_) co_return response.error();
    skipped_partitions_.insert(partition);
    co_return {};
  }

  for (const auto& item : response->read_links().items()) {
    auto& link = links[ObjectId{item.object()}];
    link.reset();
    if (!item.has_link()) continue;
    link = {decode(item.link()), item.version(), item.project()};
    parents.push_back(link->link.directory);
  }
  co_return {};
}

}  // namespace tetherfs::metadata
