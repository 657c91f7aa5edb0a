#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include <absl/container/btree_map.h>

#include "rpc/connections/silence_monitor.h"
#include "rpc/rpc_server.h"
#include "runtime/future.h"

namespace tetherfs::rpc {

// Passes requests between the shards of a server, so that a client needs one connection to it.
// Each shard has one.
class ShardRelay {
 public:
  // Must be thread-safe.
  using RelayFinder = std::function<ShardRelay&(ShardIndex)>;

  // `handler` answers the requests that other shards pass to this one.
  ShardRelay(runtime::EventLoop& loop, InboundHandler& handler, RelayFinder find_relay,
             runtime::Duration silence_timeout)
      : loop_(loop),
        handler_(handler),
        find_relay_(std::move(find_relay)),
        silence_timeout_(silence_timeout) {}

  // Returns the response of `shard`. The client cannot see that this loop is stuck, so after
  // `silence_timeout` the error is kInterrupted, and then kUnavailable until the loop runs again.
  Task<proto::Response> relay_request(ShardIndex shard, proto::Request request);

  [[nodiscard]] std::uint64_t get_relayed_count() const { return last_call_id_; }

 private:
  // Has the request, so that the loop which has allocated it also frees it.
  struct FinishedCall {
    std::uint64_t call_id;
    proto::Request request;
    proto::Response response;
  };

  // Used only on the loop of the relay that owns it, except for `finished_calls`.
  struct Link {
    Link(ShardRelay& owner, ShardIndex shard);

    void check_target();
    void record_input();
    void return_finished_calls();

    ShardRelay& source;
    ShardRelay& target;
    SilenceMonitor monitor;
    bool is_unresponsive = false;
    absl::btree_map<std::uint64_t, runtime::Promise<proto::Response>> calls;
    std::vector<FinishedCall> finished_calls;  // On the target's loop, until that is idle.
  };

  Task<void> serve_request(Link& link, std::uint64_t call_id, proto::Request request);

  runtime::EventLoop& loop_;
  InboundHandler& handler_;
  RelayFinder find_relay_;
  runtime::Duration silence_timeout_;
  std::uint64_t last_call_id_ = 0;
  std::map<ShardIndex, Link> links_;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::rpc
