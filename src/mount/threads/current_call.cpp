#include "mount/threads/current_call.h"

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {

Task<SystemCall> wait_for_system_call(const Upcall& upcall) {
  return wait_for_system_call(upcall.get_state().loop, upcall.get_thread());
}

bool has_saved_state(const Upcall& upcall) {
  return upcall.get_call().may_restart() || upcall.get_call().is_repeating_walk() ||
         upcall.get_state().operands.has_refusal(upcall.get_thread()) ||
         upcall.get_state().threads.has_refusal(upcall.get_thread());
}

void bind_saved_state(const Upcall& upcall, const SystemCall& call) {
  upcall.get_state().threads.set_call_signature(upcall.get_thread(), call.signature);
}

bool is_repeated_call(const Upcall& upcall, const SystemCall& call) {
  return call.signature != kUnknownSignature &&
         call.signature == upcall.get_state().threads.get_call_signature(upcall.get_thread());
}

Task<void> discard_state_of_earlier_call(const Upcall& upcall) {
  MountState& state = upcall.get_state();
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (call.signature == state.threads.get_call_signature(upcall.get_thread())) co_return;
  upcall.get_call().finish_call();
  state.threads.finish_call(upcall.get_thread());
  state.operands.finish_call(upcall.get_thread());
}

}  // namespace tetherfs::mount
