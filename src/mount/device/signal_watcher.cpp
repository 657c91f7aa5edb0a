#include "mount/device/signal_watcher.h"

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <fstream>
#include <initializer_list>
#include <limits>
#include <string>
#include <utility>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

constexpr std::uint64_t make_signal_mask(std::initializer_list<int> signals) {
  std::uint64_t mask = 0;
  for (const int signal : signals) mask |= std::uint64_t{1} << (signal - 1);
  return mask;
}

// The signals whose default action does not terminate the process.
constexpr std::uint64_t kNonFatalSignals =
    make_signal_mask({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});

// The kernel turns a fatal signal into a pending SIGKILL only if it dumps no core and the thread
// has no other signal pending.
bool has_pending_fatal_signal(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  std::uint64_t pending_signals = 0;
  std::uint64_t non_fatal_signals = kNonFatalSignals;
  for (std::string key; status >> key;
       status.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    // A debugger may suppress any signal but SIGKILL.
    if (std::string tracer; key == "TracerPid:" && status >> tracer && tracer != "0") {
      non_fatal_signals = ~make_signal_mask({SIGKILL});
    }
    const bool is_pending = key == "SigPnd:" || key == "ShdPnd:";
    if (!is_pending && key != "SigBlk:" && key != "SigIgn:" && key != "SigCgt:") continue;
    std::uint64_t signals = 0;
    status >> std::hex >> signals;
    (is_pending ? pending_signals : non_fatal_signals) |= signals;
  }
  return (pending_signals & ~non_fatal_signals) != 0;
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
    if (cancel_on_ == CancelOn::kAnySignal ||
        has_pending_fatal_signal(fuse_req_ctx(request_)->pid)) {
      on_cancel_();
    } else {
      schedule_poll();
    }
  });
}

}  // namespace tetherfs::mount
