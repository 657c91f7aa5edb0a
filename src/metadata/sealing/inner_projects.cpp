#include "metadata/sealing/inner_projects.h"

#include <set>
#include <utility>
#include <vector>

#include "base/error_table.h"
#include "protocol/conversions.h"
#include "protocol/key_scope.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxConcurrentSearches = 64;

Task<Result<proto::QueryReply>> send_query(ShardContext& shard, ObjectId object,
                                           proto::Query query) {
  proto::Request request = make_request(get_partition(object));
  *request.mutable_query() = std::move(query);
  auto response = co_await shard.caller.call(std::move(request), shard.make_deadline());
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_query());
}

// Returns whether `directory` is in the sealed tree `top`. Fails with Error::kStale if it or an
// ancestor was removed.
Task<Result<bool>> is_in_sealed_tree(ShardContext& shard, ObjectId directory, ObjectId top) {
  // A forced recovery may leave a cycle.
  for (std::set<ObjectId> visited; directory != top && visited.insert(directory).second;) {
    proto::Query query;
    query.mutable_get_attributes()->add_objects(to_underlying(directory));
    const auto attributes = co_await send_query(shard, directory, query);
    if (!attributes) co_return attributes.error();
    for (const auto& item : attributes->get_attributes().items()) {
      if (item.error() != 0) co_return decode_error(item.error());
      if (!protocol::decode(item.attributes()).is_sealed) co_return false;
    }
    query.mutable_get_parent()->set_directory(to_underlying(directory));
    const auto parent = co_await send_query(shard, directory, query);
    if (!parent) co_return parent.error();
    directory = ObjectId{parent->get_parent().parent()};
  }
  co_return directory == top;
}

Task<Result<void>> check_project_roots(ShardContext& shard, const proto::Credentials& caller,
                                       ObjectId top) {
  proto::Request request = make_request(kControlGroup);
  request.mutable_get_usage()->set_omits_counters(true);
  const auto response = co_await shard.caller.call(std::move(request), shard.make_deadline());
  if (!response) co_return Error::kUnavailable;
  const auto& projects = response->usage().table().projects();
  for (auto project = projects.begin(); project != projects.end();) {
    std::vector<Task<Result<bool>>> searches;
    for (; project != projects.end() && searches.size() < kMaxConcurrentSearches; ++project) {
      if (!protocol::is_in_scope(caller, project->id()))
        searches.push_back(is_in_sealed_tree(shard, ObjectId{project->root()}, top));
    }
    for (const auto& is_inside : co_await runtime::when_all(shard.loop, std::move(searches))) {
      if (!is_inside && is_inside.error() != Error::kStale) co_return Error::kUnavailable;
      if (is_inside.value_or(false)) co_return Error::kAccessDenied;
    }
  }
  co_return {};
}

}  // namespace

Task<Result<bool>> is_in_removed_sealed_tree(ShardContext& shard, ObjectId directory) {
  const auto status = co_await is_in_sealed_tree(shard, directory, ObjectId{});
  if (!status && status.error() != Error::kStale) co_return status.error();
  co_return !status;
}

Task<Result<void>> check_inner_projects(ShardContext& shard, proto::Mutation& mutation) {
  proto::RemoveRequest& removal = *mutation.mutable_remove();
  proto::Query query;
  *query.mutable_credentials() = mutation.credentials();
  query.mutable_lookup()->set_directory(removal.directory());
  query.mutable_lookup()->set_name(removal.name());
  const auto reply = co_await send_query(shard, ObjectId{removal.directory()}, std::move(query));
  if (!reply) {
    if (reply.error() != Error::kNotFound && reply.error() != Error::kStale &&
        reply.error() != Error::kAccessDenied && reply.error() != Error::kNotDirectory) {
      co_return Error::kUnavailable;
    }
    // No entry names the root, so the mutation only returns its error or its stored reply.
    removal.set_required_object(to_underlying(kRootId));
    co_return {};
  }
  if (removal.required_object() == 0) removal.set_required_object(reply->lookup().entry().id());
  co_return co_await check_project_roots(shard, mutation.credentials(),
                                         ObjectId{removal.required_object()});
}

}  // namespace tetherfs::metadata
