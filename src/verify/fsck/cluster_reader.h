#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "rpc/caller.h"
#include "runtime/event_loop.h"
#include "tetherfs/types.h"

namespace tetherfs::verify {

// The requests of fsck, sent as the superuser. All are linearizable except scan_partitions.
//
// A failed request marks its partition as unavailable. It gives an empty result, as does every
// later query. Check has_failed before drawing a conclusion from any result.
class ClusterReader {
 public:
  using PageVisitor = std::function<void(GroupId partition, const proto::ScanReply& page)>;

  ClusterReader(runtime::EventLoop& loop, rpc::Caller& caller, std::uint32_t partition_count,
                runtime::Duration request_timeout)
      : loop_(loop),
        caller_(caller),
        partition_count_(partition_count),
        request_timeout_(request_timeout) {}

  // Visits each partition's pages in order, and the partitions concurrently.
  Task<void> scan_partitions(PageVisitor visitor);

  // Each result is empty if there is no such object, entry or directory. Orphans have attributes.
  Task<std::optional<Attributes>> get_attributes(ObjectId object);
  Task<std::optional<DirectoryEntry>> lookup_entry(ObjectId directory, std::string name);
  Task<std::optional<ObjectId>> get_parent(ObjectId directory);

  // Awaits start_task(index) for each index below `task_count`, a bounded number at a time.
  Task<void> run_concurrently(std::size_t task_count,
                              std::function<Task<void>(std::size_t)> start_task);

  [[nodiscard]] bool has_failed() const { return !unavailable_partitions_.empty(); }
  [[nodiscard]] std::vector<GroupId> get_unavailable_partitions() const {
    return {unavailable_partitions_.begin(), unavailable_partitions_.end()};
  }

 private:
  Task<void> scan_partition(GroupId partition, const PageVisitor& visitor);
  Task<std::optional<proto::QueryReply>> send_query(ObjectId object, proto::Query query);
  Task<Result<proto::Response>> send_request(GroupId partition, proto::Request request);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  std::uint32_t partition_count_;
  runtime::Duration request_timeout_;
  absl::btree_set<GroupId> unavailable_partitions_;
};

}  // namespace tetherfs::verify
