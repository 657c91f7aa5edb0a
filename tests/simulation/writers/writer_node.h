#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "client/extended_client.h"
#include "runtime/task_scope.h"
#include "simulation/configuration.h"

namespace tetherfs::simulation::writers {

// A host that runs the production client for jobs and publishers.
class WriterNode {
 public:
  // The references must outlive the node.
  WriterNode(Simulation& simulation, const Configuration& configuration, std::size_t index);
  WriterNode(const WriterNode&) = delete;
  WriterNode& operator=(const WriterNode&) = delete;
  ~WriterNode() { stop(CrashKind::kKill); }

  // Each abandons the tasks and the unstored writes, and starts a new client.
  void kill_client();
  void reboot();
  [[nodiscard]] std::uint64_t get_crash_count() const { return crash_count_; }

  // Runs the result of `create_task` on the client's loop.
  void start_task(std::function<Task<void>()> create_task);
  [[nodiscard]] bool has_tasks() const { return pending_count_ + tasks_.get_task_count() > 0; }

  // These are valid until the next crash.
  [[nodiscard]] Process& get_process() { return *process_; }
  [[nodiscard]] client::ExtendedClient& get_client() { return *client_; }

 private:
  void start();
  void stop(CrashKind kind);

  Simulation& simulation_;
  const Configuration& configuration_;
  const std::size_t index_;
  std::uint64_t crash_count_ = 0;
  std::uint64_t boot_count_ = 0;
  std::size_t pending_count_ = 0;
  std::optional<Process> process_;
  std::unique_ptr<client::ExtendedClient> client_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::simulation::writers
