#pragma once

#include <functional>
#include <memory>

#include "simulation/configuration.h"
#include "simulation/lapse_log.h"
#include "simulation/mounts/application.h"

namespace tetherfs::simulation::mounts {

// A machine with a model kernel, a mount daemon and application threads. The kernel has an event
// loop of its own, so applications keep using its cache while the daemon is paused.
class Host {
 public:
  // The references must outlive the host. The daemon serves `directory`.
  Host(Simulation& simulation, const Configuration& configuration, ObjectId directory,
       std::size_t index, const kernel::KernelOptions& options);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host();

  // Kills the daemon, ends the application threads and mounts again, without a reboot.
  void restart_daemon();
  // Also changes the boot id.
  void reboot();
  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] const LapseLog& get_lapses() const { return lapses_; }
  // Valid until the next restart.
  [[nodiscard]] Process& get_daemon_process();

  void start_thread(const std::function<Task<void>(Application)>& create_task);
  [[nodiscard]] bool has_threads() const;
  // See ModelKernel::start_background_activity.
  void start_background_activity();

 private:
  struct Mount;

  Simulation& simulation_;
  const Configuration& configuration_;
  const ObjectId directory_;
  const std::size_t index_;
  const kernel::KernelOptions options_;
  const std::uint64_t min_cached_file_bytes_;
  std::uint64_t boot_number_ = 1;
  LapseLog lapses_;
  std::unique_ptr<Mount> mount_;
};

[[nodiscard]] kernel::KernelOptions generate_kernel_options(Random& random,
                                                            std::uint64_t page_size);
[[nodiscard]] std::string format_kernel_options(const kernel::KernelOptions& options);

}  // namespace tetherfs::simulation::mounts
