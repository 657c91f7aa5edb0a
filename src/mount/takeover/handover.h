#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "mount/takeover/connection.h"

// A successor's side of the steps in reaper.h. Each function throws SetupError.
namespace tetherfs::mount {

inline constexpr std::chrono::seconds kStopTimeout{2};  // The reaper then sends SIGKILL.

struct Handover {
  runtime::FileDescriptor socket;  // Its destruction is the end of step 4.
  Connection connection;
  // Set by stop_predecessor: the daemon has not exited within kStopTimeout.
  bool was_predecessor_unresponsive = false;
};

// Step 1 for the TetherFS mount on `mountpoint`. Returns nothing if its connection has ended.
[[nodiscard]] std::optional<Handover> request_handover(const std::filesystem::path& mountpoint);
// Step 1 for a process with ProcessRole::kSuccessor.
[[nodiscard]] Handover inherit_handover();

// Step 2. Returns false if the reaper has exited or has lost its responsibility.
[[nodiscard]] bool stop_predecessor(Handover& handover);

}  // namespace tetherfs::mount
