#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.h"
#include "protocol/file_lock.pb.h"

namespace tetherfs::client {

// Finds cycles of waits for fcntl locks on several files, which no single leader sees. See
// journal/deadlock-detection.md.
//
// Each poll of a wait carries a probe, which the leader passes to the conflicting holders. A holder
// that waits too adds itself and sends the probe on. A wait may have ended after it has done so.
// So a cycle counts only if a probe that started after the first one's return takes the same path.
class CycleProber {
 public:
  // Exists during one wait of the fcntl owner `token` for a lock on `file`.
  class Wait {
   public:
    // `id` must be unique among all clients. `prober` must outlive the Wait.
    Wait(CycleProber& prober, std::uint64_t id, std::uint64_t token, ObjectId file);
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { prober_.waits_.erase(position_); }

    // Replaces the probes of `request`, which is the next poll.
    void set_probes(proto::TestFileLockRequest& request);
    // True for the wait with the greatest id in a cycle.
    [[nodiscard]] bool is_deadlocked() const { return is_deadlocked_; }

   private:
    friend class CycleProber;
    using Path = std::vector<std::uint64_t>;  // As CycleProbe.waits.

    void handle_probe(const proto::CycleProbe& probe);

    CycleProber& prober_;
    const std::uint64_t id_;
    const ObjectId file_;
    const std::multimap<std::uint64_t, Wait*>::iterator position_;
    std::uint64_t probe_count_ = 0;
    std::map<Path, proto::CycleProbe> pending_probes_;      // For the next poll.
    std::map<Path, std::uint64_t> probe_counts_at_return_;  // The first, for each cycle.
    bool is_deadlocked_ = false;
  };

  void handle_probes(const proto::RenewLeaseReply& reply);

 private:
  std::multimap<std::uint64_t, Wait*> waits_;  // By token.
};

}  // namespace tetherfs::client
