#include "metadata/writers/callback_rounds.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kPollTimeout = std::chrono::seconds(3);
constexpr int kMaxCallbacksPerReply = 1024;

}  // namespace

CallbackRounds::Round& CallbackRounds::use_round(Key key, Tick tick) {
  Round& round = rounds_.try_emplace(key, loop_).first->second;
  round.use_tick = tick;
  return round;
}

void CallbackRounds::start_round(Key key, std::span<const std::uint64_t> sessions, Tick tick) {
  Round& round = use_round(key, tick);
  round.number = ++last_number_;
  round.start_tick = tick;
  round.timeout_check_tick = -1;
  for (const std::uint64_t session : sessions) {
    round.remaining_sessions.insert(session);
    callbacks_.emplace(CallbackId(session, round.number), key);
    if (!wake_poll(session)) send_callback_(session, make_callback(key, round.number));
  }
}

void CallbackRounds::finish_callback(CallbackId id) {
  const auto callback = callbacks_.extract(id);
  if (!callback) return;
  Round& round = rounds_.at(callback.mapped());
  round.remaining_sessions.erase(id.first);
  if (round.is_running()) return;
  round.finished_number = round.number;
  round.changed.notify_all();
}

void CallbackRounds::remove_session(ObjectId file, std::uint64_t session, bool is_fence) {
  for (auto round = rounds_.lower_bound({file});
       round != rounds_.end() && round->first.file == file; ++round) {
    if (round->first.truncating_session.has_value() == is_fence)
      finish_callback({session, round->second.number});
  }
}

void CallbackRounds::expire_rounds(Tick min_use_tick) {
  for (auto entry = rounds_.begin(); entry != rounds_.end();) {
    Round& round = entry->second;
    round.changed.notify_all();
    if (round.use_tick >= min_use_tick) {
      ++entry;
      continue;
    }
    for (const std::uint64_t session : round.remaining_sessions) {
      callbacks_.erase({session, round.number});
    }
    entry = rounds_.erase(entry);
  }
}

bool CallbackRounds::wake_poll(std::uint64_t session) {
  const auto poll = polls_.extract(session);
  if (poll) poll.mapped()->set_value(true);
  return !poll.empty();
}

proto::WriterCallback CallbackRounds::make_callback(Key key, std::uint64_t number) const {
  proto::WriterCallback callback;
  callback.set_file(to_underlying(key.file));
  callback.set_term(term_);
  callback.set_number(number);
  callback.set_includes_pages(key.includes_pages);
  callback.set_awaits_changes(key.truncating_session.has_value());
  return callback;
}

proto::PollWriterCallbacksReply CallbackRounds::list_new_callbacks(
    const proto::PollWriterCallbacksRequest& request) const {
  absl::flat_hash_set<std::uint64_t> running_numbers;
  for (const proto::WriterCallback& callback : request.running_callbacks()) {
    if (callback.term() == term_) running_numbers.insert(callback.number());
  }
  proto::PollWriterCallbacksReply reply;
  for (auto entry = callbacks_.lower_bound({request.session(), 0});
       entry != callbacks_.end() && entry->first.first == request.session() &&
       reply.callbacks_size() < kMaxCallbacksPerReply;
       ++entry) {
    const std::uint64_t number = entry->first.second;
    if (!running_numbers.contains(number))
      *reply.add_callbacks() = make_callback(entry->second, number);
  }
  return reply;
}

Task<proto::PollWriterCallbacksReply> CallbackRounds::handle_poll(
    const proto::PollWriterCallbacksRequest& request) {
  const std::uint64_t session = request.session();
  for (const proto::WriterCallback& callback : request.finished_callbacks()) {
    if (callback.term() == term_) finish_callback({session, callback.number()});
  }
  wake_poll(session);
  if (auto reply = list_new_callbacks(request); request.skips_wait() || !reply.callbacks().empty())
    co_return reply;

  const runtime::Promise<bool> wakeup(loop_);
  polls_[session] = &wakeup;
  const absl::Cleanup remove_poll = [&] {
    const auto poll = polls_.find(session);
    if (poll != polls_.end() && poll->second == &wakeup) polls_.erase(poll);
  };
  runtime::Timer timeout(loop_);
  timeout.start_after(kPollTimeout, [&] { wakeup.set_value(false); });
  co_await wakeup.get_future();
  co_return list_new_callbacks(request);
}

void CallbackRounds::stop() {
  for (auto& [key, round] : rounds_) round.changed.notify_all();
  for (const auto& [session, wakeup] : std::exchange(polls_, {})) wakeup->set_value(true);
}

}  // namespace tetherfs::metadata
