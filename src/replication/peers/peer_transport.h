#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "rpc/endpoint.h"

namespace tetherfs::replication {

// Carries serialized proto::PeerBatch messages from one shard to the shards of other servers.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;

  // Returns the number of shards of `server`. While that is unknown, starts connecting.
  [[nodiscard]] virtual std::optional<std::uint32_t> get_shard_count(ServerId server) = 0;

  // Queues `batch`, or drops it if the connection is down or its queue is full. Batches may also be
  // duplicated or reordered.
  virtual void send_batch(rpc::Endpoint receiver, std::string_view batch) = 0;

  // Has the connection to `receiver` tested, and replaced if it is dead.
  virtual void watch_connection(rpc::Endpoint receiver) = 0;
};

}  // namespace tetherfs::replication
