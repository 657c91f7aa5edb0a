#pragma once

#include <chrono>
#include <map>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::chunk {

// The servers whose last answer to a copy from the leaders of one shard was Error::kNoSpace.
class FullServers {
 public:
  void record_refusal(ServerId server, runtime::MonotonicTime now) { refusal_times_[server] = now; }
  // Call when `server` has stored a copy, or has turned out to be unreachable.
  void remove_server(ServerId server) { refusal_times_.erase(server); }

  // If true, a write must wait for the answer of `server`.
  [[nodiscard]] bool has_server(ServerId server) const { return refusal_times_.contains(server); }
  // If true, a write is refused without asking `server` again.
  [[nodiscard]] bool has_recent_refusal(ServerId server, runtime::MonotonicTime now) const {
    const auto refusal = refusal_times_.find(server);
    return refusal != refusal_times_.end() && now < refusal->second + kRefusalLifetime;
  }

 private:
  static constexpr runtime::Duration kRefusalLifetime = std::chrono::milliseconds(250);

  std::map<ServerId, runtime::MonotonicTime> refusal_times_;
};

}  // namespace tetherfs::chunk
