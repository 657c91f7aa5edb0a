#include "mount/threads/thread_progress.h"

#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include <fmt/core.h>

#include "runtime/threads/processor_load.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollInterval{100};
constexpr std::uint64_t kMinCpuNanoseconds = 1'000'000;
constexpr std::chrono::microseconds kSleepPollInterval{20};
constexpr std::chrono::microseconds kBusyPollInterval{2};
constexpr int kMaxBusyPollCount = 8;
constexpr int kMaxSleepPollCount = 500'000;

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

bool ThreadProgress::has_progressed() {
  const auto cpu_time = read_cpu_time_if_runnable(thread_);
  if (!initial_cpu_time_) initial_cpu_time_ = cpu_time;
  has_slept_ = !cpu_time;
  return !cpu_time || *cpu_time - *initial_cpu_time_ >= kMinCpuNanoseconds;
}

// A caller that was preempted after queueing its upcall is not yet asleep, and /proc shows nothing.
Task<SystemCall> wait_for_system_call(runtime::EventLoop& loop, pid_t thread) {
  static const bool has_own_proc = has_own_proc_file_system();
  if (thread == 0 || !has_own_proc) co_return SystemCall{};
  for (int count = 0; count < kMaxSleepPollCount; ++count) {
    const SystemCall call = read_system_call(thread);
    if (!call.is_running) co_return call;
    // A polling daemon often reads an upcall a few microseconds before its caller sleeps.
    const bool is_polled = count < kMaxBusyPollCount && runtime::has_idle_processor();
    if (is_polled) loop.poll_until(loop.get_monotonic_time() + kSleepPollInterval);
    co_await runtime::sleep_for(loop, is_polled ? kBusyPollInterval : kSleepPollInterval);
  }
  co_return SystemCall{};
}

Task<void> wait_for_progress(SyscallThreadPool& threads, pid_t thread) {
  // Saves two thread switches at the first use of each file whose mode a finished program has set.
  if (sched_getscheduler(thread) == -1 && errno == ESRCH) co_return;
  const SyscallThreadPool::Handle reader = co_await threads.acquire();
  if (!reader) co_return;
  co_await reader->run([thread] {
    for (ThreadProgress progress(thread); !progress.has_progressed();) {
      std::this_thread::sleep_for(kPollInterval);
    }
    return 0;
  });
}

}  // namespace tetherfs::mount
