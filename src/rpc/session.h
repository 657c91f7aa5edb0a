#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "rpc/rpc_server.h"
#include "runtime/timer.h"
#include "tetherfs/result.h"

namespace tetherfs::rpc {

// One inbound connection of an RpcServer. Its active requests share its ownership.
class Session final : public std::enable_shared_from_this<Session>,
                      private runtime::ConnectionHandler {
 public:
  Session(RpcServer& server, std::uint64_t id, std::unique_ptr<runtime::Connection> connection);

  // Updates the server's sum, and returns the bytes that a client's connection holds.
  std::size_t measure_buffers();
  void end_turn_wait();
  void send_notification(std::string payload);
  // Drops `payload` if the queue is full.
  void send_peer_batch(std::string_view payload);
  // Returns the peer if it is a removed server.
  [[nodiscard]] std::optional<ServerId> find_removed_peer() const;
  // May destroy this object.
  void close();
  // Null unless the peer is a client that has described itself.
  [[nodiscard]] const SharedClientDescription& get_client() const { return client_; }

 private:
  enum class State : std::uint8_t { kAwaitingHello, kRefused, kEstablished };

  void on_frame(std::string_view frame) override;
  void on_partial_frame() override;
  void on_close() override { close(); }

  // Returns false if the connection must close.
  [[nodiscard]] bool process_frame(std::string_view frame);
  [[nodiscard]] bool is_peer_removed() const;
  void answer_hello(const proto::Hello& hello);
  void admit_request(proto::Request& request, std::size_t frame_bytes);
  // Returns false if `request` is refused.
  [[nodiscard]] bool limit_unregistered_writer(proto::Request& request);
  static Task<void> run_request(std::shared_ptr<Session> session, proto::Request request,
                                std::size_t charged_bytes, std::size_t frame_bytes);
  void send_result(std::uint64_t call_id, proto::Response& response, runtime::MonotonicTime now);
  void send_error(std::uint64_t call_id, Error error);
  void send_pong(std::uint64_t call_id = 0);

  [[nodiscard]] bool has_capacity_for(const proto::Request& request,
                                      std::size_t charged_bytes) const;
  [[nodiscard]] bool has_bulk_capacity_for(std::uint64_t object) const;
  [[nodiscard]] bool exceeds_fair_share() const;
  [[nodiscard]] bool is_outage_suspected() const;
  [[nodiscard]] bool has_too_many_requests() const;
  [[nodiscard]] bool is_queue_full() const;
  void update_backpressure();

  RpcServer& server_;
  std::uint64_t id_;
  std::unique_ptr<runtime::Connection> connection_;  // Null once closed.
  runtime::Principal peer_;
  State state_ = State::kAwaitingHello;
  std::optional<Endpoint> sender_;  // Empty for a client.
  SharedClientDescription client_;
  bool accepts_notifications_ = false;
  bool is_optional_ = false;
  bool is_return_path_ = false;  // See RpcServer::return_peer_batch.
  bool is_unregistered_writer_ = false;
  runtime::Timer handshake_timer_;
  runtime::Timer pause_timer_;  // Pending while receipt is paused.

  std::size_t bytes_since_pong_ = 0;
  runtime::MonotonicTime next_progress_pong_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime next_silence_report_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime frame_time_;  // When the latest frame was delivered.
  // By this time, the retry of each request that gave Error::kUnavailable would have failed too.
  runtime::MonotonicTime outage_end_time_ = runtime::MonotonicTime::min();
  std::uint64_t highest_call_id_ = 0;
  absl::flat_hash_set<std::uint64_t> active_call_ids_;
  std::size_t active_request_bytes_ = 0;
  std::size_t active_bulk_bytes_ = 0;          // The part of bulk queries.
  runtime::MonotonicTime bulk_progress_time_;  // When the first started, or the latest succeeded.
  absl::flat_hash_map<std::uint64_t, std::size_t> bulk_query_counts_;  // Active ones, by object.
  std::size_t lock_wait_count_ = 0;
  std::size_t heartbeat_count_ = 0;
  std::size_t buffer_bytes_ = 0;  // As last measured.
  bool is_waiting_for_turn_ = false;
};

}  // namespace tetherfs::rpc
