#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "black_box/library/checker.h"
#include "verify/history_recorder.h"
#include "verify/recording_client.h"

namespace tetherfs::black_box::library {

// One recorded history, in a directory that no other history uses. Rounds are independent, so the
// memory and the search of a check do not grow with the length of the test.
class Round {
 public:
  static Task<std::unique_ptr<Round>> start(Checker& checker);
  Round(Checker& checker, Directory directory);

  // Its calls must stay within the round's directory.
  [[nodiscard]] Client& get_client(std::size_t index) { return clients_[index]; }
  [[nodiscard]] const Directory& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_operation_count() const { return recorder_.get_operation_count(); }
  [[nodiscard]] std::size_t get_unknown_outcome_count() const { return unknown_outcome_count_; }

  // Creates `count` directories in consecutive partitions. Returns fewer if a call fails.
  Task<std::vector<ObjectId>> create_directories(std::size_t count);

  // Reads the whole tree and every handle into the history, removes the tree, and reports a
  // violation unless the history is shown to be linearizable. No call may be in progress.
  Task<void> finish();

 private:
  void observe_event(const verify::Operation& operation);
  // Returns whether the client of `operation`, which has just returned, reports a guard for it.
  [[nodiscard]] bool is_guarded(const verify::Operation& operation) const;
  Task<void> read_and_remove_entries(ObjectId directory);
  Task<void> open_all_handles();
  Task<void> check_history();

  Checker& checker_;
  const Directory directory_;
  std::vector<WallTime> event_times_;
  std::size_t unknown_outcome_count_ = 0;
  std::set<verify::EventIndex> guarded_invocations_;
  std::set<ObjectId> created_ids_;
  std::set<ObjectId> read_ids_;
  verify::HistoryRecorder recorder_;
  std::deque<verify::RecordingClient> clients_;
};

}  // namespace tetherfs::black_box::library
