#pragma once

#include <sys/types.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Returns whether the file `name` in the /proc directory of a thread of `pid` contains `text`.
[[nodiscard]] inline bool has_thread_with(pid_t pid, const char* name, const char* text) {
  return std::ranges::any_of(std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid)),
                             [&](const std::filesystem::path& thread) {
                               return read_text_file(thread / name).find(text) != std::string::npos;
                             });
}

// Keeps `daemon` stopped until the result is destroyed. A thread that waits for an upcall of its
// own daemon never reaches the stopped state, but cannot run once another thread has.
[[nodiscard]] inline auto pause_daemon(pid_t daemon) {
  kill(daemon, SIGSTOP);
  EXPECT_TRUE(wait_until([daemon] {
    return has_thread_with(daemon, "status", "State:\tT") &&
           !has_thread_with(daemon, "status", "State:\tR");
  }));
  return absl::MakeCleanup([daemon] { kill(daemon, SIGCONT); });
}

// Returns whether a thread of `pid` waits for the reply to an upcall, or for the fill of a page.
[[nodiscard]] inline bool is_waiting_for_daemon(pid_t pid) {
  return has_thread_with(pid, "wchan", "request_wait_answer") ||
         has_thread_with(pid, "wchan", "folio_wait_bit");
}

}  // namespace tetherfs::cluster_test
