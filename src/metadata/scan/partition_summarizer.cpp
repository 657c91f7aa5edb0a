#include "metadata/scan/partition_summarizer.h"

#include <utility>

#include "base/hash_fields.h"
#include "protocol/usage.h"

namespace tetherfs::metadata {
namespace {

enum class Fact : std::uint8_t {
  kName,          // Added by an entry, subtracted by a parent link.
  kReference,     // Added by an entry with its type, subtracted once per counted link.
  kEntry,         // Added by an entry, subtracted by its directory's size.
  kSubdirectory,  // Added by an entry, subtracted by its directory's link count.
  kContentByte,   // Added by the stored content, subtracted by the allocated bytes.
  kProject,       // Added by an entry with that of its directory, subtracted by a parent link.
  kBadCookie,     // Never subtracted.
  kBadExtent,     // Never subtracted.
};

// Odd, so that no multiple of it is zero.
std::uint64_t hash_fact(Fact fact, ObjectId object, std::uint64_t detail = 0,
                        std::string_view name = {}) {
  return hash_fields(name, fact, object, detail) | 1;
}

}  // namespace

PartitionSummarizer::PartitionSummarizer(GroupId partition, TermSink add_record_term,
                                         TermSink add_project_term)
    : partition_(partition),
      add_record_term_(std::move(add_record_term)),
      add_project_term_(std::move(add_project_term)) {
  if (partition != kRootPartition) return;
  // The root has no entry, so its reference is added here.
  add_record_term_(kRootId,
                   hash_fact(Fact::kReference, kRootId, to_underlying(ObjectType::kDirectory)));
}

void PartitionSummarizer::add_page(const proto::ScanReply& page) {
  for (const proto::ScanReply::Object& object : page.objects()) add_object(object);
  add_content(page);
  for (const proto::ScanReply::Link& item : page.links()) add_link(item);
  for (const proto::ScanReply::DirectoryEntry& item : page.entries()) add_entry(item);
  check_usage(page);
  if (page.objects().empty()) return;
  const std::uint64_t last_object = page.objects().rbegin()->attributes().id();
  absl::erase_if(owners_, [&](const auto& owner) { return owner.first != last_object; });
}

proto::ScanSummary PartitionSummarizer::finish_summary() && {
  std::move(directories_).contract_links([this](ObjectId directory, ObjectId ancestor) {
    summary_.add_directory_links(to_underlying(directory));
    summary_.add_directory_links(to_underlying(ancestor));
  });
  return std::move(summary_);
}

void PartitionSummarizer::add_object(const proto::ScanReply::Object& object) {
  const proto::Attributes& attributes = object.attributes();
  const proto::ProjectTag& tag = object.project_tag();
  if (tag.project() != 0 || attributes.is_sealed()) {
    owners_[attributes.id()] = {tag.project(), attributes.is_sealed()};
  }
  if (tag.is_charged()) {
    usage_checksum_ += protocol::hash_usage(
        {tag.project(), attributes.uid()},
        protocol::make_object_usage(attributes.allocated_bytes(), tag.is_trash()));
  }

  const ObjectId id{attributes.id()};
  const std::uint64_t link_count = attributes.link_count();
  const std::uint64_t reference = hash_fact(Fact::kReference, id, attributes.type());
  summary_.set_object_count(summary_.object_count() + 1);
  if (link_count == 0) summary_.set_orphan_count(summary_.orphan_count() + 1);
  if (attributes.type() != to_underlying(ObjectType::kDirectory)) {
    summary_.set_allocated_bytes(summary_.allocated_bytes() + attributes.allocated_bytes());
    add_record_term_(id, -(link_count * reference +
                           attributes.allocated_bytes() * hash_fact(Fact::kContentByte, id)));
    return;
  }
  summary_.set_directory_count(summary_.directory_count() + 1);
  if (link_count == 0) {
    // Nothing cancels an entry of a removed directory, or its size.
    add_record_term_(id, attributes.size() * hash_fact(Fact::kEntry, id));
    return;
  }
  directories_.add_directory(id);
  add_record_term_(id, -(reference + attributes.size() * hash_fact(Fact::kEntry, id) +
                         (link_count - 2) * hash_fact(Fact::kSubdirectory, id)));
}

void PartitionSummarizer::add_content(const proto::ScanReply& page) {
  extent_inspector_.inspect_page(
      partition_, page, [this](const auto& item, ExtentFindings findings) {
        const ObjectId object{item.object()};
        add_record_term_(object, item.extent().length() * hash_fact(Fact::kContentByte, object) +
                                     hash_chunk_use(item));
        if (findings.has_defect()) add_record_term_(object, hash_fact(Fact::kBadExtent, object));
      });
  for (const proto::ScanReply::ChunkUse& item : page.chunk_uses()) {
    add_record_term_(ObjectId{item.object()}, hash_chunk_use(item));
  }
  summary_.set_referenced_chunk_count(summary_.referenced_chunk_count() + page.chunk_uses_size());
}

void PartitionSummarizer::add_link(const proto::ScanReply::Link& item) {
  const ObjectId object{item.object()};
  add_record_term_(object,
                   -hash_fact(Fact::kName, object, item.link().directory(), item.link().name()));
  if (const std::uint64_t project = get_owner(item.object()).project; project != 0) {
    add_project_term_(object, -hash_fact(Fact::kProject, object, project));
  }
}

void PartitionSummarizer::add_entry(const proto::ScanReply::DirectoryEntry& item) {
  const proto::Entry& entry = item.entry();
  const ObjectId directory{item.directory()};
  const ObjectId child{entry.id()};
  const RowOwner owner = get_owner(item.directory());
  summary_.set_entry_count(summary_.entry_count() + 1);
  if (owner.is_sealed && get_partition(child) != partition_)
    summary_.add_remote_sealed_entries(entry.id());
  if (owner.project != 0) add_project_term_(child, hash_fact(Fact::kProject, child, owner.project));
  add_record_term_(child, hash_fact(Fact::kName, child, item.directory(), entry.name()) +
                              hash_fact(Fact::kReference, child, entry.type()));
  add_record_term_(directory, hash_fact(Fact::kEntry, directory));
  if (!cookie_order_.accept_entry(partition_, item)) {
    add_record_term_(directory, hash_fact(Fact::kBadCookie, directory));
  }
  if (entry.type() != to_underlying(ObjectType::kDirectory)) return;
  add_record_term_(directory, hash_fact(Fact::kSubdirectory, directory));
  directories_.add_link(child, directory);
}

void PartitionSummarizer::check_usage(const proto::ScanReply& page) {
  if (!first_page_index_) first_page_index_ = page.applied_index();
  if (!page.has_usage_checksum() || page.usage_checksum() == usage_checksum_) return;
  summary_.set_has_wrong_usage(page.applied_index() == first_page_index_);
  summary_.set_is_usage_unchecked(!summary_.has_wrong_usage());
}

PartitionSummarizer::RowOwner PartitionSummarizer::get_owner(std::uint64_t object) const {
  const auto owner = owners_.find(object);
  return owner == owners_.end() ? RowOwner() : owner->second;
}

}  // namespace tetherfs::metadata
