// One mount renames each of several directories a few times. Meanwhile the other mounts, which have
// not seen that directory before, open its handle or that of its subdirectory. The handle must
// open, and ".." must lead from it to the current parent.

#include <array>
#include <atomic>

#include <fmt/format.h>

#include "black_box/mount/moved_directory.h"
#include "black_box/mount/polling_delay.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kDirectoryCount = 12;
constexpr int kMovesPerDirectory = 4;

struct SavedHandle {
  KernelHandle handle;
  ObjectId inode{};
  std::string parent_path;  // Leads from the object to the parent of the moved directory.
};

class DirectoryHandleRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    parents_ = create_parents(caller, *this, 3);
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      const MovedDirectory& directory =
          directories_[index].emplace(caller, get_log(), parents_, fmt::format("job-{}", index));
      handles_[index] = {save_handle(caller, directory.get_path(0), ".."),
                         save_handle(caller, directory.get_path(0) + "/inner", "../..")};
    }
  }

  void run() override {
    run_writers_and_readers(
        1, [this](const Worker& worker) { move_directories(worker.caller); }, get_mount_count(),
        [this](const Worker& worker) {
          const std::size_t index = moving_index_;
          worker.random.sleep_up_to(3ms);
          check_handle(worker.caller, index, handles_[index][worker.random.draw_below(2)]);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      check_handle(caller, index, handles_[index][index % 2]);
    }
  }

  [[nodiscard]] std::string_view get_lasting_promise() const override {
    return promises::kHandleIdentity;
  }

 private:
  static SavedHandle save_handle(MountCaller& caller, std::string path, std::string parent_path) {
    const Entry entry{caller.get_top(), std::move(path)};
    return {caller.get_handle(entry), ObjectId{caller.stat(entry)->st_ino}, std::move(parent_path)};
  }

  void move_directories(MountCaller& caller) {
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      moving_index_ = index;
      for (int count = 0; count < kMovesPerDirectory; ++count) {
        delay_.reset_delay();
        directories_[index]->move_directory(caller);
      }
    }
  }

  void check_handle(MountCaller& caller, std::size_t index, const SavedHandle& saved) {
    const OpenObject opened = *caller.open_handle(saved.handle);
    if (opened.inode != saved.inode) {
      get_log().report_violation("a handle gave another inode number", saved.handle.path);
    }
    directories_[index]->check_parent(caller, {opened, saved.parent_path});
  }

  std::vector<ParentDirectory> parents_;
  std::array<std::optional<MovedDirectory>, kDirectoryCount> directories_;
  std::array<std::array<SavedHandle, 2>, kDirectoryCount> handles_;
  std::atomic<std::size_t> moving_index_ = 0;
  PollingDelay delay_{10ms};
};

}  // namespace

std::unique_ptr<Round> make_directory_handle_round(const RoundParameters& parameters) {
  return std::make_unique<DirectoryHandleRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
