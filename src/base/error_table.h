#pragma once

#include <cstdint>

#include "tetherfs/result.h"

namespace tetherfs {

enum class RetryClass : std::uint8_t {
  kFinal,         // The answer. Retrying is pointless.
  kNotApplied,    // Retry. This transmission had no effect.
  kMaybeApplied,  // Retry. This transmission may have had its effect.
};

[[nodiscard]] RetryClass get_retry_class(Error error);

// Returns the error with wire number `number`, or Error::kIncompatible for an unknown number.
[[nodiscard]] Error decode_error(std::uint32_t number);

// Returns success for wire number 0, otherwise the decoded error.
Result<void> decode_status(std::uint32_t number);

template <typename T>
[[nodiscard]] std::uint32_t encode_status(const Result<T>& result) {
  return result ? 0 : static_cast<std::uint32_t>(result.error());
}

}  // namespace tetherfs
