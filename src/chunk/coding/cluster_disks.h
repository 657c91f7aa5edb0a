#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "chunk/coding/disk_address.h"
#include "chunk/options.h"
#include "protocol/rpc.pb.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"

namespace tetherfs::chunk {

// Sends a request to the shard of its group on a server, and returns Response.error as the Error.
using ServerCaller =
    std::function<Task<Result<proto::Response>>(ServerId, std::shared_ptr<proto::Request> request)>;

// In the order in which a reader prefers the disks.
enum class DiskCondition : std::uint8_t {
  kOnline,
  kLeaving,  // It is online, but it or its server is being removed.
  kOffline,  // It is expected back, or has not been polled yet.
  kMissing,  // It may return, but its fragments are rebuilt.
  kGone,     // It has failed or was removed.
};

struct OnlineDisk {
  DiskAddress address;
  std::uint64_t inventory_id = 0;  // As in GetDisksReply.
  bool is_writable = false;        // It and its server are active.
  bool is_replacement = false;     // As in DiskStatus.
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;  // Includes the reserve for repairs.

  [[nodiscard]] double get_free_share() const {
    return static_cast<double>(free_bytes) / static_cast<double>(total_bytes);
  }
};

// What one shard knows of the disks of all servers, from the cluster map and from polling them.
class ClusterDisks {
 public:
  // The references must outlive this object.
  ClusterDisks(runtime::EventLoop& loop, const proto::ClusterMap& map,
               const ServiceOptions& options, const ServerCaller& call_server)
      : loop_(loop), map_(map), options_(options), call_server_(call_server) {}

  // Only the first call has an effect. A cluster without stripes makes none.
  void start_polling();

  [[nodiscard]] runtime::Duration get_poll_interval() const;
  // True once every server of the map has answered or failed to.
  [[nodiscard]] bool has_polled_all_servers() const;
  [[nodiscard]] DiskCondition get_condition(DiskAddress address) const;
  // Returns GetDisksReply.inventory_id, or nothing if the last poll of `server` has failed.
  [[nodiscard]] std::optional<std::uint64_t> find_inventory_id(ServerId server) const;
  // Returns the disks that are online or leaving.
  [[nodiscard]] std::vector<OnlineDisk> list_online_disks() const;

 private:
  struct Report {
    std::optional<proto::GetDisksReply> reply;  // Empty if the last poll failed.
    runtime::MonotonicTime change_time;  // Since when `reply` has had a value, or has had none.
    std::map<std::uint64_t, runtime::MonotonicTime> last_online_times;  // By disk.
  };

  Task<void> follow_servers();
  Task<void> poll_server(ServerId server);
  [[nodiscard]] DiskCondition get_reported_condition(const Report& report,
                                                     std::uint64_t disk) const;

  runtime::EventLoop& loop_;
  const proto::ClusterMap& map_;
  const ServiceOptions& options_;
  const ServerCaller& call_server_;
  std::map<ServerId, Report> reports_;
  std::map<ServerId, runtime::TaskScope> polls_;
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
