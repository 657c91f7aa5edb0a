#include "simulation/mounts/creation_scenario.h"

#include <fcntl.h>

#include <fmt/format.h>

namespace tetherfs::simulation::mounts {

Task<void> CreationScenario::run_thread(Application application) {
  using Self = CreationScenario;
  while (remaining_operation_count_-- > 0) {
    co_await application.sleep_for(generate_pause());
    const auto operation = get_random().choose_value({&Self::link_next_name, &Self::open_next_name,
                                                      &Self::open_next_name, &Self::append_bytes,
                                                      &Self::check_size_after_open});
    co_await (this->*operation)(application);
  }
}

Task<void> CreationScenario::check_final_state(Application application) {
  return check_size_after_open(application);
}

// The file may not exist yet, and another thread may have created the name.
Task<void> CreationScenario::link_next_name(Application application) {
  ++name_count_;
  const auto status = co_await application.link_name(get_name(), format_next_name());
  if (!status.has_error(Error::kNotFound) && !status.has_error(Error::kExists))
    check_unfenced_status(application, "link", get_name(), status);
}

// Starts just after a link(2), if there is one.
Task<void> CreationScenario::open_next_name(Application application) {
  const int name_count = name_count_;
  for (int count = 0; count < 50 && name_count_ == name_count; ++count)
    co_await application.sleep_for(std::chrono::microseconds(200));
  const auto file = co_await application.open_file(format_next_name(), O_RDONLY | O_CREAT);
  if (check_status(application, "open_of_link", file)) check_kernel_size(application, **file);
}

Task<void> CreationScenario::append_bytes(Application application) {
  const auto file = co_await open_scenario_file(application, O_WRONLY | O_CREAT | O_APPEND);
  if (!check_status(application, "open", file)) co_return;
  for (int count = 0; count < 4; ++count) {
    const auto status = co_await application.write_file(**file, 0, generate_data(1));
    check_status(application, "append", status);
    check_kernel_size(application, **file);
  }
}

Task<void> CreationScenario::check_size_after_open(Application application) {
  const auto file = co_await application.open_file(get_name(), O_RDONLY | O_CREAT);
  if (check_status(application, "open", file)) check_kernel_size(application, **file);
}

void CreationScenario::check_kernel_size(const Application& application, const kernel::File& file) {
  std::uint64_t& max_size = max_sizes_[file.inode];
  if (file.inode->size < max_size)
    report_violation(application,
                     fmt::format("i_size falls from {} to {}", max_size, file.inode->size));
  max_size = file.inode->size;
}

std::string CreationScenario::format_next_name() const {
  return fmt::format("{}.link-{}", get_name(), name_count_);
}

}  // namespace tetherfs::simulation::mounts
