#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "protocol/transaction.pb.h"

namespace tetherfs::metadata {

struct AttemptId {
  GroupId home{};
  Term term = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const AttemptId&) const = default;

  template <typename State>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend State AbslHashValue(State state, const AttemptId& attempt) {
    return State::combine(std::move(state), attempt.home, attempt.term, attempt.counter);
  }
};

inline void encode(AttemptId attempt, proto::AttemptId& message) {
  message.set_home(to_underlying(attempt.home));
  message.set_term(attempt.term);
  message.set_counter(attempt.counter);
}

[[nodiscard]] inline AttemptId decode(const proto::AttemptId& message) {
  return {GroupId{message.home()}, message.term(), message.counter()};
}

}  // namespace tetherfs::metadata
