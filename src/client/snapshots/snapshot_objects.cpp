#include "client/snapshots/snapshot_objects.h"

#include <algorithm>
#include <filesystem>
#include <iterator>
#include <utility>

#include "protocol/conversions.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kWorkerCount = 32;
constexpr std::uint32_t kPageEntries = 1024;

// Adds to the links of `version`, which an earlier reply may have started.
void decode_record(const proto::SnapshotObjectRecord& record,
                   std::optional<ObjectVersion>& version) {
  if (!record.has_attributes()) return;
  if (!version) version.emplace();
  version->attributes = protocol::decode(record.attributes());
  version->may_be_incomplete = record.may_be_incomplete();
  for (const proto::ParentLink& link : record.links())
    version->links.push_back({ObjectId{link.directory()}, link.name()});
  for (const auto& xattr : record.xattrs()) version->xattrs[xattr.name()] = xattr.value();
}

}  // namespace

SnapshotObjectReader::SnapshotObjectReader(runtime::EventLoop& loop, TreeSnapshotReader& reader,
                                           std::optional<std::chrono::milliseconds> timeout)
    : reader_(reader), workers_(loop, kWorkerCount) {
  context_.timeout = timeout;
}

Task<Result<SnapshotObjectReader::Versions>> SnapshotObjectReader::fetch_objects(
    const proto::TreeSnapshot& snapshot, std::span<const ObjectId> ids) {
  std::map<GroupId, std::vector<std::size_t>> indexes_by_partition;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const GroupId partition = get_partition(ids[index]);
    if (to_underlying(partition) < snapshot.partition_count())
      indexes_by_partition[partition].push_back(index);
  }
  std::vector<std::span<const std::size_t>> batches;
  for (const auto& [partition, indexes] : indexes_by_partition) {
    for (std::span rest(indexes); !rest.empty(); rest = rest.subspan(batches.back().size()))
      batches.push_back(rest.first(std::min(rest.size(), protocol::kMaxSnapshotObjectBatch)));
  }
  Versions versions(ids.size());
  const auto status = co_await workers_.run_jobs(batches.size(), [&](std::size_t index) {
    return fetch_batch(snapshot.id(), ids, batches[index], versions);
  });
  if (!status) co_return status.error();
  co_return versions;
}

Task<Result<void>> SnapshotObjectReader::fetch_batch(std::uint64_t snapshot,
                                                     std::span<const ObjectId> ids,
                                                     std::span<const std::size_t> indexes,
                                                     Versions& versions) {
  proto::ReadSnapshotObjectsRequest request;
  request.set_snapshot(snapshot);
  while (!indexes.empty()) {
    request.clear_objects();
    for (const std::size_t index : indexes) request.add_objects(to_underlying(ids[index]));
    const auto reply = co_await reader_.read_objects(context_, request);
    if (!reply) co_return reply.error();
    const std::size_t record_count = reply->records_size();
    if (record_count == 0 || record_count > indexes.size()) co_return Error::kIncompatible;
    for (std::size_t index = 0; index < record_count; ++index)
      decode_record(reply->records(static_cast<int>(index)), versions[indexes[index]]);
    request.set_link_cursor(reply->link_cursor());
    indexes = indexes.subspan(record_count - (reply->link_cursor().empty() ? 0 : 1));
  }
  co_return {};
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotObjectReader::list_entries(
    SnapshotObject directory) {
  std::vector<DirectoryEntry> entries;
  for (bool is_last = false; !is_last;) {
    auto page = co_await reader_.read_directory(
        context_, directory, entries.empty() ? 0 : entries.back().cookie, kPageEntries);
    if (!page) co_return page.error();
    is_last = page->is_last;
    std::ranges::move(page->entries, std::back_inserter(entries));
  }
  co_return entries;
}

Task<Result<std::optional<ObjectId>>> SnapshotObjectReader::lookup_path(SnapshotObject root,
                                                                        std::string path) {
  SnapshotObject object = root;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (name.empty()) continue;
    const auto attributes = co_await reader_.lookup(context_, object, name);
    if (attributes.has_error(Error::kNotFound) || attributes.has_error(Error::kNotDirectory))
      co_return std::nullopt;
    if (!attributes) co_return attributes.error();
    object.id = attributes->id;
  }
  co_return std::optional(object.id);
}

}  // namespace tetherfs::client
