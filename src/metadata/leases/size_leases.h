#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// The size leases of one leader in one term. While a client has one, no other client's mutation
// that could extend the file is proposed. The leases and the mutations of a file are admitted in
// the order of their arrival, so neither starves. docs/leases.md describes their purpose.
class SizeLeases {
  using Key = std::pair<ObjectId, std::uint64_t>;  // The file and an arrival sequence number.

 public:
  // One request's position in the queue of its file: for the lease in Request.size_lease, for a
  // write or a truncation, or for both. For a mutation, it must exist from before the proposal
  // until the command has been applied. The duration of the lease starts with its destruction.
  class Admission {
   public:
    // `request` must outlive the instance.
    Admission(SizeLeases& owner, const proto::Request& request);
    Admission(const Admission&) = delete;
    Admission& operator=(const Admission&) = delete;
    ~Admission();

    [[nodiscard]] bool is_ready() const { return !is_refused_ && !find_conflict(); }
    // Fails with Error::kNotLeader, or with Error::kOverloaded if no lease can be granted now.
    Task<Result<void>> wait_until_ready();

   private:
    // Returns the expiry time of an earlier entry that excludes this request.
    [[nodiscard]] std::optional<runtime::MonotonicTime> find_conflict() const;
    [[nodiscard]] bool may_extend_file() const;

    SizeLeases& owner_;
    const proto::Request& request_;
    std::optional<Key> lease_key_;
    std::optional<Key> change_key_;
    bool is_refused_ = false;
  };

  static constexpr std::chrono::seconds kDuration{5};

  SizeLeases(runtime::EventLoop& loop, const PartitionState& state) : loop_(loop), state_(state) {}

  // Ends the lease in Request.size_lease, if it exists.
  void release_lease(const proto::Request& request);
  // As StateMachine::end_leases, but leases are granted again if the transfer does not happen.
  runtime::MonotonicTime end_leases();
  [[nodiscard]] bool has_leases() const { return !leases_.empty(); }
  // Ends the term and all waits. The state is not used afterwards.
  void stop();

 private:
  struct Lease {
    std::uint64_t client = 0;
    std::uint64_t number = 0;
    runtime::MonotonicTime expiry_time = runtime::kNoDeadline;
  };
  struct Change {
    std::uint64_t client = 0;
    bool is_truncation = false;
  };

  // A retry gets the entry of its original. Returns nothing if no lease can be granted now.
  std::optional<Key> add_lease(ObjectId file, const proto::SizeLeaseId& id);
  [[nodiscard]] std::optional<Key> find_lease(ObjectId file, const proto::SizeLeaseId& id) const;
  void erase_expired_leases();

  runtime::EventLoop& loop_;
  const PartitionState& state_;
  std::map<Key, Lease> leases_;
  std::map<Key, Change> changes_;
  std::uint64_t sequence_ = 0;
  runtime::MonotonicTime transfer_deadline_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime release_deadline_;
  runtime::Notifier changed_{loop_};
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
