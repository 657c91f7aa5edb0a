#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/planted_bug.h"
#include "metadata/operations/pending_commits.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// One request's reads of a partition at one log index, with the effects of `commits` added.
//
// Any other intent may already be committed too, so nothing that it locks can be read. A read that
// meets one returns Error::kConflict, which the operation passes on. The leader then waits for
// get_blocking_lock and runs the operation again.
class View {
 public:
  View(const PartitionState& state, const proto::Credentials& caller,
       std::optional<AttemptId> own_attempt, VisibleCommits commits = {})
      : state_(state), caller_(caller), own_attempt_(own_attempt), commits_(commits) {}

  [[nodiscard]] const PartitionState& get_state() const { return state_; }
  [[nodiscard]] const proto::Credentials& get_caller() const { return caller_; }
  [[nodiscard]] const std::optional<Lock>& get_blocking_lock() const { return blocking_lock_; }
  // Returns whether the blocked read would also be blocked by a pending commit.
  [[nodiscard]] bool needs_resolution() const { return needs_resolution_; }
  // Returns the highest change time of the objects read.
  [[nodiscard]] Timestamp get_latest_change_time() const { return latest_change_time_; }
  // The time of the command that is being applied, or the epoch. No success may depend on it.
  [[nodiscard]] Timestamp get_command_time() const { return command_time_; }
  void set_command_time(Timestamp time) { command_time_ = time; }

  // Lets read_object return objects outside the caller's projects.
  void ignore_key_scope() { checks_key_scope_ = false; }

  // Lets Via::kDescriptor reach the trashed objects of the caller, or all for root.
  void include_trash() { includes_trash_ = true; }
  [[nodiscard]] bool includes_trash() const { return includes_trash_; }

  // Adds the lock of each later read to `locks`. An entry's lock without a name is a listing.
  void record_reads(std::set<Lock>& locks) { read_locks_ = &locks; }

  // Returns whether read_object would fail with Error::kConflict.
  [[nodiscard]] bool has_conflict(const Lock& lock) {
    return state_.intents.is_locked(lock, own_attempt_) &&
           find_with_pending_commits(lock).has_error(Error::kConflict);
  }
  // Returns lock.object, of which only the part that `lock` covers is certain to be current.
  Result<Object> read_object(const Lock& lock, Via via);
  Result<Object> read_object(ObjectId id, Via via);

  // Returns a directory that the caller may search, for access to its entry `name`.
  Result<Object> read_directory_for_entry(ObjectId id, const std::string& name);
  // The result is certain to be current only if read_directory_for_entry has succeeded.
  [[nodiscard]] std::optional<EntryTarget> find_entry(ObjectId directory,
                                                      const std::string& name) const;
  // Calls `visitor` with each entry of `directory` that a pending commit locks and whose cookie is
  // in (after_cookie, last_cookie]. Intents on the other entries are no conflict.
  Result<void> visit_entry_changes(
      ObjectId directory, std::uint64_t after_cookie, std::uint64_t last_cookie,
      absl::FunctionRef<void(std::uint64_t cookie, const std::string& name)> visitor);

  // Returns a regular file. Via::kHandle also requires the permissions in `access_mask`.
  Result<Object> read_file(ObjectId id, Via via, std::uint32_t access_mask);

  // Returns Error::kConflict, for a read that needs `lock` to have no intent at all.
  Error require_resolution(Lock lock);
  // For a read whose failure the operation does not pass on.
  void forget_conflict();

  void ignore_intents() { ignores_intents_ = true; }
  void ignore_intents_if_planted() {
    ignores_intents_ = is_planted(PlantedBug::kReadIgnoresIntent);
  }

 private:
  [[nodiscard]] bool has_intents() const { return !state_.intents.is_empty() && !ignores_intents_; }
  Result<Object> find_with_pending_commits(const Lock& lock);
  Result<Object> find_trashed_object(ObjectId id) const;

  const PartitionState& state_;
  const proto::Credentials& caller_;
  std::optional<AttemptId> own_attempt_;
  VisibleCommits commits_;
  std::optional<Lock> blocking_lock_;
  std::set<Lock>* read_locks_ = nullptr;
  Timestamp latest_change_time_;
  Timestamp command_time_;
  bool checks_key_scope_ = true;
  bool needs_resolution_ = false;
  bool ignores_intents_ = false;
  bool includes_trash_ = false;
};

template <typename Request>
[[nodiscard]] Via get_via(const Request& request) {
  return request.via_descriptor() ? Via::kDescriptor : Via::kHandle;
}

}  // namespace tetherfs::metadata
