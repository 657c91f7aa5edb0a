#include "protocol/stripe.h"

#include <functional>
#include <set>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/limits.h"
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

// The largest domains take their maximum of each item, and the others limit the number of items.
std::uint64_t compute_usable_bytes(const DomainBytes& domains, std::uint32_t part_count,
                                   std::uint32_t max_domain_count) {
  std::multiset<std::uint64_t, std::greater<>> sizes;
  std::uint64_t remaining_bytes = 0;
  for (const auto& [domain, byte_count] : domains) {
    sizes.insert(byte_count);
    remaining_bytes += byte_count;
  }
  std::uint32_t remaining_count = part_count;
  for (const std::uint64_t byte_count : sizes) {
    if (remaining_count <= max_domain_count ||
        byte_count / max_domain_count <= remaining_bytes / remaining_count)
      break;
    remaining_bytes -= byte_count;
    remaining_count -= max_domain_count;
  }
  return remaining_bytes / remaining_count * part_count;
}

}  // namespace tetherfs::protocol
