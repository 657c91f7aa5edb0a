// Every mount holds a few directories open. The mounts take turns to move them into each other, so
// that each kernel's tree keeps having ancestors and descendants in the wrong order. No two of
// these calls overlap, so each has one correct result: a move fails exactly if it would form a
// cycle, and every entry and every ".." resolves. Other threads keep the kernel's locks busy.

#include <array>
#include <cerrno>
#include <latch>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "black_box/mount/moved_directory.h"
#include "black_box/mount/polling_delay.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

// Directory 0 is the root of the tree, and never moves.
constexpr std::size_t kDirectoryCount = 5;
constexpr int kStepsPerWorker = 30;

using Directories = std::array<OpenObject, kDirectoryCount>;

std::string get_name(std::size_t index) { return fmt::format("d{}", index); }

class DirectoryTreeRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    root_name_ = create_top_directory(caller);
    // Each starts as a top directory, so that the tree crosses partitions.
    for (std::size_t index = 1; index < kDirectoryCount; ++index) {
      caller.rename({caller.get_top(), create_top_directory(caller)},
                    {caller.get_top(), get_path(index)});
    }
  }

  void run() override {
    const std::size_t worker_count = (get_random().draw_one_in(2) ? 2 : 1) * get_mount_count();
    std::latch all_opened(static_cast<std::ptrdiff_t>(worker_count));
    std::atomic<std::size_t> running_mover_count = get_mount_count();
    run_workers(worker_count, [&](const Worker& worker) {
      const bool is_mover = worker.index < get_mount_count();
      const absl::Cleanup finish = [&] { running_mover_count -= is_mover ? 1 : 0; };
      const Directories directories = [&] {
        const absl::Cleanup arrive = [&] { all_opened.count_down(); };
        return open_directories(worker.caller);
      }();
      all_opened.wait();
      for (int step = 0; is_mover && step < kStepsPerWorker; ++step) run_step(worker, directories);
      while (!is_mover && running_mover_count > 0) {
        contend_for_kernel_locks(worker, directories[worker.random.draw_below(kDirectoryCount)],
                                 directories[worker.random.draw_below(kDirectoryCount)]);
        delay_.wait_for_next_poll();
      }
    });
  }

  void audit(MountCaller& caller) override {
    if (!has_unknown_move_) open_directories(caller);
  }

 private:
  [[nodiscard]] std::string get_path(std::size_t index) const {
    return index == 0 ? root_name_ : get_path(parents_[index]) + "/" + get_name(index);
  }

  [[nodiscard]] bool is_in_subtree(std::size_t index, std::size_t subtree_root) const {
    return index == subtree_root || (index != 0 && is_in_subtree(parents_[index], subtree_root));
  }

  Directories open_directories(MountCaller& caller) const {
    Directories directories;
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      directories[index] = caller.open_directory(get_path(index));
    }
    return directories;
  }

  void run_step(const Worker& worker, const Directories& directories) {
    worker.random.sleep_up_to(8ms);
    const std::scoped_lock lock(mutex_);
    if (has_unknown_move_) return;
    delay_.reset_delay();
    MountCaller& caller = worker.caller;
    const std::size_t index = 1 + worker.random.draw_below(kDirectoryCount - 1);
    const OpenObject& directory = directories[index];
    const OpenObject& parent = directories[parents_[index]];
    switch (worker.random.draw_below(6)) {
      case 0:
        return check_entry(caller, {directory, ".."}, parent);
      case 1:
        return check_entry(caller, {parent, get_name(index)}, directory);
      case 2:
        return check_entry(caller, {caller.get_top(), get_path(index)}, directory);
      default:
        return move_directory(caller, directories, index,
                              worker.random.draw_below(kDirectoryCount));
    }
  }

  void check_entry(MountCaller& caller, const Entry& entry, const OpenObject& expected) {
    if (ObjectId{caller.stat(entry)->st_ino} == expected.inode) return;
    get_log().report_violation(
        fmt::format("stat({}) on mount {} did not return {}", entry.get_path(),
                    caller.get_mount_index(), expected.path),
        root_name_);
  }

  void move_directory(MountCaller& caller, const Directories& directories, std::size_t index,
                      std::size_t new_parent) {
    const int expected_error = is_in_subtree(new_parent, index) ? EINVAL : 0;
    has_unknown_move_ = true;
    const int error =
        caller.rename({directories[parents_[index]], get_name(index)},
                      {directories[new_parent], get_name(index)}, 0, {expected_error});
    has_unknown_move_ = false;
    if (error != expected_error) {
      get_log().report_violation(promises::kAtomicRename, "a move formed a cycle", root_name_);
    }
    if (error == 0) parents_[index] = new_parent;
  }

  std::string root_name_;
  PollingDelay delay_{10ms};
  std::mutex mutex_;  // Held for each step. Guards the following members.
  std::array<std::size_t, kDirectoryCount> parents_{};
  bool has_unknown_move_ = false;
};

}  // namespace

std::unique_ptr<Round> make_directory_tree_round(const RoundParameters& parameters) {
  return std::make_unique<DirectoryTreeRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
