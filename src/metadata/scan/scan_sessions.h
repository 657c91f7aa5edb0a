#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "metadata/leader/leader_term.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

// Answers the ScanRequests of one term. Those with a scan id run on a snapshot in the background,
// so they take almost no time of the event loop. The last request of a scan may be repeated.
class ScanSessions {
 public:
  explicit ScanSessions(LeaderTerm& term) : term_(term) {}

  Task<Result<void>> handle_scan(const proto::ScanRequest& request, proto::ScanReply& reply);

 private:
  struct Session;

  // Waits until the store has every mutation that has been answered.
  Task<Result<void>> wait_until_current();
  // Returns false if the store has no snapshots.
  bool open_session(const proto::ScanRequest& request);
  Task<Result<void>> continue_session(const proto::ScanRequest& request, proto::ScanReply& reply);
  Task<void> read_reply(std::shared_ptr<Session> session);
  // Leaves the extents whose chunks fsck must look up again.
  Task<void> remove_listed_extents(proto::ScanReply& reply);

  LeaderTerm& term_;
  std::map<std::uint64_t, std::shared_ptr<Session>> sessions_;  // By scan id.
};

}  // namespace tetherfs::metadata
