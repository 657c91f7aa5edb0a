#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/file_descriptor.h"

// A daemon starts its reaper, and a reaper a successor, by executing the running program again with
// the same command line. An environment variable gives the role.
namespace tetherfs::mount {

enum class ProcessRole : std::uint8_t { kReaper, kSuccessor };

// The descriptors that such a process inherits, apart from standard error and the files of an
// archive.
inline constexpr int kParentSocket = 3;
inline constexpr int kListenerSocket = 4;  // Only a reaper.
// A reaper gets it when the thread that has started it exits, even if other threads remain.
inline constexpr int kParentDeathSignal = SIGUSR1;

struct ChildProcess {
  pid_t id = 0;
  runtime::FileDescriptor socket;  // The peer of its kParentSocket.
};

// The child has its own session, the working directory "/", and all signals blocked. Both throw
// std::system_error.
[[nodiscard]] ChildProcess start_child_process(ProcessRole role,
                                               const runtime::FileDescriptor& listener = {});
[[nodiscard]] std::pair<runtime::FileDescriptor, runtime::FileDescriptor> create_socket_pair();

// Returns the role of the calling process, if start_child_process has started it.
[[nodiscard]] std::optional<ProcessRole> find_process_role();

}  // namespace tetherfs::mount
