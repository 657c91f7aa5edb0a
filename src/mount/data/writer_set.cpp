#include "mount/data/writer_set.h"

#include <unistd.h>

#include <algorithm>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

// Further threads count as unnamed.
constexpr std::size_t kMaxThreadCount = 64;

bool is_in_same_process(pid_t first_thread, pid_t second_thread) {
  return access(fmt::format("/proc/{}/task/{}", first_thread, second_thread).c_str(), F_OK) == 0;
}

bool is_running(pid_t thread) { return is_in_same_process(thread, thread); }

}  // namespace

void WriterSet::add(pid_t thread) {
  if (std::ranges::count(threads_, thread) > 0) return;
  if (threads_.size() < kMaxThreadCount) {
    threads_.push_back(thread);
  } else {
    threads_.back() = 0;
  }
}

bool WriterSet::has_only_other_processes(pid_t thread) const {
  return !threads_.empty() && is_running(thread) &&
         std::ranges::all_of(threads_, [thread](pid_t writer) {
           return is_running(writer) && !is_in_same_process(thread, writer);
         });
}

}  // namespace tetherfs::mount
