#include "client/cache/object_cache.h"

#include <utility>

#include "base/units.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

using protocol::LeaseItem;

constexpr std::size_t kMaxContentBytes = 256 * kKibibyte;
constexpr std::size_t kIndexBytesPerObject = 64;
constexpr std::size_t kBytesPerExtent = 192;

std::size_t estimate_page_bytes(const proto::ExtentPage& page) {
  std::size_t byte_count = sizeof page;
  for (const proto::Extent& extent : page.extents()) {
    byte_count += kBytesPerExtent + extent.data().size();
  }
  return byte_count;
}

DirectoryPermissions decode_permissions(ObjectId id, const proto::Grant& grant) {
  return {.mode = grant.attributes().mode(),
          .uid = grant.attributes().uid(),
          .gid = grant.attributes().gid(),
          .parent = id == kRootId ? kRootId : ObjectId{grant.link().directory()},
          .name = grant.link().name(),
          .access_acl = grant.acls().access_acl()};
}

void install_directory_grant(CachedDirectory& directory, const proto::Grant& grant,
                             std::uint64_t version) {
  const LeaseItem item = protocol::decode(grant.item());
  if (item.is_entry() && !directory.entries.contains(item.part)) {
    DirectoryEntry entry = protocol::decode(grant.entry());
    directory.entry_byte_count += estimate_byte_count(entry);
    directory.entries[item.part] = {std::move(entry), version};
  } else if (item.part == LeaseItem::kPermissions && !directory.permissions) {
    directory.permissions = {decode_permissions(item.object, grant), version};
  } else if (item.part == LeaseItem::kListing && !directory.entry_version) {
    directory.entry_version = {grant.entry_version(), version};
    // A directory that never had an entry.
    if (grant.entry_version() == 0 && !directory.listing) {
      directory.listing = std::make_shared<CachedListing>();
    }
  }
}

}  // namespace

void CachedObject::install_grant(const proto::Grant& grant, std::uint64_t version) {
  if (grant.item().part() != LeaseItem::kAttributes) {
    if (!directory) directory = std::make_unique<CachedDirectory>();
    return install_directory_grant(*directory, grant, version);
  }
  if (!attributes) attributes = {protocol::decode(grant.attributes()), version};
  if (grant.has_acls() && !acls) acls = std::make_unique<const proto::Acls>(grant.acls());
  has_no_xattrs |= grant.has_no_xattrs();
  if (grant.has_content() && !content) set_content(grant.content());
}

bool CachedObject::drop_item(std::uint64_t part) {
  if (part == LeaseItem::kAttributes) {
    acls.reset();
    content.reset();
    has_no_xattrs = false;
    return std::exchange(attributes, std::nullopt).has_value();
  }
  if (!directory) return false;
  if (part == LeaseItem::kPermissions) {
    return std::exchange(directory->permissions, std::nullopt).has_value();
  }
  if (part == LeaseItem::kListing) {
    if (directory->listing && !directory->listing->has_pending_change()) directory->listing.reset();
    return std::exchange(directory->entry_version, std::nullopt).has_value();
  }
  const auto entry = directory->entries.extract(part);
  if (entry) directory->entry_byte_count -= client::estimate_byte_count(entry.mapped().value);
  // The table never shrinks by itself.
  if (directory->entries.size() < directory->entries.capacity() / 4) directory->entries.rehash(0);
  return !entry.empty();
}

void CachedObject::set_content(const proto::ExtentPage& page) {
  if (page.end_offset() > 0 && page.end_offset() == attributes->value.size &&
      estimate_page_bytes(page) <= kMaxContentBytes) {
    content = std::make_shared<const proto::ExtentPage>(page);
  }
}

std::size_t CachedObject::estimate_byte_count() const {
  std::size_t byte_count = sizeof(CachedObject) + kIndexBytesPerObject;
  if (content) byte_count += estimate_page_bytes(*content);
  if (acls) byte_count += sizeof *acls + acls->ByteSizeLong();
  if (!directory) return byte_count;
  if (const auto& permissions = directory->permissions) {
    byte_count += permissions->value.name.size() + permissions->value.access_acl.size();
  }
  if (directory->listing) byte_count += directory->listing->get_byte_count();
  const std::size_t table_bytes =
      directory->entries.capacity() * sizeof(decltype(directory->entries)::value_type);
  return byte_count + sizeof(CachedDirectory) + std::max(directory->entry_byte_count, table_bytes);
}

CachedObject* ObjectCache::find_object(ObjectId id, std::uint64_t epoch) {
  const auto entry = index_.find(id);
  if (entry == index_.end()) return nullptr;
  if (entry->second->epoch != epoch && entry->second->epoch != kSealedEpoch) {
    erase_object(entry->second);
    return nullptr;
  }
  entry->second->is_referenced = true;
  return &*entry->second;
}

CachedObject& ObjectCache::find_or_add_object(ObjectId id, std::uint64_t epoch) {
  if (CachedObject* object = find_object(id, epoch)) return *object;
  objects_.push_front({.id = id, .epoch = epoch});
  index_[id] = objects_.begin();
  return objects_.front();
}

void ObjectCache::update_byte_count(CachedObject& object) {
  // The names of one huge directory must not displace all other objects.
  if (object.directory && object.directory->entry_byte_count > max_bytes_ / 4) {
    object.directory->entries.clear();
    object.directory->entry_byte_count = 0;
  }
  byte_count_ -= object.charged_byte_count;
  object.charged_byte_count = object.estimate_byte_count();
  byte_count_ += object.charged_byte_count;
}

void ObjectCache::evict_objects() {
  while (byte_count_ > max_bytes_) {
    const auto oldest = std::prev(objects_.end());
    if (std::exchange(oldest->is_referenced, false)) {
      objects_.splice(objects_.begin(), objects_, oldest);
    } else {
      erase_object(oldest);
      ++eviction_count_;
    }
  }
}

void ObjectCache::erase_sealed_objects() {
  for (auto next = objects_.begin(); next != objects_.end();) {
    if (const auto object = next++; object->epoch == kSealedEpoch) erase_object(object);
  }
}

void ObjectCache::erase_object(Objects::iterator object) {
  byte_count_ -= object->charged_byte_count;
  index_.erase(object->id);
  objects_.erase(object);
}

}  // namespace tetherfs::client
