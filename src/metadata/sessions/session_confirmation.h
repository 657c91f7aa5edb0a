#pragma once

#include "protocol/session.pb.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::metadata {

class FileLockMonitor;
class LeaderTerm;
class OrphanCollector;
class WriterMonitor;

// The parts of a leader that keep state for clients.
struct SessionServices {
  LeaderTerm& term;
  WriterMonitor& writers;
  FileLockMonitor& locks;
  OrphanCollector& orphans;
};

// Answers a relay's report. specs/sessions.pml is its model.
//
//   1. Restart the timeouts of each client, and record its address for notifications.
//   2. Pass a read barrier. A later leader then starts its timeouts after the heartbeat was sent.
//   3. Confirm each client, or tell it to poll for what it has not acknowledged.
//
// `request` must have passed validate_request, and must outlive the Task.
Task<Result<proto::ConfirmSessionsReply>> confirm_sessions(
    SessionServices services, const proto::ConfirmSessionsRequest& request);

}  // namespace tetherfs::metadata
