#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "replication/replica_parts.h"

namespace tetherfs::replication {

// Carries the effects of committed entries from a leader to its followers, on messages that it
// sends anyway. The log keeps the commands, and a follower runs those whose effects do not arrive.
class EffectChannel {
 public:
  explicit EffectChannel(ReplicaParts replica) : replica_(replica) {}

  // For a leader. Empty `effects` make the followers run entry `index` themselves.
  void queue_effects(LogIndex index, std::string_view effects);
  void attach_effects(ServerId receiver, proto::RaftMessage& message);

  // For a follower.
  void receive_effects(proto::RaftMessage& message);
  // Returns the effects of entry `index`, which are empty if it must be run, or nothing if they are
  // likely to arrive soon. `index` never decreases. The result is valid until the next call.
  [[nodiscard]] std::optional<std::string_view> find_effects(LogIndex index);
  void tick() { wait_ticks_ -= needs_tick() ? 1 : 0; }
  [[nodiscard]] bool needs_tick() const { return wait_ticks_ > 0; }

 private:
  // For each of consecutive entries, the size of its effects in 8 bytes, and then those.
  struct Batch {
    LogIndex first_index = 0;
    LogIndex next_index = 0;  // To append, or to read at `offset`.
    std::string bytes;
    std::size_t offset = 0;
    Term term = 0;  // Of the message that carried an inbound batch.
  };

  void announce_rows(const Batch& batch);

  ReplicaParts replica_;
  std::map<ServerId, Batch> outbound_batches_;
  std::deque<Batch> inbound_batches_;
  LogIndex announced_index_ = 0;
  int wait_ticks_ = 0;
};

}  // namespace tetherfs::replication
