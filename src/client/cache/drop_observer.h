#pragma once

#include "protocol/lease.h"

namespace tetherfs::client {

// Learns of each grant that a MetadataCache gives up, before a server can learn of that. An
// eviction is not reported, because the server still recalls that grant. Neither is the lapse of a
// lease. The methods must not call the cache.
class DropObserver {
 public:
  virtual ~DropObserver() = default;

  // Also called for an item that the cache does not hold.
  virtual void record_dropped_item(protocol::LeaseItem item) = 0;
  // All grants of one session have ended.
  virtual void record_closed_session() = 0;
};

}  // namespace tetherfs::client
