#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "client/cache/metadata_cache.h"

namespace tetherfs::client {

template <typename T>
struct Hit {
  T value;
  std::uint64_t version = 0;      // Equal for two hits only if no recall or release lay between.
  runtime::MonotonicTime expiry;  // Of the lease that covers the value.
};

// A whole file, or the target of a symbolic link as its only extent.
struct CachedContent {
  Attributes attributes;
  std::shared_ptr<const proto::ExtentPage> page;
};

// With kUnknown, only what is permitted with any supplementary groups is a hit.
enum class GroupList : std::uint8_t { kComplete, kUnknown };

// Answers from a MetadataCache what a server would answer at the instant of construction. Buffered
// writes are not included.
//
// An empty result means that a server must be asked: the item is not held, its lease has lapsed, or
// the answer is an error. A hit near the end of a lease starts its renewal.
//
// Keep neither a view nor a pointer in its results across a suspension or a call of the client.
class CacheView {
 public:
  // `caller` must outlive the view.
  CacheView(MetadataCache& cache, const Credentials& caller,
            GroupList groups = GroupList::kComplete);

  [[nodiscard]] std::optional<Hit<EntryTarget>> find_entry(ObjectId directory,
                                                           std::string_view name);
  // The object has a name, and the caller has the permissions in `access_mask`.
  [[nodiscard]] std::optional<Hit<Attributes>> find_attributes(ObjectId id,
                                                               std::uint32_t access_mask = 0);
  [[nodiscard]] std::optional<Hit<const DirectoryPermissions*>> find_permissions(
      ObjectId directory, std::uint32_t access_mask = 0);
  // For a regular file or a symbolic link.
  [[nodiscard]] std::optional<Hit<CachedContent>> find_content(ObjectId id, Via via);
  [[nodiscard]] std::optional<Hit<const CachedListing*>> find_listing(ObjectId directory);
  // False if that is unknown.
  [[nodiscard]] bool has_no_xattrs(ObjectId id, std::uint32_t access_mask);
  // Requires a hit of find_attributes for `id`.
  [[nodiscard]] const proto::Acls& get_acls(ObjectId id);

  // Applies the permission bits of `object` and its `access_acl` to the caller.
  [[nodiscard]] bool has_access(const Attributes& object, std::string_view access_acl,
                                std::uint32_t access_mask) const;

  // For prefetching.
  [[nodiscard]] std::optional<EntryPosition> find_listed_position(ObjectId id);
  [[nodiscard]] std::uint64_t compute_cookie(std::string_view name) const;

 private:
  // Each returns null if the lease has lapsed, and otherwise sets `session_`.
  [[nodiscard]] const CachedObject* find_object(ObjectId id);
  [[nodiscard]] const CachedDirectory* find_directory(ObjectId id, std::uint32_t access_mask);

  // `value` belongs to the last result of find_object.
  template <typename T>
  [[nodiscard]] Hit<T> make_hit(T value, std::uint64_t version);

  MetadataCache& cache_;
  const Credentials& caller_;
  const GroupList groups_;
  const LeaseTime now_;
  GroupId partition_{};
  LeaseSession* session_ = nullptr;  // Of `partition_`.
  bool is_sealed_ = false;           // The last object needs no session.
};

}  // namespace tetherfs::client
