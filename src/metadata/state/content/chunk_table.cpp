#include "metadata/state/content/chunk_table.h"

#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/request_limits.h"

namespace tetherfs::metadata {
namespace {

std::string encode_chunk_id(const proto::ChunkId& chunk) {
  return make_column({chunk.group(), chunk.term(), chunk.counter()});
}

std::string make_use_column(const proto::ChunkId& chunk) {
  return std::string(kChunkUsePrefix) + encode_chunk_id(chunk);
}

std::string make_garbage_column(const proto::OwnedChunk& item) {
  return encode_chunk_id(item.chunk()) + make_column({item.owner()});
}

}  // namespace

proto::ChunkId parse_use_column(std::string_view column) {
  column.remove_prefix(kChunkUsePrefix.size());
  proto::ChunkId chunk;
  chunk.set_group(get_column_number(column, 0));
  chunk.set_term(get_column_number(column, 1));
  chunk.set_counter(get_column_number(column, 2));
  return chunk;
}

std::uint64_t ChunkTable::get_referenced_bytes(ObjectId owner, const proto::ChunkId& chunk) const {
  const auto use =
      find_record<proto::ChunkUseRecord>(store_, objects_.get_row(owner), make_use_column(chunk));
  return use ? use->referenced_bytes() : 0;
}

void ChunkTable::set_referenced_bytes(ObjectId owner, const proto::ChunkId& chunk,
                                      std::uint64_t byte_count) {
  if (byte_count == 0) {
    const std::string column = make_use_column(chunk);
    store_.erase(objects_.get_row(owner), column);
    if (!store_.was_preserved(objects_.get_row(owner), column) ||
        is_planted(PlantedBug::kGarbageIgnoresSnapshots)) {
      queue_garbage(owner, chunk);
    }
    return;
  }
  proto::ChunkUseRecord use;
  use.set_referenced_bytes(byte_count);
  put_record(store_, objects_.get_row(owner), make_use_column(chunk), use);
}

void ChunkTable::queue_garbage(ObjectId owner, const proto::ChunkId& chunk) {
  proto::OwnedChunk item;
  item.set_owner(to_underlying(owner));
  *item.mutable_chunk() = chunk;
  put_record(store_, kGarbageRow, make_garbage_column(item), item);
}

bool ChunkTable::is_referenced(ObjectId owner, const proto::ChunkId& chunk) const {
  if (get_referenced_bytes(owner, chunk) > 0) return true;
  if (!store_.is_in_any_epoch(objects_.get_row(owner), make_use_column(chunk))) return false;
  hit_probe<"snapshot.chunk_retained">();
  return true;
}

void ChunkTable::release_preserved_reference(ObjectId owner, const proto::ChunkId& chunk) {
  if (is_planted(PlantedBug::kDroppedCellNeverFreesChunk)) return;
  if (!is_referenced(owner, chunk) || is_planted(PlantedBug::kDroppedCellAlwaysFreesChunk)) {
    hit_probe<"snapshot.chunk_released">();
    queue_garbage(owner, chunk);
  }
}

void ChunkTable::add_reference(ObjectId owner, const proto::Extent& extent) {
  if (!extent.has_slice()) return;
  const proto::ChunkId& chunk = extent.slice().chunk().id();
  set_referenced_bytes(owner, chunk, get_referenced_bytes(owner, chunk) + extent.length());
}

void ChunkTable::remove_reference(ObjectId owner, const proto::Extent& extent,
                                  std::uint64_t byte_count) {
  if (!extent.has_slice()) return;
  const proto::ChunkId& chunk = extent.slice().chunk().id();
  set_referenced_bytes(owner, chunk, get_referenced_bytes(owner, chunk) - byte_count);
}

bool ChunkTable::is_fenced(const proto::ChunkId& chunk) const {
  const auto fence = store_.get(kFenceRow, make_column({chunk.group()}));
  return fence && encode_chunk_id(chunk) <= *fence;
}

bool ChunkTable::is_fenced(const proto::Extent& extent) const {
  return extent.has_slice() && is_fenced(extent.slice().chunk().id()) &&
         !is_planted(PlantedBug::kNoChunkFence);
}

proto::FenceChunksReply ChunkTable::fence(const proto::FenceChunksRequest& request) {
  proto::FenceChunksReply reply;
  for (const auto& item : request.items()) {
    if (!is_fenced(item.chunk())) {
      store_.put(kFenceRow, make_column({item.chunk().group()}), encode_chunk_id(item.chunk()));
    }
    const ObjectId owner{item.owner()};
    reply.add_is_referenced(is_planted(PlantedBug::kFenceIgnoresSnapshots)
                                ? get_referenced_bytes(owner, item.chunk()) > 0
                                : is_referenced(owner, item.chunk()));
  }
  return reply;
}

std::vector<proto::OwnedChunk> ChunkTable::list_garbage(
    std::uint64_t first_group, absl::FunctionRef<bool(ObjectId owner)> is_skipped) const {
  std::vector<proto::OwnedChunk> items;
  store_.scan_row(kGarbageRow, make_column({first_group}),
                  [&](std::string_view /*column*/, std::string_view value) {
                    auto item = parse_record<proto::OwnedChunk>(value);
                    if (is_skipped(ObjectId{item.owner()})) return true;
                    if (!items.empty() && item.chunk().group() != items.front().chunk().group()) {
                      return false;
                    }
                    items.push_back(std::move(item));
                    return items.size() < kMaxChunkBatch;
                  });
  return items;
}

void ChunkTable::forget_garbage(const proto::ForgetGarbageCommand& command) {
  for (const auto& item : command.items()) store_.erase(kGarbageRow, make_garbage_column(item));
}

}  // namespace tetherfs::metadata
