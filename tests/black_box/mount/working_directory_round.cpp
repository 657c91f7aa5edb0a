// One mount keeps moving a directory in which threads on all mounts have their working directory.
// Their relative paths must lead to its current parent, also as the target of a rename, and its
// full path must resolve. Other threads keep the kernel's locks of the parents busy.

#include <cerrno>

#include <fmt/format.h>

#include "black_box/mount/moved_directory.h"
#include "black_box/mount/polling_delay.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kMoveCount = 16;

struct WorkingDirectory {
  OpenObject directory;
  std::string suffix;       // Leads from the moved directory to this one.
  std::string parent_path;  // Leads from this directory to the parent of the moved one.
};

class WorkingDirectoryRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    parents_ = create_parents(caller, *this, 4);
    job_.emplace(caller, get_log(), parents_, "job");
  }

  void run() override {
    std::vector<std::optional<WorkingDirectory>> directories(1 + get_mount_count());  // By worker.
    const bool is_contended = get_random().draw_one_in(2);
    run_writers_and_readers(
        1, [this](const Worker& worker) { move_job(worker); },
        (is_contended ? 2 : 1) * get_mount_count(),
        [&](const Worker& worker) {
          if (worker.index >= directories.size()) {
            contend_for_kernel_locks(worker, open_current_parent(worker.caller, 0),
                                     open_current_parent(worker.caller, 2));
          } else if (auto& directory = directories[worker.index]) {
            run_step(worker, *directory);
          } else {
            directory = try_enter_job(worker);
          }
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override { check_full_path(caller, 0); }

 private:
  void move_job(const Worker& worker) {
    for (int count = 0; count < kMoveCount; ++count) {
      worker.random.sleep_up_to(worker.random.draw_one_in(8) ? 1000ms : 40ms);
      delay_.reset_delay();
      job_->move_directory(worker.caller);
    }
  }

  OpenObject open_current_parent(MountCaller& caller, int version_offset) const {
    const int version = job_->get_bounds().get_minimum() + version_offset;
    return caller.open_directory(job_->get_parent(version).name);
  }

  [[nodiscard]] std::optional<WorkingDirectory> try_enter_job(const Worker& worker) const {
    const bool is_inner = worker.random.draw_one_in(2);
    const std::string suffix = is_inner ? "/inner" : "";
    const std::string path = job_->get_path(job_->get_bounds().get_minimum()) + suffix;
    const auto directory = worker.caller.open({worker.caller.get_top(), path}, O_PATH, {ENOENT});
    if (!directory) return std::nullopt;
    return {{worker.caller.enter_directory(*directory), suffix, is_inner ? "../.." : ".."}};
  }

  void run_step(const Worker& worker, const WorkingDirectory& working) {
    const auto choice = static_cast<int>(worker.random.draw_below(5));
    if (choice < 3) return check_full_path(worker.caller, choice - 1);
    if (choice == 3) return check_working_path(worker, working);
    check_publication(worker, working);
  }

  // Looks up the path of the current version plus `version_offset`.
  void check_full_path(MountCaller& caller, int version_offset) {
    const int minimum = job_->get_bounds().get_minimum();
    const int path_version = std::max(minimum + version_offset, 0);
    const Entry entry{caller.get_top(), job_->get_path(path_version) + "/inner"};
    const bool exists = caller.stat(entry, {ENOENT}).has_value();
    job_->check_result(fmt::format("stat({}) on mount {} {}", entry.name, caller.get_mount_index(),
                                   exists ? "succeeded" : "failed with ENOENT"),
                       minimum, [&](int version) { return exists == (version == path_version); });
  }

  // getcwd(2) makes no upcall, so it is only as current as the last walk through "..", and it
  // can see the intermediate state of a move that another thread's call is applying to the kernel.
  void check_working_path(const Worker& worker, const WorkingDirectory& working) {
    MountCaller& caller = worker.caller;
    const int minimum = job_->check_parent(caller, {working.directory, working.parent_path});
    if (worker.index == get_mount_count()) return;  // The writer uses this mount too.
    const std::string path = caller.get_working_path();
    job_->check_result(
        fmt::format("getcwd on mount {} returned {}", caller.get_mount_index(), path), minimum,
        [&](int version) { return path == job_->get_path(version) + working.suffix; });
  }

  void check_publication(const Worker& worker, const WorkingDirectory& working) {
    MountCaller& caller = worker.caller;
    const std::string name = fmt::format("output-{}", worker.index);
    const Entry temporary{working.directory, name + ".tmp"};
    caller.create_file(temporary);
    const int minimum = job_->get_bounds().get_minimum();
    caller.rename(temporary, {working.directory, working.parent_path + "/" + name});
    job_->check_result(
        fmt::format("mount {} published {} in another parent", caller.get_mount_index(), name),
        minimum, [&](int version) {
          const Entry output{caller.get_top(), job_->get_parent(version).name + "/" + name};
          return caller.unlink(output, {ENOENT}) == 0;
        });
  }

  std::vector<ParentDirectory> parents_;
  std::optional<MovedDirectory> job_;
  PollingDelay delay_{10ms};
};

}  // namespace

std::unique_ptr<Round> make_working_directory_round(const RoundParameters& parameters) {
  return std::make_unique<WorkingDirectoryRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
