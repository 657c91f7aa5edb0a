#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "client/cache/cached_listing.h"
#include "protocol/lease.h"

namespace tetherfs::client {

// The value of a protocol::LeaseItem. Versions are unique within a client.
template <typename T>
struct Granted {
  T value;
  std::uint64_t version = 0;
};

struct DirectoryPermissions {
  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  ObjectId parent{};  // The root is its own parent.
  std::string name;
  std::string access_acl{};
};

// A position in a listing.
struct EntryPosition {
  ObjectId directory{};
  std::uint64_t cookie = 0;
};

struct CachedDirectory {
  // Returns null unless `listing` is at the granted version.
  [[nodiscard]] const CachedListing* find_granted_listing() const {
    return entry_version && listing && listing->has_version(entry_version->value) ? listing.get()
                                                                                  : nullptr;
  }

  std::optional<Granted<DirectoryPermissions>> permissions;
  std::optional<Granted<std::uint64_t>> entry_version;  // The value of the listing item.
  std::shared_ptr<CachedListing> listing;               // An OwnMutation has a weak reference.
  absl::flat_hash_map<std::uint64_t, Granted<DirectoryEntry>> entries;  // By cookie.
  std::size_t entry_byte_count = 0;
};

// The epoch of the grants on the interior of a sealed tree, which belong to no session.
inline constexpr std::uint64_t kSealedEpoch = UINT64_MAX;

// The items of one object that one lease session has granted.
struct CachedObject {
  // An item that is already held keeps its version.
  void install_grant(const proto::Grant& grant, std::uint64_t version);
  // Returns whether the item was held. `part` is that of protocol::LeaseItem.
  bool drop_item(std::uint64_t part);
  // Ignores a page that does not end with the file, or that is too large. It must start at 0.
  void set_content(const proto::ExtentPage& page);
  [[nodiscard]] std::size_t estimate_byte_count() const;
  [[nodiscard]] const proto::Acls& get_acls() const {
    return acls ? *acls : proto::Acls::default_instance();
  }

  ObjectId id{};
  std::uint64_t epoch = 0;     // A LeaseSession::epoch.
  bool is_referenced = false;  // Since it was added or last spared from eviction.
  std::unique_ptr<CachedDirectory> directory;
  std::optional<Granted<Attributes>> attributes;
  // These three belong to `attributes`.
  std::unique_ptr<const proto::Acls> acls;  // Null if the object has none.
  std::shared_ptr<const proto::ExtentPage> content;
  bool has_no_xattrs = false;
  std::optional<EntryPosition> listed_at;  // A hint for prefetching. It may be out of date.
  std::size_t charged_byte_count = 0;
};

// Holds objects within a memory budget. It evicts by second chance, so that a hit touches no other
// object.
class ObjectCache {
 public:
  explicit ObjectCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Both erase an object of another epoch, except kSealedEpoch. The result is valid until
  // evict_objects.
  [[nodiscard]] CachedObject* find_object(ObjectId id, std::uint64_t epoch);
  [[nodiscard]] CachedObject& find_or_add_object(ObjectId id, std::uint64_t epoch);

  // Call after each change of `object`, and evict_objects after the last.
  void update_byte_count(CachedObject& object);
  void evict_objects();
  void erase_sealed_objects();

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  using Objects = std::list<CachedObject>;

  void erase_object(Objects::iterator object);

  const std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::uint64_t eviction_count_ = 0;
  Objects objects_;  // The next candidate for eviction is last.
  absl::flat_hash_map<ObjectId, Objects::iterator> index_;
};

}  // namespace tetherfs::client
