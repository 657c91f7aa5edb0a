#include "rpc/shard_relay.h"

#include <utility>

#include "tetherfs/result.h"

namespace tetherfs::rpc {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
constexpr std::size_t kMaxResponseBatch = 16;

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

Task<proto::Response> ShardRelay::relay_request(ShardIndex shard, proto::Request request) {
  Link& link = links_.try_emplace(shard, *this, shard).first->second;
  if (link.is_unresponsive) co_return make_failure(Error::kUnavailable);
  const runtime::Promise<proto::Response> response(loop_);
  link.calls.emplace(++last_call_id_, response);
  link.monitor.start(loop_.get_monotonic_time());
  link.target.loop_.post([&link, call_id = last_call_id_, request = std::move(request)]() mutable {
    link.target.requests_.spawn(link.target.serve_request(link, call_id, std::move(request)));
  });
  co_return co_await response.get_future();
}

Task<void> ShardRelay::serve_request(Link& link, std::uint64_t call_id, proto::Request request) {
  proto::Response response = co_await handler_.handle_request(request);
  link.finished_calls.push_back({call_id, std::move(request), std::move(response)});
  if (link.finished_calls.size() == kMaxResponseBatch) {
    link.return_finished_calls();
  } else if (link.finished_calls.size() == 1) {
    loop_.defer_until_idle([&link] { link.return_finished_calls(); });
  }
}

// A batch shares one wake-up of the source.
void ShardRelay::Link::return_finished_calls() {
  if (finished_calls.empty()) return;
  source.loop_.post([this, batch = std::exchange(finished_calls, {})]() mutable {
    for (FinishedCall& finished : batch) {
      if (const auto call = calls.extract(finished.call_id)) {
        call.mapped().set_value(std::move(finished.response));
      }
    }
    record_input();
  });
  finished_calls.reserve(kMaxResponseBatch);
}

}  // namespace tetherfs::rpc
