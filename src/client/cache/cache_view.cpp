#include "client/cache/cache_view.h"

#include <algorithm>
#include <utility>

#include "base/access.h"
#include "base/acl.h"
#include "base/namespace_limits.h"
#include "rpc/authorization.h"

namespace tetherfs::client {

CacheView::CacheView(MetadataCache& cache, const Credentials& caller, GroupList groups)
    : cache_(cache),
      caller_(caller),
      groups_(groups),
      now_(cache.is_enabled_ ? LeaseTime::read_clocks(cache.loop_) : LeaseTime{}) {}

template <typename T>
Hit<T> CacheView::make_hit(T value, std::uint64_t version) {
  if (is_sealed_) return {std::move(value), version, cache_.sealed_expiry_.monotonic};
  const runtime::MonotonicTime expiry = session_->expiry.monotonic;
  if (expiry - now_.monotonic < kRenewalMargin) cache_.start_renewal(partition_, *session_);
  return {std::move(value), version + session_->version_offset, expiry};
}

std::optional<Hit<EntryTarget>> CacheView::find_entry(ObjectId directory, std::string_view name) {
  const CachedDirectory* cached = find_directory(directory, kAccessExecute);
  if (cached == nullptr) return std::nullopt;
  const std::uint64_t cookie = compute_cookie(name);
  if (const auto entry = cached->entries.find(cookie); entry != cached->entries.end()) {
    const auto& [value, version] = entry->second;
    if (value.name == name) return make_hit(EntryTarget{value.id, value.type, cookie}, version);
  }
  const CachedListing* listing = cached->find_granted_listing();
  if (listing == nullptr || name.size() > kMaxNameBytes || !is_entry_name(name))
    return std::nullopt;
  return make_hit(listing->find_entry(cookie, name), cached->entry_version->version);
}

std::optional<Hit<Attributes>> CacheView::find_attributes(ObjectId id, std::uint32_t access_mask) {
  const CachedObject* object = find_object(id);
  if (object == nullptr || !object->attributes) return std::nullopt;
  if (!has_access(object->attributes->value, object->get_acls().access_acl(), access_mask))
    return std::nullopt;
  return make_hit(object->attributes->value, object->attributes->version);
}

std::optional<Hit<const DirectoryPermissions*>> CacheView::find_permissions(
    ObjectId directory, std::uint32_t access_mask) {
  const CachedDirectory* cached = find_directory(directory, access_mask);
  if (cached == nullptr) return std::nullopt;
  return make_hit(&cached->permissions->value, cached->permissions->version);
}

std::optional<Hit<CachedContent>> CacheView::find_content(ObjectId id, Via via) {
  [[clang::no_destroy]] static const auto empty_page = std::make_shared<const proto::ExtentPage>();
  const CachedObject* object = find_object(id);
  if (object == nullptr || !object->attributes) return std::nullopt;
  const auto& [file, version] = *object->attributes;
  const bool is_empty_file = file.type == ObjectType::kFile && file.size == 0;
  if (!object->content && !is_empty_file) return std::nullopt;
  const bool is_checked = via == Via::kHandle || (cache_.squashes_root_ && file.uid == 0);
  if (is_checked && !has_access(file, object->get_acls().access_acl(), kAccessRead))
    return std::nullopt;
  return make_hit(CachedContent{file, is_empty_file ? empty_page : object->content}, version);
}

std::optional<Hit<const CachedListing*>> CacheView::find_listing(ObjectId directory) {
  const CachedDirectory* cached = find_directory(directory, kAccessRead);
  const CachedListing* listing = cached != nullptr ? cached->find_granted_listing() : nullptr;
  if (listing == nullptr) return std::nullopt;
  return make_hit(listing, cached->entry_version->version);
}

bool CacheView::has_no_xattrs(ObjectId id, std::uint32_t access_mask) {
  return find_attributes(id, access_mask) && find_object(id)->has_no_xattrs;
}

const proto::Acls& CacheView::get_acls(ObjectId id) { return find_object(id)->get_acls(); }

std::optional<EntryPosition> CacheView::find_listed_position(ObjectId id) {
  const CachedObject* object = find_object(id);
  return object != nullptr ? object->listed_at : std::nullopt;
}

std::uint64_t CacheView::compute_cookie(std::string_view name) const {
  return protocol::compute_cookie(name, cache_.name_hash_seed_);
}

const CachedObject* CacheView::find_object(ObjectId id) {
  if (session_ == nullptr || partition_ != get_partition(id)) {
    partition_ = get_partition(id);
    const auto session = cache_.sessions_.find(partition_);
    session_ = session != cache_.sessions_.end() ? &session->second : nullptr;
  }
  const CachedObject* object =
      cache_.objects_.find_object(id, session_ != nullptr ? session_->epoch : 0);
  is_sealed_ = object != nullptr && object->epoch == kSealedEpoch;
  if (is_sealed_) return now_.is_before(cache_.sealed_expiry_) ? object : nullptr;
  if (session_ == nullptr) return object;
  if (object != nullptr) session_->use_time = now_.monotonic;
  return now_.is_before(session_->expiry) ? object : nullptr;
}

// The removal of a directory recalls its permissions, but not its names or its listing.
const CachedDirectory* CacheView::find_directory(ObjectId id, std::uint32_t access_mask) {
  const CachedObject* object = find_object(id);
  if (object == nullptr || !object->directory || !object->directory->permissions) return nullptr;
  const DirectoryPermissions& permissions = object->directory->permissions->value;
  const Attributes attributes{.type = ObjectType::kDirectory,
                              .mode = permissions.mode,
                              .uid = permissions.uid,
                              .gid = permissions.gid};
  return has_access(attributes, permissions.access_acl, access_mask) ? object->directory.get()
                                                                     : nullptr;
}

bool CacheView::has_access(const Attributes& object, std::string_view access_acl,
                           std::uint32_t access_mask) const {
  const auto squash = [this](std::uint32_t id) {
    return id == 0 && cache_.squashes_root_ ? rpc::kNobodyId : id;
  };
  const auto is_mapped = [&](const std::vector<IdRange>& ranges, std::uint32_t id) {
    return is_id_mapped(ranges, id) && squash(id) == id;
  };
  if (is_mapped(caller_.user_namespace.uid_ranges, object.uid) &&
      is_mapped(caller_.user_namespace.gid_ranges, object.gid)) {
    return is_privileged_access_permitted(object, access_mask);
  }
  if (is_acl_consulted(squash(caller_.uid), object, access_acl, access_mask)) {
    const auto get_membership = [&](std::uint32_t gid) {
      if (squash(caller_.gid) == gid ||
          std::ranges::count(caller_.supplementary_groups, gid, squash) > 0) {
        return Membership::kMember;
      }
      return groups_ == GroupList::kComplete ? Membership::kNonMember : Membership::kUnknown;
    };
    return is_permitted_by_acl(squash(caller_.uid), get_membership, object, access_acl,
                               access_mask);
  }
  const auto is_permitted = [&](bool is_in_group) {
    return is_access_permitted(squash(caller_.uid), is_in_group, object, access_mask);
  };
  const bool is_member_permitted = is_permitted(true);
  if (squash(caller_.gid) == object.gid || is_member_permitted == is_permitted(false)) {
    return is_member_permitted;
  }
  return groups_ == GroupList::kComplete &&
         is_permitted(std::ranges::count(caller_.supplementary_groups, object.gid, squash) > 0);
}

}  // namespace tetherfs::client
