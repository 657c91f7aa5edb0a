#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/scan.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"
#include "tetherfs/types.h"

namespace tetherfs::verify {

struct DirectoryLink {
  ObjectId parent{};
  // Increases with each rename of the directory. A server of an earlier release omits it.
  std::optional<std::uint64_t> version;

  bool operator==(const DirectoryLink&) const = default;
};

// The requests of fsck, sent as the superuser. All are linearizable except scan_partitions.
//
// A failed request marks its group as unavailable. It gives an empty result, as does every
// later query. Check has_failed before drawing a conclusion from any result.
class ClusterReader {
 public:
  using PageVisitor = std::function<void(GroupId partition, const proto::ScanReply& page)>;
  using PageCheck = std::function<Task<void>(const proto::ScanReply& page)>;

  ClusterReader(runtime::EventLoop& loop, rpc::Caller& caller, const proto::ClusterMap& map,
                runtime::Duration request_timeout)
      : loop_(loop),
        caller_(caller),
        partition_count_(map.partitions_size()),
        chunk_group_count_(map.chunk_groups_size()),
        request_timeout_(request_timeout) {}

  // Visits each partition's pages in order, and the partitions concurrently. If `check` is set, a
  // partition's next page waits for it.
  //
  // A server may ignore `reduction`. Either all pages of a partition have a summary, or none. When
  // its summary has to start again, `visitor` gets a page with is_scan_lost.
  Task<void> scan_partitions(std::optional<proto::ScanReduction> reduction, PageVisitor visitor,
                             PageCheck check = {});
  // The same for pages of ScanReply.replaced_orphans.
  Task<void> scan_replaced_orphans(PageVisitor visitor);
  [[nodiscard]] std::uint64_t get_scan_count() const { return scan_count_; }

  // Each result is empty if there is no such object, entry or directory. Orphans have attributes.
  Task<std::optional<Attributes>> get_attributes(ObjectId object);
  Task<std::optional<DirectoryEntry>> lookup_entry(ObjectId directory, std::string name);
  Task<std::optional<DirectoryLink>> get_parent(ObjectId directory);
  Task<std::optional<proto::GetProjectReply>> get_project(ObjectId object);
  // False if the log of its partition lacks the creation of `object`, or the leader has an earlier
  // release.
  Task<bool> is_object_issued(ObjectId object);
  Task<proto::ExtentPage> read_extents(ObjectId file, std::uint64_t offset, std::uint64_t length);

  // A reply has one record per chunk. A group that does not exist lists no chunk.
  Task<std::optional<proto::LookupChunksReply>> lookup_chunks(GroupId group,
                                                              proto::LookupChunksRequest lookup);
  // Reads `chunk`, and returns whether its group lists it and cannot supply some of its bytes.
  Task<bool> is_chunk_unreadable(proto::ChunkReference chunk);
  [[nodiscard]] std::uint32_t get_chunk_group_count() const { return chunk_group_count_; }

  // Awaits start_task(index) for each index below `task_count`, a bounded number at a time.
  Task<void> run_concurrently(std::size_t task_count,
                              std::function<Task<void>(std::size_t)> start_task);

  void report_failure(GroupId group) { unavailable_groups_.insert(group); }
  [[nodiscard]] bool has_failed() const { return !unavailable_groups_.empty(); }
  [[nodiscard]] std::vector<GroupId> get_unavailable_groups() const {
    return {unavailable_groups_.begin(), unavailable_groups_.end()};
  }

 private:
  Task<void> run_scans(proto::ScanRequest scan, PageVisitor visitor, PageCheck check);
  Task<void> scan_partition(GroupId partition, const proto::ScanRequest& first_request,
                            const PageVisitor& visitor, const PageCheck& check);
  Task<std::optional<proto::QueryReply>> send_query(ObjectId object, proto::Query query);
  Task<std::optional<proto::Response>> send_read(ObjectId object, proto::Request request);
  Task<Result<proto::Response>> send_request(GroupId group, proto::Request request);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  std::uint32_t partition_count_;
  std::uint32_t chunk_group_count_;
  runtime::Duration request_timeout_;
  std::uint64_t scan_count_ = 0;
  absl::btree_set<GroupId> unavailable_groups_;
};

}  // namespace tetherfs::verify
