#include "verify/fsck/chunk_references.h"

#include <algorithm>
#include <optional>
#include <vector>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "metadata/scan/chunk_lookups.h"
#include "verify/history_format.h"

namespace tetherfs::verify {
namespace {

using StoredExtent = proto::ScanReply::StoredExtent;

const proto::ChunkReference& get_chunk(const StoredExtent& item) {
  return item.extent().slice().chunk();
}

std::string format_chunk(const proto::ChunkId& chunk) {
  return fmt::format("chunk {}-{} of group {}", chunk.term(), chunk.counter(), chunk.group());
}

std::optional<Defect> find_defect(const StoredExtent& item, const proto::ChunkRecord& record) {
  if (metadata::is_chunk_listed(item, record)) return std::nullopt;
  const proto::ChunkReference& chunk = get_chunk(item);
  const ObjectId file{item.object()};
  if (record.length() == 0) {
    return Defect{DefectKind::kMissingChunk, file,
                  fmt::format("references {}, which is not listed", format_chunk(chunk.id()))};
  }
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

Task<void> check_batch(ClusterReader& reader, const metadata::ChunkLookup& batch,
                       FsckReport& report) {
  const auto reply = co_await reader.lookup_chunks(batch.group, batch.request);
  for (int index = 0; reply && index < reply->records_size(); ++index) {
    const StoredExtent& item = *batch.items[index];
    std::optional<Defect> defect = find_defect(item, reply->records(index));
    if (defect && co_await is_still_referenced(reader, item)) {
      report.defects.push_back(std::move(*defect));
    }
    if (absl::c_linear_search(reply->lost_indexes(), static_cast<std::uint32_t>(index)) &&
        co_await reader.is_chunk_unreadable(get_chunk(item))) {
      report.unreadable_files.insert(ObjectId{item.object()});
    }
  }
}

}  // namespace

Task<void> check_chunk_references(ClusterReader& reader, const proto::ScanReply& page,
                                  FsckReport& report) {
  const std::vector<metadata::ChunkLookup> batches = metadata::make_chunk_lookups(page);
  co_await reader.run_concurrently(batches.size(), [&](std::size_t index) {
    return check_batch(reader, batches[index], report);
  });
}

}  // namespace tetherfs::verify
