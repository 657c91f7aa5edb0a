#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <functional>
#include <string>

#include <fmt/core.h>

#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::cli {

// Prints a line with the result of `format_progress` to standard error at intervals, until it is
// cancelled.
inline Task<void> print_progress(runtime::EventLoop& loop,
                                 std::function<std::string()> format_progress) {
  const std::chrono::seconds interval(isatty(STDERR_FILENO) == 1 ? 2 : 10);
  for (auto duration = interval;; duration += interval) {
    co_await runtime::sleep_for(loop, interval);
    std::fputs(fmt::format("{} in {} s\n", format_progress(), duration.count()).c_str(), stderr);
  }
}

}  // namespace tetherfs::cli
