// Workers on all mounts count up adjacent bytes of one page, each through a shared mapping or with
// write(2) and close(2). No write-back may erase the byte of another worker.

#include <algorithm>
#include <deque>

#include <fmt/format.h>

#include "black_box/mount/mapped_store.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kStoresPerWorker = 8;

class MappingRound final : public Round {
 public:
  explicit MappingRound(const RoundParameters& parameters)
      : Round(parameters),
        // Inline or in a chunk.
        prefix_(get_random().draw_one_in(2) ? 100 : 100'000, 'm'),
        counters_(get_mount_count() + 1) {}

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/file";
    caller.create_file({caller.get_top(), path_}, prefix_ + std::string(counters_.size(), '\0'));
  }

  void run() override {
    run_workers(counters_.size(), [this](const Worker& worker) {
      for (int count = 0; count < kStoresPerWorker; ++count) {
        const int version = counters_[worker.index].begin_write();
        store_counter(worker, static_cast<char>(version));
        counters_[worker.index].raise_minimum(version);
        worker.random.sleep_up_to(60ms);
        audit(worker.caller);
      }
    });
  }

  void audit(MountCaller& caller) override {
    std::vector<int> minimums(counters_.size());
    std::ranges::transform(counters_, minimums.begin(), &VersionBounds::get_minimum);
    const std::string content = caller.read_file({caller.get_top(), path_});
    if (content.size() != prefix_.size() + counters_.size() || !content.starts_with(prefix_)) {
      get_log().report_violation("the size or an unwritten byte of the file changed", path_);
    }
    for (std::size_t index = 0; index < counters_.size(); ++index) {
      // A mount shows its own stores before they are acknowledged, so no read raises a minimum.
      const int value = static_cast<unsigned char>(content[prefix_.size() + index]);
      if (value >= minimums[index] && value <= counters_[index].get_maximum()) continue;
      get_log().report_violation(
          fmt::format("mount {} read {} at offset {}, expected {} to {}", caller.get_mount_index(),
                      value, prefix_.size() + index, minimums[index],
                      counters_[index].get_maximum()),
          path_);
    }
  }

 private:
  void store_counter(const Worker& worker, char value) {
    MountCaller& caller = worker.caller;
    const std::size_t offset = prefix_.size() + worker.index;
    const bool uses_mapping = worker.random.draw_one_in(3);
    OpenObject file = *caller.open({caller.get_top(), path_}, uses_mapping ? O_PATH : O_WRONLY);
    if (uses_mapping) {
      caller.make_call({fmt::format("store {:d} at {} and msync", value, offset), {path_}, true},
                       {}, [&] {
                         return store_through_mapping(get_log().get_state().get_launcher(),
                                                      file.descriptor.get(), offset, value);
                       });
    } else {
      caller.write(file, {&value, 1}, static_cast<off_t>(offset));
      caller.close(std::move(file));
    }
  }

  const std::string prefix_;
  std::string path_;
  std::deque<VersionBounds> counters_;  // By worker.
};

}  // namespace

std::unique_ptr<Round> make_mapping_round(const RoundParameters& parameters) {
  return std::make_unique<MappingRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
