#include "mount/kill_watcher.h"

#include <csignal>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>
#include <utility>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

// The kernel turns a signal that terminates a process into a pending SIGKILL on each thread.
bool has_pending_kill(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string key; status >> key;
       status.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    std::uint64_t signals = 0;
    if (key == "SigPnd:" && status >> std::hex >> signals)
      return (signals >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

}  // namespace

KillWatcher::KillWatcher(runtime::EventLoop& loop, fuse_req_t request, runtime::Callback on_kill)
    : request_(request), on_kill_(std::move(on_kill)), timer_(loop) {
  const auto on_interrupt = [](fuse_req_t /*request*/, void* watcher) {
    static_cast<KillWatcher*>(watcher)->schedule_poll();
  };
  fuse_req_interrupt_func(request_, on_interrupt, this);
}

KillWatcher::~KillWatcher() { fuse_req_interrupt_func(request_, nullptr, nullptr); }

void KillWatcher::schedule_poll() {
  timer_.start_after(kPollInterval, [this] {
    if (has_pending_kill(fuse_req_ctx(request_)->pid)) {
      on_kill_();
    } else {
      schedule_poll();
    }
  });
}

}  // namespace tetherfs::mount
