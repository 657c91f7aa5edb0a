#include "verify/fsck/chunk_references.h"

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include <fmt/format.h>

#include "base/limits.h"
#include "verify/history_format.h"

namespace tetherfs::verify {
namespace {

using StoredExtent = proto::ScanReply::StoredExtent;

// The extents whose chunks one request looks up.
struct Batch {
  GroupId group{};
  std::vector<const StoredExtent*> items;
};

const proto::ChunkReference& get_chunk(const StoredExtent& item) {
  return item.extent().slice().chunk();
}

std::string format_chunk(const proto::ChunkId& chunk) {
  return fmt::format("chunk {}-{} of group {}", chunk.term(), chunk.counter(), chunk.group());
}

std::vector<Batch> make_batches(const proto::ScanReply& page) {
  std::vector<Batch> batches;
  std::map<GroupId, std::size_t> open_batch_indexes;
  for (const StoredExtent& item : page.extents()) {
    if (!item.extent().has_slice()) continue;
    const GroupId group{get_chunk(item).id().group()};
    const std::size_t index = open_batch_indexes.try_emplace(group, batches.size()).first->second;
    if (index == batches.size()) batches.push_back({.group = group});
    batches[index].items.push_back(&item);
    if (batches[index].items.size() == kMaxChunkBatch) open_batch_indexes.erase(group);
  }
  return batches;
}

std::optional<Defect> find_defect(const StoredExtent& item, const proto::ChunkRecord& record) {
  const proto::ChunkReference& chunk = get_chunk(item);
  const ObjectId file{item.object()};
  if (record.length() == 0) {
    return Defect{DefectKind::kMissingChunk, file,
                  fmt::format("references {}, which is not listed", format_chunk(chunk.id()))};
  }
  if (record.owner() == item.object() && record.length() == chunk.length()) return std::nullopt;
  return Defect{DefectKind::kChunkMismatch, file,
                fmt::format("references {} with length {}, which is listed with owner {} and "
                            "length {}",
                            format_chunk(chunk.id()), chunk.length(),
                            format_id(ObjectId{record.owner()}), record.length())};
}

Task<bool> is_still_referenced(ClusterReader& reader, const StoredExtent& item) {
  const proto::ExtentPage page = co_await reader.read_extents(
      ObjectId{item.object()}, item.extent().offset(), item.extent().length());
  const std::string chunk = get_chunk(item).SerializeAsString();
  co_return std::ranges::any_of(page.extents(), [&chunk](const proto::Extent& extent) {
    return extent.slice().chunk().SerializeAsString() == chunk;
  });
}

Task<void> check_batch(ClusterReader& reader, const Batch& batch, FsckReport& report) {
  proto::LookupChunksRequest request;
  for (const StoredExtent* item : batch.items) *request.add_chunks() = get_chunk(*item).id();
  const auto reply = co_await reader.lookup_chunks(batch.group, std::move(request));
  for (int index = 0; reply && index < reply->records_size(); ++index) {
    const StoredExtent& item = *batch.items[index];
    std::optional<Defect> defect = find_defect(item, reply->records(index));
    if (defect && co_await is_still_referenced(reader, item)) {
      report.defects.push_back(std::move(*defect));
    }
  }
}

}  // namespace

Task<void> check_chunk_references(ClusterReader& reader, const proto::ScanReply& page,
                                  FsckReport& report) {
  const std::vector<Batch> batches = make_batches(page);
  co_await reader.run_concurrently(batches.size(), [&](std::size_t index) {
    return check_batch(reader, batches[index], report);
  });
}

}  // namespace tetherfs::verify
