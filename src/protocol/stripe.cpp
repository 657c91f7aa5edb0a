#include "protocol/stripe.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/content_limits.h"
#include "protocol/cluster_map.h"

namespace tetherfs::protocol {

bool is_code_valid(const proto::ErasureCode& code) {
  return code.data_count() >= kMinDataFragmentCount && code.data_count() <= kMaxDataFragmentCount &&
         code.parity_count() >= kMinParityFragmentCount &&
         code.parity_count() <= kMaxParityFragmentCount &&
         code.matrix() == proto::ErasureCode::CAUCHY;
}

bool are_codes_equal(const proto::ErasureCode& first, const proto::ErasureCode& second) {
  return first.data_count() == second.data_count() &&
         first.parity_count() == second.parity_count() && first.matrix() == second.matrix();
}

std::string format_code(const proto::ErasureCode& code) {
  return fmt::format("{}+{}", code.data_count(), code.parity_count());
}

std::optional<proto::ErasureCode> parse_code(std::string_view text) {
  const std::size_t separator_index = text.find('+');
  std::uint32_t data_count = 0;
  std::uint32_t parity_count = 0;
  if (separator_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(0, separator_index)), &data_count) ||
      !absl::SimpleAtoi(std::string(text.substr(separator_index + 1)), &parity_count)) {
    return std::nullopt;
  }
  proto::ErasureCode code;
  code.set_data_count(data_count);
  code.set_parity_count(parity_count);
  if (format_code(code) != text) return std::nullopt;
  return code;
}

bool is_stripe_valid(const proto::StripeRecord& stripe) {
  return is_code_valid(stripe.code()) &&
         std::cmp_equal(stripe.fragments_size(), get_fragment_count(stripe.code())) &&
         stripe.fragment_length() <= kMaxChunkBytes && stripe.data_length() > 0 &&
         stripe.data_length() <= stripe.code().data_count() * stripe.fragment_length() &&
         stripe.live_length() <= stripe.data_length();
}

std::chrono::seconds get_encode_delay(const proto::CodingPolicy& policy) {
  return policy.has_encode_after_seconds() ? std::chrono::seconds(policy.encode_after_seconds())
                                           : kDefaultEncodeDelay;
}

FailureDomain get_failure_domain(const proto::ClusterMap& map, std::uint32_t server) {
  const proto::ServerInfo* info = find_server(map, ServerId{server});
  if (info == nullptr || info->failure_domain().empty()) return {{}, server};
  return {info->failure_domain(), 0};
}

// Searches for the largest sum of the lengths of the items' first parts.
std::uint64_t compute_usable_bytes(const DomainBytes& domains, std::uint32_t part_count,
                                   std::uint32_t max_domain_count) {
  const auto sum_domains = [&](std::uint64_t max_server_bytes, std::uint64_t max_domain_bytes) {
    std::uint64_t sum = 0;
    for (const auto& [domain, servers] : domains) {
      std::uint64_t domain_bytes = 0;
      for (const std::uint64_t bytes : servers) domain_bytes += std::min(bytes, max_server_bytes);
      sum += std::min(domain_bytes, max_domain_bytes);
    }
    return sum;
  };
  std::uint64_t low = 0;
  for (std::uint64_t high = sum_domains(UINT64_MAX, UINT64_MAX) / part_count; low < high;) {
    const std::uint64_t length = high - (high - low) / 2;
    if (sum_domains(length, length * max_domain_count) >= length * part_count) {
      low = length;
    } else {
      high = length - 1;
    }
  }
  return low * part_count;
}

std::uint64_t count_excess_garbage_bytes(const proto::StripeTotals& totals) {
  constexpr std::uint64_t kMaxGarbagePercent = 4;
  const std::uint64_t max_bytes = 100 * totals.live_bytes() / (100 - kMaxGarbagePercent);
  return totals.data_bytes() - std::min(totals.data_bytes(), max_bytes);
}

}  // namespace tetherfs::protocol
