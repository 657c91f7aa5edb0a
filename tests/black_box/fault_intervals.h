#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "black_box/workload.h"

namespace tetherfs::black_box {

// The kind of fault in which the clock of a server is wrong by more than 10 s.
inline constexpr std::string_view kLargeClockSkewKind = "large-clock-skew";

struct FaultInterval {
  std::string kind;  // Empty for a part of another interval, which is not counted.
  WallTime start = std::chrono::system_clock::now();
  WallTime end = WallTime::max();
  // These reach no majority at any instant of the interval.
  std::vector<int> isolated_servers;
  std::optional<std::size_t> killed_mount;
  bool affects_servers = true;
  bool ends_all_terms = false;  // No server runs.
};

// The faults of one run. Thread-safe.
class FaultIntervals final : public FaultLog {
 public:
  // Adds an interval whose end is the destruction of the scope.
  class Scope {
   public:
    Scope(FaultIntervals& owner, FaultInterval interval);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    FaultIntervals& owner_;
    std::size_t index_;
  };

  // Replaces all intervals with the lines `START END KIND [ISOLATED_SERVER...]` of `path`. Times
  // are in Unix seconds, and END may be `inf`. Ignores a last line without a newline. Throws
  // std::runtime_error for a missing file or a malformed line.
  void load_file(const std::filesystem::path& path);

  // Returns the number of intervals that have begun, by kind.
  [[nodiscard]] std::map<std::string, std::uint64_t> count_by_kind() const;

  [[nodiscard]] bool overlaps_fault(WallTime start, WallTime end) const override;
  [[nodiscard]] bool has_fault_begun(WallTime start, WallTime end) const override;
  [[nodiscard]] bool may_have_lost_snapshot(WallTime start) const override;
  [[nodiscard]] bool was_isolated(int server, WallTime start, WallTime end) const override;
  [[nodiscard]] bool was_clock_far_off(WallTime start, WallTime end) const override;
  [[nodiscard]] bool was_mount_killed(std::size_t index, WallTime start,
                                      WallTime end) const override;
  [[nodiscard]] bool may_have_expired_session(WallTime start) const override;

 private:
  template <typename Predicate>
  [[nodiscard]] bool has_overlapping_interval(WallTime start, WallTime end,
                                              Predicate predicate) const;

  mutable std::mutex mutex_;
  std::vector<FaultInterval> intervals_;
};

}  // namespace tetherfs::black_box
