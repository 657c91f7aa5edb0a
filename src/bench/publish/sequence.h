#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "bench/backends/backend.h"

// Every publisher makes the same sequence of mutations, so the number that it has made determines
// its names. For each serial s from 0, it creates temporary file s, renames it to result s, and
// removes result s - kRetainedResults.
namespace tetherfs::bench {

inline constexpr std::uint64_t kRetainedResults = 2;

// The temporary file of an even serial is in the output directory, where a listing could show both
// names. That of an odd serial is in the publisher's staging directory.
[[nodiscard]] constexpr bool is_staged(std::uint64_t serial) { return serial % 2 == 1; }

// A publisher's progress: the number of its mutations that have been applied.
using Progress = std::uint64_t;

[[nodiscard]] constexpr Progress get_progress_after_create(std::uint64_t serial) {
  return 3 * serial + 1;
}
[[nodiscard]] constexpr Progress get_progress_after_rename(std::uint64_t serial) {
  return 3 * serial + 2;
}
// The removal of the first serials has nothing to remove but is counted.
[[nodiscard]] constexpr Progress get_progress_after_removal(std::uint64_t serial) {
  return 3 * serial + 3;
}

// Both bounds are included.
struct ProgressRange {
  Progress first = 0;
  Progress last = 0;
};

[[nodiscard]] std::string get_temporary_name(std::size_t publisher, std::uint64_t serial);
[[nodiscard]] std::string get_result_name(std::size_t publisher, std::uint64_t serial);

// Checks a listing of an output directory. `ranges[i]` bounds the progress of publisher i while the
// listing ran. Throws Violation unless, for each publisher:
//   - the names in one page existed together at some progress in its range;
//   - the names that existed throughout its range appear exactly once;
//   - a snapshot shows all the names that existed at that progress.
void check_output_listing(const Directory& directory, const Listing& listing,
                          std::span<const ProgressRange> ranges);

}  // namespace tetherfs::bench
