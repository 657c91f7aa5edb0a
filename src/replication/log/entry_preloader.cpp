#include "replication/log/entry_preloader.h"

#include <algorithm>
#include <tuple>

#include <absl/container/inlined_vector.h>

#include "base/probe.h"
#include "storage/effects.h"

namespace tetherfs::replication {
namespace {

constexpr LogIndex kLookaheadEntryCount = 512;
// A cache that is too small may evict the rows as fast as they are loaded.
constexpr int kMaxWaitsPerEntry = 3;
// Waiting is then useless for the next entries too, so this many are applied without it.
constexpr LogIndex kUnpreparedEntryCount = 16;

}  // namespace

bool EntryPreloader::prepare_entry(StateMachine& state_machine, LogIndex index) {
  if (is_waiting()) return false;
  if (index > announced_index_) announce_entries(state_machine, index);
  const bool is_ready = index < next_prepared_index_ || preload_entry(state_machine, index);
  if (is_ready || wait_count_ == kMaxWaitsPerEntry) {
    if (!is_ready) next_prepared_index_ = index + kUnpreparedEntryCount;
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

bool EntryPreloader::prepare_effects(StateMachine& state_machine, LogIndex index,
                                     std::string_view effects) {
  if (is_waiting()) return false;
  if (!storage::prefetch_effects(effects, replica_.store))
    return prepare_entry(state_machine, index);
  wait_count_ = 0;
  return true;
}

void EntryPreloader::announce_entries(StateMachine& state_machine, LogIndex first_index) {
  absl::InlinedVector<std::string_view, kMaxAnnouncedCommands> commands;
  const LogIndex last_index =
      std::min(replica_.node.get_commit_index(), first_index + kMaxAnnouncedCommands - 1);
  for (LogIndex index = first_index; index <= last_index; ++index) {
    const proto::RaftEntry& entry = replica_.node.get_log().get_entry(index);
    if (!entry.has_command()) break;
    __builtin_prefetch(entry.command().data());
    commands.push_back(entry.command());
    announced_index_ = index;
  }
  state_machine.announce_commands(first_index, commands);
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
