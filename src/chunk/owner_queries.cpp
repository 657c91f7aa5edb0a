#include "chunk/owner_queries.h"

#include <chrono>
#include <tuple>
#include <utility>

#include "base/error_table.h"

namespace tetherfs::chunk {
namespace {

constexpr runtime::Duration kOwnerQueryTimeout = std::chrono::seconds(2);
// Exceeds the time in which a reader tries the other replicas and returns.
constexpr runtime::Duration kAnswerLifetime = std::chrono::seconds(90);

}  // namespace

Task<Result<proto::GetAttributesReply::Item>> OwnerQueries::fetch_attributes(
    ObjectId file, const proto::KeyScope& scope, bool may_be_isolated,
    const proto::ReadChunkRequest& read) {
  PartitionStatus& partition = partitions_[get_partition(file)];
  if (!partition.has_failed &&
      (!may_be_isolated || loop_.get_monotonic_time() < partition.answer_expiry)) {
    co_return co_await send_query(file, scope, read, /*is_probe=*/false);
  }
  if (!std::exchange(partition.is_probing, true)) probes_.spawn(probe_partition(file));
  co_return Error::kUnavailable;
}

Task<Result<proto::GetAttributesReply::Item>> OwnerQueries::send_query(
    ObjectId file, const proto::KeyScope& scope, const proto::ReadChunkRequest& read,
    bool is_probe) {
  proto::Request request;
  request.set_group(to_underlying(get_partition(file)));
  *request.mutable_query()->mutable_credentials()->mutable_projects() = scope.projects();
  request.mutable_query()->set_includes_trash(true);
  proto::GetAttributesRequest& query = *request.mutable_query()->mutable_get_attributes();
  query.add_objects(to_underlying(file));
  query.set_via_descriptor(true);
  query.set_includes_access_acl(true);
  // An undecided intent on one file must not make its partition count as unreachable.
  query.set_skips_blocked_objects(is_probe);
  // That writer may be waiting for the upload that this query checks.
  query.set_ignores_exclusive_writer(true);
  if (read.tree_snapshot() != 0) {
    request.mutable_query()->set_tree_snapshot(read.tree_snapshot());
    // Otherwise an earlier permission would also open the bytes that were written later.
    *query.mutable_required_chunk() = read.chunk();
    // A snapshot keeps the tags of a removed project, which the partition then refuses.
    *request.mutable_key_scope() = scope;
  }
  const Result<proto::Response> response =
      co_await caller_.call(std::move(request), loop_.get_monotonic_time() + kOwnerQueryTimeout);
  partitions_[get_partition(file)].has_failed =
      !response && response.error() != Error::kStale && response.error() != Error::kSnapshotDamaged;
  if (!response) co_return response.error();
  const auto& items = response->query().get_attributes().items();
  if (items.size() != 1) co_return Error::kUnavailable;
  if (items[0].error() != 0) co_return decode_error(items[0].error());
  co_return items[0];
}

Task<void> OwnerQueries::probe_partition(ObjectId file) {
  std::ignore = co_await send_query(file, proto::KeyScope::default_instance(),
                                    proto::ReadChunkRequest::default_instance(), /*is_probe=*/true);
  PartitionStatus& partition = partitions_[get_partition(file)];
  partition.is_probing = false;
  partition.answer_expiry = loop_.get_monotonic_time() + kAnswerLifetime;
}

}  // namespace tetherfs::chunk
