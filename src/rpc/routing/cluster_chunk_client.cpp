#include "rpc/routing/cluster_chunk_client.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "protocol/chunk_checksum.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;

constexpr runtime::Duration kMinBackoff = std::chrono::milliseconds(1);
constexpr runtime::Duration kMaxBackoff = std::chrono::milliseconds(100);
// Each refused write has used the link for a whole chunk.
constexpr runtime::Duration kMinOverloadBackoff = std::chrono::milliseconds(20);
constexpr runtime::Duration kMaxOverloadBackoff = std::chrono::seconds(2);
// If transfers are interrupted this many times in a row, the cause is probably the local link.
constexpr std::size_t kInterruptionsPerDoubling = 3;
constexpr int kMaxTimeoutFactor = 64;
// A reader then checks whether its file still has the chunk.
constexpr runtime::Duration kReadRetryTimeout = std::chrono::seconds(1);

// Returns false if `deadline` has passed.
Task<bool> wait_to_retry(runtime::EventLoop& loop, Backoff& backoff, MonotonicTime deadline) {
  const MonotonicTime now = loop.get_monotonic_time();
  if (now >= deadline) co_return false;
  co_await runtime::sleep_for(loop, std::min(backoff.draw_delay(loop), deadline - now));
  co_return true;
}

// Returns whether `error` is a refused handshake, and no other server would accept one.
Task<bool> is_refused_by_cluster(Router& router, Error error, MonotonicTime deadline) {
  if (error != Error::kIncompatible) co_return false;
  const Result<void> status = co_await router.refresh_cluster_map(deadline);
  co_return status.has_error(Error::kIncompatible);
}

// A server leads consecutive groups, so this stride reaches another server with each step. It is
// coprime with the group count, so it visits every group.
std::size_t compute_group_stride(const proto::ClusterMap& map) {
  std::size_t stride = std::max(1, map.chunk_groups_size() / std::max(1, map.servers_size()));
  while (std::gcd(stride, map.chunk_groups_size()) != 1) ++stride;
  return stride;
}

// A *run* is the range of a file that fills one stripe. Successive runs go to different servers.
// They start at the second chunk, because the first is short if the file begins with inline bytes.
const proto::GroupPlacement& choose_run_group(const proto::ClusterMap& map, ObjectId file,
                                              std::uint64_t file_offset) {
  const std::uint64_t run_bytes = std::max(map.coding().code().data_count(), 1U) * kMaxChunkBytes;
  const std::uint64_t first_index = XXH3_64bits(&file, sizeof file) % map.chunk_groups_size();
  const std::uint64_t run_index = (file_offset + run_bytes - kMaxChunkBytes) / run_bytes;
  const std::uint64_t index = first_index + run_index * compute_group_stride(map);
  return map.chunk_groups(static_cast<int>(index % map.chunk_groups_size()));
}

// Starts at an active server that `rotation` selects. Empty if a forced recovery has removed
// `group` from `map`.
std::vector<ServerId> order_for_reading(const proto::ClusterMap& map, GroupId group,
                                        std::size_t rotation) {
  const proto::GroupPlacement* placement = protocol::find_group(map, group);
  if (placement == nullptr) return {};
  std::vector<ServerId> hosts = protocol::list_hosts(map, *placement);
  const std::span active_hosts(
      hosts.begin(), std::ranges::partition_point(
                         hosts, [&](ServerId host) { return protocol::is_active(map, host); }));
  if (!active_hosts.empty()) {
    std::ranges::rotate(active_hosts, active_hosts.begin() + static_cast<std::ptrdiff_t>(
                                                                 rotation % active_hosts.size()));
  }
  return hosts;
}

// Moves the bytes of `reply` to `data` and shortens `read` by them, unless they were corrupt in
// transit. Returns whether it did.
bool accept_reply(proto::ReadChunkReply& reply, proto::ReadChunkRequest& read, std::string& data) {
  const std::size_t size = reply.data().size();
  if (size == 0 || size > read.length() ||
      protocol::compute_data_checksum(reply.data()) != reply.checksum()) {
    return false;
  }
  read.set_offset(read.offset() + size);
  read.set_length(read.length() - size);
  if (data.empty()) {
    data = std::move(*reply.mutable_data());
  } else {
    data += reply.data();
  }
  return true;
}

}  // namespace

ClusterChunkClient::ClusterChunkClient(runtime::EventLoop& loop, runtime::Network& network,
                                       Identity identity, Router& router, PoolOptions options)
    : loop_(loop),
      router_(router),
      own_endpoint_(identity.endpoint),
      pool_(loop, network, std::move(identity), options) {}

Task<Result<proto::ChunkReference>> ClusterChunkClient::write_chunk(ObjectId owner,
                                                                    std::uint64_t file_offset,
                                                                    SharedBytes data,
                                                                    MonotonicTime deadline) {
  if (data.size() == 0 || data.size() > kMaxChunkBytes) co_return Error::kInvalidArgument;
  proto::Request request;
  request.mutable_write_chunk()->set_owner(to_underlying(owner));

  bool joins_run =
      data.size() == kMaxChunkBytes && get_cluster_map()->coding().is_conversion_enabled();
  absl::flat_hash_set<std::uint32_t> full_groups;
  Backoff backoff(kMinBackoff, kMaxBackoff);
  Backoff overload_backoff(kMinOverloadBackoff, kMaxOverloadBackoff);
  for (SharedClusterMap map = update_cluster_map();
       std::cmp_less(full_groups.size(), map->chunk_groups_size()); map = update_cluster_map()) {
    const proto::GroupPlacement& group = std::exchange(joins_run, false)
                                             ? choose_run_group(*map, owner, file_offset)
                                             : choose_group(*map);
    if (full_groups.contains(group.group())) continue;
    Result<proto::Response> response =
        co_await call_leader(*map, group, request, data.get_view(), deadline);
    keeps_group_ = response && response->has_many_connections();
    if (response) co_return std::move(*response->mutable_write_chunk());
    // Every server refuses the upload of a read-only key.
    if (response.error() == Error::kStale || response.error() == Error::kNotPermitted)
      co_return response.error();
    if (co_await is_refused_by_cluster(router_, response.error(), deadline)) {
      co_return response.error();
    }
    if (response.error() == Error::kNoSpace) {
      full_groups.insert(group.group());
      continue;
    }
    Backoff& delay = response.error() == Error::kOverloaded ? overload_backoff : backoff;
    if (!co_await wait_to_retry(loop_, delay, deadline)) co_return Error::kUnavailable;
  }
  co_return Error::kNoSpace;
}

const proto::GroupPlacement& ClusterChunkClient::choose_group(const proto::ClusterMap& map) {
  const std::size_t step = std::exchange(keeps_group_, false) ? 0 : group_stride_;
  group_index_ = (group_index_ + step) % map.chunk_groups_size();
  return map.chunk_groups(static_cast<int>(group_index_));
}

// Makes one attempt. After a failure, the next one follows the leader hint or tries the next
// replica.
Task<Result<proto::Response>> ClusterChunkClient::call_leader(const proto::ClusterMap& map,
                                                              const proto::GroupPlacement& group,
                                                              proto::Request& request,
                                                              std::string_view data,
                                                              MonotonicTime deadline) {
  const GroupId id{group.group()};
  if (!leaders_.contains(id)) leaders_[id] = protocol::get_next_host(map, group, ServerId{});
  const ServerId server = leaders_[id];
  request.set_group(group.group());
  Result<proto::Response> response = co_await send_write(server, request, data, deadline);
  const bool is_leader_lost =
      response.has_error(Error::kNotLeader) || response.has_error(Error::kUnavailable) ||
      response.has_error(Error::kInterrupted) || response.has_error(Error::kIncompatible);
  if (const auto leader = leaders_.find(id);
      is_leader_lost && leader != leaders_.end() && leader->second == server) {
    leader->second = protocol::get_next_host(map, group, server);
  }
  co_return response;
}

// `data` is copied into `request` only after the first admission, so a waiting write holds no copy.
Task<Result<proto::Response>> ClusterChunkClient::send_write(ServerId server,
                                                             proto::Request& request,
                                                             std::string_view data,
                                                             MonotonicTime deadline) {
  if (data.size() >= kMinAdmittedChunkBytes) {
    proto::Request admission;
    admission.set_group(request.group());
    admission.mutable_admit_chunk()->set_length(data.size());
    const Result<proto::Response> response = co_await call_replica(server, admission, deadline);
    if (!response) co_return response.error();
  }
  if (proto::WriteChunkRequest& write = *request.mutable_write_chunk(); write.data().empty()) {
    write.set_checksum(protocol::compute_data_checksum(data));
    write.mutable_data()->assign(data);
  }
  co_return co_await call_replica(server, request, deadline);
}

Task<Result<std::string>> ClusterChunkClient::read_chunk(proto::ChunkReference chunk,
                                                         std::uint32_t offset, std::uint32_t length,
                                                         MonotonicTime deadline) {
  return read_with_retries(std::move(chunk), offset, length, deadline,
                           std::min(deadline, loop_.get_monotonic_time() + kReadRetryTimeout), {});
}

Task<Result<std::string>> ClusterChunkClient::read_chunk(proto::ChunkReference chunk,
                                                         std::uint32_t offset, std::uint32_t length,
                                                         MonotonicTime deadline,
                                                         std::vector<ServerId> abandoned_servers) {
  return read_with_retries(std::move(chunk), offset, length, deadline, deadline,
                           std::move(abandoned_servers));
}

Task<Result<std::string>> ClusterChunkClient::read_with_retries(
    proto::ChunkReference chunk, std::uint32_t offset, std::uint32_t length, MonotonicTime deadline,
    MonotonicTime retry_deadline, std::vector<ServerId> abandoned_servers) {
  const GroupId group{chunk.id().group()};
  if (!is_chunk_group(group) || std::uint64_t{offset} + length > chunk.length()) {
    co_return Error::kInvalidArgument;
  }
  if (const Result<void> status = co_await router_.confirm_group(group, deadline); !status) {
    co_return status.has_error(Error::kStale) ? Error::kInvalidArgument : status.error();
  }
  proto::Request request;
  request.set_group(to_underlying(group));
  proto::ReadChunkRequest& read = *request.mutable_read_chunk();
  *read.mutable_chunk() = chunk.id();
  read.set_tree_snapshot(chunk.tree_snapshot());
  read.set_offset(offset);
  read.set_length(length);

  std::string data;
  Backoff backoff(kMinBackoff, kMaxBackoff);
  // One round can also end in kCorrupt if the chunk is deleted just after the leader has answered.
  bool was_corrupt = false;
  while (read.length() > 0) {
    const Result<void> status =
        co_await read_from_replicas(request, data, deadline, abandoned_servers);
    const bool is_corrupt = status.has_error(Error::kCorrupt);
    if (std::exchange(was_corrupt, is_corrupt) && is_corrupt) co_return Error::kCorrupt;
    if (status || is_corrupt) continue;
    if (status.error() != Error::kUnavailable) co_return status.error();
    if (!co_await wait_to_retry(loop_, backoff, retry_deadline)) co_return Error::kUnavailable;
  }
  co_return data;
}

// Asks each replica in turn until one returns some of the requested bytes. Error::kCorrupt means
// that none has the first of them, and that the leader listed the chunk.
Task<Result<void>> ClusterChunkClient::read_from_replicas(
    proto::Request& request, std::string& data, MonotonicTime deadline,
    const std::vector<ServerId>& abandoned_servers) {
  const SharedClusterMap map = update_cluster_map();
  const std::vector<ServerId> hosts = order_for_reading(
      *map, GroupId{request.group()}, replica_offset_ + request.read_chunk().chunk().counter());
  std::size_t defective_count = 0;
  bool is_listed = false;
  for (const ServerId server : hosts) {
    Result<proto::Response> response = co_await read_from_replica(server, request, deadline);
    if (response) {
      if (accept_reply(*response->mutable_read_chunk(), *request.mutable_read_chunk(), data)) {
        co_return {};
      }
      continue;
    }
    const Error error = response.error();
    if (error == Error::kChunkExpired || error == Error::kInvalidArgument) co_return error;
    if (co_await is_refused_by_cluster(router_, error, deadline)) co_return error;
    is_listed |= error == Error::kCorrupt;
    const bool is_abandoned = (error == Error::kUnavailable || error == Error::kInterrupted) &&
                              std::ranges::count(abandoned_servers, server) > 0;
    if (error == Error::kCorrupt || error == Error::kNotFound || is_abandoned) ++defective_count;
  }
  // A newer map may list another replica.
  const bool is_corrupt =
      is_listed && defective_count == hosts.size() && newest_map_version_ <= map->version();
  co_return is_corrupt ? Error::kCorrupt : Error::kUnavailable;
}

// If the server of a fragment fails, the replica reads or decodes the range itself.
Task<Result<proto::Response>> ClusterChunkClient::read_from_replica(ServerId server,
                                                                    proto::Request& request,
                                                                    MonotonicTime deadline) {
  request.mutable_read_chunk()->set_accepts_redirect(true);
  Result<proto::Response> response = co_await call_replica(server, request, deadline);
  if (!response || !response->read_chunk().has_redirect()) co_return response;

  const ServerId holder{response->read_chunk().redirect_server()};
  if (protocol::find_server(*get_cluster_map(), holder) != nullptr) {
    proto::Request fragment_request;
    fragment_request.set_group(request.group());
    *fragment_request.mutable_read_fragment() = response->read_chunk().redirect();
    response = co_await call_replica(holder, fragment_request, deadline);
    if (response) co_return response;
  }
  request.mutable_read_chunk()->set_accepts_redirect(false);
  co_return co_await call_replica(server, request, deadline);
}

Task<Result<proto::Response>> ClusterChunkClient::call_replica(ServerId server,
                                                               proto::Request& request,
                                                               MonotonicTime deadline) {
  std::ignore = update_cluster_map();
  if (router_.is_server_silent(server)) pool_.suspect_server(server);
  const MonotonicTime start_time = loop_.get_monotonic_time();
  const GroupId group{request.group()};
  const Endpoint endpoint = get_transfer_endpoint(server, group);
  request.set_history_id(protocol::get_history_id(router_.get_cluster_map()->history()));
  Result<proto::Response> response = co_await pool_.call(endpoint, request, deadline);
  // The handshake may have shown that the group is on another shard.
  if (const Endpoint current = get_transfer_endpoint(server, group);
      current != endpoint && response && response->error() != 0) {
    response = co_await pool_.call(current, request, deadline);
  }
  if (!request.has_admit_chunk() && loop_.get_monotonic_time() < deadline)
    adapt_timeouts(response, start_time, server);
  // The server follows another history, or lacks the newest map.
  if (response && response->error() == to_underlying(Error::kIncompatible)) {
    response->set_error(to_underlying(Error::kUnavailable));
  }
  if (response && response->error() != to_underlying(Error::kUnavailable)) {
    first_failure_times_.erase(server);
  } else {
    first_failure_times_.try_emplace(server, loop_.get_monotonic_time());
  }
  if (!response) {
    router_.request_map_refresh();
    co_return response;
  }
  newest_map_version_ = std::max(newest_map_version_, response->map_version());
  router_.observe_map_version(server, response->map_version());
  if (response->leader_hint() != 0) leaders_[group] = ServerId{response->leader_hint()};
  if (response->error() != 0) co_return decode_error(response->error());
  co_return response;
}

void ClusterChunkClient::adapt_timeouts(const Result<proto::Response>& response,
                                        MonotonicTime start_time, ServerId server) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const int factor = pool_.get_timeout_factor();
  if (response && response->error() == 0) {
    interrupted_servers_.clear();
    if (now - start_time < kBulkPoolOptions.silence_timeout)
      pool_.set_timeout_factor(std::max(factor / 2, 1));
  }
  if (!response.has_error(Error::kInterrupted)) return;
  // Concurrent calls to one server fail together.
  if (start_time < interruption_time_ && std::ranges::count(interrupted_servers_, server) > 0)
    return;
  interruption_time_ = now;
  interrupted_servers_.push_back(server);
  if (interrupted_servers_.size() < kInterruptionsPerDoubling) return;
  interrupted_servers_.clear();
  pool_.set_timeout_factor(std::min(2 * factor, kMaxTimeoutFactor));
}

Endpoint ClusterChunkClient::get_transfer_endpoint(ServerId server, GroupId group) const {
  const std::uint32_t shard_count = pool_.get_shard_count(server).value_or(1);
  // Any transfer loop serves any group. Servers would otherwise connect all pairs of their shards.
  const ShardIndex shard =
      own_endpoint_ ? own_endpoint_->shard % shard_count : get_shard(group, shard_count);
  return {server, runtime::get_transfer_shard(shard, shard_count)};
}

runtime::Duration ClusterChunkClient::get_unavailable_duration(ServerId server) const {
  const auto failure = first_failure_times_.find(server);
  if (failure == first_failure_times_.end()) return {};
  return loop_.get_monotonic_time() - failure->second;
}

SharedClusterMap ClusterChunkClient::update_cluster_map() {
  if (cluster_map_ == router_.get_cluster_map()) return cluster_map_;
  cluster_map_ = router_.get_cluster_map();
  pool_.set_servers(*cluster_map_);
  absl::erase_if(leaders_, [&](const auto& leader) {
    return !protocol::is_likely_leader(*cluster_map_, leader.first, leader.second);
  });
  group_stride_ = compute_group_stride(*cluster_map_);
  group_index_ = static_cast<std::uint32_t>(loop_.generate_random());
  replica_offset_ = static_cast<std::uint32_t>(loop_.generate_random());
  return cluster_map_;
}

}  // namespace tetherfs::rpc
