#include "protocol/lease.h"

#include <xxhash.h>

#include <algorithm>

namespace tetherfs::protocol {

std::uint64_t compute_cookie(std::string_view name, std::uint64_t name_hash_seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(name.data(), name.size(), name_hash_seed);
  return std::max(hash & kMaxCookie, kMinCookie);
}

}  // namespace tetherfs::protocol
