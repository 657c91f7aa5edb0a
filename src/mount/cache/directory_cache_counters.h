#pragma once

#include <cstdint>

namespace tetherfs::mount {

struct DirectoryCacheCounters {
  std::uint64_t entry_count = 0;  // With a timeout now.
  std::uint64_t installation_count = 0;
  std::uint64_t cancellation_count = 0;
  std::uint64_t attribute_timeout_count = 0;
  std::uint64_t cached_step_count = 0;  // GETATTRs of a directory that has a cached entry.
  std::uint64_t cached_operand_count = 0;
};

}  // namespace tetherfs::mount
