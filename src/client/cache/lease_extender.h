#pragma once

#include <functional>
#include <vector>

#include "client/cache/metadata_cache.h"
#include "protocol/rpc.pb.h"
#include "runtime/timer.h"

namespace tetherfs::client {

// Keeps the leases of hot partitions from lapsing while their items are in use, because only the
// leader can resume a lapsed lease. Any server can extend one, in any response.
class LeaseExtender {
 public:
  // `send_empty_request` is called when no request has come in time. It must call add_extensions.
  LeaseExtender(runtime::EventLoop& loop, const MetadataCache& cache, std::uint64_t client_id,
                std::function<void(GroupId hot_partition)> send_empty_request);

  // Call for each update that shows `partition` to be hot.
  void add_partition(GroupId partition);
  // Adds the sessions whose leases are near their end to request.lease_extensions.
  void add_extensions(proto::Request& request, runtime::MonotonicTime now);

 private:
  struct Partition {
    GroupId id{};
    runtime::MonotonicTime next_request_time = runtime::MonotonicTime::min();
  };

  // Returns from when to ask for an extension, if that is to be `margin` before the expiry.
  [[nodiscard]] runtime::MonotonicTime get_due_time(const Partition& partition,
                                                    runtime::Duration margin) const;
  void check_leases();
  void schedule_check();

  runtime::EventLoop& loop_;
  const MetadataCache& cache_;
  const std::uint64_t client_id_;
  const std::function<void(GroupId)> send_empty_request_;
  std::vector<Partition> partitions_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::client
