#include "metadata/scan/chunk_lookups.h"

#include <map>

#include "base/request_limits.h"

namespace tetherfs::metadata {

std::vector<ChunkLookup> make_chunk_lookups(const proto::ScanReply& page) {
  std::vector<ChunkLookup> lookups;
  std::map<GroupId, std::size_t> open_lookup_indexes;
  for (const proto::ScanReply::StoredExtent& item : page.extents()) {
    if (!item.extent().has_slice()) continue;
    const proto::ChunkId& chunk = item.extent().slice().chunk().id();
    const GroupId group{chunk.group()};
    const std::size_t index = open_lookup_indexes.try_emplace(group, lookups.size()).first->second;
    if (index == lookups.size()) lookups.push_back({.group = group});
    lookups[index].items.push_back(&item);
    *lookups[index].request.add_chunks() = chunk;
    if (lookups[index].items.size() == kMaxChunkBatch) open_lookup_indexes.erase(group);
  }
  return lookups;
}

bool is_chunk_listed(const proto::ScanReply::StoredExtent& item, const proto::ChunkRecord& record) {
  return record.length() != 0 && record.owner() == item.object() &&
         record.length() == item.extent().slice().chunk().length();
}

}  // namespace tetherfs::metadata
