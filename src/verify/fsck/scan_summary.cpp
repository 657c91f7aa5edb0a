#include "verify/fsck/scan_summary.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "verify/hash_fields.h"

namespace tetherfs::verify {
namespace {

enum class Fact : std::uint8_t {
  kName,          // Added by an entry, subtracted by a parent link.
  kReference,     // Added by an entry with its type, subtracted once per counted link.
  kEntry,         // Added by an entry, subtracted by its directory's size.
  kSubdirectory,  // Added by an entry, subtracted by its directory's link count.
  kContentByte,   // Added by the stored content, subtracted by the allocated bytes.
  kBadCookie,     // Never subtracted.
  kBadExtent,     // Never subtracted.
};

// Odd, so that no multiple of it is zero.
std::uint64_t hash_fact(Fact fact, ObjectId object, std::uint64_t detail = 0,
                        std::string_view name = {}) {
  return hash_fields(name, fact, object, detail) | 1;
}

}  // namespace

std::size_t get_bucket_index(ObjectId object) { return hash_fields({}, object) % kBucketCount; }

// The root has no entry, so its reference is added here.
ScanSummary::ScanSummary(FsckReport& counts) : counts_(counts), buckets_(kBucketCount) {
  get_bucket(kRootId).sum +=
      hash_fact(Fact::kReference, kRootId, to_underlying(ObjectType::kDirectory));
}

void ScanSummary::add_page(GroupId partition, const proto::ScanReply& page) {
  if (page.next_cursor().empty()) counts_.intent_count += page.intent_count();
  for (const proto::ScanReply::Object& object : page.objects()) add_object(object);
  add_content(partition, page);
  for (const proto::ScanReply::Link& item : page.links()) {
    const ObjectId object{item.object()};
    Bucket& bucket = get_bucket(object);
    ++bucket.record_count;
    bucket.sum -= hash_fact(Fact::kName, object, item.link().directory(), item.link().name());
  }
  for (const proto::ScanReply::DirectoryEntry& item : page.entries()) {
    const ObjectId directory{item.directory()};
    add_entry(directory, item.entry());
    if (!cookie_order_.accept_entry(partition, item)) {
      get_bucket(directory).sum += hash_fact(Fact::kBadCookie, directory);
    }
  }
}

void ScanSummary::add_object(const proto::ScanReply::Object& object) {
  const Attributes attributes = protocol::decode(object.attributes());
  const ObjectId id = attributes.id;
  const std::uint64_t link_count = attributes.link_count;
  const std::uint64_t reference = hash_fact(Fact::kReference, id, to_underlying(attributes.type));
  Bucket& bucket = get_bucket(id);
  ++bucket.record_count;
  ++counts_.object_count;
  if (link_count == 0) ++counts_.orphan_count;
  if (attributes.type != ObjectType::kDirectory) {
    counts_.allocated_bytes += attributes.allocated_bytes;
    bucket.sum -=
        link_count * reference + attributes.allocated_bytes * hash_fact(Fact::kContentByte, id);
    return;
  }
  ++counts_.directory_count;
  if (link_count == 0) {
    // Nothing cancels an entry of a removed directory, or its size.
    bucket.sum += attributes.size * hash_fact(Fact::kEntry, id);
    return;
  }
  parents_.try_emplace(id);
  bucket.sum -= reference + attributes.size * hash_fact(Fact::kEntry, id) +
                (link_count - 2) * hash_fact(Fact::kSubdirectory, id);
}

void ScanSummary::add_content(GroupId partition, const proto::ScanReply& page) {
  extent_inspector_.inspect_page(
      partition, page, [this](const auto& item, ExtentFindings findings) {
        const ObjectId object{item.object()};
        Bucket& bucket = get_bucket(object);
        bucket.sum +=
            item.extent().length() * hash_fact(Fact::kContentByte, object) + hash_chunk_use(item);
        if (findings.has_defect()) bucket.sum += hash_fact(Fact::kBadExtent, object);
      });
  for (const proto::ScanReply::ChunkUse& item : page.chunk_uses()) {
    get_bucket(ObjectId{item.object()}).sum += hash_chunk_use(item);
  }
  counts_.referenced_chunk_count += page.chunk_uses_size();
}

void ScanSummary::add_entry(ObjectId directory, const proto::Entry& entry) {
  const ObjectId child{entry.id()};
  Bucket& child_bucket = get_bucket(child);
  ++child_bucket.record_count;
  ++counts_.entry_count;
  child_bucket.sum += hash_fact(Fact::kName, child, to_underlying(directory), entry.name()) +
                      hash_fact(Fact::kReference, child, entry.type());
  get_bucket(directory).sum += hash_fact(Fact::kEntry, directory);
  if (entry.type() != to_underlying(ObjectType::kDirectory)) return;
  get_bucket(directory).sum += hash_fact(Fact::kSubdirectory, directory);
  parents_[child] = directory;
}

std::vector<BucketSet> ScanSummary::group_suspect_buckets(std::uint64_t max_record_count) const {
  std::vector<BucketSet> groups;
  std::uint64_t record_count = 0;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    const Bucket& bucket = buckets_[index];
    if (bucket.sum == 0) continue;
    if (groups.empty() || record_count + bucket.record_count > max_record_count) {
      groups.emplace_back(kBucketCount);
      record_count = 0;
    }
    groups.back()[index] = true;
    record_count += bucket.record_count;
  }
  return groups;
}

std::vector<ObjectId> ScanSummary::find_detached_directories() const {
  std::vector<ObjectId> directories;
  directories.reserve(parents_.size());
  for (const auto& [directory, parent] : parents_) directories.push_back(directory);
  std::ranges::sort(directories);

  // Each walk towards the root ends at the first directory that any walk has visited.
  absl::flat_hash_map<ObjectId, ObjectId> walk_starts = {{kRootId, ObjectId{}}};
  std::vector<ObjectId> detached;
  for (const ObjectId start : directories) {
    if (walk_starts.contains(start)) continue;
    ObjectId directory = start;
    while (walk_starts.try_emplace(directory, start).second) {
      const ObjectId parent = parents_.at(directory);
      if (parents_.contains(parent) || parent == kRootId) directory = parent;
    }
    if (walk_starts.at(directory) == start) detached.push_back(directory);
  }
  std::ranges::sort(detached);
  return detached;
}

}  // namespace tetherfs::verify
