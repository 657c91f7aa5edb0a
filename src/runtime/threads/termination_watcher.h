#pragma once

#include "runtime/descriptor_watcher.h"

namespace tetherfs::runtime {

// While it exists, SIGINT, SIGTERM and SIGHUP run `on_signal` on `loop`. A process has at most one.
class TerminationWatcher {
 public:
  TerminationWatcher(EpollEventLoop& loop, Callback on_signal);
  ~TerminationWatcher();

 private:
  DescriptorWatcher watcher_;
};

}  // namespace tetherfs::runtime
