#include "mount/signal_watcher.h"

#include <sys/types.h>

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

SignalWatcher::SignalWatcher(runtime::EventLoop& loop, fuse_req_t request, CancelOn cancel_on,
                             runtime::Callback on_cancel)
    : request_(request), cancel_on_(cancel_on), on_cancel_(std::move(on_cancel)), timer_(loop) {
  const auto on_interrupt = [](fuse_req_t /*request*/, void* watcher) {
    static_cast<SignalWatcher*>(watcher)->schedule_poll();
  };
  fuse_req_interrupt_func(request_, on_interrupt, this);
}

SignalWatcher::~SignalWatcher() { fuse_req_interrupt_func(request_, nullptr, nullptr); }

void SignalWatcher::schedule_poll() {
  timer_.start_after(kPollInterval, [this] {
    if (cancel_on_ == CancelOn::kAnySignal || has_pending_kill(fuse_req_ctx(request_)->pid)) {
      on_cancel_();
    } else {
      schedule_poll();
    }
  });
}

}  // namespace tetherfs::mount
