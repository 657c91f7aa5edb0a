#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <memory>

#include "cluster/support/concurrent_load.h"
#include "cluster/support/test_cluster.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/task_scope.h"
#include "simulation/workload.h"
#include "verify/history_recorder.h"
#include "verify/recording_client.h"

namespace tetherfs::cluster_test {

// Runs the simulator's conflict-dense workload on a real cluster and records every call. There is
// one client that routes its own requests, and one pinned to each server.
class RecordedLoad {
 public:
  RecordedLoad(const TestCluster& cluster, const simulation::WorkloadOptions& options);
  ~RecordedLoad();

  // Each step of these workers is one scenario. Stop `load` before destroying this object.
  void add_workers(ConcurrentLoad& load);

  [[nodiscard]] verify::History get_history() const { return recorder_.get_history(); }
  // For CheckOptions. Call after the load has stopped.
  [[nodiscard]] runtime::Duration get_elapsed_time(verify::EventIndex first,
                                                   verify::EventIndex last) const {
    return event_times_.at(last) - event_times_.at(first);
  }

 private:
  struct RecordedClient {
    RecordedClient(std::unique_ptr<Client> inner_client, verify::HistoryRecorder& recorder,
                   std::uint32_t label)
        : inner(std::move(inner_client)), recording(*inner, recorder, label) {}

    std::unique_ptr<Client> inner;
    verify::RecordingClient recording;
  };

  // Blocks until the scenario has finished.
  void run_scenario(int server);
  Task<void> run_scenario_on_loop(Client& client, std::promise<void> finished);

  runtime::EpollEventLoop loop_;
  runtime::TcpNetwork network_;
  simulation::Random random_{1};
  simulation::Workload workload_;
  std::deque<runtime::MonotonicTime> event_times_;
  verify::HistoryRecorder recorder_{
      [this](const verify::Operation&) { event_times_.push_back(loop_.get_monotonic_time()); }};
  std::deque<RecordedClient> clients_;  // Indexed by the pinned server, or kAnyServer.
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::cluster_test
