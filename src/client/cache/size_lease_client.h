#pragma once

#include <cstdint>
#include <map>

#include "client/size_lease.h"
#include "protocol/rpc.pb.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

class Session;

// Requests and releases the size leases of one session.
class SizeLeaseClient {
 public:
  explicit SizeLeaseClient(Session& session) : session_(session) {}

  // These implement the functions of ExtendedClient for size leases.
  Task<Result<SizeLeasePointer>> acquire_lease(ObjectId file);
  [[nodiscard]] SizeLeasePointer prepare_truncation_lease(ObjectId file);

  // Sets Request.size_lease if the mutation is a write or a truncation.
  void add_lease_id(proto::Request& request);
  // Call after a successful truncation. A later one could request its lease after the release.
  void finish_truncation(ObjectId file) { truncation_leases_.erase(file); }

 private:
  Task<Result<proto::Response>> send_update(ObjectId file, std::uint64_t number, bool is_release);
  Task<void> request_and_release(ObjectId file,
                                 runtime::Promise<Result<runtime::LeaseTime>> granted,
                                 runtime::Promise<bool> released);
  Task<void> wait_and_release(ObjectId file, std::uint64_t number, runtime::Promise<bool> released);

  Session& session_;
  std::uint64_t lease_count_ = 0;
  // By file: the number of the lease that its next truncation requests.
  std::map<ObjectId, std::uint64_t> truncation_leases_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
