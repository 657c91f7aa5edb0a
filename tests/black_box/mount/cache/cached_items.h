#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "black_box/mount/cache/path_access.h"

namespace tetherfs::black_box::mount {

// One read whose result depends on the version of an item.
struct Observation {
  std::string description;
  std::function<CallResult<std::string>(PathAccess&)> read_value;
  // Returns the value, or the name of the errno value.
  std::function<std::string(int version)> get_expected_value;
};

// Something that a client may cache. Each change takes effect on all observations at one instant.
struct CachedItem {
  std::function<void(PathAccess&, int version)> apply_change;
  std::vector<Observation> observations;
  // Whether a mount may show its own change before it is stored.
  bool is_buffered = false;
};

struct CachedItemKind {
  std::string_view name;
  // Creates version 0 in two empty directories, which are usually in different partitions.
  CachedItem (*create_item)(PathAccess&, const std::string& first, const std::string& second);
};

[[nodiscard]] std::span<const CachedItemKind> get_cached_item_kinds();

}  // namespace tetherfs::black_box::mount
