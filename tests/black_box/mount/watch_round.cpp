// Each mount keeps a file open and never uses it, while one of them appends in bursts. After each
// burst every kernel must learn the size without an upcall, although the watches have become idle.

#include <thread>

#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kBurstCount = 3;
constexpr int kAppendsPerBurst = 5;
// Counts from the last fault. The product needs about 3 s on a host that is not overloaded.
constexpr std::chrono::seconds kSizeTimeout{20};

class WatchRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/log";
    caller.create_file({caller.get_top(), path_});
  }

  void run() override {
    run_workers(1, [this](const Worker& worker) { append_and_follow(worker.caller); });
  }

  void audit(MountCaller& /*caller*/) override {}

 private:
  void append_and_follow(MountCaller& caller) {
    std::vector<CachedReader> readers;
    for (std::size_t index = 0; index < get_mount_count(); ++index) {
      auto reader = std::make_unique<MountCaller>(get_log(), index);
      OpenObject file = *reader->open({reader->get_top(), path_}, O_RDONLY);
      readers.push_back({std::move(reader), std::move(file)});
    }
    const OpenObject file = *caller.open({caller.get_top(), path_}, O_WRONLY | O_APPEND);
    for (int burst = 1; burst <= kBurstCount; ++burst) {
      for (int count = 0; count < kAppendsPerBurst; ++count) caller.write(file, "x", 0);
      for (const CachedReader& reader : readers)
        wait_for_size(reader, static_cast<std::uint64_t>(burst) * kAppendsPerBurst);
    }
  }

  void wait_for_size(const CachedReader& reader, std::uint64_t size) {
    const std::size_t mount_index = reader.caller->get_mount_index();
    const WallTime start_time = get_wall_time();
    while (!get_context().stop.stop_requested()) {
      const WallTime now = get_wall_time();
      struct statx values{};
      statx(reader.file.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE,
            &values);
      if (values.stx_size == size ||
          get_context().faults.was_mount_killed(mount_index, reader.file.opened_at, now)) {
        return;
      }
      if (now > start_time + kSizeTimeout && !has_fault_since(now - kSizeTimeout)) {
        get_log().report_violation(fmt::format("mount {} has the size {} instead of {}",
                                               mount_index, values.stx_size, size),
                                   path_);
      }
      std::this_thread::sleep_for(50ms);
    }
  }

  std::string path_;
};

}  // namespace

std::unique_ptr<Round> make_watch_round(const RoundParameters& parameters) {
  return std::make_unique<WatchRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
