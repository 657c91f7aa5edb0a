#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Runs transactions that lock one byte of a file and then wait for another. Each Error::kDeadlock
// must go to a wait that was in a cycle, and each cycle must end.
class DeadlockWorkload {
 public:
  // Creates its file in `directory`. Requires a cluster without faults. `testbed` must outlive it.
  DeadlockWorkload(Testbed& testbed, ObjectId directory);
  ~DeadlockWorkload();

  // Starts a few transactions on each client. Their waits have timeouts.
  void start_transactions();

  // Requires a cluster without faults. Forms a cycle of waits without timeouts during a failover,
  // and throws SeedFailure if it persists or any report was false. Then removes the file.
  void check_reports();

 private:
  // The clients are separate from those of the testbed, because an expired lock fails every
  // mutation of its client.
  struct Host {
    Host(Testbed& testbed, std::uint64_t index);

    Process process;
    std::unique_ptr<Client> client;
  };
  struct Transaction {
    std::uint64_t held_byte = 0;
    LockMode held_mode = LockMode::kExclusive;
    std::uint64_t requested_byte = 0;
    std::optional<std::chrono::milliseconds> timeout{};
    Duration delay{};  // Before and after the wait.
    bool was_in_cycle = false;
  };

  void start_transaction(Host& host, Transaction transaction);
  Task<void> run_transaction(Host& host, Transaction transaction);
  [[nodiscard]] bool is_in_cycle(const Transaction& first) const;
  void wait_for_transactions();

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  ObjectId directory_;
  ObjectId file_{};
  std::deque<Host> hosts_;
  std::map<std::uint64_t, Transaction*> waiting_transactions_;  // By LockOwner::token.
  std::uint64_t last_token_ = 0;
  std::size_t running_count_ = 0;
  bool has_false_report_ = false;
  runtime::TaskScope transactions_;
};

}  // namespace tetherfs::simulation
