#include "rpc/shard_relay.h"

#include <cstring>
#include <utility>

#include "base/units.h"
#include "rpc/wait_profile.h"
#include "rpc/wire_clock.h"
#include "runtime/timer.h"
#include "tetherfs/result.h"

namespace tetherfs::rpc {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
// A batch shares one wake-up. It leaves at this size, or when its sender's loop is idle.
constexpr std::size_t kMaxBatchMessageCount = 16;
constexpr std::size_t kInitialBatchBytes = 2 * kKibibyte;

struct MessageHeader {
  std::uint64_t call_id = 0;
  std::size_t size = 0;
};

template <typename Message>
void append_message(std::string& bytes, std::uint64_t call_id, const Message& message) {
  const MessageHeader header{call_id, message.ByteSizeLong()};
  const std::size_t offset = bytes.size();
  if (offset == 0) bytes.reserve(kInitialBatchBytes);
  bytes.resize(offset + sizeof header + header.size);
  std::memcpy(&bytes[offset], &header, sizeof header);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(&bytes[offset + sizeof header]));
}

// Calls `visitor` with the call id and the bytes of each message.
template <typename Visitor>
void visit_messages(std::string_view bytes, const Visitor& visitor) {
  while (!bytes.empty()) {
    MessageHeader header;
    std::memcpy(&header, bytes.data(), sizeof header);
    visitor(header.call_id, bytes.substr(sizeof header, header.size));
    bytes.remove_prefix(sizeof header + header.size);
  }
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

proto::Response make_failure(Error error) {
  proto::Response response;
  response.set_error(to_underlying(error));
  return response;
}

}  // namespace

ShardRelay::Link::Link(ShardRelay& owner, ShardIndex shard)
    : source(owner),
      target(owner.find_relay_(shard)),
      monitor(owner.loop_, owner.silence_timeout_ / kChecksPerSilenceTimeout,
              [this] { check_target(); }) {}

void ShardRelay::Link::check_target() {
  if (monitor.get_silence() == runtime::Duration()) return;
  target.loop_.post([this] { source.loop_.post([this] { record_input(); }); });
  if (monitor.get_silence() < source.silence_timeout_) return;
  is_unresponsive = true;
  monitor.stop();
  for (const auto& [call_id, call] : std::exchange(calls, {})) {
    call.set_value(make_failure(Error::kInterrupted));
  }
}

void ShardRelay::Link::record_input() {
  is_unresponsive = false;
  monitor.record_input();
  if (calls.empty()) monitor.stop();
}

runtime::Future<proto::Response> ShardRelay::Link::start_call(std::uint64_t call_id) {
  monitor.start(source.loop_.get_monotonic_time());
  return calls.try_emplace(calls.end(), call_id, source.loop_)->second.get_future();
}

void ShardRelay::Link::finish_call(std::uint64_t call_id, proto::Response response) {
  if (const auto call = calls.extract(call_id)) call.mapped().set_value(std::move(response));
}

Task<proto::Response> ShardRelay::relay_request(ShardIndex shard, const proto::Request& request) {
  Link& link = links_.try_emplace(shard, *this, shard).first->second;
  if (link.is_unresponsive) co_return make_failure(Error::kUnavailable);
  co_return co_await send_request(link, request);
}

Task<Result<proto::Response>> ShardRelay::call_shard(ShardIndex shard, proto::Request& request,
                                                     runtime::MonotonicTime deadline) {
  // The target may not exist before the loops have started.
  if (!links_.contains(shard)) co_await runtime::sleep_for(loop_, {});
  Link& link = links_.try_emplace(shard, *this, shard).first->second;
  if (link.is_unresponsive || loop_.get_monotonic_time() >= deadline) co_return Error::kUnavailable;
  request.set_deadline_milliseconds(deadline == runtime::kNoDeadline ? 0 : encode_clock(deadline));
  if (request.forwarding_server() == 0) request.clear_connection_id();
  ++own_call_count_;
  runtime::Future<proto::Response> result = send_request(link, request);
  runtime::Timer deadline_timer(loop_);
  if (deadline != runtime::kNoDeadline) {
    deadline_timer.start_at(deadline, [&link, call_id = last_call_id_] {
      link.finish_call(call_id, make_failure(Error::kInterrupted));
    });
  }
  proto::Response response = co_await result;
  if (response.error() == to_underlying(Error::kInterrupted)) co_return Error::kInterrupted;
  response.set_map_version(handler_.get_map_version());
  co_return response;
}

runtime::Future<proto::Response> ShardRelay::send_request(Link& link,
                                                          const proto::Request& request) {
  append_message(link.requests.bytes, ++last_call_id_, request);
  if (++link.requests.message_count == kMaxBatchMessageCount) {
    link.send_requests();
  } else if (link.requests.message_count == 1) {
    loop_.defer_until_idle([&link] { link.send_requests(); });
  }
  return link.start_call(last_call_id_);
}

void ShardRelay::Link::send_requests() {
  if (requests.message_count == 0) return;
  target.loop_.post([this, bytes = std::exchange(requests, {}).bytes,
                     send_time = source.loop_.get_monotonic_time()] {
    const runtime::Duration delay = target.loop_.get_monotonic_time() - send_time;
    visit_messages(bytes, [&](std::uint64_t call_id, std::string_view request_bytes) {
      target.requests_.spawn(target.serve_request(*this, call_id, request_bytes, delay));
    });
  });
}

// `request_bytes` is valid until the first suspension.
Task<void> ShardRelay::serve_request(Link& link, std::uint64_t call_id,
                                     std::string_view request_bytes, runtime::Duration delay) {
  if (proto::Request request; parse_message(request_bytes, request)) {
    proto::Response response = co_await handler_.handle_request(request);
    report_wait(response, "the event loop of its group", delay);
    append_message(link.responses.bytes, call_id, response);
  } else {
    append_message(link.responses.bytes, call_id, make_failure(Error::kInvalidArgument));
  }
  if (++link.responses.message_count == kMaxBatchMessageCount) {
    link.send_responses();
  } else if (link.responses.message_count == 1) {
    loop_.defer_until_idle([&link] { link.send_responses(); });
  }
}

void ShardRelay::Link::send_responses() {
  if (responses.message_count == 0) return;
  source.loop_.post([this, bytes = std::exchange(responses, {}).bytes] {
    visit_messages(bytes, [this](std::uint64_t call_id, std::string_view response_bytes) {
      proto::Response response;
      if (!parse_message(response_bytes, response)) response = make_failure(Error::kInterrupted);
      finish_call(call_id, std::move(response));
    });
    record_input();
  });
}

Task<proto::Response> ShardRelay::relay_bulk_request(ShardIndex shard, proto::Request request) {
  Link& link = links_.try_emplace(shard, *this, shard).first->second;
  if (link.is_unresponsive) co_return make_failure(Error::kUnavailable);
  link.target.loop_.post([&link, call_id = ++last_call_id_,
                          request = std::move(request)]() mutable {
    link.target.requests_.spawn(link.target.serve_bulk_request(link, call_id, std::move(request)));
  });
  co_return co_await link.start_call(last_call_id_);
}

// Returns `request` too, so that the loop which has allocated it also frees it.
Task<void> ShardRelay::serve_bulk_request(Link& link, std::uint64_t call_id,
                                          proto::Request request) {
  proto::Response response = co_await handler_.handle_request(request);
  link.source.loop_.post(
      [&link, call_id, request = std::move(request), response = std::move(response)]() mutable {
        link.finish_call(call_id, std::move(response));
        link.record_input();
      });
}

}  // namespace tetherfs::rpc
