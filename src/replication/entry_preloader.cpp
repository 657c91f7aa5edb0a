#include "replication/entry_preloader.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"

namespace tetherfs::replication {
namespace {

constexpr LogIndex kLookaheadEntryCount = 64;
// A cache that is too small may evict the rows as fast as they are loaded.
constexpr int kMaxWaitsPerEntry = 3;

}  // namespace

bool EntryPreloader::prepare_entry(StateMachine& state_machine, LogIndex index) {
  if (is_waiting()) return false;
  if (wait_count_ == kMaxWaitsPerEntry || preload_entry(state_machine, index)) {
    wait_count_ = 0;
    return true;
  }
  hit_probe<"replication.entry_waited_for_rows">();
  ++wait_count_;
  const LogIndex last_index =
      std::min(replica_.node.get_commit_index(), index + kLookaheadEntryCount);
  while (++index <= last_index) std::ignore = preload_entry(state_machine, index);
  wait_.spawn(wait_for_rows());
  return false;
}

bool EntryPreloader::preload_entry(StateMachine& state_machine, LogIndex index) const {
  const proto::RaftEntry& entry = replica_.node.get_log().get_entry(index);
  return !entry.has_command() || state_machine.preload_rows(index, entry.command());
}

Task<void> EntryPreloader::wait_for_rows() const {
  co_await replica_.store.wait_for_prefetches();
  replica_.shard.schedule_output(replica_.group);
}

}  // namespace tetherfs::replication
