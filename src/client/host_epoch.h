#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "client/locks/lock_fence.h"

namespace tetherfs::proto {
class HostTable;
class SavedClient;
}  // namespace tetherfs::proto

namespace tetherfs::client {

// What a client knows of the evictions of its host. A change that began before the client learned
// of one stays refused after the readmission. It is used only on the client's event loop.
class HostEpoch {
 public:
  // The sequence numbers of `fence` order the changes. It must outlive the instance.
  HostEpoch(std::string host_name, LockFence& fence)
      : host_name_(std::move(host_name)), fence_(fence) {}

  // `listener` must fail the writable Files and the locks. It is called for each eviction.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }
  // Call with the table of each new cluster map.
  void follow_table(const proto::HostTable& table);

  [[nodiscard]] bool is_evicted() const;
  // Returns Request.host_epoch for a change with that Call::sequence.
  [[nodiscard]] std::uint64_t get_epoch(std::uint64_t sequence) const;

  // For Recovery. The third calls the listener again if an eviction was noticed after `sequence`.
  void encode(proto::SavedClient& saved) const;
  void restore(const proto::SavedClient& saved);
  void repeat_notification(std::uint64_t sequence) const;

 private:
  const std::string host_name_;
  LockFence& fence_;
  std::function<void()> listener_;
  std::optional<std::uint64_t> epoch_;  // Empty until the first map.
  std::uint64_t last_evicted_sequence_ = 0;
};

}  // namespace tetherfs::client
