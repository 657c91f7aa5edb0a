#pragma once

#include <optional>

#include "client/extended_client.h"
#include "mount/threads/thread_map.h"
#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Keeps the changes of a killed process from being applied after it has been reaped, when its rerun
// may already use the same files on another mount.
class KilledCallers {
 public:
  KilledCallers(runtime::EventLoop& loop, client::ExtendedClient& client)
      : loop_(loop), client_(client) {}

  // Returns until when an upcall of `thread`, which has a fatal signal, may still finish.
  [[nodiscard]] runtime::MonotonicTime get_deadline(pid_t thread, bool is_flush);
  // Await this between the cancellation of that upcall and its reply.
  Task<void> revoke_changes(pid_t thread);

 private:
  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  ThreadMap<std::optional<runtime::MonotonicTime>> cancellation_times_;
};

}  // namespace tetherfs::mount
