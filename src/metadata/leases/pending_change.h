#pragma once

#include "metadata/leases/lease_issuer.h"

namespace tetherfs::metadata {

// Keeps the items of one mutation or prepare out of every client's cache. It must exist until its
// command has been applied or the term has ended.
//
// Before each proposal, call begin_recall, and then wait_until_ready unless is_ready. Also wait
// before the first begin_recall, so that clients can refill while the leases of earlier terms end.
class PendingChange {
 public:
  explicit PendingChange(LeaseIssuer& issuer) : issuer_(issuer) {}
  PendingChange(const PendingChange&) = delete;
  PendingChange& operator=(const PendingChange&) = delete;
  ~PendingChange();

  // Stops grants on the LeaseItems that `list_items` returns, and recalls those that exist. While
  // no client has a session, it stops all grants instead and does not call `list_items`.
  template <typename ListItems>
  void begin_recall(const ListItems& list_items) {
    set_untracked(issuer_.sessions_.is_empty() || issuer_.is_stopped_);
    if (!is_untracked_) add_items(list_items());
  }

  // Returns whether no client can use any of the items, under a grant of this or an earlier term.
  [[nodiscard]] bool is_ready() const {
    return held_items_.empty() &&
           issuer_.earlier_leases_.get_remaining_time() == runtime::Duration::zero();
  }
  // Takes at most about one lease. Fails with Error::kNotLeader.
  Task<Result<void>> wait_until_ready();

 private:
  void set_untracked(bool is_untracked);
  void add_items(const LeaseItems& items);

  LeaseIssuer& issuer_;
  LeaseItems items_;
  LeaseItems held_items_;  // Those of `items_` whose recall may not have ended.
  bool is_untracked_ = false;
};

}  // namespace tetherfs::metadata
