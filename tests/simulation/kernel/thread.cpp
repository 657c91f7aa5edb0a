#include "simulation/kernel/thread.h"

#include <utility>

#include "runtime/timer.h"

namespace tetherfs::simulation::kernel {

Task<void> Thread::allow_preemption(PreemptionPoint point) {
  if (!random_.generate_bool(options_.preemption_probabilities.at(static_cast<std::size_t>(point))))
    co_return;
  // Each of these powers of two is equally likely, so that short and long races both occur.
  const Duration limit = options_.max_preemption / (1 << random_.generate_below(8));
  co_await runtime::sleep_for(loop_, random_.generate_duration({limit / 2, limit}));
}

void Thread::enter_call(SystemCall call) { call_ = call; }

void Thread::leave_call() {
  call_ = {};
  ++finished_call_count_;
}

Task<void> WaitQueue::wait(Thread& thread) {
  // The queue may be destroyed after wake_all.
  const auto point = kind_ == Kind::kReply ? PreemptionPoint::kReply : PreemptionPoint::kWakeup;
  const runtime::Promise<bool> woken(thread.loop_);
  waiters_.push_back({&thread, woken});
  thread.is_asleep_ = true;
  thread.is_page_wait_ = kind_ == Kind::kPage;
  co_await woken.get_future();
  co_await thread.allow_preemption(point);
}

void WaitQueue::wake_all() {
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.thread->is_asleep_ = false;
    waiter.woken.set_value(true);
  }
}

Task<void> InodeLock::lock(Thread& thread) {
  const std::uint64_t ticket = next_ticket_++;
  while (served_ticket_ != ticket) co_await queue_.wait(thread);
}

void InodeLock::unlock() {
  ++served_ticket_;
  queue_.wake_all();
}

}  // namespace tetherfs::simulation::kernel
