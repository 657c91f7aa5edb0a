#pragma once

#include <vector>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// One thread at a time appends a long run of records through one descriptor. The others append
// single records, query the size or read the file. With or without faults, every size includes each
// append that had returned, and the records are whole and in the order of their calls.
class BurstScenario final : public Scenario {
 public:
  using Scenario::Scenario;

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application application) override;

 private:
  struct Record {
    EventIndex started_at = 0;
    EventIndex returned_at = kNever;
  };

  Task<void> append_records(Application application, int record_count);
  Task<void> check_sizes(Application application);

  std::vector<Record> records_;  // Each record's bytes are its index.
  std::uint64_t returned_byte_count_ = 0;
  int remaining_burst_count_ = 2;
  int remaining_call_count_ = 60;
  bool is_burst_running_ = false;
};

}  // namespace tetherfs::simulation::mounts
