#include "mount/threads/current_call.h"

#include <chrono>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kSleepPollInterval{20};
constexpr int kMaxSleepPollCount = 500'000;

}  // namespace

// A caller that was preempted after queueing its upcall is not yet asleep, and /proc shows nothing.
Task<SystemCall> wait_for_system_call(const Upcall& upcall) {
  static const bool has_own_proc = has_own_proc_file_system();
  if (upcall.get_thread() == kUnknownThread || !has_own_proc) co_return SystemCall{};
  for (int count = 0; count < kMaxSleepPollCount; ++count) {
    const SystemCall call = read_system_call(upcall.get_thread());
    if (!call.is_running) co_return call;
    co_await runtime::sleep_for(upcall.get_state().loop, kSleepPollInterval);
  }
  co_return SystemCall{};
}

bool has_saved_state(const Upcall& upcall) {
  return upcall.get_call().may_restart() || upcall.get_call().is_repeating_walk() ||
         upcall.get_state().operands.has_refusal(upcall.get_thread()) ||
         upcall.get_state().threads.has_refusal(upcall.get_thread());
}

void bind_saved_state(const Upcall& upcall, const SystemCall& call) {
  upcall.get_state().call_signatures[upcall.get_thread()] = call.signature;
}

Task<void> discard_state_of_earlier_call(const Upcall& upcall) {
  MountState& state = upcall.get_state();
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (call.signature == state.call_signatures[upcall.get_thread()]) co_return;
  upcall.get_call().finish_call();
  state.threads.finish_call(upcall.get_thread());
  state.operands.finish_call(upcall.get_thread());
}

}  // namespace tetherfs::mount
