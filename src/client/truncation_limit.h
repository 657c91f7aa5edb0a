#pragma once

#include <optional>

#include "protocol/conversions.h"

namespace tetherfs::client {

// The value of Mutation.max_truncation_time, or none.
using TruncationLimit = std::optional<Timestamp>;

inline void set_truncation_limit(TruncationLimit limit, proto::Mutation& mutation) {
  if (limit) mutation.set_max_truncation_time(protocol::encode_time(*limit));
}

}  // namespace tetherfs::client
