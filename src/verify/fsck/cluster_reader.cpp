#include "verify/fsck/cluster_reader.h"

#include <algorithm>
#include <utility>

#include "base/error_table.h"
#include "protocol/conversions.h"
#include "runtime/when_all.h"

namespace tetherfs::verify {
namespace {

constexpr std::size_t kMaxConcurrentTasks = 128;
// Each change of a partition's leader loses its snapshot.
constexpr int kMaxLostScanCount = 16;

Task<void> run_worker(std::size_t& next_index, std::size_t task_count,
                      const std::function<Task<void>(std::size_t)>& start_task) {
  while (next_index < task_count) co_await start_task(next_index++);
}

// The errors that describe the tree. A corrupt record may hold an invalid id or name.
bool is_absence(Error error) {
  return error == Error::kStale || error == Error::kNotFound || error == Error::kNotDirectory ||
         error == Error::kInvalidArgument || error == Error::kNameTooLong ||
         error == Error::kIsDirectory;
}

}  // namespace

Task<void> ClusterReader::scan_partitions(std::optional<proto::ScanReduction> reduction,
                                          PageVisitor visitor, PageCheck check) {
  ++scan_count_;
  proto::ScanRequest scan;
  if (reduction) {
    scan.set_scan_id(loop_.generate_random() | 1);
    *scan.mutable_reduction() = std::move(*reduction);
  }
  return run_scans(std::move(scan), std::move(visitor), std::move(check));
}

Task<void> ClusterReader::scan_replaced_orphans(PageVisitor visitor) {
  proto::ScanRequest scan;
  scan.set_lists_replaced_orphans(true);
  return run_scans(std::move(scan), std::move(visitor), {});
}

// All partitions start at once, so that few transactions fall between their snapshots.
Task<void> ClusterReader::run_scans(proto::ScanRequest scan, PageVisitor visitor, PageCheck check) {
  std::vector<Task<void>> scans;
  scans.reserve(partition_count_);
  for (std::uint32_t partition = 0; partition < partition_count_; ++partition) {
    scans.push_back(scan_partition(GroupId{partition}, scan, visitor, check));
  }
  co_await runtime::when_all(loop_, std::move(scans));
}

Task<std::optional<Attributes>> ClusterReader::get_attributes(ObjectId object) {
  proto::Query query;
  query.mutable_get_attributes()->add_objects(to_underlying(object));
  query.mutable_get_attributes()->set_via_descriptor(true);
  query.set_includes_trash(true);
  const auto reply = co_await send_query(object, std::move(query));
  if (!reply) co_return std::nullopt;
  const auto& items = reply->get_attributes().items();
  if (items.size() == 1 && items[0].error() == 0) co_return protocol::decode(items[0].attributes());
  if (items.size() != 1 || !is_absence(decode_error(items[0].error()))) {
    unavailable_groups_.insert(get_partition(object));
  }
  co_return std::nullopt;
}

Task<std::optional<DirectoryEntry>> ClusterReader::lookup_entry(ObjectId directory,
                                                                std::string name) {
  proto::Query query;
  query.mutable_lookup()->set_directory(to_underlying(directory));
  query.mutable_lookup()->set_name(std::move(name));
  const auto reply = co_await send_query(directory, std::move(query));
  if (!reply) co_return std::nullopt;
  co_return protocol::decode(reply->lookup().entry());
}

Task<std::optional<DirectoryLink>> ClusterReader::get_parent(ObjectId directory) {
  proto::Query query;
  query.mutable_get_parent()->set_directory(to_underlying(directory));
  const auto reply = co_await send_query(directory, std::move(query));
  if (!reply) co_return std::nullopt;
  DirectoryLink link{.parent = ObjectId{reply->get_parent().parent()}};
  if (reply->get_parent().has_link_version()) link.version = reply->get_parent().link_version();
  co_return link;
}

Task<std::optional<proto::GetProjectReply>> ClusterReader::get_project(ObjectId object) {
  proto::Request request;
  request.mutable_get_project()->set_object(to_underlying(object));
  const auto response = co_await send_read(object, std::move(request));
  if (!response) co_return std::nullopt;
  co_return response->project();
}

Task<bool> ClusterReader::is_object_issued(ObjectId object) {
  proto::Request request;
  request.mutable_scan()->set_lists_replaced_orphans(true);
  request.mutable_scan()->set_checked_object(to_underlying(object));
  const auto response = co_await send_read(object, std::move(request));
  co_return response && response->scan().is_object_issued();
}

Task<proto::ExtentPage> ClusterReader::read_extents(ObjectId file, std::uint64_t offset,
                                                    std::uint64_t length) {
  proto::Query query;
  query.mutable_read()->set_object(to_underlying(file));
  query.mutable_read()->set_via_descriptor(true);
  query.set_includes_trash(true);
  query.mutable_read()->set_offset(offset);
  query.mutable_read()->set_length(length);
  const auto reply = co_await send_query(file, std::move(query));
  co_return reply ? reply->read().content() : proto::ExtentPage();
}

Task<std::optional<proto::LookupChunksReply>> ClusterReader::lookup_chunks(
    GroupId group, proto::LookupChunksRequest lookup) {
  if (has_failed()) co_return std::nullopt;
  const int chunk_count = lookup.chunks_size();
  proto::Request request;
  *request.mutable_lookup_chunks() = std::move(lookup);
  // A group may have been added since the scan began.
  Result<proto::Response> response = Error::kStale;
  if (is_chunk_group(group)) response = co_await send_request(group, std::move(request));
  if (response.has_error(Error::kStale)) {
    proto::LookupChunksReply reply;
    while (reply.records_size() < chunk_count) reply.add_records();
    co_return reply;
  }
  if (response && response->lookup_chunks().records_size() == chunk_count) {
    co_return std::move(*response->mutable_lookup_chunks());
  }
  unavailable_groups_.insert(group);
  co_return std::nullopt;
}

Task<bool> ClusterReader::is_chunk_unreadable(proto::ChunkReference chunk) {
  for (std::uint32_t offset = 0; offset < chunk.length() && !has_failed();) {
    proto::Request request;
    *request.mutable_read_chunk()->mutable_chunk() = chunk.id();
    request.mutable_read_chunk()->set_offset(offset);
    request.mutable_read_chunk()->set_length(chunk.length() - offset);
    const GroupId group{chunk.id().group()};
    const Result<proto::Response> response = co_await send_request(group, std::move(request));
    if (response.has_error(Error::kCorrupt) || response.has_error(Error::kNotFound)) co_return true;
    if (response.has_error(Error::kChunkExpired)) break;
    if (!response || response->read_chunk().data().empty()) {
      unavailable_groups_.insert(group);
      break;
    }
    offset += response->read_chunk().data().size();
  }
  co_return false;
}

Task<void> ClusterReader::run_concurrently(std::size_t task_count,
                                           std::function<Task<void>(std::size_t)> start_task) {
  std::size_t next_index = 0;
  std::vector<Task<void>> workers;
  while (workers.size() < std::min(task_count, kMaxConcurrentTasks)) {
    workers.push_back(run_worker(next_index, task_count, start_task));
  }
  co_await runtime::when_all(loop_, std::move(workers));
}

Task<void> ClusterReader::scan_partition(GroupId partition, const proto::ScanRequest& first_request,
                                         const PageVisitor& visitor, const PageCheck& check) {
  proto::Request request;
  proto::ScanRequest& scan = *request.mutable_scan() = first_request;
  std::optional<LogIndex> summary_index;
  for (int lost_count = 0; lost_count <= kMaxLostScanCount;) {
    Result<proto::Response> response = co_await send_request(partition, request);
    if (!response) break;
    proto::ScanReply& page = *response->mutable_scan();
    // A new leader may run an earlier release, or have a snapshot from a delayed first request.
    if (page.is_scan_lost() ||
        (summary_index && (!page.has_summary() || page.applied_index() != summary_index))) {
      ++lost_count;
      scan.set_scan_id(loop_.generate_random() | 1);
      *scan.mutable_reduction() = first_request.reduction();
      if (scan.reduction().sketch_width() == 0) continue;
      scan.clear_cursor();
      summary_index.reset();
      page.Clear();
      page.set_is_scan_lost(true);
      visitor(partition, page);
      continue;
    }
    visitor(partition, page);
    if (check) co_await check(page);
    if (page.next_cursor().empty()) co_return;
    if (page.has_summary()) summary_index = page.applied_index();
    // The visitor cannot undo plain pages, so the scan must not start again after one.
    if (scan.reduction().sketch_width() != 0 && !summary_index) scan.clear_scan_id();
    scan.set_cursor(page.next_cursor());
    scan.clear_reduction();
  }
  unavailable_groups_.insert(partition);
}

Task<std::optional<proto::QueryReply>> ClusterReader::send_query(ObjectId object,
                                                                 proto::Query query) {
  proto::Request request;
  *request.mutable_query() = std::move(query);
  auto response = co_await send_read(object, std::move(request));
  if (!response) co_return std::nullopt;
  co_return std::move(*response->mutable_query());
}

Task<std::optional<proto::Response>> ClusterReader::send_read(ObjectId object,
                                                              proto::Request request) {
  const GroupId partition = get_partition(object);
  // A partition may have been added since the scan began.
  if (has_failed() || !is_partition(partition)) co_return std::nullopt;
  Result<proto::Response> response = co_await send_request(partition, std::move(request));
  if (response) co_return std::move(*response);
  if (!is_absence(response.error())) unavailable_groups_.insert(partition);
  co_return std::nullopt;
}

Task<Result<proto::Response>> ClusterReader::send_request(GroupId group, proto::Request request) {
  request.set_group(to_underlying(group));
  return caller_.call(std::move(request), loop_.get_monotonic_time() + request_timeout_);
}

}  // namespace tetherfs::verify
