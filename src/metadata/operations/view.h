#pragma once

#include <optional>
#include <string>

#include "base/planted_bug.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// One request's reads of a partition at one log index.
//
// An intent may already be committed in its home partition, so nothing that it locks can be read. A
// read that meets one returns Error::kConflict, which the operation passes on. The leader then
// waits for get_blocking_lock and runs the operation again.
class View {
 public:
  View(const PartitionState& state, const proto::Credentials& caller,
       std::optional<AttemptId> own_attempt)
      : state_(state), caller_(caller), own_attempt_(own_attempt) {}

  [[nodiscard]] const PartitionState& get_state() const { return state_; }
  [[nodiscard]] const proto::Credentials& get_caller() const { return caller_; }
  [[nodiscard]] const std::optional<Lock>& get_blocking_lock() const { return blocking_lock_; }
  // Returns the highest change time of the objects read.
  [[nodiscard]] Timestamp get_latest_change_time() const { return latest_change_time_; }

  // Returns lock.object, of which only the part that `lock` covers is certain to be current.
  Result<Object> read_object(Lock lock, Via via);
  Result<Object> read_object(ObjectId id, Via via);

  // Returns a directory that the caller may search, for access to its entry `name`.
  Result<Object> read_directory_for_entry(ObjectId id, const std::string& name);

  // Returns a regular file. Via::kHandle also requires the permissions in `access_mask`.
  Result<Object> read_file(ObjectId id, Via via, std::uint32_t access_mask);

  void ignore_intents_if_planted() {
    ignores_intents_ = is_planted(PlantedBug::kReadIgnoresIntent);
  }

 private:
  const PartitionState& state_;
  const proto::Credentials& caller_;
  std::optional<AttemptId> own_attempt_;
  std::optional<Lock> blocking_lock_;
  Timestamp latest_change_time_;
  bool ignores_intents_ = false;
};

template <typename Request>
[[nodiscard]] Via get_via(const Request& request) {
  return request.via_descriptor() ? Via::kDescriptor : Via::kHandle;
}

}  // namespace tetherfs::metadata
