#include "metadata/leader/participant.h"

#include <utility>

#include "base/probe.h"
#include "metadata/apply.h"
#include "metadata/leases/pending_change.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

Task<Result<proto::PrepareReply>> Participant::handle_prepare(
    const proto::PrepareRequest& request) {
  proto::PartitionCommand command;
  *command.mutable_prepare() = request;
  const LockUse use{.attempt = decode(request.attempt()),
                    .holds_locks = !request.is_only_lock(),
                    .takes_lock = true};
  WaitQueue::Waiter waiter(term_.wait_queue, decode(request.priority()),
                           term_.shard.make_deadline());
  PendingChange change(term_.leases);
  while (true) {
    // A new directory has no lock until its id is allocated.
    if (!request.step().has_create_directory()) {
      const auto status = co_await waiter.wait_until_free(get_lock(request.step()), use);
      if (!status) co_return status.error();
    }
    // Once the intent exists, its attempt may commit without another message to this partition.
    change.begin_recall([&] { return list_changed_items(term_.state, request.step()); });
    if (!change.is_ready()) {
      hit_probe<"lease.prepare_waited">();
      const auto status = co_await change.wait_until_ready();
      if (!status) co_return status.error();
      continue;
    }
    auto applied = co_await term_.propose(command);
    if (!applied) co_return applied.error();
    auto& outcome = std::any_cast<PrepareOutcome&>(*applied);
    if (outcome.reply) co_return std::move(*outcome.reply);
    hit_probe<"transaction.conflict_at_prepare">();
  }
}

Task<Result<void>> Participant::handle_resolve(const proto::ResolveRequest& request) {
  proto::PartitionCommand command;
  *command.mutable_resolve() = request;
  const auto applied = co_await term_.propose(command);
  if (!applied) co_return applied.error();
  co_return {};
}

void Participant::watch_intents() {
  if (term_.state.intents.get_intent_count() == 0 || std::exchange(is_watching_, true)) return;
  term_.spawn(inquire_about_old_intents());
}

Task<void> Participant::inquire_about_old_intents() {
  while (term_.state.intents.get_intent_count() > 0) {
    const LogIndex old_index = term_.get_applied_index();
    co_await runtime::sleep_for(term_.shard.loop, term_.shard.options.intent_timeout);
    for (const AttemptId attempt : term_.state.intents.list_attempts(old_index)) {
      if (inquiries_in_progress_.insert(attempt).second) term_.spawn(inquire(attempt));
    }
  }
  is_watching_ = false;
}

Task<void> Participant::inquire(AttemptId attempt) {
  ++term_.shard.counters.intent_inquiries;
  proto::Request request = make_request(attempt.home);
  encode(attempt, *request.mutable_inquire()->mutable_attempt());
  request.mutable_inquire()->set_participant(to_underlying(term_.state.partition));
  const auto response =
      co_await term_.shard.caller.call(std::move(request), term_.shard.make_deadline());
  if (response && response->inquire().has_decision()) {
    proto::ResolveRequest resolution;
    encode(attempt, *resolution.mutable_attempt());
    *resolution.mutable_decision() = response->inquire().decision();
    // An intent that remains is asked about again.
    std::ignore = co_await handle_resolve(resolution);
  }
  inquiries_in_progress_.erase(attempt);
}

}  // namespace tetherfs::metadata
