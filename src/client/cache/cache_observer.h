#pragma once

#include "protocol/lease.h"
#include "runtime/event_loop.h"

namespace tetherfs::client {

// For a cache that is filled from the client's, such as the kernel's. Each call comes after
// the change and before a server learns of it.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  // Called for each recall, also of an evicted item, and for each release before an own mutation.
  // The listing and the permissions of a directory each cover all its names.
  virtual void on_item_dropped(protocol::LeaseItem item) = 0;
  virtual void on_partition_dropped(GroupId partition) = 0;
  virtual void on_lease_extended(GroupId partition, runtime::MonotonicTime expiry) = 0;
};

}  // namespace tetherfs::client
