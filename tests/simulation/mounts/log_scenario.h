#pragma once

#include <map>
#include <vector>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// Threads append records to one file at the same time, with O_APPEND or RWF_APPEND, while others
// follow it. In some scenarios they also truncate it to zero. The file has
// no hole, so no read may return a zero. In the end it consists of whole records, and has each
// acknowledged one that no truncation followed exactly once. Without truncations, every read is a
// part of that content.
class LogScenario final : public Scenario {
 public:
  LogScenario(Environment& environment, std::string name);

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application application) override;

 private:
  struct Record {
    EventIndex started_at = 0;
    bool is_stored = false;
  };
  struct Observation {
    std::uint64_t offset = 0;
    std::string data;
  };

  Task<void> append_records(Application application);
  Task<void> follow_file(Application application);
  Task<void> truncate_file(Application application);
  // Returns whether `record` is stored, and no truncation can have followed it.
  [[nodiscard]] bool is_in_file(const Record& record) const;
  [[nodiscard]] std::uint64_t count_stored_bytes() const;
  void check_records(const Application& application, std::string_view content);

  const bool has_truncations_;
  const bool has_append_flag_;
  std::optional<std::uint64_t> zero_offset_;
  int remaining_record_count_;
  int remaining_read_count_ = 400;
  std::map<std::string, Record> records_;  // By their bytes, of which the first is the length.
  int started_truncation_count_ = 0;
  int running_truncation_count_ = 0;  // Includes those with an unknown outcome.
  EventIndex last_truncation_at_ = 0;
  std::vector<Observation> observations_;
};

}  // namespace tetherfs::simulation::mounts
