// Readers on all mounts resolve the last directory of one path so often that the kernel caches it,
// if the mounts have --cache-directories. Such a walk sends no upcall for any name. Each reader
// starts its walks in another kind of directory. One mount replaces an inner directory with the
// next version of its tree.

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kChangeCount = 4;
constexpr std::size_t kStartKindCount = 4;

class CachedPathRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    const OpenObject& top = caller.get_top();
    for (const char* path : {"/a", "/a/b", "/a/b/c"}) caller.mkdir({top, directory_ + path});
    for (int version = 0; version <= kChangeCount; ++version) {
      // A top directory is in another partition.
      trees_[version] = create_top_directory(caller);
      caller.mkdir({top, trees_[version] + "/e"});
      inodes_[version] = caller.stat({top, trees_[version] + "/e"})->st_ino;
    }
    caller.rename({top, trees_[0]}, {top, directory_ + "/a/b/c/d"});
  }

  void run() override {
    run_workers(1 + get_mount_count() * kStartKindCount, [this](const Worker& worker) {
      if (worker.index == 0) return replace_trees(worker);
      read_versions(worker);
    });
  }

  void audit(MountCaller& caller) override {
    check_walk(caller, {caller.get_top(), directory_ + "/a/b/c/d/e"});
  }

 private:
  void replace_trees(const Worker& worker) {
    const absl::Cleanup stop_readers = [this] { is_finished_ = true; };
    const OpenObject& top = worker.caller.get_top();
    for (int count = 0; count < kChangeCount; ++count) {
      // A server grants no item that has changed twice within a second.
      std::this_thread::sleep_for(1s);
      worker.random.sleep_up_to(500ms);
      const int version = bounds_.begin_write();
      worker.caller.rename({top, trees_[version]}, {top, directory_ + "/a/b/c/d"}, RENAME_EXCHANGE);
      bounds_.raise_minimum(version);
    }
  }

  // The start directory is acquired only once the kernel may have cached it.
  void read_versions(const Worker& worker) {
    MountCaller& caller = worker.caller;
    const auto repeat_walk = [&](const Entry& entry, int end_version) {
      while (!is_finished_ && bounds_.get_minimum() < end_version) {
        check_walk(caller, entry);
        worker.random.sleep_up_to(40ms);
      }
    };
    const Entry full_path{caller.get_top(), directory_ + "/a/b/c/d/e"};
    const std::size_t kind = (worker.index - 1) / get_mount_count();
    repeat_walk(full_path, kind == 0 ? kChangeCount : 1);
    if (kind == 1) repeat_walk({caller.open_directory(directory_ + "/a"), "b/c/d/e"}, kChangeCount);
    if (kind == 2) {
      const auto directory = caller.open({caller.get_top(), directory_ + "/a"}, O_PATH);
      repeat_walk({*directory, "b/c/d/e"}, kChangeCount);
    }
    if (kind == 3) {
      const OpenObject directory =
          caller.enter_directory(caller.open_directory(directory_ + "/a/b"));
      repeat_walk({directory, "c/d/e"}, kChangeCount);
    }
  }

  void check_walk(MountCaller& caller, const Entry& entry) {
    const int minimum = bounds_.get_minimum();
    const ino_t inode = caller.stat(entry)->st_ino;
    const auto version = static_cast<int>(std::ranges::find(inodes_, inode) - inodes_.begin());
    check_version(bounds_, minimum, version, directory_);
  }

  std::string directory_;
  std::array<std::string, kChangeCount + 1> trees_;
  std::array<ino_t, kChangeCount + 1> inodes_{};  // Of the directory "e" in each tree.
  VersionBounds bounds_;
  std::atomic<bool> is_finished_ = false;
};

}  // namespace

std::unique_ptr<Round> make_cached_path_round(const RoundParameters& parameters) {
  return std::make_unique<CachedPathRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
