// One mount overwrites a file in place, and stores each write. Each byte is the number of its
// version. One reader on each mount keeps the file open, and must get no byte of a version whose
// successor was acknowledged before the read.

#include <algorithm>

#include <fmt/format.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kVersionCount = 20;
// Three whole pages, and a padded one.
constexpr std::size_t kFileBytes = 3 * 4096 + 100;
// A lease, and the kernel's rounding of it.
constexpr std::chrono::milliseconds kMaxLeaseDuration{450};

struct Reader {
  OpenObject file;
  // By version: the start of this reader's first call after its acknowledgement.
  std::vector<WallTime> first_call_times{};
};

class OverwriteRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/table";
    caller.create_file({caller.get_top(), path_}, std::string(kFileBytes, '\0'));
  }

  // A file starts to use the page cache only while it has no writer.
  void run() override {
    std::vector<std::unique_ptr<MountCaller>> callers(get_mount_count());
    std::vector<Reader> readers(get_mount_count());
    const auto open_readers = [&](const Worker& /*worker*/) {
      for (std::size_t index = 0; index < readers.size(); ++index) {
        callers[index] = std::make_unique<MountCaller>(get_log(), index);
        readers[index].file = open_file(*callers[index], O_RDONLY);
      }
    };
    run_workers(1, open_readers);
    if (!readers.back().file.descriptor.is_open()) return;
    run_writers_and_readers(
        1, [this](const Worker& worker) { write_versions(worker); }, readers.size(),
        [&](const Worker& worker) {
          check_read(*callers[worker.index - 1], readers[worker.index - 1]);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    Reader reader{open_file(caller, O_RDONLY)};
    const int minimum = versions_.get_minimum();
    check_version(versions_, minimum, read_oldest_version(caller, reader), path_);
  }

 private:
  OpenObject open_file(MountCaller& caller, int flags) const {
    return *caller.open({caller.get_top(), path_}, flags);
  }

  // A leader grants no lease on a file that has changed twice within a second.
  void write_versions(const Worker& worker) {
    const OpenObject file = open_file(worker.caller, O_WRONLY | O_DSYNC);
    for (int count = 0; count < kVersionCount && !get_context().stop.stop_requested(); ++count) {
      worker.random.sleep_up_to(worker.random.draw_one_in(2) ? 2500ms : 5ms);
      const int version = versions_.begin_write();
      delay_.reset_delay();
      worker.caller.write(file, std::string(kFileBytes, static_cast<char>(version)), 0);
      acknowledged_version_ = version;
      versions_.raise_minimum(version);
    }
  }

  int read_oldest_version(MountCaller& caller, const Reader& reader) {
    const std::string bytes = caller.read_range(reader.file, /*offset=*/0, 2 * kFileBytes);
    if (bytes.size() != kFileBytes || std::ranges::max(bytes) > versions_.get_maximum()) {
      get_log().report_violation(
          fmt::format("mount {} read {} bytes, expected {} of a version up to {}",
                      caller.get_mount_index(), bytes.size(), kFileBytes, versions_.get_maximum()),
          path_);
    }
    caller.describe_result(fmt::format("version {}", int{std::ranges::min(bytes)}));
    return std::ranges::min(bytes);
  }

  // A reader that is preempted while its daemon stops starts its lease late, as docs/page-cache.md
  // permits. It does so before its next call.
  void check_read(MountCaller& caller, Reader& reader) {
    const int minimum = acknowledged_version_;
    const WallTime start_time = get_wall_time();
    reader.first_call_times.resize(minimum + 1, start_time);
    const int version = read_oldest_version(caller, reader);
    if (version >= minimum) return;
    if (has_fault_since(reader.file.opened_at) &&
        start_time < reader.first_call_times[version + 1] + kMaxLeaseDuration) {
      return;
    }
    get_log().report_violation(fmt::format("mount {} read the version {}, expected at least {}",
                                           caller.get_mount_index(), version, minimum),
                               path_);
  }

  std::string path_;
  VersionBounds versions_;  // For new descriptors.
  std::atomic<int> acknowledged_version_ = 0;
  PollingDelay delay_{5ms};
};

}  // namespace

std::unique_ptr<Round> make_overwrite_round(const RoundParameters& parameters) {
  return std::make_unique<OverwriteRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
