// One mount holds "first" and "second" open and removes or replaces "first", while another
// exchanges the two. The kernel applies a removal to the object that it looked up, which may then
// be the one that survives. That object must stay usable under "second" and through its descriptor.

#include <array>
#include <barrier>
#include <cerrno>
#include <cstdio>
#include <optional>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRacesPerRound = 8;

struct Race {
  [[nodiscard]] Entry get_entry(const OpenObject& directory, std::string_view name) const {
    return {directory, fmt::format("{}-{}", name, index)};
  }

  std::size_t index = 0;
  bool has_directories = false;
  bool is_replacement = false;  // Whether a rename of "third" removes "first".
  // Each is set once the outcome of its call is known.
  bool is_removed = false;
  std::optional<bool> is_exchanged;
  std::optional<ObjectId> survivor;
};

class RemovalRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    const OpenObject directory = caller.open_directory(directory_);
    for (std::size_t index = 0; index < kRacesPerRound; ++index) {
      const Race& race = races_[index] = {.index = index,
                                          .has_directories = !get_random().draw_one_in(4),
                                          .is_replacement = get_random().draw_one_in(2)};
      for (const char* name : {"first", "second", "third"}) {
        if (race.has_directories) {
          caller.mkdir(race.get_entry(directory, name));
        } else {
          caller.create_file(race.get_entry(directory, name));
        }
      }
    }
  }

  void run() override {
    std::barrier barrier(2);
    run_workers(2, [&](const Worker& worker) {
      const absl::Cleanup leave = [&] { barrier.arrive_and_drop(); };
      const OpenObject directory = worker.caller.open_directory(directory_);
      for (Race& race : races_) run_race(worker, directory, race, barrier);
    });
  }

  void audit(MountCaller& caller) override {
    const OpenObject directory = caller.open_directory(directory_);
    for (const Race& race : races_) {
      const Entry second = race.get_entry(directory, "second");
      if (race.survivor && ObjectId{caller.stat(second)->st_ino} != race.survivor) {
        get_log().report_violation("the wrong object was removed", second.get_path());
      }
    }
  }

 private:
  static void run_race(const Worker& worker, const OpenObject& directory, Race& race,
                       std::barrier<>& barrier) {
    MountCaller& caller = worker.caller;
    const Entry first = race.get_entry(directory, "first");
    const Entry second = race.get_entry(directory, "second");
    const std::array objects = {*caller.open(first, O_RDONLY), *caller.open(second, O_RDONLY),
                                *caller.open(race.get_entry(directory, "third"), O_RDONLY)};
    barrier.arrive_and_wait();
    worker.random.sleep_up_to(1500us);
    if (worker.index == 0) {
      remove_first(caller, directory, race);
      race.is_removed = true;
    } else {
      race.is_exchanged =
          caller.rename(first, second, RENAME_EXCHANGE, {race.is_replacement ? 0 : ENOENT}) == 0;
    }
    barrier.arrive_and_wait();
    if (!race.is_removed || !race.is_exchanged) return;
    // An exchange after a replacement succeeds too, and moves "third".
    const bool has_moved_third =
        race.is_replacement && ObjectId{caller.stat(first)->st_ino} == objects[1].inode;
    const OpenObject& survivor = objects[has_moved_third ? 2 : *race.is_exchanged ? 0 : 1];
    if (worker.index == 0) race.survivor = survivor.inode;
    use_survivor(worker, race, second, survivor);
  }

  static int remove_first(MountCaller& caller, const OpenObject& directory, const Race& race) {
    const Entry first = race.get_entry(directory, "first");
    if (race.is_replacement) return caller.rename(race.get_entry(directory, "third"), first);
    return race.has_directories ? caller.rmdir(first) : caller.unlink(first);
  }

  // No call may fail.
  static void use_survivor(const Worker& worker, const Race& race, const Entry& second,
                           const OpenObject& survivor) {
    MountCaller& caller = worker.caller;
    const std::string name = fmt::format("output-{}-{}", race.index, worker.index);
    if (race.has_directories) {
      caller.create_file({second.directory, second.name + "/" + name});
      caller.unlink({survivor, name});
    } else {
      caller.link(second, {second.directory, name});
    }
  }

  std::string directory_;
  std::array<Race, kRacesPerRound> races_;
};

}  // namespace

std::unique_ptr<Round> make_removal_round(const RoundParameters& parameters) {
  return std::make_unique<RemovalRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
