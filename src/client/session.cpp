#include "client/session.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "client/sessions/lapse_guard.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "rpc/authorization.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

constexpr std::uint64_t kHitsPerYield = 1024;
// No condition covers the files below a directory, so the request of a dead process must expire
// before its rerun starts. A caller that is alive repeats it with a longer lifetime.
constexpr std::uint32_t kDirectoryRenameLifetimeMilliseconds = 100;
// Without a control group, the changes of an evicted host are refused after this time.
constexpr std::chrono::seconds kCurrentMapTimeout{5};

std::vector<SeedServer> load_seeds(const ClientConfig& config) {
  if (config.source_path.empty()) return config.servers;
  try {
    return load_client_config(config.source_path).servers;
  } catch (const SetupError& error) {
    spdlog::debug("cannot reload the config file: {}", error.what());
    return config.servers;
  }
}

rpc::RouterOptions make_router_options(const ClientConfig& config, const ClientOptions& options) {
  rpc::RouterOptions router_options{.forwards_first_calls = true,
                                    .logs_slow_calls = config.logs_slow_calls,
                                    .load_seeds = std::bind_front(load_seeds, config)};
  if (!options.pinned_server) return router_options;
  const ServerId server{*options.pinned_server};
  if (std::ranges::count(config.servers, server, &SeedServer::id) == 0) {
    throw SetupError(fmt::format("server {} is not in the config file", *options.pinned_server));
  }
  router_options.pinned_server = server;
  return router_options;
}

proto::WriterHost encode_host(const HostIdentity& host) {
  proto::WriterHost message;
  message.set_name(host.name);
  message.set_id(host.id);
  message.set_boot_id(host.boot_id);
  message.set_has_asynchronous_unmap(host.has_asynchronous_unmap);
  return message;
}

// A library job's rename requires its source, and also the change time if that is a file. Another
// library client does not know the type of its source. Its concurrent renames keep the usual
// lifetime, because an overloaded leader would refuse most of them after their validation.
bool needs_short_lifetime(const Call& call, const proto::Mutation& mutation) {
  if (!mutation.has_rename() || !mutation.has_max_truncation_time()) return false;
  if (mutation.rename().expected_source() != 0) return !mutation.rename().has_source_change_time();
  return call.operation_id == 0 && mutation.id().watermark() == mutation.id().sequence();
}

bool uses_lock_lease(const proto::Mutation& mutation) {
  return mutation.has_set_file_lock() || mutation.write().lease() != 0 ||
         mutation.write().attribute_changes().lease() != 0 ||
         mutation.set_attributes().lease() != 0;
}

}  // namespace

Session::Session(runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
                 const ClientOptions& options, const ChunkClientDecorator& decorate_chunks)
    : loop_(loop),
      file_system_(config.file_system),
      principal_(network.get_principal()),
      instance_id_(loop.generate_random()),
      host_(encode_host(config.host)),
      pool_(loop, network,
            {.file_system_id = to_underlying(config.file_system), .client = config.description},
            rpc::kClientPoolOptions),
      router_(loop, pool_, rpc::make_seed_map(config.servers),
              make_router_options(config, options)),
      leases_(loop, pool_, router_, instance_id_,
              options.cache_bytes.value_or(options.pinned_server ? 0 : config.cache_bytes)),
      lapse_guard_(std::make_unique<LapseGuard>(loop, router_, heartbeats_)),
      chunks_(loop, network,
              {.file_system_id = to_underlying(config.file_system), .client = config.description},
              router_),
      decorated_chunks_(decorate_chunks ? decorate_chunks(chunks_) : nullptr),
      host_epoch_(config.description ? config.description->host() : std::string(), fence_) {
  router_.set_map_handler(std::bind_front(&Session::handle_cluster_map, this));
  router_.set_urgency_test(std::bind_front(&Session::is_urgent, this));
}

Session::~Session() = default;

bool Session::is_urgent(const proto::Mutation& mutation) const {
  return !urgent_files_.empty() &&
         urgent_files_.contains(
             ObjectId{std::max({mutation.write().object(), mutation.set_attributes().object(),
                                mutation.set_xattr().object()})});
}

void Session::handle_cluster_map(const rpc::SharedClusterMap& map) {
  host_epoch_.follow_table(map->host_table());
  lapse_guard_->record_first_contact();
  if (map_handler_) map_handler_(map);
}

std::uint32_t Session::get_effective_uid(const Credentials& credentials) const {
  return credentials.uid == 0 && principal_.squashes_root ? rpc::kNobodyId : credentials.uid;
}

Call Session::start_call(Context context) const {
  Call call{.credentials = std::move(context.credentials),
            .sequence = operations_.select_fence_sequence(
                context.operation_id, fence_.allocate_sequence(), fence_.has_locks()),
            .operation_id = context.operation_id};
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const auto max_timeout =
      std::chrono::floor<std::chrono::milliseconds>(runtime::kNoDeadline - now);
  if (context.timeout && *context.timeout < max_timeout) call.deadline = now + *context.timeout;
  return call;
}

Task<Result<void>> Session::load_cluster_map(runtime::MonotonicTime deadline) {
  // The fetching call may be cancelled or reach its own deadline. Another then takes over.
  while (!has_cluster_map() && is_fetching_map_) {
    if (!co_await map_fetch_ended_.wait(deadline)) co_return Error::kUnavailable;
  }
  if (has_cluster_map()) co_return {};
  is_fetching_map_ = true;
  const absl::Cleanup end_fetch = [this] {
    is_fetching_map_ = false;
    map_fetch_ended_.notify_all();
  };
  co_return co_await router_.refresh_cluster_map(deadline);
}

void Session::adopt_cluster_map(rpc::SharedClusterMap map) {
  if (!has_cluster_map() || map->version() > router_.get_cluster_map()->version()) {
    router_.set_cluster_map(std::move(map));
    host_epoch_.follow_table(router_.get_cluster_map()->host_table());
  }
}

bool Session::is_feature_active(protocol::Feature feature) const {
  return protocol::is_feature_active(*router_.get_cluster_map(), feature);
}

runtime::Duration Session::get_lock_lease_period() const {
  return protocol::get_lock_lease_period(router_.get_cluster_map()->parameters());
}

runtime::Duration Session::get_orphan_grace_period() const {
  return std::chrono::milliseconds(
      router_.get_cluster_map()->parameters().orphan_grace_milliseconds());
}

Task<Result<proto::Response>> Session::send_request(GroupId partition, proto::Request request,
                                                    runtime::MonotonicTime deadline) {
  if (const auto status = co_await start_request(partition, deadline); !status) {
    co_return status.error();
  }
  request.set_group(to_underlying(partition));
  co_return co_await router_.call(std::move(request), deadline);
}

Task<Result<proto::Response>> Session::send_to_control_group(proto::Request request,
                                                             runtime::MonotonicTime deadline) {
  if (const auto status = co_await start_request(kRootPartition, deadline); !status) {
    co_return status.error();
  }
  request.set_group(to_underlying(kControlGroup));
  co_return co_await router_.call(std::move(request), deadline);
}

Task<Result<proto::Response>> Session::send_to_any_server(proto::Request request,
                                                          runtime::MonotonicTime deadline) {
  if (const auto loaded = co_await load_cluster_map(deadline); !loaded) co_return loaded.error();
  co_return co_await router_.call_any_server(std::move(request), deadline);
}

Task<Result<proto::Response>> Session::send_to_server(ServerId server, proto::Request& request,
                                                      runtime::MonotonicTime deadline) {
  ++counters_.request_count;
  return pool_.call(pool_.get_any_endpoint(server), request, deadline);
}

Task<Result<proto::QueryReply>> Session::send_query(const Call& call, GroupId partition,
                                                    proto::Query query) {
  if (const auto status = co_await start_request(partition, call.deadline); !status) {
    co_return status.error();
  }
  protocol::encode(call.credentials, *query.mutable_credentials());
  query.set_includes_trash(call.includes_trash);
  proto::Request request;
  request.set_group(to_underlying(partition));
  *request.mutable_query() = std::move(query);
  const FenceReleaseQueue::Activity activity(fence_releases_);
  const auto prestart = size_watches_.request_prestart(request);
  auto response = co_await leases_.send_query(std::move(request), call.deadline);
  if (!response) co_return response.error();
  if (prestart) size_watches_.record_prestart(*prestart, *response);
  co_return std::move(*response->mutable_query());
}

Task<Result<proto::MutationReply>> Session::send_mutation(const Call& call, GroupId partition,
                                                          proto::Mutation mutation) {
  if (auto result = operations_.take_inherited_result(call.operation_id, mutation))
    co_return std::move(*result);
  // The reply that carries the map also gives the first estimate of server time.
  if (const auto status = co_await start_request(partition, call.deadline); !status) {
    co_return status.error();
  }
  // The first change after a readmission must not fail because this client's map is old.
  if (host_epoch_.is_evicted()) {
    std::ignore = co_await router_.fetch_current_map(
        std::min(call.deadline, loop_.get_monotonic_time() + kCurrentMapTimeout));
  }
  MutationWindow::Slot slot(mutation_windows_.try_emplace(partition, loop_).first->second,
                            call.deadline);
  if (slot.is_waiting() && !co_await slot.wait_for_admission()) co_return Error::kUnavailable;
  const std::uint64_t session_index =
      uses_lock_lease(mutation) ? 0 : sequencer_.choose_session_index(partition);
  while (sequencer_.is_window_full(partition, session_index)) {
    if (!co_await window_opened_.wait(call.deadline)) co_return Error::kUnavailable;
  }
  // Runs after the destruction of the reservation.
  const absl::Cleanup wake_waiters = [this, partition, session_index] {
    if (window_opened_.has_waiters() && !sequencer_.is_window_full(partition, session_index)) {
      window_opened_.notify_all();
    }
  };
  OperationLog::Retention retention{{sequencer_, partition, session_index}};
  const RequestSequencer::Reservation& reservation = retention.reservation;
  proto::RequestId& id = *mutation.mutable_id();
  id.set_client(client_id_ + session_index);
  id.set_sequence(reservation.get_sequence());
  id.set_first_send_time(protocol::encode_time(estimate_server_time()));
  id.set_watermark(reservation.get_watermark());
  protocol::encode(call.credentials, *mutation.mutable_credentials());
  FenceReleaseQueue::Carrier carrier(fence_releases_, partition, mutation);
  retention.record = operations_.save_mutation(call, partition, session_index, mutation);
  bool may_be_applied = true;
  const absl::Cleanup retain_mutation = [&] {
    if (may_be_applied) operations_.retain_mutation(call.operation_id, std::move(retention));
  };
  proto::Request request;
  request.set_group(to_underlying(partition));
  request.set_accepts_quota_error(true);
  request.set_host_epoch(host_epoch_.get_epoch(call.sequence));
  for (const EntryOperand& entry : call.prefetched_entries) {
    proto::ParentLink& link = *request.add_prefetched_entries();
    link.set_directory(to_underlying(entry.directory));
    link.set_name(entry.name);
  }
  if (needs_short_lifetime(call, mutation))
    request.set_lifetime_milliseconds(kDirectoryRenameLifetimeMilliseconds);
  *request.mutable_mutation() = std::move(mutation);
  size_leases_.add_lease_id(request);
  auto response = co_await (fence_.has_dependency(call.sequence)
                                ? send_fenced_mutation(call, std::move(request))
                                : leases_.send_mutation(std::move(request), call.deadline));
  may_be_applied = response || response.error() == Error::kOutcomeUnknown;
  if (!response) co_return response.error();
  carrier.record_success();
  if (response->prefers_inline_writes()) {
    inline_write_partitions_.insert(partition);
  } else {
    inline_write_partitions_.erase(partition);
  }
  co_return std::move(*response->mutable_mutation());
}

void Session::set_identity(std::uint64_t client_id, std::uint64_t first_number) {
  client_id_ = client_id;
  sequencer_.set_last_sequence(first_number);
  fence_.set_last_sequence(first_number);
}

void Session::add_seed_servers(std::vector<SeedServer> servers) {
  if (servers.empty() || has_cluster_map()) return;
  for (const proto::ServerInfo& configured : router_.get_cluster_map()->servers()) {
    std::erase_if(servers,
                  [&](const SeedServer& server) { return server.id == ServerId{configured.id()}; });
    servers.push_back({ServerId{configured.id()}, configured.address()});
  }
  std::ranges::sort(servers, {}, &SeedServer::id);
  router_.set_cluster_map(rpc::make_seed_map(servers));
}

Task<void> Session::resend_mutation(OperationLog::InheritedMutation& inherited) {
  const Call call{.sequence = inherited.fence_sequence};
  if (!co_await start_request(inherited.partition, call.deadline)) co_return;
  proto::Request request;
  request.set_group(to_underlying(inherited.partition));
  request.set_may_be_applied(true);
  request.set_accepts_quota_error(true);
  request.set_host_epoch(host_epoch_.get_epoch(call.sequence));
  *request.mutable_mutation() = inherited.mutation;
  const auto response = co_await (fence_.has_dependency(call.sequence)
                                      ? send_fenced_mutation(call, std::move(request))
                                      : leases_.send_mutation(std::move(request), call.deadline));
  if (response) {
    inherited.result = response->mutation();
  } else if (response.error() != Error::kIncompatible) {
    inherited.result = response.error();
  }
}

void Session::finish_operation(std::uint64_t operation_id) {
  if (operations_.finish_operation(operation_id)) window_opened_.notify_all();
}

// Each attempt ends, in the servers too, before any lock can expire.
Task<Result<proto::Response>> Session::send_fenced_mutation(const Call& call,
                                                            proto::Request request) {
  while (true) {
    const runtime::MonotonicTime expiry_time = lock_leases_.get_next_expiry_time();
    if (const auto status = co_await fence_.confirm_locks(call.sequence, call.deadline); !status) {
      if (!request.may_be_applied()) co_return status.error();
      co_return co_await cancel_mutation(request, call.deadline);
    }
    // The confirmation may have waited for a renewal.
    if (lock_leases_.get_next_expiry_time() < expiry_time) continue;
    auto response = co_await leases_.send_mutation(request, std::min(expiry_time, call.deadline));
    const bool is_unknown = response.has_error(Error::kOutcomeUnknown);
    const bool has_timed_out = response.has_error(Error::kUnavailable) ||
                               (is_unknown && loop_.get_monotonic_time() >= expiry_time);
    if (!has_timed_out) co_return response;
    if (is_unknown) request.set_may_be_applied(true);
    if (expiry_time >= call.deadline)
      co_return request.may_be_applied() ? Error::kOutcomeUnknown : Error::kUnavailable;
  }
}

Task<Result<proto::Response>> Session::cancel_mutation(const proto::Request& original,
                                                       runtime::MonotonicTime deadline) {
  proto::Request request;
  request.set_group(original.group());
  request.set_may_be_applied(true);
  request.set_host_epoch(original.host_epoch());
  *request.mutable_mutation()->mutable_id() = original.mutation().id();
  *request.mutable_mutation()->mutable_credentials() = original.mutation().credentials();
  request.mutable_mutation()->mutable_cancel();
  auto response = co_await router_.call(std::move(request), deadline);
  if (response.has_error(Error::kUnavailable) || response.has_error(Error::kIncompatible)) {
    co_return Error::kOutcomeUnknown;
  }
  co_return response;
}

Task<void> Session::record_hit() {
  if (++counters_.hit_count % kHitsPerYield == 0) co_await runtime::sleep_for(loop_, {});
}

ClientCounters Session::get_counters() const {
  ClientCounters counters = counters_;
  leases_.add_counters(counters);
  counters.request_count += heartbeats_.get_heartbeat_count();
  return counters;
}

Task<Result<proto::Response>> Session::retain_chunk(const proto::ChunkId& chunk,
                                                    runtime::MonotonicTime deadline) {
  proto::Request request;
  request.set_group(chunk.group());
  *request.mutable_retain_chunk() = chunk;
  return router_.call(std::move(request), deadline);
}

Task<Result<void>> Session::start_request(GroupId partition, runtime::MonotonicTime deadline) {
  if (!is_partition(partition)) co_return Error::kStale;
  ++counters_.request_count;
  if (has_cluster_map()) co_return {};
  co_return co_await load_cluster_map(deadline);
}

bool Session::has_cluster_map() const { return router_.get_cluster_map()->partitions_size() > 0; }

}  // namespace tetherfs::client
