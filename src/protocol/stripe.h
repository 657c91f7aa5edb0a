#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/cluster.pb.h"
#include "protocol/stripe.pb.h"

namespace tetherfs::protocol {

inline constexpr std::uint32_t kMinDataFragmentCount = 2;
inline constexpr std::uint32_t kMaxDataFragmentCount = 16;
// A stripe must survive as many failures as three copies do.
inline constexpr std::uint32_t kMinParityFragmentCount = 2;
inline constexpr std::uint32_t kMaxParityFragmentCount = 8;
inline constexpr std::chrono::seconds kDefaultEncodeDelay = std::chrono::hours(6);

// A server without a failure domain has one of its own, which its id identifies.
using FailureDomain = std::pair<std::string, std::uint32_t>;
using DomainBytes = std::map<FailureDomain, std::vector<std::uint64_t>>;  // Of each server.

[[nodiscard]] bool is_code_valid(const proto::ErasureCode& code);
[[nodiscard]] bool are_codes_equal(const proto::ErasureCode& first,
                                   const proto::ErasureCode& second);
[[nodiscard]] inline std::uint32_t get_fragment_count(const proto::ErasureCode& code) {
  return code.data_count() + code.parity_count();
}
// Both use the form "11+4". The result of parse_code may be invalid.
[[nodiscard]] std::string format_code(const proto::ErasureCode& code);
[[nodiscard]] std::optional<proto::ErasureCode> parse_code(std::string_view text);

// True if the lengths and the number of fragments fit the code.
[[nodiscard]] bool is_stripe_valid(const proto::StripeRecord& stripe);

[[nodiscard]] std::chrono::seconds get_encode_delay(const proto::CodingPolicy& policy);

// `map` need not list `server`.
[[nodiscard]] FailureDomain get_failure_domain(const proto::ClusterMap& map, std::uint32_t server);

// Returns how many of the bytes of `domains` can be filled with items that each consist of
// `part_count` fragments or copies. A server takes one, and a domain at most `max_domain_count`.
[[nodiscard]] std::uint64_t compute_usable_bytes(const DomainBytes& domains,
                                                 std::uint32_t part_count,
                                                 std::uint32_t max_domain_count);

// Returns the bytes of deleted chunks that the repacking of a group's stripes will free.
[[nodiscard]] std::uint64_t count_excess_garbage_bytes(const proto::StripeTotals& totals);

}  // namespace tetherfs::protocol
