#pragma once

#include <sys/types.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <stdexcept>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Sends SIGSTOP, and returns when every thread has stopped. Throws std::runtime_error on failure.
inline void pause_process(pid_t pid) {
  const auto is_stopped = [](const std::filesystem::path& thread) {
    return read_text_file(thread / "status").find("State:\tT") != std::string::npos;
  };
  const auto are_all_threads_stopped = [&] {
    return std::ranges::all_of(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid)), is_stopped);
  };
  if (kill(pid, SIGSTOP) != 0 || !wait_until(are_all_threads_stopped))
    throw std::runtime_error(fmt::format("process {} did not stop after SIGSTOP", pid));
}

// Keeps `pid` stopped until the result is destroyed.
[[nodiscard]] inline auto pause_process_in_scope(pid_t pid) {
  pause_process(pid);
  return absl::MakeCleanup([pid] { kill(pid, SIGCONT); });
}

// Returns whether a thread of `pid` waits for the reply to an upcall, or for the fill of a page.
[[nodiscard]] inline bool is_waiting_for_daemon(pid_t pid) {
  return std::ranges::any_of(std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid)),
                             [](const std::filesystem::path& thread) {
                               const std::string function = read_text_file(thread / "wchan");
                               return function == "request_wait_answer" ||
                                      function == "folio_wait_bit_common";
                             });
}

}  // namespace tetherfs::cluster_test
