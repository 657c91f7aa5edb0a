#include "control/snapshots/snapshot_cut.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <fmt/format.h>

#include "rpc/routing/backoff.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::control {

namespace {

// The other partitions have ended their holds by then.
constexpr runtime::Duration kHoldTimeout = std::chrono::milliseconds(200);
constexpr runtime::Duration kRequestTimeout = std::chrono::seconds(2);
// Covers the recovery of a transaction whose home partition has lost its leader.
constexpr runtime::Duration kCompletionTimeout = std::chrono::seconds(15);
constexpr runtime::Duration kMinPollDelay = std::chrono::milliseconds(10);
constexpr runtime::Duration kMaxPollDelay = std::chrono::milliseconds(200);

// Returns an empty string if all `replies` have succeeded.
std::string describe_failure(const PartitionEpochs::Replies& replies, std::string_view step) {
  for (std::size_t partition = 0; partition < replies.size(); ++partition) {
    const Result<proto::EpochReply>& reply = replies[partition];
    if (reply) continue;
    return fmt::format("the {} of partition {} failed: {}", step, partition,
                       reply.error() == Error::kConflict
                           ? "its hold has timed out, or its leader has changed"
                           : get_message(reply.error()));
  }
  return {};
}

}  // namespace

Task<PartitionEpochs::Replies> PartitionEpochs::fetch_statuses() {
  return call_partitions(proto::EpochRequest::GET_STATUS, 0, kRequestTimeout);
}

Task<PartitionEpochs::CutOutcome> PartitionEpochs::cut_snapshot(std::uint64_t id) {
  CutOutcome outcome;
  const Replies holds = co_await call_partitions(proto::EpochRequest::HOLD, id, kHoldTimeout);
  outcome.failure = describe_failure(holds, "hold");
  if (!outcome.failure.empty()) co_return outcome;

  const Replies cuts =
      co_await call_partitions(proto::EpochRequest::CUT, id, kRequestTimeout, &holds);
  outcome.failure = describe_failure(cuts, "cut");
  if (!outcome.failure.empty()) co_return outcome;

  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kCompletionTimeout;
  std::vector<Task<std::string>> waits;
  for (std::uint32_t partition = 0; partition < partition_count_; ++partition) {
    outcome.max_hold_microseconds =
        std::max(outcome.max_hold_microseconds, cuts[partition]->hold_microseconds());
    waits.push_back(wait_until_complete(partition, id, deadline));
  }
  for (std::string& failure : co_await runtime::when_all(loop_, std::move(waits))) {
    if (outcome.failure.empty()) outcome.failure = std::move(failure);
  }
  co_return outcome;
}

Task<bool> PartitionEpochs::remove_snapshot(std::uint64_t id) {
  const Replies replies =
      co_await call_partitions(proto::EpochRequest::REMOVE, id, kRequestTimeout);
  co_return std::ranges::all_of(replies,
                                [](const auto& reply) { return static_cast<bool>(reply); });
}

Task<PartitionEpochs::Replies> PartitionEpochs::call_partitions(proto::EpochRequest::Action action,
                                                                std::uint64_t id,
                                                                runtime::Duration timeout,
                                                                const Replies* holds) {
  proto::EpochRequest request;
  request.set_action(action);
  request.set_id(id);
  std::vector<Task<Result<proto::EpochReply>>> calls;
  for (std::uint32_t partition = 0; partition < partition_count_; ++partition) {
    if (holds != nullptr) request.set_hold_term((*holds)[partition]->term());
    calls.push_back(call_partition(partition, request, timeout));
  }
  co_return co_await runtime::when_all(loop_, std::move(calls));
}

Task<Result<proto::EpochReply>> PartitionEpochs::call_partition(std::uint32_t partition,
                                                                proto::EpochRequest request,
                                                                runtime::Duration timeout) {
  proto::Request message;
  message.set_group(partition);
  *message.mutable_epoch() = std::move(request);
  auto response = co_await caller_.call(std::move(message), loop_.get_monotonic_time() + timeout);
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_epoch());
}

Task<std::string> PartitionEpochs::wait_until_complete(std::uint32_t partition, std::uint64_t id,
                                                       runtime::MonotonicTime deadline) {
  rpc::Backoff backoff(kMinPollDelay, kMaxPollDelay);
  while (loop_.get_monotonic_time() < deadline) {
    const auto status = co_await call_partition(partition, proto::EpochRequest(), kRequestTimeout);
    if (status && !has_intact_snapshot(*status, id))
      co_return fmt::format("partition {} has lost its cut", partition);
    if (status && status->last_complete_id() >= id) co_return "";
    co_await runtime::sleep_for(loop_, backoff.draw_delay(loop_));
  }
  co_return fmt::format("partition {} has not resolved its earlier transactions", partition);
}

bool has_intact_snapshot(const proto::EpochReply& status, std::uint64_t id) {
  return std::ranges::any_of(status.epochs(), [&](const proto::EpochRecord& epoch) {
    return epoch.id() == id && !epoch.is_deleted() && !epoch.is_damaged();
  });
}

}  // namespace tetherfs::control
