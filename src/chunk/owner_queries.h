#pragma once

#include <map>

#include "base/ids.h"
#include "protocol/rpc.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Fetches the attributes of the files that own a shard's chunks. A reader waits for each query
// although another replica may be able to serve it, so a query that is likely to time out fails at
// once and runs in the background, as a probe of its partition.
class OwnerQueries {
 public:
  // The references must outlive this object.
  OwnerQueries(runtime::EventLoop& loop, rpc::Caller& caller) : loop_(loop), caller_(caller) {}

  // Fails at once if the partition did not answer its last query. If `may_be_isolated`, it
  // also fails unless a probe has finished recently. A file outside `scope` gives
  // Error::kAccessDenied. If `read` names a snapshot, the file must reference its chunk there.
  Task<Result<proto::GetAttributesReply::Item>> fetch_attributes(
      ObjectId file, const proto::KeyScope& scope, bool may_be_isolated,
      const proto::ReadChunkRequest& read = proto::ReadChunkRequest::default_instance());

 private:
  struct PartitionStatus {
    runtime::MonotonicTime answer_expiry = runtime::MonotonicTime::min();
    bool has_failed = false;
    bool is_probing = false;
  };

  Task<Result<proto::GetAttributesReply::Item>> send_query(ObjectId file,
                                                           const proto::KeyScope& scope,
                                                           const proto::ReadChunkRequest& read,
                                                           bool is_probe);
  Task<void> probe_partition(ObjectId file);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  std::map<GroupId, PartitionStatus> partitions_;
  runtime::TaskScope probes_;
};

}  // namespace tetherfs::chunk
