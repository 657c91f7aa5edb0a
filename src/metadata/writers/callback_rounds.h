#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "metadata/writers/session_activity.h"
#include "protocol/writer.pb.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// One leader's callbacks, and the polls that acknowledge them. A *round* calls back every session
// that a file has registered, and serves all the barriers that began before it.
class CallbackRounds {
 public:
  // A truncation blocks the write-back of its own mount's pages, so its rounds run separately.
  struct Key {
    ObjectId file{};
    bool includes_pages = false;
    // Set for a round that calls back the holders of fences, other than this truncating session.
    std::optional<std::uint64_t> truncating_session{};
    bool is_for_readers = false;  // Such a round ends without its silent sessions.
    // Only for readers. The round omits the sessions that have stalled those with a lower count.
    int stalled_round_count = 0;
    auto operator<=>(const Key&) const = default;
  };
  // The latest round of a Key.
  struct Round {
    explicit Round(runtime::EventLoop& loop) : changed(loop) {}

    [[nodiscard]] bool is_running() const { return !remaining_sessions.empty(); }

    std::uint64_t number = 0;
    std::uint64_t finished_number = 0;  // Of the last round that has finished.
    absl::btree_set<std::uint64_t> remaining_sessions;
    Tick start_tick = 0;
    Tick use_tick = 0;
    Tick timeout_check_tick = -1;
    runtime::Notifier changed;  // At the end of the round, and at each tick.
  };

  // Pushes a callback to a session. If it is lost, the session's next poll fetches it.
  using Sender = std::function<void(std::uint64_t session, proto::WriterCallback callback)>;

  CallbackRounds(runtime::EventLoop& loop, Term term, Sender send_callback)
      : loop_(loop), term_(term), send_callback_(std::move(send_callback)) {}

  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  // The result is valid until the next call of expire_rounds.
  [[nodiscard]] Round& use_round(Key key, Tick tick);
  // The round of `key` must not be running.
  void start_round(Key key, std::span<const std::uint64_t> sessions, Tick tick);
  // Counts the callback of `session` in `round` as finished. Only for Key::is_for_readers.
  void skip_session(const Round& round, std::uint64_t session) {
    finish_callback({session, round.number});
  }
  // Call when the registration or the fence of `session` has ended.
  void remove_session(ObjectId file, std::uint64_t session, bool is_fence);
  // Forgets the rounds that were last used before `min_use_tick`, and wakes the waiters of all.
  void expire_rounds(Tick min_use_tick);

  [[nodiscard]] bool has_callback(std::uint64_t session) const {
    const auto callback = callbacks_.lower_bound({session, 0});
    return callback != callbacks_.end() && callback->first.first == session;
  }
  // Applies the acknowledgements of `request`, and waits until it can be answered.
  Task<proto::PollWriterCallbacksReply> handle_poll(
      const proto::PollWriterCallbacksRequest& request);
  // Wakes every waiter and poll.
  void stop();

 private:
  using CallbackId = std::pair<std::uint64_t, std::uint64_t>;  // The session and the number.

  void finish_callback(CallbackId id);
  // Returns whether `session` had a waiting poll.
  bool wake_poll(std::uint64_t session);
  [[nodiscard]] proto::WriterCallback make_callback(Key key, std::uint64_t number) const;
  [[nodiscard]] proto::PollWriterCallbacksReply list_new_callbacks(
      const proto::PollWriterCallbacksRequest& request) const;

  runtime::EventLoop& loop_;
  Term term_;
  Sender send_callback_;
  std::uint64_t last_number_ = 0;
  std::map<Key, Round> rounds_;
  absl::btree_map<CallbackId, Key> callbacks_;  // Those that are not finished.
  absl::btree_map<std::uint64_t, const runtime::Promise<bool>*> polls_;  // By session.
};

}  // namespace tetherfs::metadata
