#include "simulation/mounts/follower_scenario.h"

#include <fcntl.h>

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxIdleLag = 3s;

}  // namespace

std::string FollowerScenario::get_file_name(std::size_t index) const {
  return fmt::format("{}-{}", get_name(), index);
}

Task<void> FollowerScenario::run_thread(Application application) {
  return std::exchange(has_writer_, true) ? follow_files(application) : append_bytes(application);
}

Task<void> FollowerScenario::append_bytes(Application application) {
  const absl::Cleanup finish_writing = [this] { is_writing_ = false; };
  // After this time without a use, a leader change leaves a watch unregistered.
  if (are_faults_active()) co_await application.sleep_for(11s);
  for (int burst = get_random().generate_between(4, 10); burst > 0; --burst) {
    co_await application.sleep_for(get_random().generate_duration({0s, 3s}));
    const std::size_t index = get_random().generate_below(kFileCount);
    const auto file =
        co_await application.open_file(get_file_name(index), O_WRONLY | O_CREAT | O_APPEND);
    if (!check_status(application, "open", file)) co_return;
    for (int count = get_random().choose_value({1, 1, 4, 12}); count > 0; --count) {
      const auto status = co_await application.write_file(**file, 0, "x");
      if (!check_status(application, "append", status)) break;
      append_times_.at(index).push_back(get_fault_log().get_time());
      spdlog::debug("{} has {} bytes", get_file_name(index), append_times_.at(index).size());
      co_await application.sleep_for(get_random().generate_duration({0ms, 300ms}));
    }
    const auto status = co_await application.close_file(**file);
    check_status(application, "close", status);
  }
}

Task<void> FollowerScenario::follow_files(Application application) {
  Follower follower{application};
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const auto file = co_await application.open_file(get_file_name(index), O_RDONLY | O_CREAT);
    if (!check_status(application, "open", file)) co_return;
    follower.files.push_back(*file);
  }
  const double use_probability =
      are_faults_active() ? get_random().choose_value({0.0, 0.0, 0.0, 0.1}) : 0.3;
  while (is_writing_) {
    co_await application.sleep_for(get_random().generate_duration({0ms, 400ms}));
    const std::size_t index = get_random().generate_below(kFileCount);
    if (get_random().generate_bool(use_probability))
      co_await (get_random().generate_bool(0.8) ? use_file(follower, index) : take_lock(follower));
    for (std::size_t checked = 0; checked < kFileCount && !are_faults_active(); ++checked)
      co_await check_size(follower, checked);
  }
  // The seed fails as a deadlock if a size stays too small.
  for (std::size_t index = 0; index < kFileCount; ++index) {
    while (!co_await shows_size(follower, index, append_times_.at(index).size()))
      co_await application.sleep_for(1s);
  }
}

Task<void> FollowerScenario::use_file(Follower& follower, std::size_t index) {
  const std::uint64_t size = append_times_.at(index).size();
  const auto status = co_await follower.application.stat_file(*follower.files[index]);
  if (check_status(follower.application, "fstat", status))
    follower.required_sizes.at(index) = size + 1;
}

Task<void> FollowerScenario::take_lock(Follower& follower) {
  Application& application = follower.application;
  const auto file = co_await application.open_file(get_name() + "-lock", O_RDWR | O_CREAT);
  if (!check_status(application, "open", file)) co_return;
  const Duration request_time = get_fault_log().get_time();
  const absl::Cleanup record_lock = [&] {
    get_fault_log().record_lock(application.get_host_index(), request_time);
  };
  for (std::size_t index = 0; index < kFileCount; ++index) {
    std::uint64_t& size = follower.required_sizes.at(index);
    size = std::max<std::uint64_t>(size, append_times_.at(index).size());
  }
  const auto locked = co_await application.lock_file(**file);
  if (!check_status(application, "lock", locked)) co_return;
  const auto unlocked = co_await application.unlock_file(**file);
  check_status(application, "unlock", unlocked);
}

Task<bool> FollowerScenario::shows_size(Follower& follower, std::size_t index, std::uint64_t size) {
  if (size == 0) co_return true;
  const auto content =
      co_await follower.application.splice_file(*follower.files[index], size - 1, /*length=*/1);
  co_return !check_read_status(follower.application, "splice", content) || content->data == "x";
}

Task<void> FollowerScenario::check_size(Follower& follower, std::size_t index) {
  const std::vector<Duration>& times = append_times_.at(index);
  const std::uint64_t old_size =
      std::ranges::lower_bound(times, get_fault_log().get_time() - kMaxIdleLag) - times.begin();
  const std::uint64_t size =
      std::max(old_size, std::min<std::uint64_t>(times.size(), follower.required_sizes.at(index)));
  // A call that finds the size sends an upcall for the page, which would keep the watch active.
  if (size <= follower.shown_sizes.at(index)) co_return;
  follower.shown_sizes.at(index) = size;
  if (!co_await shows_size(follower, index, size)) {
    report_violation(follower.application, fmt::format("splice finds less than {} bytes in {}",
                                                       size, get_file_name(index)));
  }
}

}  // namespace tetherfs::simulation::mounts
