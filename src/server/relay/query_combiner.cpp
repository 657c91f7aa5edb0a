#include "server/relay/query_combiner.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace tetherfs::server {
namespace {

// Bounds the queries for an item that keeps changing, whatever the number of clients.
constexpr runtime::Duration kUncoveredQueryInterval = std::chrono::milliseconds(20);

void answer_callers(const std::vector<runtime::Promise<SharedReply>>& callers,
                    const SharedReply& reply) {
  for (const auto& caller : callers) caller.set_value(reply);
}

}  // namespace

Task<SharedReply> QueryCombiner::answer_query(const proto::Request& request) {
  std::string key = make_query_key(request);
  if (SharedReply reply = find_current_reply(key)) {
    hit_probe<"lease.relay_hit">();
    ++context_.counters.hits;
    co_return reply;
  }
  const auto [position, is_first] = batches_.try_emplace(std::move(key));
  Batch& batch = position->second;
  if (batch.callers.empty()) batch.request = request;
  batch.request.set_observed_time(std::max(batch.request.observed_time(), request.observed_time()));
  batch.start_time = std::min<runtime::MonotonicTime>(
      batch.start_time,
      context_.get_time() - std::chrono::milliseconds(request.age_milliseconds()));
  const runtime::Promise<SharedReply> reply = batch.callers.emplace_back(context_.shard.loop);
  if (is_first) tasks_.spawn(answer_batches(position));
  co_return co_await reply.get_future();
}

SharedReply QueryCombiner::find_current_reply(const std::string& key) {
  SharedReply reply = context_.cache.find_reply(key);
  if (!reply || (session_.get_terms().remaining_time == runtime::Duration::zero() &&
                 !is_planted(PlantedBug::kRelayHitAfterLapse))) {
    return nullptr;
  }
  for (const proto::Grant& grant : reply->response.lease().grants()) {
    if (!session_.get_items().holds_grant(protocol::decode(grant.item()), reply->install_number)) {
      return nullptr;
    }
  }
  return reply;
}

Task<void> QueryCombiner::answer_batches(Batches::iterator position) {
  auto& [key, batch] = *position;
  while (!batch.callers.empty()) {
    if (const SharedReply reply = find_current_reply(key)) {
      context_.counters.hits += batch.callers.size();
      answer_callers(batch.callers, reply);
      break;
    }
    if (co_await send_query(key, batch)) {
      co_await runtime::sleep_for(context_.shard.loop, kUncoveredQueryInterval);
    }
  }
  batches_.erase(position);
}

Task<bool> QueryCombiner::send_query(const std::string& key, Batch& next_batch) {
  RelayWindow::Slot slot(session_.get_window());
  const bool is_admitted = co_await slot.wait_for_admission(
      RelayWindow::Queue::kQueries, next_batch.start_time, context_.get_time() + kMaxQueueTime);
  Batch batch = std::exchange(next_batch, {});
  if (!is_admitted) {
    answer_callers(batch.callers, session_.refuse_queued_request(/*may_repeat=*/true));
    co_return false;
  }
  if (batch.callers.size() > 1) hit_probe<"lease.relay_combined_queries">();
  context_.counters.combined_queries += batch.callers.size() - 1;
  const runtime::MonotonicTime send_time = context_.get_time();
  batch.request.clear_deadline_milliseconds();  // It is that of one caller.
  batch.request.set_age_milliseconds(
      static_cast<std::uint32_t>((send_time - batch.start_time) / std::chrono::milliseconds(1)));
  proto::LeaseRequest lease;
  lease.set_accepts_grants(true);
  const SharedReply reply = co_await session_.call_leader(batch.request, lease);
  answer_callers(batch.callers, reply);
  if (is_planted(PlantedBug::kRelayJoinsSentQuery)) {
    answer_callers(std::exchange(next_batch, {}).callers, reply);
  }
  if (!reply->has_all_grants || reply->response.lease().grants().empty() ||
      !is_reply_covered(batch.request.query(), reply->response)) {
    co_return batch.callers.size() > 1;
  }
  const auto cached_reply = std::make_shared<LeaderReply>(*reply);
  cached_reply->response.clear_wait_report();
  cached_reply->response.clear_prefers_relay();
  context_.cache.store_reply(key, cached_reply);
  co_return false;
}

}  // namespace tetherfs::server
