#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <utility>

#include "cli/admin_connection.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "protocol/features.h"
#include "rpc/routing/router.h"

namespace tetherfs::cli {

// Sends the requests of one command to the metadata partitions.
class PartitionCaller {
 public:
  // Throws if no server supplies the cluster map, or if the cluster lacks `feature`.
  PartitionCaller(const std::filesystem::path& config_path, double timeout_seconds,
                  protocol::Feature feature)
      : config_(client::load_client_config(config_path)),
        timeout_(
            std::chrono::ceil<runtime::Duration>(std::chrono::duration<double>(timeout_seconds))),
        map_(std::make_shared<const proto::ClusterMap>(
            fetch_cluster_map(config_, timeout_seconds))) {
    if (!protocol::is_feature_active(*map_, feature)) {
      throw std::runtime_error("this command needs an upgrade of all servers; see tetherfs status");
    }
  }

  [[nodiscard]] const proto::ClusterMap& get_map() const { return *map_; }
  [[nodiscard]] runtime::EventLoop& get_loop() { return connection_.loop; }

  [[nodiscard]] const client::ClientConfig& get_config() const { return config_; }
  [[nodiscard]] runtime::Network& get_network() { return connection_.network; }
  [[nodiscard]] rpc::Caller& get_router() { return router_; }
  [[nodiscard]] runtime::MonotonicTime make_deadline() const {
    return connection_.loop.get_monotonic_time() + timeout_;
  }

  Task<Result<proto::Response>> call(proto::Request request) {
    const runtime::MonotonicTime deadline = make_deadline();
    return request.has_resolve_paths() ? router_.call_any_server(std::move(request), deadline)
                                       : router_.call(std::move(request), deadline);
  }

  // Call at most once.
  template <typename T>
  T run_task(Task<T> task) {
    return connection_.run_task(std::move(task));
  }

 private:
  client::ClientConfig config_;
  runtime::Duration timeout_;
  rpc::SharedClusterMap map_;
  AdminConnection connection_{config_};
  rpc::Router router_{connection_.loop, connection_.pool, map_};
};

}  // namespace tetherfs::cli
