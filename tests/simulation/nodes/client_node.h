#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/extended_client.h"
#include "runtime/task_scope.h"
#include "simulation/lapse_log.h"
#include "simulation/runtime/process.h"
#include "simulation/workload.h"
#include "verify/recording_client.h"

namespace tetherfs::simulation {

// A machine that runs the production client and records the calls of `workload`.
class ClientNode {
 public:
  static constexpr std::uint32_t kRunLabelStep = 100;

  // The references must outlive the node. In the history, run n of the client has the
  // label kRunLabelStep * n + `index`.
  ClientNode(Simulation& simulation, const Configuration& configuration, Workload& workload,
             verify::HistoryRecorder& recorder, std::uint32_t index);
  ~ClientNode() { stop(); }

  // Abandons the calls in progress and starts a new client, which may be pinned to a server.
  void restart();
  // Returns whether a restart has ended the run that has `label` in the history.
  [[nodiscard]] bool is_killed_run(std::uint32_t label) const {
    return label % kRunLabelStep == index_ && label / kRunLabelStep + 1 < run_count_;
  }
  // By the label of each run.
  [[nodiscard]] const std::map<std::uint32_t, LapseLog>& get_lapses() const { return lapses_; }
  // Returns 0 if the client is not pinned.
  [[nodiscard]] ServerId get_pinned_server() const { return pinned_server_; }

  // Sets the number of scenarios that the client's workers have yet to start.
  void queue_scenarios(std::uint32_t count);
  [[nodiscard]] bool is_idle() const {
    return queued_count_ == 0 && workers_.get_task_count() == 0;
  }

  // Runs the result of `create_task` on the client's loop, besides the scenarios.
  void start_background_task(std::function<Task<void>()> create_task);
  [[nodiscard]] std::size_t get_background_task_count() const { return background_task_count_; }

  // These are valid until the next restart.
  [[nodiscard]] Process& get_process() { return *process_; }
  [[nodiscard]] Session get_session() { return {process_->get_loop(), *recording_client_}; }
  [[nodiscard]] Session get_unrecorded_session() {
    return {process_->get_loop(), *unrecorded_client_};
  }

 private:
  void stop();
  Task<void> run_worker();
  Task<void> run_background_task(Task<void> task);

  Simulation& simulation_;
  const Configuration& configuration_;
  Workload& workload_;
  verify::HistoryRecorder& recorder_;
  std::uint32_t index_;
  ServerId pinned_server_{};
  std::uint32_t run_count_ = 0;
  std::uint32_t queued_count_ = 0;
  std::size_t background_task_count_ = 0;  // Includes those that are yet to start.
  std::map<std::uint32_t, LapseLog> lapses_;
  std::optional<Process> process_;
  std::unique_ptr<client::ExtendedClient> client_;
  // Separate, because an expired lock fails every mutation of its client.
  std::unique_ptr<Client> unrecorded_client_;
  std::optional<verify::RecordingClient> recording_client_;
  runtime::TaskScope workers_;
  runtime::TaskScope background_tasks_;
};

}  // namespace tetherfs::simulation
