#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/namespace.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// What a name refers to.
struct EntryTarget {
  ObjectId id{};  // 0 if the name is absent.
  ObjectType type = ObjectType::kFile;
  std::uint64_t cookie = 0;

  [[nodiscard]] bool is_absent() const { return id == ObjectId{}; }
};

[[nodiscard]] inline std::size_t estimate_byte_count(const DirectoryEntry& entry) {
  return 2 * sizeof entry + entry.name.size();
}

// All entries of a directory at one ReadDirectoryReply.version.
//
// The client applies its own changes, each of which raises the version by 1. If the server then
// grants that same version, nobody else has changed the directory.
class CachedListing {
 public:
  // For a directory that never had an entry.
  CachedListing() = default;
  // `reply` is the first page. The listing has no version until it has the last.
  explicit CachedListing(const proto::ReadDirectoryReply& reply);
  // Ignores any page but the next one of the same version.
  void append_page(std::uint64_t after_cookie, const proto::ReadDirectoryReply& reply);

  [[nodiscard]] bool has_version(std::uint64_t version) const {
    return version == version_ && is_exact_ && !last_cookie_ && !has_pending_change();
  }
  [[nodiscard]] bool has_pending_change() const { return !pending_cookies_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  [[nodiscard]] EntryTarget find_entry(std::uint64_t cookie, std::string_view name) const;
  [[nodiscard]] DirectoryPage read_page(std::uint64_t after_cookie, std::size_t max_entries) const;
  [[nodiscard]] proto::ReadDirectoryReply encode_page(std::uint64_t after_cookie,
                                                      std::size_t max_entries) const;

  // Call both for each name of an own mutation, and in between set_entry if it changed the name.
  void start_change(std::uint64_t cookie);
  void finish_change(std::uint64_t cookie) { pending_cookies_.erase(cookie); }
  void set_entry(std::string_view name, EntryTarget target);

 private:
  void insert_entry(DirectoryEntry entry);

  absl::btree_map<std::uint64_t, DirectoryEntry> entries_;  // By cookie.
  absl::flat_hash_set<std::uint64_t> pending_cookies_;
  std::uint64_t version_ = 0;
  std::optional<std::uint64_t> last_cookie_;  // Empty once no page is missing.
  std::size_t byte_count_ = sizeof(CachedListing);
  // False after two names had one cookie, or two changes of one name had no known order.
  bool is_exact_ = true;
};

}  // namespace tetherfs::client
