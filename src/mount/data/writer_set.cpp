#include "mount/data/writer_set.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>
#include <string>

#include <fmt/core.h>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

// Further threads count as unnamed.
constexpr std::size_t kMaxThreadCount = 64;

bool is_in_same_process(pid_t first_thread, pid_t second_thread) {
  return access(fmt::format("/proc/{}/task/{}", first_thread, second_thread).c_str(), F_OK) == 0;
}

bool is_running(pid_t thread) { return is_in_same_process(thread, thread); }

bool is_main_thread(pid_t thread) { return tgkill(thread, thread, 0) == 0 || errno == EPERM; }

enum class ThreadState : std::uint8_t { kUnknown, kRunning, kExiting, kFailing, kAbsent };

ThreadState read_thread_state(pid_t thread) {
  // Counted from the state, which follows the name.
  constexpr std::size_t kFlagsIndex = 6;
  constexpr std::size_t kExitCodeIndex = 49;
  constexpr unsigned long kExitingFlag = 4;  // PF_EXITING
  if (thread == 0 || !has_own_proc_file_system()) return ThreadState::kUnknown;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", thread)), text, '\0');
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>{stream}, {});
  if (fields.size() <= kExitCodeIndex) return ThreadState::kAbsent;
  if ((std::stoul(fields[kFlagsIndex]) & kExitingFlag) == 0) return ThreadState::kRunning;
  return fields[kExitCodeIndex] != "0" ? ThreadState::kFailing : ThreadState::kExiting;
}

}  // namespace

void WriterSet::add(pid_t thread) {
  if (std::ranges::count(threads_, thread) > 0) return;
  if (threads_.size() < kMaxThreadCount) {
    threads_.push_back(thread);
    if (is_main_thread(thread)) main_threads_.push_back(thread);
  } else {
    threads_.back() = 0;
  }
}

bool WriterSet::has_only_other_processes(pid_t thread) const {
  return std::ranges::all_of(threads_, [thread](pid_t writer) {
    return is_running(thread) && is_running(writer) && !is_in_same_process(thread, writer);
  });
}

bool WriterSet::may_include_process(pid_t thread) const {
  // A main thread is visible for as long as its process. The process of another thread is unknown
  // after its exit.
  return std::ranges::any_of(threads_, [this, thread](pid_t writer) {
    return !is_running(thread) || is_in_same_process(thread, writer) ||
           (!is_running(writer) && std::ranges::count(main_threads_, writer) == 0);
  });
}

bool WriterSet::has_only_failed_processes() const {
  using enum ThreadState;
  std::set<ThreadState> states;
  for (const pid_t thread : threads_) states.insert(read_thread_state(thread));
  return states.contains(kFailing) && !states.contains(kRunning) && !states.contains(kUnknown);
}

}  // namespace tetherfs::mount
