#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/stripe.pb.h"

// Both functions take milliseconds, so they belong on no event loop. `code` must be valid.
namespace tetherfs::chunk {

// By fragment index.
using FragmentViews = std::map<int, std::string_view>;

// Returns the fragments at `target_indexes`. `sources` has `code.data_count` fragments, or the same
// range of each.
[[nodiscard]] std::vector<std::string> compute_fragments(const proto::ErasureCode& code,
                                                         const FragmentViews& sources,
                                                         std::span<const int> target_indexes);

// Returns all fragments of the stripe that consists of `chunks`, which has at least one byte. Stops
// the process if decoding the parity does not give the data.
[[nodiscard]] std::vector<std::string> encode_stripe(const proto::ErasureCode& code,
                                                     std::vector<std::string> chunks);

}  // namespace tetherfs::chunk
