#include "chunk/coding/fragment_service.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <tuple>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "base/planted_bug.h"
#include "chunk/disks/chunk_copies.h"
#include "chunk/files/chunk_directory.h"
#include "protocol/cluster_map.h"

namespace tetherfs::chunk {
namespace {

using Queue = DataDisk::Queue;
using proto::ReadFragmentRequest;

constexpr std::size_t kMaxListedFragmentCount = 65536;
// Below the timeout of a call. A request that would wait longer gets Error::kOverloaded.
constexpr runtime::Duration kMaxPacingDelay = std::chrono::seconds(8);

// The fragments of one group on one disk.
struct FragmentDirectory {
  ShardContext& shard;
  DataDisk& disk;
  GroupId group;

  [[nodiscard]] DiskCall make_call(Queue queue) const {
    return {.loop = shard.loop,
            .disk = disk,
            .group = group,
            .queue = queue,
            .file_kind = FileKind::kFragment};
  }
};

Task<Result<void>> wait_for_bandwidth(FragmentDirectory directory,
                                      ReadFragmentRequest::Purpose purpose,
                                      std::size_t byte_count) {
  if (purpose == ReadFragmentRequest::CLIENT) co_return {};
  DataDisk& disk = directory.disk;
  const runtime::MonotonicTime now = directory.shard.loop.get_monotonic_time();
  const bool is_scrub = purpose == ReadFragmentRequest::SCRUB;
  if ((is_scrub ? disk.get_scrub_delay(now) : disk.get_repair_delay(now)) > kMaxPacingDelay) {
    co_return Error::kOverloaded;
  }
  co_await runtime::sleep_for(directory.shard.loop,
                              is_scrub ? disk.reserve_scrub_bandwidth(now, byte_count)
                                       : disk.reserve_repair_bandwidth(now, byte_count));
  co_return {};
}

Task<Result<void>> write_fragment(FragmentDirectory directory, SharedChunk content,
                                  WriteKind kind) {
  const auto reservation = directory.shard.store_budget.try_reserve(content->data().size());
  if (!reservation) co_return Error::kOverloaded;
  const Result<void> status =
      co_await wait_for_bandwidth(directory, ReadFragmentRequest::REPAIR, content->data().size());
  if (!status) co_return status;
  co_return co_await write_to_disk(directory.make_call(Queue::kWrite), std::move(content), kind);
}

Task<Result<void>> store_fragment(FragmentDirectory directory,
                                  proto::FragmentRequest::Store& store) {
  if (GroupId{store.fragment().group()} != directory.group || store.data().empty() ||
      store.data().size() > kMaxChunkBytes) {
    co_return Error::kInvalidArgument;
  }
  auto content = std::make_shared<proto::StoreChunkRequest>();
  *content->mutable_chunk() = store.fragment();
  content->set_checksum(store.checksum());
  content->set_data(std::move(*store.mutable_data()));
  const WriteKind kind =
      store.excludes_repair_reserve() ? WriteKind::kConversion : WriteKind::kRepair;
  auto write = directory.shard.chunk_queue.submit_operation(
      directory.group, get_key(store.fragment()),
      write_fragment(directory, std::move(content), kind));
  if (is_planted(PlantedBug::kStripeCommittedBeforeSync)) co_return {};
  co_return co_await write;
}

Task<Result<void>> read_fragment(FragmentDirectory directory, const ReadFragmentRequest& request,
                                 proto::Response& response) {
  if (GroupId{request.fragment().group()} != directory.group || request.length() == 0 ||
      request.length() > kMaxChunkBytes) {
    co_return Error::kInvalidArgument;
  }
  const Result<void> status =
      co_await wait_for_bandwidth(directory, request.purpose(), request.length());
  if (!status) co_return status;
  ShardContext& shard = directory.shard;
  const auto reservation = shard.read_budget.try_reserve(request.length());
  if (!reservation) co_return Error::kOverloaded;
  ++shard.counters.fragment_reads;

  proto::ReadChunkRequest range;
  *range.mutable_chunk() = request.fragment();
  range.set_offset(request.offset());
  range.set_length(request.length());
  const bool is_cached =
      request.purpose() == ReadFragmentRequest::CLIENT && shard.read_history.record_read(range);
  DiskCall call = directory.make_call(Queue::kRead);
  call.is_directory_stalled = &shard.is_data_directory_stalled;
  Result<ChunkFileRead> read = co_await call_disk(call, [range, is_cached](runtime::Disk& files) {
    return read_chunk_file(files, range, is_cached ? CacheMode::kUse : CacheMode::kBypass);
  });
  if (!read) co_return read.error();
  if (read->reply.data().empty()) co_return Error::kNotFound;
  if (request.purpose() == ReadFragmentRequest::SCRUB) read->reply.clear_data();
  *response.mutable_read_chunk() = std::move(read->reply);
  co_return {};
}

Task<Result<void>> remove_fragment(FragmentDirectory directory, ChunkKey key) {
  return call_disk(directory.make_call(Queue::kWrite), [key](runtime::Disk& files) {
    if (!remove_chunk_file(files, key)) remove_temporary_file(files, key);
    return Result<void>();
  });
}

// The removals need no sync, because the leaders list the disk again after a restart.
Task<Result<void>> delete_fragments(FragmentDirectory directory,
                                    const proto::FragmentRequest::Delete& request) {
  for (const proto::ChunkId& fragment : request.fragments()) {
    std::ignore = co_await directory.shard.chunk_queue.submit_operation(
        directory.group, get_key(fragment), remove_fragment(directory, get_key(fragment)));
    if (directory.disk.is_detached()) co_return Error::kNotFound;
    ++directory.shard.counters.fragment_files_removed;
  }
  co_return {};
}

Task<Result<void>> list_fragments(FragmentDirectory directory, ChunkKey first,
                                  proto::Response& response) {
  co_await directory.shard.chunk_queue.wait_for_operations(directory.group);
  ChunkFileList files = co_await list_disk_files(directory.make_call(Queue::kBackground));
  if (directory.disk.is_detached()) co_return Error::kNotFound;
  std::vector<ChunkKey>& keys = files.chunks;
  keys.insert(keys.end(), files.temporary_files.begin(), files.temporary_files.end());
  std::erase_if(keys, [first](ChunkKey key) { return key < first; });
  if (!files.temporary_files.empty()) std::ranges::sort(keys);

  proto::ListFragmentsReply& reply = *response.mutable_list_fragments();
  reply.set_is_truncated(keys.size() > kMaxListedFragmentCount);
  if (reply.is_truncated()) keys.resize(kMaxListedFragmentCount);
  for (const ChunkKey key : keys) *reply.add_fragments() = make_chunk_id(directory.group, key);
  co_return {};
}

Task<Result<void>> run_on_disk(FragmentDirectory directory, proto::Request& request,
                               proto::Response& response) {
  if (request.has_read_fragment())
    return read_fragment(directory, request.read_fragment(), response);
  proto::FragmentRequest& operation = *request.mutable_fragment();
  if (operation.has_store()) return store_fragment(directory, *operation.mutable_store());
  if (operation.has_delete_files()) return delete_fragments(directory, operation.delete_files());
  return list_fragments(directory, get_key(operation.list().first_fragment()), response);
}

}  // namespace

Task<proto::Response> FragmentService::handle_request(proto::Request& request) {
  proto::Response response;
  if (request.has_get_disks()) {
    *response.mutable_disks() = report_disks();
  } else {
    response.set_error(encode_status(co_await run_operation(request, response)));
  }
  co_return response;
}

Task<Result<void>> FragmentService::run_operation(proto::Request& request,
                                                  proto::Response& response) {
  const GroupId group{request.group()};
  if (!is_chunk_group(group)) co_return Error::kInvalidArgument;
  // An evacuation finds only the files of the groups in the map.
  if (protocol::find_group(shard_.cluster_map, group) == nullptr) co_return Error::kUnavailable;
  if (request.has_fragment()) {
    const proto::FragmentRequest& operation = request.fragment();
    ChunkKey& watermark = watermarks_[group];
    watermark = std::max(watermark, get_key(operation.watermark()));
    if (operation.has_store() && get_key(operation.store().fragment()) < watermark) {
      co_return Error::kChunkExpired;
    }
  }

  const DiskId id =
      request.has_fragment() ? request.fragment().disk() : request.read_fragment().disk();
  if (id == kBuiltinDisk && shard_.is_data_directory_stalled()) co_return Error::kUnavailable;
  // The directory may be an empty mount point, whose files the real disk will hide.
  if (id == kBuiltinDisk && request.fragment().has_store() && shard_.is_recovering())
    co_return Error::kUnavailable;
  const Result<DataDisk*> disk = shard_.disks.find_disk(id);
  if (!disk) co_return disk.error();
  const Result<void> status = co_await run_on_disk({shard_, **disk, group}, request, response);
  // The files of a disk that was unmounted meanwhile are not absent.
  if (status.has_error(Error::kNotFound) && (*disk)->is_detached()) co_return Error::kUnavailable;
  co_return status;
}

proto::GetDisksReply FragmentService::report_disks() const {
  proto::GetDisksReply reply;
  reply.set_inventory_id(get_inventory_id());
  proto::ShardStatus status;
  shard_.disks.fill_status(shard_.cluster_map, shard_.server, status);
  *reply.mutable_disks() = std::move(*status.mutable_disks());
  for (proto::DiskStatus& disk : *reply.mutable_disks()) {
    if (disk.record().id() != kBuiltinDisk) continue;
    if (shard_.is_data_directory_stalled()) disk.set_condition(proto::DiskStatus::STALLED);
    if (shard_.is_recovering()) disk.set_is_standby(true);
    disk.set_is_replacement(shard_.is_data_directory_replacement);
  }
  return reply;
}

}  // namespace tetherfs::chunk
