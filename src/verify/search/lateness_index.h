#pragma once

#include <cstddef>
#include <vector>

#include "verify/history.h"
#include "verify/search/linearization.h"

namespace tetherfs::verify {

// Estimates from which target on each operation of unknown outcome is *late*: it would follow a
// conflicting operation that was invoked well after its own return. That is legal but uncommon, so
// the estimate only orders the search.
class LatenessIndex {
 public:
  // `linearization` must outlive the index.
  explicit LatenessIndex(const Linearization& linearization);

  // Examines the steps that were added to the linearization since the last call.
  void update_estimates();
  [[nodiscard]] bool is_late(std::size_t operation) const;

 private:
  const Linearization& linearization_;
  const History& history_;
  // By operation: the return of the first such conflicting operation, or kNeverReturned.
  std::vector<EventIndex> conflict_returns_;
  // The operations of unknown outcome that have returned and have no such conflict yet.
  std::vector<std::size_t> timely_operations_;
  std::size_t examined_step_count_ = 0;
};

}  // namespace tetherfs::verify
