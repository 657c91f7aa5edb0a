#include "verify/fsck/object_records.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "metadata/scan/cookie_order.h"
#include "protocol/conversions.h"
#include "verify/history_format.h"

namespace tetherfs::verify {
namespace {

using metadata::ExtentFindings;
using metadata::hash_chunk_use;

// Every partition gets the list. With more objects, they send all their records instead.
constexpr std::size_t kMaxSelectedCount = 131072;

class RecordCollector {
 public:
  explicit RecordCollector(const std::vector<ObjectId>& objects) : objects_(objects) {
    find_records(to_underlying(kRootId));
  }

  void add_page(GroupId partition, const proto::ScanReply& page) {
    for (const proto::ScanReply::Object& object : page.objects()) {
      if (ObjectRecords* records = find_records(object.attributes().id())) {
        records->attributes = protocol::decode(object.attributes());
      }
    }
    add_content(partition, page);
    for (const proto::ScanReply::Link& item : page.links()) {
      if (ObjectRecords* records = find_records(item.object())) {
        records->links.insert({ObjectId{item.link().directory()}, item.link().name()});
      }
    }
    for (const proto::ScanReply::DirectoryEntry& item : page.entries()) add_entry(partition, item);
  }

  std::map<ObjectId, ObjectRecords> take_records() { return std::move(records_); }

 private:
  ObjectRecords* find_records(std::uint64_t id) {
    return std::ranges::binary_search(objects_, ObjectId{id}) ? &records_[ObjectId{id}] : nullptr;
  }

  void add_content(GroupId partition, const proto::ScanReply& page) {
    extent_inspector_.inspect_page(partition, page,
                                   [this](const auto& item, ExtentFindings findings) {
                                     if (ObjectRecords* records = find_records(item.object())) {
                                       records->content_bytes += item.extent().length();
                                       records->chunk_use_sum += hash_chunk_use(item);
                                       records->extent_findings |= findings;
                                     }
                                   });
    for (const proto::ScanReply::ChunkUse& item : page.chunk_uses()) {
      if (ObjectRecords* records = find_records(item.object())) {
        records->chunk_use_sum += hash_chunk_use(item);
      }
    }
  }

  void add_entry(GroupId partition, const proto::ScanReply::DirectoryEntry& item) {
    const auto type = static_cast<ObjectType>(item.entry().type());
    if (ObjectRecords* child = find_records(item.entry().id())) {
      child->naming_entries[{ObjectId{item.directory()}, item.entry().name()}] = type;
    }
    if (ObjectRecords* directory = find_records(item.directory())) {
      ++directory->entry_count;
      if (type == ObjectType::kDirectory) ++directory->subdirectory_count;
      directory->has_ordered_cookies &= cookie_order_.accept_entry(partition, item);
    }
  }

  const std::vector<ObjectId>& objects_;
  std::map<ObjectId, ObjectRecords> records_;
  metadata::CookieOrder cookie_order_;
  metadata::ExtentInspector extent_inspector_;
};

std::string format_name(const EntryName& name) {
  return fmt::format("{} in directory {}", quote_bytes(name.name), format_id(name.directory));
}

class DefectFinder {
 public:
  DefectFinder(ObjectId id, const ObjectRecords& records) : id_(id), records_(records) {}

  std::vector<Defect> find_defects() && {
    const std::optional<Attributes>& attributes = records_.attributes;
    const bool is_directory = attributes && attributes->type == ObjectType::kDirectory;
    const bool is_named_directory = is_directory && attributes->link_count > 0;
    if (id_ == kRootId && !is_named_directory) {
      add_defect(DefectKind::kMissingRoot, "the root is absent, removed or not a directory");
    }
    if (records_.entry_count > 0 && !is_named_directory &&
        !(is_directory && attributes->is_sealed)) {
      add_defect(DefectKind::kEntryInRemovedDirectory,
                 fmt::format("is absent, removed or not a directory, but its entry count is {}",
                             records_.entry_count));
    }
    if (!records_.has_ordered_cookies) {
      add_defect(DefectKind::kWrongCookieOrder, "its cookies are out of order or out of range");
    }
    check_names();
    if (is_directory) {
      check_directory(*attributes);
    } else if (attributes) {
      check_count(DefectKind::kWrongLinkCount, "link count", attributes->link_count,
                  records_.links.size());
    }
    check_content(attributes && !is_directory ? attributes->allocated_bytes : 0);
    return std::move(defects_);
  }

 private:
  void add_defect(DefectKind kind, std::string description) {
    defects_.push_back({kind, id_, std::move(description)});
  }

  void check_count(DefectKind kind, std::string_view quantity, std::uint64_t stored,
                   std::uint64_t expected) {
    if (stored == expected) return;
    add_defect(kind, fmt::format("its {} is {}, expected {}", quantity, stored, expected));
  }

  void check_names() {
    for (const auto& [name, type] : records_.naming_entries) {
      if (!records_.attributes) {
        add_defect(DefectKind::kDanglingEntry,
                   "is absent, but is named by the entry " + format_name(name));
        continue;
      }
      if (!records_.links.contains(name)) {
        defects_.push_back(make_missing_link_defect(id_, name));
      }
      if (type != records_.attributes->type) {
        add_defect(DefectKind::kWrongType, fmt::format("is a {}, but the entry {} says {}",
                                                       format_type(records_.attributes->type),
                                                       format_name(name), format_type(type)));
      }
    }
    for (const EntryName& link : records_.links) {
      if (records_.naming_entries.contains(link)) continue;
      add_defect(DefectKind::kLinkMismatch,
                 "has no entry for its parent link " + format_name(link));
    }
  }

  void check_directory(const Attributes& attributes) {
    const bool has_name = attributes.link_count > 0;
    check_count(DefectKind::kWrongLinkCount, "number of parent links", records_.links.size(),
                has_name && id_ != kRootId ? 1 : 0);
    // Every cycle that can be entered from the root contains such a directory.
    if (records_.naming_entries.size() > (id_ == kRootId ? 0 : 1)) {
      for (const auto& [name, type] : records_.naming_entries) {
        add_defect(
            DefectKind::kAliasedDirectory,
            "has several paths, which may form a cycle; one is the entry " + format_name(name));
      }
    }
    if (has_name) {
      check_count(DefectKind::kWrongLinkCount, "link count", attributes.link_count,
                  2 + records_.subdirectory_count);
    }
    check_count(DefectKind::kWrongDirectorySize, "size", attributes.size, records_.entry_count);
  }

  void check_content(std::uint64_t allocated_bytes) {
    check_count(DefectKind::kContentSizeMismatch, "content length", records_.content_bytes,
                allocated_bytes);
    const ExtentFindings& findings = records_.extent_findings;
    if (findings.overlaps) add_defect(DefectKind::kInvalidExtent, "its extents overlap");
    if (findings.exceeds_size)
      add_defect(DefectKind::kInvalidExtent, "an extent ends beyond its size");
    if (findings.is_malformed)
      add_defect(DefectKind::kInvalidExtent,
                 "an extent is empty, has no source or exceeds its chunk");
    if (records_.chunk_use_sum != 0) {
      add_defect(DefectKind::kWrongChunkUse, "its chunk use records disagree with its extents");
    }
  }

  ObjectId id_;
  const ObjectRecords& records_;
  std::vector<Defect> defects_;
};

}  // namespace

Task<std::map<ObjectId, ObjectRecords>> collect_records(ClusterReader& reader,
                                                        const std::vector<ObjectId>& objects) {
  RecordCollector collector(objects);
  std::optional<proto::ScanReduction> reduction;
  if (objects.size() <= kMaxSelectedCount) {
    reduction.emplace();
    for (const ObjectId id : objects) reduction->add_selected_objects(to_underlying(id));
  }
  co_await reader.scan_partitions(std::move(reduction),
                                  [&collector](GroupId partition, const proto::ScanReply& page) {
                                    collector.add_page(partition, page);
                                  });
  co_return collector.take_records();
}

Defect make_missing_link_defect(ObjectId id, const EntryName& entry) {
  return {DefectKind::kLinkMismatch, id, "has no parent link for the entry " + format_name(entry)};
}

std::vector<Defect> find_defects(ObjectId id, const ObjectRecords& records) {
  return DefectFinder(id, records).find_defects();
}

}  // namespace tetherfs::verify
