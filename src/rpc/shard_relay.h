#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "rpc/connections/silence_monitor.h"
#include "rpc/rpc_server.h"
#include "runtime/future.h"
#include "tetherfs/result.h"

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
  //
  // The messages travel serialized and in batches, so that `shard` reads one contiguous buffer and
  // frees only its own allocations. See journal/hot-directory.md.
  Task<proto::Response> relay_request(ShardIndex shard, const proto::Request& request);
  // The same without a copy, for a request or a response that contains a chunk.
  Task<proto::Response> relay_bulk_request(ShardIndex shard, proto::Request request);
  // For this shard's own requests, as in ConnectionPool::call. `shard` may be this one.
  Task<Result<proto::Response>> call_shard(ShardIndex shard, proto::Request& request,
                                           runtime::MonotonicTime deadline);

  [[nodiscard]] std::uint64_t get_relayed_count() const { return last_call_id_ - own_call_count_; }

 private:
  // Serialized messages, each with its call id.
  struct Batch {
    std::string bytes;
    std::size_t message_count = 0;
  };

  // Used only on the loop of the relay that owns it, except for `responses`.
  struct Link {
    Link(ShardRelay& owner, ShardIndex shard);

    void check_target();
    void record_input();
    [[nodiscard]] runtime::Future<proto::Response> start_call(std::uint64_t call_id);
    void finish_call(std::uint64_t call_id, proto::Response response);
    void send_requests();
    void send_responses();

    ShardRelay& source;
    ShardRelay& target;
    SilenceMonitor monitor;
    bool is_unresponsive = false;
    absl::btree_map<std::uint64_t, runtime::Promise<proto::Response>> calls;
    Batch requests;
    Batch responses;  // On the target's loop.
  };

  [[nodiscard]] runtime::Future<proto::Response> send_request(Link& link,
                                                              const proto::Request& request);
  Task<void> serve_request(Link& link, std::uint64_t call_id, std::string_view request_bytes,
                           runtime::Duration delay);
  Task<void> serve_bulk_request(Link& link, std::uint64_t call_id, proto::Request request);

  runtime::EventLoop& loop_;
  InboundHandler& handler_;
  RelayFinder find_relay_;
  runtime::Duration silence_timeout_;
  std::uint64_t last_call_id_ = 0;
  std::uint64_t own_call_count_ = 0;
  std::map<ShardIndex, Link> links_;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::rpc
