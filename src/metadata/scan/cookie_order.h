#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "base/cookie_range.h"
#include "base/ids.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

// Follows the entries of one scan, which returns those of a directory together, in listing order.
class CookieOrder {
 public:
  // Returns whether the cookie of `item` is valid and above that of the directory's previous entry.
  bool accept_entry(GroupId partition, const proto::ScanReply::DirectoryEntry& item) {
    Position& previous = positions_[partition];
    const std::uint64_t cookie = item.entry().cookie();
    const bool is_ascending = previous.directory != item.directory() || previous.cookie < cookie;
    previous = {item.directory(), cookie};
    return is_ascending && is_valid_cookie(cookie);
  }

 private:
  struct Position {
    std::uint64_t directory = 0;
    std::uint64_t cookie = 0;
  };

  absl::flat_hash_map<GroupId, Position> positions_;
};

}  // namespace tetherfs::metadata
