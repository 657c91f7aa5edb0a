#pragma once

#include <cstdint>
#include <utility>

#include <absl/functional/any_invocable.h>

#include "runtime/epoll_event_loop.h"

namespace tetherfs::runtime {

struct Readiness {
  bool is_readable = false;
  bool is_writable = false;

  bool operator==(const Readiness&) const = default;
};

// Calls a handler in each iteration of a loop in which a descriptor is ready. An error or a hang-up
// counts as ready. Destroy the watcher before the descriptor is closed, and before the loop.
class DescriptorWatcher {
 public:
  // May destroy the watcher.
  using Handler = absl::AnyInvocable<void(Readiness)>;

  DescriptorWatcher(EpollEventLoop& loop, int descriptor, Readiness interest, Handler handler)
      : loop_(loop), descriptor_(descriptor), handler_(std::move(handler)) {
    set_interest(interest);
  }
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // Only a change costs a system call.
  void set_interest(Readiness interest);
  // A busy loop may then postpone the handler to a later iteration. It must tolerate EAGAIN.
  void set_low_priority(bool has_low_priority) { has_low_priority_ = has_low_priority; }
  [[nodiscard]] bool has_low_priority() const { return has_low_priority_; }

 private:
  friend class EpollEventLoop;

  void report_events(std::uint32_t events);
  void call_handler();

  EpollEventLoop& loop_;
  int descriptor_;
  Readiness interest_;
  bool has_low_priority_ = false;
  std::uint32_t unhandled_events_ = 0;  // Not 0 while the watcher is in the loop's queue.
  Handler handler_;
};

}  // namespace tetherfs::runtime
