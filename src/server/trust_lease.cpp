#include "server/trust_lease.h"

#include <chrono>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/trust_policy.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kRenewalInterval = std::chrono::seconds(3);
constexpr runtime::Duration kRequestTimeout = std::chrono::seconds(1);
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(50);

// Its first sufficient answer extends the lease, so a silent server delays no client.
class Renewal {
 public:
  Renewal(runtime::EventLoop& loop, rpc::Router& router,
          std::atomic<runtime::MonotonicTime>& end_time)
      : loop_(loop), router_(router), end_time_(end_time) {}

  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }

  Task<void> ask_control_group() {
    if (co_await router_.fetch_current_map(start_time_ + kRequestTimeout)) extend_lease();
  }

  Task<void> ask_all_servers(ServerId self) {
    const rpc::SharedClusterMap map = router_.get_cluster_map();
    std::vector<Task<void>> calls;
    calls.reserve(map->servers_size());
    for (const proto::ServerInfo& server : map->servers())
      calls.push_back(ask_server(ServerId{server.id()}, self));
    co_await runtime::when_all(loop_, std::move(calls));
  }

 private:
  Task<void> ask_server(ServerId server, ServerId self) {
    if (server != self && !co_await router_.fetch_cluster_map(server)) co_return;
    // The answer may have been a map with more servers.
    if (2 * ++answer_count_ >= router_.get_cluster_map()->servers_size()) extend_lease();
  }

  void extend_lease() {
    has_succeeded_ = true;
    end_time_ = start_time_ + control::kTrustLeaseDuration;
  }

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  std::atomic<runtime::MonotonicTime>& end_time_;
  runtime::MonotonicTime start_time_ = loop_.get_monotonic_time();
  int answer_count_ = 0;
  bool has_succeeded_ = false;
};

}  // namespace

Task<void> TrustLease::renew_periodically(runtime::EventLoop& loop, rpc::Router& router,
                                          ServerId self) {
  // The constructor's caller may not be the loop's thread.
  co_await runtime::sleep_for(loop, {});
  for (bool was_valid = false;;) {
    Renewal renewal(loop, router, end_time_);
    // At a start of the cluster, the servers answer before the control group has a leader.
    const bool is_urgent = !is_valid(loop.get_monotonic_time());
    if (!is_urgent) co_await renewal.ask_control_group();
    if (!renewal.has_succeeded()) co_await renewal.ask_all_servers(self);
    if (is_urgent && !renewal.has_succeeded()) co_await renewal.ask_control_group();
    const bool is_now_valid = is_valid(loop.get_monotonic_time());
    if (std::exchange(was_valid, is_now_valid) && !is_now_valid) {
      spdlog::warn(
          "refusing clients: neither the control group nor half of the servers answer, so a key "
          "may have been revoked");
    }
    co_await runtime::sleep_for(loop, renewal.has_succeeded() ? kRenewalInterval : kRetryDelay);
  }
}

}  // namespace tetherfs::server
