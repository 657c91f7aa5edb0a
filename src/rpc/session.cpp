#include "rpc/session.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/transport_limits.h"
#include "base/units.h"
#include "protocol/host_table.h"
#include "protocol/relay.h"
#include "protocol/request_cost.h"
#include "rpc/authorization.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"
#include "rpc/wait_profile.h"
#include "rpc/wire_clock.h"

namespace tetherfs::rpc {
namespace {

// A ping may be queued behind bulk data, so this much input is answered like a ping.
constexpr std::size_t kBytesPerPong = 256 * kKibibyte;
// A bulk query counts as a request of this size, which limits how many wait ahead of other
// clients'.
constexpr std::size_t kBulkQueryBytes = 256 * kKibibyte;
// If none of a connection's bulk queries succeeds for this long, they count as blocked.
constexpr runtime::Duration kBulkProgressTimeout = std::chrono::milliseconds(200);
// Beside blocked bulk queries, a connection may have this many for each other object.
constexpr std::size_t kMaxExcessQueriesPerObject = 4;
// The limit on the number of requests also bounds the memory of those up to this size.
constexpr std::size_t kSmallRequestBytes = 2 * kKibibyte;
// Replaces max_queued_bytes for clients while the shard's buffers are more than half full.
constexpr std::size_t kMaxQueuedBytesUnderPressure = 64 * kKibibyte;
constexpr runtime::Duration kSilenceReportInterval = std::chrono::milliseconds(500);

// The sender may hold locks for which the connection's active requests wait, so a refusal could
// deadlock. The requests that the sender has admitted bound the number of these.
bool is_part_of_transaction(const proto::Request& request) {
  return request.has_prepare() || request.has_resolve() || request.has_inquire() ||
         request.has_fence_attempt() || request.has_read_links();
}

bool is_chunk_store(const proto::Request& request) {
  return request.has_store_chunk() || request.fragment().has_store();
}

// Such a request stays active until a lock is released, so it must leave capacity for the renewals,
// writes and unlock of the lock's holder.
bool is_lock_wait(const proto::Request& request) {
  return request.query().test_file_lock().waits();
}

// Such a request keeps a client's locks or its registration as a writer. One connection may forward
// those of any number of clients, and a writer's poll is active most of the time. So only the
// limits of the shard apply to them, and they take none of the connection's max_active_requests.
bool is_heartbeat(const proto::Request& request) {
  return request.has_renew_lease() || request.has_poll_writer_callbacks() ||
         request.has_watch_sizes() || request.has_heartbeat() || request.has_report_sessions() ||
         request.has_confirm_sessions() ||
         (request.has_update_lease() && protocol::is_from_relay(request));
}

bool is_bulk_request(const proto::Request& request) {
  return request.has_scan() || request.has_list_changed_objects() ||
         request.has_read_snapshot_objects() || protocol::is_bulk_query(request.query());
}

// Returns the object of a bulk request: the first one of a batch, and 0 for a scan.
std::uint64_t get_bulk_object(const proto::Request& request) {
  const proto::Query& query = request.query();
  if (query.has_read_directory()) return query.read_directory().directory();
  return query.has_get_attributes() ? query.get_attributes().objects(0) : query.read().object();
}

// With these a removed server learns of its removal and whether its groups can serve without it,
// and returns the last copies of chunks.
bool is_permitted_after_removal(const proto::Request& request) {
  return request.has_get_cluster_map() || request.has_get_shard_status() ||
         request.has_offer_chunks() ||
         (request.has_restore_chunk() && !request.restore_chunk().allows_partial_result());
}

// Bounds the memory of a connection, and the size of a GetActivityReply.
SharedClientDescription truncate_description(const proto::ClientDescription& client) {
  auto copy = std::make_shared<proto::ClientDescription>();
  copy->set_host(client.host().substr(0, kMaxNameBytes));
  copy->set_process_id(client.process_id());
  copy->set_program(client.program().substr(0, kMaxNameBytes));
  copy->set_mountpoint(client.mountpoint().substr(0, kKibibyte));
  return copy;
}

}  // namespace

Session::Session(RpcServer& server, std::uint64_t id,
                 std::unique_ptr<runtime::Connection> connection)
    : server_(server),
      id_(id),
      connection_(std::move(connection)),
      peer_(connection_->get_peer()),
      handshake_timer_(server.loop_),
      pause_timer_(server.loop_) {
  handshake_timer_.start_after(server_.options_.handshake_timeout, [this] { on_close(); });
  connection_->set_low_priority(true);
  connection_->start(*this);
}

void Session::on_frame(std::string_view frame) {
  // The sender closes a refused connection once it has read the cause.
  if (state_ == State::kRefused) return;
  frame_time_ = server_.loop_.get_monotonic_time();
  if (!process_frame(frame)) {
    spdlog::warn("closing a connection from {}: malformed message",
                 sender_ ? fmt::format("server {}", to_underlying(sender_->server)) : "a client");
    return on_close();
  }
  bytes_since_pong_ += frame.size();
  if (bytes_since_pong_ >= kBytesPerPong) send_pong();
  is_waiting_for_turn_ =
      !sender_ && server_.charge_time_slice(id_, server_.loop_.get_monotonic_time() - frame_time_);
  update_backpressure();
}

// The sender's pings wait behind the rest of the frame.
void Session::on_partial_frame() {
  measure_buffers();
  server_.schedule_buffer_check();
  const runtime::MonotonicTime now = server_.loop_.get_monotonic_time();
  if (state_ != State::kEstablished || now < next_progress_pong_time_) return;
  next_progress_pong_time_ = now + server_.options_.paused_pong_interval;
  send_pong();
}

std::size_t Session::measure_buffers() {
  const std::size_t byte_count =
      sender_ ? 0 : connection_->get_queued_bytes() + connection_->get_input_buffer_bytes();
  server_.buffer_bytes_ += byte_count;
  server_.buffer_bytes_ -= std::exchange(buffer_bytes_, byte_count);
  return byte_count;
}

void Session::end_turn_wait() {
  is_waiting_for_turn_ = false;
  update_backpressure();
}

void Session::send_notification(std::string payload) {
  // A leader may name a connection id from before this server's restart.
  if (!accepts_notifications_) return;
  if (connection_->get_queued_bytes() > server_.options_.max_queued_bytes_while_paused) return;
  proto::Envelope envelope;
  envelope.set_notification(std::move(payload));
  send_envelope(*connection_, envelope);
  update_backpressure();
}

void Session::send_peer_batch(std::string_view payload) {
  // The rest of the queue is for responses.
  if (connection_->get_queued_bytes() <= server_.options_.max_queued_bytes_while_paused / 2)
    rpc::send_peer_batch(*connection_, payload);
}

void Session::close() {
  if (std::exchange(is_optional_, false)) --server_.optional_session_count_;
  server_.buffer_bytes_ -= std::exchange(buffer_bytes_, 0);
  connection_.reset();
  handshake_timer_.cancel();
  pause_timer_.cancel();
  server_.sessions_.extract(id_);  // May destroy this object.
}

bool Session::process_frame(std::string_view frame) {
  if (const std::optional<std::string_view> payload = find_peer_batch(frame); payload && sender_) {
    connection_->set_low_priority(false);
    if (is_return_path_) server_.return_paths_[*sender_].session_id = id_;
    return is_peer_removed() || server_.handler_.handle_peer_batch(*sender_, *payload);
  }
  proto::Envelope envelope;
  if (!parse_envelope(frame, envelope)) return false;
  if (state_ == State::kAwaitingHello) {
    if (envelope.has_hello()) answer_hello(envelope.hello());
    return envelope.has_hello();
  }
  switch (envelope.body_case()) {
    case proto::Envelope::kRequest:
      admit_request(*envelope.mutable_request(), frame.size());
      return true;
    case proto::Envelope::kPing:
      send_pong(envelope.ping().call_id());
      return true;
    case proto::Envelope::kHello:  // A duplicated frame.
      return true;
    default:
      return false;
  }
}

// Its connection stays open, because the cluster map is what tells it to delete its replicas.
bool Session::is_peer_removed() const {
  return sender_ && server_.handler_.is_server_removed(sender_->server);
}

std::optional<ServerId> Session::find_removed_peer() const {
  return is_peer_removed() ? std::optional(sender_->server) : std::nullopt;
}

void Session::answer_hello(const proto::Hello& hello) {
  proto::Envelope reply = make_hello_reply(server_.identity_, peer_, hello);
  reply.mutable_hello_reply()->set_clock_milliseconds(encode_clock(frame_time_));
  if (std::string shortage = connection_->get_refusal(); !shortage.empty()) {
    reply.mutable_hello_reply()->set_refusal(std::move(shortage));
    reply.mutable_hello_reply()->set_is_at_capacity(true);
  }
  const bool is_client = hello.sender_server() == 0;
  // The client continues on its other connection, so this is no fault to log.
  if (is_client && hello.is_optional() && server_.has_many_connections()) {
    reply.mutable_hello_reply()->set_refusal("the shard has its limit of optional connections");
    reply.mutable_hello_reply()->set_is_at_capacity(true);
    state_ = State::kRefused;
    send_envelope(*connection_, reply);
    return;
  }
  send_envelope(*connection_, reply);
  if (const std::string& refusal = reply.hello_reply().refusal(); !refusal.empty()) {
    state_ = State::kRefused;
    if (std::exchange(server_.last_logged_refusal_, refusal) != refusal) {
      spdlog::warn("refused a connection: {}", refusal);
    }
    return;
  }
  state_ = State::kEstablished;
  is_optional_ = is_client && (hello.is_optional() || server_.options_.counts_all_connections);
  if (is_optional_) ++server_.optional_session_count_;
  handshake_timer_.cancel();
  if (hello.sender_server() != 0) {
    sender_ = Endpoint{ServerId{hello.sender_server()}, hello.sender_shard()};
    is_return_path_ =
        hello.accepts_peer_batches() && sender_->server < server_.identity_.endpoint.server;
  }
  if (!sender_ && hello.has_client()) client_ = truncate_description(hello.client());
  accepts_notifications_ = !sender_ && hello.accepts_notifications();
  is_unregistered_writer_ = !sender_ && !hello.registers_writers() && !hello.has_client();
}

// No server would know of the writes that such a client buffers, so a rename could omit them.
bool Session::limit_unregistered_writer(proto::Request& request) {
  // With a grant, it would open the file for writing without a request.
  for (proto::LeaseRequest& lease : *request.mutable_leases()) lease.clear_accepts_grants();
  runtime::Principal reader = peer_;
  reader.is_read_only = true;
  if (is_authorized(reader, request) &&
      (request.query().get_attributes().access_mask() & kAccessWrite) == 0) {
    return true;
  }
  constexpr std::string_view kCause =
      "a client from before release 0.2.0 can only read; upgrade it";
  if (std::exchange(server_.last_logged_refusal_, kCause) != kCause)
    spdlog::warn("refused a change: {}", kCause);
  return false;
}

// A call id is executed at most once. Otherwise an error such as kNotLeader, from one copy of a
// duplicated request, would tell the sender "not applied" although another copy was.
void Session::admit_request(proto::Request& request, std::size_t frame_bytes) {
  const std::uint64_t call_id = request.call_id();
  if (call_id <= highest_call_id_) {
    if (!active_call_ids_.contains(call_id)) send_error(call_id, Error::kInterrupted);
    return;
  }
  highest_call_id_ = call_id;
  if (!is_authorized(peer_, request)) return send_error(call_id, Error::kNotPermitted);
  if (!server_.handler_.is_trust_current(frame_time_) &&
      !is_permitted_without_trust_lease(peer_, request)) {
    return send_error(call_id, Error::kNotLeader);
  }
  if (is_unregistered_writer_ && !limit_unregistered_writer(request))
    return send_error(call_id, Error::kNotPermitted);
  // The sender may be forwarding for a client, which retries at another server after this error.
  if (is_peer_removed() && !is_permitted_after_removal(request)) {
    return send_error(call_id, Error::kNotLeader);
  }
  LoadMonitor& load = server_.load_monitor_;
  if (!sender_) load.record_client_request(request, frame_time_);
  // A forwarded request has the expiry on another server's clock.
  const bool is_expired = !sender_ && request.expiry_milliseconds() != 0 &&
                          encode_clock(frame_time_) > request.expiry_milliseconds();
  if (is_expired || load.should_refuse(request, server_.get_active_request_count(), frame_time_)) {
    return send_error(call_id, Error::kOverloaded);
  }
  if (!sender_) request.clear_forwarding_server();
  if (request.forwarding_server() == 0) request.set_connection_id(accepts_notifications_ ? id_ : 0);
  if (!sender_ && request.has_mutation())
    request.set_host_key(client_ ? protocol::compute_host_key(client_->host()) : 0);
  apply_key_restrictions(peer_, request);
  const std::size_t charged_bytes =
      std::max(frame_bytes, is_bulk_request(request) ? kBulkQueryBytes : 0);
  if (!has_capacity_for(request, charged_bytes)) return send_error(call_id, Error::kOverloaded);
  server_.requests_.spawn(
      run_request(shared_from_this(), std::move(request), charged_bytes, frame_bytes));
}

Task<void> Session::run_request(std::shared_ptr<Session> session, proto::Request request,
                                std::size_t charged_bytes, std::size_t frame_bytes) {
  RpcServer& server = session->server_;
  // The chunks that wait for the disk have a budget of their own.
  const std::size_t shard_bytes = is_chunk_store(request) ? 0 : charged_bytes;
  if (session->active_call_ids_.empty()) ++server.busy_session_count_;
  session->active_call_ids_.insert(request.call_id());
  session->active_request_bytes_ += charged_bytes;
  server.active_request_bytes_ += shard_bytes;
  const std::size_t wait_count = is_lock_wait(request) ? 1 : 0;
  session->lock_wait_count_ += wait_count;
  const std::size_t heartbeat_count = is_heartbeat(request) ? 1 : 0;
  session->heartbeat_count_ += heartbeat_count;
  const runtime::MonotonicTime start_time = session->frame_time_;
  const std::size_t bulk_bytes = is_bulk_request(request) ? charged_bytes : 0;
  if (session->active_bulk_bytes_ == 0) session->bulk_progress_time_ = start_time;
  // The success of a query that bypassed blocked ones does not show that those make progress.
  const bool shows_progress =
      session->active_bulk_bytes_ < server.options_.max_active_request_bytes;
  const std::uint64_t bulk_object = bulk_bytes > 0 ? get_bulk_object(request) : 0;
  if (bulk_bytes > 0) ++session->bulk_query_counts_[bulk_object];
  session->active_bulk_bytes_ += bulk_bytes;
  const RequestSummary summary = server.recorder_.summarize_request(request, frame_bytes);
  const std::optional<std::uint32_t> logged_group =
      is_latency_sensitive(request) ? std::optional(request.group()) : std::nullopt;
  proto::Response response = co_await server.handler_.handle_request(request);
  const runtime::MonotonicTime now = server.loop_.get_monotonic_time();
  if (logged_group) {
    if (response.wait_report().empty()) report_wait(response, "its handler", now - start_time);
    server.slow_calls_.record_call(summary.operation, *logged_group, now - start_time,
                                   [&] { return response.wait_report(); });
  }
  if (request.has_mutation() && response.error() == 0) {
    server.load_monitor_.record_mutation(start_time, now);
  }
  if (response.error() == to_underlying(Error::kUnavailable)) {
    session->outage_end_time_ = std::max(session->outage_end_time_, now + 2 * (now - start_time));
  }
  if (bulk_bytes > 0) {
    if (shows_progress && response.error() == 0) session->bulk_progress_time_ = now;
    auto& query_counts = session->bulk_query_counts_;
    if (--query_counts[bulk_object] == 0) query_counts.erase(bulk_object);
  }
  session->active_bulk_bytes_ -= bulk_bytes;
  session->lock_wait_count_ -= wait_count;
  session->heartbeat_count_ -= heartbeat_count;
  server.active_request_bytes_ -= shard_bytes;
  session->active_request_bytes_ -= charged_bytes;
  session->active_call_ids_.erase(request.call_id());
  if (session->active_call_ids_.empty()) --server.busy_session_count_;

  if (session->connection_) {
    session->send_result(request.call_id(), response, now);
    session->update_backpressure();
  }
  if (!session->sender_)
    server.recorder_.record_response(session->client_, summary, response, now - start_time);
}

void Session::send_result(std::uint64_t call_id, proto::Response& response,
                          runtime::MonotonicTime now) {
  if (connection_->get_queued_bytes() > server_.options_.max_queued_bytes_while_paused) {
    return send_error(call_id, Error::kInterrupted);
  }
  response.set_call_id(call_id);
  response.set_map_version(server_.handler_.get_map_version());
  response.set_clock_milliseconds(encode_clock(now));
  response.set_has_many_connections(!sender_ && server_.has_many_connections());
  if (!sender_ && now >= next_silence_report_time_) {
    next_silence_report_time_ = now + kSilenceReportInterval;
    for (const ServerId silent_server : server_.handler_.list_silent_servers()) {
      response.add_silent_servers(to_underlying(silent_server));
    }
  }
  if (!send_response(*connection_, response)) {
    spdlog::error("a response of {} bytes does not fit in a frame", response.ByteSizeLong());
    send_error(call_id, Error::kInvalidArgument);
  }
}

void Session::send_error(std::uint64_t call_id, Error error) {
  if (!sender_) server_.recorder_.record_error(to_underlying(error));
  proto::Envelope envelope;
  envelope.mutable_response()->set_call_id(call_id);
  envelope.mutable_response()->set_error(to_underlying(error));
  envelope.mutable_response()->set_clock_milliseconds(
      encode_clock(server_.loop_.get_monotonic_time()));
  send_envelope(*connection_, envelope);
}

void Session::send_pong(std::uint64_t call_id) {
  bytes_since_pong_ = 0;
  proto::Envelope envelope;
  envelope.mutable_pong()->set_call_id(call_id);
  send_envelope(*connection_, envelope);
}

bool Session::has_capacity_for(const proto::Request& request, std::size_t charged_bytes) const {
  const std::size_t active_count = server_.get_active_request_count();
  const std::size_t shard_limit = server_.options_.max_active_requests_per_shard;
  if (is_part_of_transaction(request)) return active_count / 2 < shard_limit;
  if (is_lock_wait(request) && (2 * lock_wait_count_ >= server_.options_.max_active_requests ||
                                2 * active_count >= shard_limit)) {
    return false;
  }
  if (is_bulk_request(request) && !has_bulk_capacity_for(get_bulk_object(request))) return false;
  // A chunk that is refused has already crossed the link, and the shard bounds their bytes.
  if (is_chunk_store(request)) return active_count < shard_limit;
  const bool has_memory =
      charged_bytes <= kSmallRequestBytes ||
      server_.active_request_bytes_ < server_.options_.max_active_request_bytes_per_shard;
  const bool must_shed = sender_ && is_queue_full();
  return active_count < shard_limit && has_memory && !must_shed &&
         (is_heartbeat(request) || !has_too_many_requests());
}

// Queries that are blocked on one object must not exclude those of other objects.
bool Session::has_bulk_capacity_for(std::uint64_t object) const {
  const std::size_t max_bytes = server_.options_.max_active_request_bytes;
  if (active_bulk_bytes_ < max_bytes) return true;
  const auto entry = bulk_query_counts_.find(object);
  return active_bulk_bytes_ / 2 < max_bytes &&
         (entry == bulk_query_counts_.end() || entry->second < kMaxExcessQueriesPerObject);
}

bool Session::exceeds_fair_share() const {
  const auto exceeds_share = [&](std::size_t usage, std::size_t shard_usage, std::size_t limit) {
    return shard_usage > limit / 2 && usage * server_.busy_session_count_ >= limit / 2;
  };
  // A pause ends only when a request does, which a lock wait may never do.
  const std::size_t request_count = active_call_ids_.size() - lock_wait_count_;
  return request_count > 0 && (exceeds_share(request_count, server_.get_active_request_count(),
                                             server_.options_.max_active_requests_per_shard) ||
                               exceeds_share(active_request_bytes_, server_.active_request_bytes_,
                                             server_.options_.max_active_request_bytes_per_shard));
}

// Requests that wait for an unavailable partition use no processor, and must not delay those for
// other partitions. So only the limits of the shard bound their number.
bool Session::is_outage_suspected() const {
  return server_.loop_.get_monotonic_time() < outage_end_time_ ||
         !server_.handler_.list_silent_servers().empty();
}

bool Session::has_too_many_requests() const {
  if (active_call_ids_.size() - heartbeat_count_ >= server_.options_.max_active_requests &&
      !is_outage_suspected()) {
    return true;
  }
  const std::size_t max_bytes = server_.options_.max_active_request_bytes;
  if (active_request_bytes_ < max_bytes) return false;
  // Listings that wait for an unavailable partition must not delay the connection's other requests.
  return active_request_bytes_ - active_bulk_bytes_ >= max_bytes ||
         server_.loop_.get_monotonic_time() < bulk_progress_time_ + kBulkProgressTimeout;
}

bool Session::is_queue_full() const {
  const std::size_t queued_bytes = connection_->get_queued_bytes();
  return queued_bytes > server_.options_.max_queued_bytes ||
         (!sender_ && server_.has_buffer_pressure() && queued_bytes > kMaxQueuedBytesUnderPressure);
}

void Session::update_backpressure() {
  measure_buffers();
  server_.schedule_buffer_check();
  // A server's connection also carries its liveness messages, so it pauses only if it does not even
  // read the refusals.
  const bool must_pause =
      sender_ ? connection_->get_queued_bytes() >
                    server_.options_.max_queued_bytes_while_paused + 2 * kMaxFrameBytes
              : is_waiting_for_turn_ || is_queue_full() || has_too_many_requests() ||
                    exceeds_fair_share();
  if (must_pause == pause_timer_.is_pending()) return;
  connection_->set_receive_paused(must_pause);
  if (!must_pause) return pause_timer_.cancel();

  // The timer also polls the queue, whose draining causes no callback.
  pause_timer_.start_after(server_.options_.paused_pong_interval, [this] {
    if (!is_queue_full()) send_pong();
    connection_->set_receive_paused(false);
    update_backpressure();
  });
}

}  // namespace tetherfs::rpc
