#pragma once

#include <array>
#include <vector>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// One thread appends to a few files, with long pauses. The others keep them open, and mostly check
// their sizes with splice(2), which sends no upcall while the size is too small.
//
// Without faults, such a call sees an append after 3 s, after a lock, and at once if the append is
// the first since an upcall. After faults it must still see every append in the end.
class FollowerScenario final : public Scenario {
 public:
  using Scenario::Scenario;

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application /*application*/) override { co_return; }

 private:
  static constexpr std::size_t kFileCount = 6;

  struct Follower {
    Application application;
    std::vector<FilePointer> files{};
    // For each file: once it has this size, the descriptor must show at least that.
    std::array<std::uint64_t, kFileCount> required_sizes{};
    std::array<std::uint64_t, kFileCount> shown_sizes{};
  };

  [[nodiscard]] std::string get_file_name(std::size_t index) const;
  Task<void> append_bytes(Application application);
  Task<void> follow_files(Application application);
  Task<void> use_file(Follower& follower, std::size_t index);
  Task<void> take_lock(Follower& follower);
  // Returns whether splice(2) has read the last byte of `size`, or has failed.
  Task<bool> shows_size(Follower& follower, std::size_t index, std::uint64_t size);
  Task<void> check_size(Follower& follower, std::size_t index);

  bool has_writer_ = false;
  bool is_writing_ = true;
  // For each file: when each append of one byte returned.
  std::array<std::vector<Duration>, kFileCount> append_times_;
};

}  // namespace tetherfs::simulation::mounts
