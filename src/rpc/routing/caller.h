#pragma once

#include "protocol/rpc.pb.h"
#include "runtime/event_loop.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::rpc {

// Sends requests to the leaders of groups.
class Caller {
 public:
  virtual ~Caller() = default;

  // Sends `request` to the leader of request.group(), and retries on any replica until an answer is
  // final or `deadline` passes. The request may be executed more than once.
  //
  // A nonzero Response.error is returned as the Error. At the deadline the result is
  // Error::kOutcomeUnknown for a mutation that a server may have executed, otherwise
  // Error::kUnavailable. A group gives Error::kStale only if the control group confirms that it
  // does not exist.
  virtual Task<Result<proto::Response>> call(proto::Request request,
                                             runtime::MonotonicTime deadline) = 0;
};

}  // namespace tetherfs::rpc
