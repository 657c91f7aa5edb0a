#include "server/recovery/clock_correction.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/conversions.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

using runtime::Duration;

constexpr std::size_t kSampledServerCount = 4;
constexpr std::size_t kMinClockCount = 3;
constexpr Duration kRequestTimeout = std::chrono::milliseconds(500);
constexpr Duration kInterval = std::chrono::seconds(2);

// Returns the wall time of `server` at local monotonic time zero.
Task<std::optional<Timestamp>> measure_epoch(runtime::EventLoop& loop, rpc::Router& router,
                                             ServerId server) {
  proto::Request request;
  request.mutable_get_wall_time();
  const runtime::MonotonicTime deadline = loop.get_monotonic_time() + kRequestTimeout;
  const auto response = co_await router.call_endpoint({server, 0}, std::move(request), deadline);
  // A response that waited while this process was paused is too old.
  if (!response || loop.get_monotonic_time() > deadline) co_return std::nullopt;
  co_return protocol::decode_time(response->wall_time()) -
      loop.get_monotonic_time().time_since_epoch();
}

// Returns the servers that follow `server` in the map, cyclically.
std::vector<ServerId> list_peers(const proto::ClusterMap& map, ServerId server) {
  std::vector<ServerId> peers;
  for (const proto::ServerInfo& other : map.servers()) {
    if (ServerId{other.id()} != server) peers.push_back(ServerId{other.id()});
  }
  std::ranges::rotate(peers, std::ranges::find_if(peers, [&](ServerId id) { return id > server; }));
  return peers;
}

// The first three are not all in the sampler's rack, whether racks have consecutive or alternating
// ids. The last one finds a correct clock within a few rounds for any other layout.
std::vector<ServerId> sample_peers(const std::vector<ServerId>& peers, std::uint64_t random) {
  if (peers.size() <= kSampledServerCount) return peers;
  return {peers.front(), peers.back(), peers[peers.size() / 2], peers[random % peers.size()]};
}

// Returns the offsets of the clocks that answer, and that of the local one, in ascending order.
Task<std::vector<Duration>> measure_offsets(runtime::EventLoop& loop, rpc::Router& router,
                                            std::vector<ServerId> peers) {
  std::vector<Task<std::optional<Timestamp>>> measurements;
  measurements.reserve(peers.size());
  for (const ServerId peer : peers) measurements.push_back(measure_epoch(loop, router, peer));
  const auto epochs = co_await runtime::when_all(loop, std::move(measurements));
  // The local wall clock may have been set during the measurements.
  const Timestamp local_epoch = loop.get_wall_time() - loop.get_monotonic_time().time_since_epoch();
  std::vector<Duration> offsets = {Duration::zero()};
  for (const auto& epoch : epochs) {
    if (epoch) offsets.push_back(*epoch - local_epoch);
  }
  std::ranges::sort(offsets);
  co_return offsets;
}

// Of two middle values, returns the one nearer to the local clock.
Duration get_median(const std::vector<Duration>& offsets) {
  return std::clamp(Duration::zero(), offsets[(offsets.size() - 1) / 2],
                    offsets[offsets.size() / 2]);
}

}  // namespace

Task<void> correct_clock_periodically(runtime::EventLoop& loop, rpc::Router& router,
                                      ServerId server, Duration tolerance,
                                      metadata::Service& service) {
  bool was_wrong = false;
  for (Duration delay{};; delay = kInterval) {
    co_await runtime::sleep_for(loop, delay);
    const std::vector<ServerId> peers = list_peers(*router.get_cluster_map(), server);
    const std::vector<ServerId> sample =
        was_wrong ? peers : sample_peers(peers, loop.generate_random());
    std::vector<Duration> offsets = co_await measure_offsets(loop, router, sample);
    // A sample can confirm the local clock, but only all clocks can decide a disagreement.
    const bool is_confirmed = offsets.size() > sample.size() && offsets.front() >= -tolerance &&
                              offsets.back() <= tolerance;
    if (!is_confirmed && sample.size() < peers.size()) {
      offsets = co_await measure_offsets(loop, router, peers);
    }
    service.set_latest_peer_time(loop.get_wall_time() + offsets.back());
    if (offsets.size() < kMinClockCount) continue;
    const Duration offset = get_median(offsets);
    const bool is_wrong = std::chrono::abs(offset) > tolerance;
    if (!std::exchange(was_wrong, is_wrong) && is_wrong) {
      hit_probe<"server.clock_corrected">();
      spdlog::warn("correcting timestamps by {} s to agree with the clocks of other servers",
                   offset / std::chrono::seconds(1));
    }
    service.set_clock_correction(is_wrong ? offset : Duration::zero());
  }
}

}  // namespace tetherfs::server
