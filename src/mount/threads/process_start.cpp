#include "mount/threads/process_start.h"

#include <unistd.h>

#include <cstdint>
#include <ctime>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

#include <fmt/core.h>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

// /proc/PID/stat waits for an execve(2), whose close(2) may be the caller's upcall.
constexpr std::chrono::milliseconds kReadTimeout{100};
// Of `starttime` in that file, counted from the field after the command.
constexpr int kStartTimeFieldIndex = 19;

std::optional<pid_t> read_process_id(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) return std::stoi(line.substr(line.find(':') + 1));
  }
  return std::nullopt;
}

std::optional<std::chrono::nanoseconds> read_start_time(pid_t thread) {
  const std::optional<pid_t> process = read_process_id(thread);
  if (!process) return std::nullopt;
  std::ostringstream content;
  content << std::ifstream(fmt::format("/proc/{}/stat", *process)).rdbuf();
  const std::string text = content.str();
  // The command may contain any character.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int index = 0; index < kStartTimeFieldIndex; ++index) fields >> field;
  std::int64_t tick_count = 0;
  if (!(fields >> tick_count)) return std::nullopt;
  return get_clock_tick() * tick_count;
}

}  // namespace

std::chrono::nanoseconds read_boot_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds get_clock_tick() {
  return std::chrono::nanoseconds(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
}

Task<bool> has_started_after(WorkerPool& workers, pid_t thread,
                             std::chrono::nanoseconds boot_time) {
  if (thread == 0 || !has_own_proc_file_system()) co_return false;
  const auto is_later = [=] { return read_start_time(thread) > boot_time; };
  co_return co_await workers.evaluate_predicate(is_later, kReadTimeout);
}

}  // namespace tetherfs::mount
