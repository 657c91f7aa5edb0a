#include "protocol/chunk_checksum.h"

#include <xxhash.h>

// Redirects the XXH3 functions to variants that select AVX2 or AVX-512 at run time.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include <array>
#include <memory>

#include "base/check.h"
#include "base/limits.h"

namespace tetherfs::protocol {
namespace {

// The library selects its variant at the first long input, without synchronization.
void select_hash_variant() {
  [[maybe_unused]] static const std::uint64_t first_checksum = [] {
    const std::array<char, kKibibyte> input{};
    return XXH3_64bits(input.data(), input.size());
  }();
}

}  // namespace

std::uint64_t compute_data_checksum(std::string_view data, std::uint64_t seed) {
  select_hash_variant();
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

std::uint64_t compute_checksum_by_blocks(
    std::string_view data, std::size_t block_bytes,
    absl::FunctionRef<void(std::size_t index, std::string_view block)> visit_block) {
  select_hash_variant();
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  check(XXH3_64bits_reset(state.get()) == XXH_OK, "xxHash allocates a state");
  for (std::size_t index = 0; index * block_bytes < data.size(); ++index) {
    const std::string_view block = data.substr(index * block_bytes, block_bytes);
    visit_block(index, block);
    XXH3_64bits_update(state.get(), block.data(), block.size());
  }
  return XXH3_64bits_digest(state.get());
}

}  // namespace tetherfs::protocol
