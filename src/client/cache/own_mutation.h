#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include <absl/container/inlined_vector.h>

#include "client/cache/metadata_cache.h"

namespace tetherfs::client {

// The effect of one of the client's mutations on its own cache, from before the request until the
// reply. Correctness does not depend on it: the server recalls whatever was not released.
class OwnMutation {
 public:
  using Items = absl::InlinedVector<protocol::LeaseItem, 12>;

  // Drops the items that `mutation` is expected to change.
  OwnMutation(MetadataCache& cache, const proto::Mutation& mutation);
  OwnMutation(const OwnMutation&) = delete;
  OwnMutation& operator=(const OwnMutation&) = delete;
  ~OwnMutation();

  [[nodiscard]] const Items& get_released_items() const { return released_items_; }

  // Call after the update in the response. Applies the mutation to a cached listing, and stores the
  // content of a file that it has written whole.
  void record_success(const proto::MutationReply& reply);

 private:
  enum class ListingChange : std::uint8_t { kInsert, kErase, kMove, kExchange };

  struct Name {
    std::string bytes;
    std::uint64_t cookie = 0;
  };

  void release_items(const proto::Mutation& mutation);
  void release_renamed_entries(const proto::RenameRequest& request);
  template <typename Request>
  void release_changed_entry(const Request& request, ListingChange change);
  void release_entry(ObjectId directory, const std::string& name);
  void release_item(protocol::LeaseItem item);
  // Keeps the listing of `directory`, if it is current, through its release.
  void start_listing_change(ObjectId directory, const std::string& name, ListingChange change);
  void change_listing(CachedDirectory& directory, const proto::MutationReply& reply) const;

  MetadataCache& cache_;
  Items released_items_;
  std::optional<proto::ExtentPage> written_prefix_;
  std::optional<EntryPosition> created_entry_;

  ObjectId directory_{};
  // Expires if the cache replaces the listing with one that may already include the mutation.
  std::weak_ptr<CachedListing> listing_;
  ListingChange change_ = ListingChange::kInsert;
  absl::InlinedVector<Name, 2> names_;  // For a rename, the source is first.
};

}  // namespace tetherfs::client
