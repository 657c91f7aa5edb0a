#include "mount/threads/thread_progress.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

// /proc/TID/stat has the state too, but reading it waits for an execve(2) in progress.
bool is_runnable(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) return line.starts_with("State:\tR");
  }
  return false;
}

std::optional<std::uint64_t> read_cpu_time_if_runnable(pid_t thread) {
  std::uint64_t nanoseconds = 0;
  if (is_runnable(thread) &&
      std::ifstream(fmt::format("/proc/{}/schedstat", thread)) >> nanoseconds) {
    return nanoseconds;
  }
  return std::nullopt;
}

}  // namespace

bool has_own_proc_file_system() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

ThreadProgress::ThreadProgress(pid_t thread, std::chrono::nanoseconds min_cpu_time)
    : thread_(thread),
      min_cpu_time_(min_cpu_time.count()),
      initial_cpu_time_(read_cpu_time_if_runnable(thread)) {}

bool ThreadProgress::has_progressed() const {
  if (!initial_cpu_time_) return true;
  const auto cpu_time = read_cpu_time_if_runnable(thread_);
  return !cpu_time || *cpu_time - *initial_cpu_time_ >= min_cpu_time_;
}

}  // namespace tetherfs::mount
