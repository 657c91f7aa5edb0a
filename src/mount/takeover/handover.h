#pragma once

#include <filesystem>
#include <optional>

#include "mount/takeover/connection.h"

// A successor's side of the steps in reaper.h. Each function throws SetupError.
namespace tetherfs::mount {

struct Handover {
  runtime::FileDescriptor socket;  // Its destruction is the end of step 4.
  Connection connection;
};

// Step 1 for the TetherFS mount on `mountpoint`. Returns nothing if its connection has ended.
[[nodiscard]] std::optional<Handover> request_handover(const std::filesystem::path& mountpoint);
// Step 1 for a process with ProcessRole::kSuccessor.
[[nodiscard]] Handover inherit_handover();

// Step 2. Returns false if the reaper has exited or has lost its responsibility.
[[nodiscard]] bool stop_predecessor(const Handover& handover);

}  // namespace tetherfs::mount
