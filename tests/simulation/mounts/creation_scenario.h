#pragma once

#include <map>
#include <memory>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// For rule K10. Threads append to one file and give it new names, while others open those names
// with O_CREAT, so that a CREATE finds an inode which the kernel already has. Nothing truncates the
// file, so i_size must never fall.
class CreationScenario final : public Scenario {
 public:
  using Scenario::Scenario;

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application application) override;

 private:
  Task<void> link_next_name(Application application);
  Task<void> open_next_name(Application application);
  Task<void> append_bytes(Application application);
  Task<void> check_size_after_open(Application application);
  void check_kernel_size(const Application& application, const kernel::File& file);
  [[nodiscard]] std::string format_next_name() const;

  int remaining_operation_count_ = 120;
  int name_count_ = 0;
  std::map<std::weak_ptr<kernel::Inode>, std::uint64_t, std::owner_less<>> max_sizes_;
};

}  // namespace tetherfs::simulation::mounts
