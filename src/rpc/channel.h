#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "rpc/backoff.h"
#include "rpc/connection_pool.h"
#include "rpc/silence_monitor.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {

// A ConnectionPool's successive connections to one endpoint, and the calls on them. The methods
// have the contracts of the pool's.
class Channel final : private runtime::ConnectionHandler {
 public:
  Channel(ConnectionPool& pool, Endpoint endpoint);
  ~Channel() override;

  // Returns whether a connection exists afterwards. Its handshake may be incomplete.
  bool connect();
  Task<Result<proto::Response>> call(proto::Request& request, runtime::MonotonicTime deadline);
  bool send_peer_batch(std::string_view payload);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  void watch_connection();
  void fail_all_calls();

 private:
  struct PendingCall;

  [[nodiscard]] bool is_queue_full() const;
  void transmit(PendingCall& call, runtime::MonotonicTime now);
  void watch_deadline(PendingCall& call, runtime::MonotonicTime now);
  void finish_call(PendingCall& call, Result<proto::Response> result);
  void unregister_call(PendingCall& call);
  void fail_call(PendingCall& call);

  void on_frame(std::string_view frame) override;
  void on_partial_frame() override { monitor_.record_input(); }
  void on_close() override;
  void complete_handshake(const proto::HelloReply& reply);
  void handle_refusal(const std::string& refusal);
  void handle_full_server(const std::string& refusal);
  void close_connection();
  void check_connection();
  void send_ping();
  void service_calls();

  ConnectionPool& pool_;
  runtime::EventLoop& loop_;
  Endpoint endpoint_;
  ConnectionPool::Server& server_;

  std::unique_ptr<runtime::Connection> connection_;
  bool is_established_ = false;
  // Outlasts the connection, so that calls do not wait again for a server that is still silent.
  bool is_unresponsive_ = false;
  // Why the latest connection was refused. Empty if it was not.
  std::string refusal_;
  Backoff reconnect_backoff_;
  runtime::MonotonicTime reconnect_time_ = runtime::MonotonicTime::min();
  SilenceMonitor monitor_;

  std::uint64_t last_call_id_ = 0;
  absl::btree_map<std::uint64_t, PendingCall*> calls_;
};

}  // namespace tetherfs::rpc
