#include "protocol/chunk_checksum.h"

#include <xxhash.h>

// Redirects the XXH3 functions to variants that select AVX2 or AVX-512 at run time.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include <array>

#include "base/units.h"

namespace tetherfs::protocol {

std::uint64_t compute_data_checksum(std::string_view data, std::uint64_t seed) {
  // The library selects its variant at the first long input, without synchronization.
  [[maybe_unused]] static const std::uint64_t first_checksum = [] {
    const std::array<char, kKibibyte> input{};
    return XXH3_64bits(input.data(), input.size());
  }();
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace tetherfs::protocol
