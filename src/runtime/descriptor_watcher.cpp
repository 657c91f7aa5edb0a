#include "runtime/descriptor_watcher.h"

#include "base/check.h"

namespace tetherfs::runtime {

DescriptorWatcher::~DescriptorWatcher() {
  set_interest({});
  if (unhandled_events_ != 0) std::erase(loop_.low_priority_queue_, this);
  for (epoll_event& event : loop_.pending_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void DescriptorWatcher::set_interest(Readiness interest) {
  if (interest == interest_) return;
  // epoll reports a hang-up even for an empty mask, so a descriptor without interest is removed.
  int operation = interest == Readiness() ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  if (std::exchange(interest_, interest) == Readiness()) operation = EPOLL_CTL_ADD;
  epoll_event event{
      .events = (interest.is_readable ? EPOLLIN : 0U) | (interest.is_writable ? EPOLLOUT : 0U),
      .data = {.ptr = this}};
  check(epoll_ctl(loop_.epoll_.get(), operation, descriptor_, &event) == 0, "epoll_ctl succeeds");
}

void DescriptorWatcher::report_events(std::uint32_t events) {
  if (std::exchange(unhandled_events_, events) != 0) return;
  if (has_low_priority_) return loop_.low_priority_queue_.push_back(this);
  call_handler();
}

void DescriptorWatcher::call_handler() {
  const std::uint32_t events = std::exchange(unhandled_events_, 0);
  const auto has_event = [events](std::uint32_t event) {
    return (events & (event | EPOLLERR | EPOLLHUP)) != 0;
  };
  const Readiness readiness{.is_readable = interest_.is_readable && has_event(EPOLLIN),
                            .is_writable = interest_.is_writable && has_event(EPOLLOUT)};
  if (readiness != Readiness()) handler_(readiness);
}

}  // namespace tetherfs::runtime
