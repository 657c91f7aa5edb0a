#include "chunk/read_guard.h"

#include <chrono>
#include <optional>
#include <utility>

#include "base/acl.h"
#include "base/planted_bug.h"
#include "protocol/conversions.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kMaxAuthorizationCount = 1024;
constexpr runtime::Duration kAuthorizationLifetime = std::chrono::seconds(10);

// Execute permission suffices, because a host must read a program to run it.
bool is_readable_without_root(const proto::GetAttributesReply::Item& item) {
  return (get_permissions_without_root(protocol::decode(item.attributes()), item.access_acl()) &
          (kAccessRead | kAccessExecute)) != 0;
}

}  // namespace

Task<Result<void>> ReadGuard::authorize_read(const proto::ReadChunkRequest& range,
                                             const proto::KeyScope& scope) {
  if (!range.is_root_squashed() && scope.projects().empty()) co_return {};
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (now >= expiry_time_ || authorizations_.size() >= kMaxAuthorizationCount) {
    authorizations_.clear();
    expiry_time_ = now + kAuthorizationLifetime;
  }
  const ChunkKey key = get_key(range.chunk());
  Authorization authorization{key, range.tree_snapshot(), range.is_root_squashed(),
                              std::vector(scope.projects().begin(), scope.projects().end())};
  if (authorizations_.contains(authorization)) co_return {};
  const std::optional<proto::ChunkRecord> record = catalog_.find_chunk(key);
  if (!record) {
    // A follower may have the file before the record, so kNotFound would report a false defect.
    const bool is_absent = co_await replica_.wait_for_read_barrier() && !catalog_.is_listed(key);
    co_return is_absent ? Error::kChunkExpired : Error::kOverloaded;
  }
  const auto file = co_await shard_.owner_queries.fetch_attributes(
      ObjectId{record->owner()}, scope, /*may_be_isolated=*/!replica_.get_leader(),
      is_planted(PlantedBug::kReadGuardIgnoresSnapshot)
          ? proto::ReadChunkRequest::default_instance()
          : range);
  if (file.has_error(Error::kStale) || file.has_error(Error::kAccessDenied) ||
      file.has_error(Error::kSnapshotDamaged)) {
    co_return Error::kChunkExpired;
  }
  if (!file) co_return Error::kOverloaded;
  if (range.is_root_squashed() && !is_readable_without_root(*file)) co_return Error::kChunkExpired;
  authorizations_.insert(std::move(authorization));
  co_return {};
}

}  // namespace tetherfs::chunk
