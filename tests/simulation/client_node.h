#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/task_scope.h"
#include "simulation/runtime/process.h"
#include "simulation/workload.h"
#include "verify/recording_client.h"

namespace tetherfs::simulation {

// A machine that runs the production client and records every call.
class ClientNode {
 public:
  // The references must outlive the node. `index` labels its operations in the history.
  ClientNode(Simulation& simulation, const Configuration& configuration, Workload& workload,
             verify::HistoryRecorder& recorder, std::uint32_t index);
  ~ClientNode() { stop(); }

  // Abandons the calls in progress and starts a new client, which may be pinned to a server.
  void restart();

  // Sets the number of scenarios that the client's workers have yet to start.
  void queue_scenarios(std::uint32_t count);
  [[nodiscard]] bool is_idle() const {
    return queued_count_ == 0 && workers_.get_task_count() == 0;
  }

  // Both are valid until the next restart.
  [[nodiscard]] Process& get_process() { return *process_; }
  [[nodiscard]] Session get_session() { return {process_->get_loop(), *recording_client_}; }

 private:
  void stop();
  Task<void> run_worker();

  Simulation& simulation_;
  const Configuration& configuration_;
  Workload& workload_;
  verify::HistoryRecorder& recorder_;
  std::uint32_t index_;
  std::uint32_t queued_count_ = 0;
  std::optional<Process> process_;
  std::unique_ptr<Client> client_;
  std::optional<verify::RecordingClient> recording_client_;
  runtime::TaskScope workers_;
};

}  // namespace tetherfs::simulation
