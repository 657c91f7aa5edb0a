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

// The root has no entry, so its reference is added here.
ScanSummary::ScanSummary(FsckReport& counts, ObjectSums& sums) : counts_(counts), sums_(sums) {
  sums_.add_term(kRootId,
                 hash_fact(Fact::kReference, kRootId, to_underlying(ObjectType::kDirectory)));
}

void ScanSummary::add_page(GroupId partition, const proto::ScanReply& page) {
  if (page.next_cursor().empty()) counts_.intent_count += page.intent_count();
  counts_.incomplete_file_count += page.incomplete_file_count();
  for (const std::uint64_t file : page.writer_mismatches()) {
    counts_.defects.push_back({DefectKind::kWriterMismatch, ObjectId{file},
                               "its writer cells disagree with its record or the writer index"});
  }
  for (const proto::ScanReply::Object& object : page.objects()) add_object(object);
  add_content(partition, page);
  for (const proto::ScanReply::Link& item : page.links()) {
    const ObjectId object{item.object()};
    sums_.add_term(object,
                   -(hash_fact(Fact::kName, object, item.link().directory(), item.link().name())));
  }
  for (const proto::ScanReply::DirectoryEntry& item : page.entries()) {
    const ObjectId directory{item.directory()};
    add_entry(directory, item.entry());
    if (!cookie_order_.accept_entry(partition, item)) {
      sums_.add_term(directory, hash_fact(Fact::kBadCookie, directory));
    }
  }
}

void ScanSummary::add_object(const proto::ScanReply::Object& object) {
  const Attributes attributes = protocol::decode(object.attributes());
  const ObjectId id = attributes.id;
  const std::uint64_t link_count = attributes.link_count;
  const std::uint64_t reference = hash_fact(Fact::kReference, id, to_underlying(attributes.type));
  ++counts_.object_count;
  if (link_count == 0) ++counts_.orphan_count;
  if (attributes.type != ObjectType::kDirectory) {
    counts_.allocated_bytes += attributes.allocated_bytes;
    sums_.add_term(id, -(link_count * reference +
                         attributes.allocated_bytes * hash_fact(Fact::kContentByte, id)));
    return;
  }
  ++counts_.directory_count;
  if (attributes.is_sealed) sealed_directories_.insert(id);
  if (link_count == 0) {
    // Nothing cancels an entry of a removed directory, or its size.
    sums_.add_term(id, attributes.size * hash_fact(Fact::kEntry, id));
    return;
  }
  parents_.try_emplace(id);
  sums_.add_term(id, -(reference + attributes.size * hash_fact(Fact::kEntry, id) +
                       (link_count - 2) * hash_fact(Fact::kSubdirectory, id)));
}

void ScanSummary::add_content(GroupId partition, const proto::ScanReply& page) {
  extent_inspector_.inspect_page(
      partition, page, [this](const auto& item, ExtentFindings findings) {
        const ObjectId object{item.object()};
        sums_.add_term(object, item.extent().length() * hash_fact(Fact::kContentByte, object) +
                                   hash_chunk_use(item));
        if (findings.has_defect()) sums_.add_term(object, hash_fact(Fact::kBadExtent, object));
      });
  for (const proto::ScanReply::ChunkUse& item : page.chunk_uses()) {
    sums_.add_term(ObjectId{item.object()}, hash_chunk_use(item));
  }
  counts_.referenced_chunk_count += page.chunk_uses_size();
}

void ScanSummary::add_entry(ObjectId directory, const proto::Entry& entry) {
  const ObjectId child{entry.id()};
  ++counts_.entry_count;
  if (get_partition(child) != get_partition(directory) && sealed_directories_.contains(directory))
    remote_sealed_entries_.push_back(child);
  sums_.add_term(child, hash_fact(Fact::kName, child, to_underlying(directory), entry.name()) +
                            hash_fact(Fact::kReference, child, entry.type()));
  sums_.add_term(directory, hash_fact(Fact::kEntry, directory));
  if (entry.type() != to_underlying(ObjectType::kDirectory)) return;
  sums_.add_term(directory, hash_fact(Fact::kSubdirectory, directory));
  parents_[child] = directory;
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
