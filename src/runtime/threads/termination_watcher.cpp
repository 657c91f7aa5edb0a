#include "runtime/threads/termination_watcher.h"

#include <sys/eventfd.h>

#include <csignal>

namespace tetherfs::runtime {
namespace {

// It is never closed, because a handler may be running on another thread.
int get_signal_event() {
  static const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return descriptor;
}

void set_signal_handler(void (*handler)(int)) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal_number, handler);
}

}  // namespace

TerminationWatcher::TerminationWatcher(EpollEventLoop& loop, Callback on_signal)
    : watcher_(loop, get_signal_event(), {.is_readable = true},
               [on_signal = std::move(on_signal)](Readiness /*readiness*/) mutable {
                 eventfd_t signal_count = 0;
                 eventfd_read(get_signal_event(), &signal_count);
                 on_signal();
               }) {
  set_signal_handler([](int /*signal_number*/) { eventfd_write(get_signal_event(), 1); });
}

TerminationWatcher::~TerminationWatcher() { set_signal_handler(SIG_DFL); }

}  // namespace tetherfs::runtime
