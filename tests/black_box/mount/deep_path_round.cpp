// Readers on all mounts keep resolving one deep path, and its previous and next spelling. One mount
// renames an ancestor, changes its mode, or exchanges the last directory with another. Changes are
// far enough apart for any cache to fill.
//
// A path walk is one lookup per component, each of which must see a state that is no older than
// that of the previous one, nor than the last change that was acknowledged before the call.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kDepth = 6;
constexpr int kChangeCount = 8;
constexpr uid_t kUnprivilegedUser = 65534;

struct TreeState {
  std::array<std::string, kDepth> names;
  std::array<bool, kDepth> is_private{};  // Whether the mode is 0700 and not 0755.
  bool is_exchanged = false;              // Whether "left" and "right" have swapped.
};

// An errno value, or the inode number of the file.
using WalkResult = CallResult<ObjectId>;

class DeepPathRound final : public Round {
 public:
  explicit DeepPathRound(const RoundParameters& parameters) : Round(parameters) {
    for (std::size_t level = 0; level < kDepth; ++level) {
      states_[0].names[level] = fmt::format("d{}", level);
    }
    for (int version = 1; version <= kChangeCount; ++version) plan_change(version);
  }

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    const OpenObject& top = caller.get_top();
    // Each level starts as a top directory, so that the path crosses partitions.
    for (std::size_t depth = 1; depth <= kDepth; ++depth) {
      caller.rename({top, create_top_directory(caller)}, {top, get_path(0, depth)});
    }
    for (const int side : {0, 1}) {
      const std::string path = get_path(0, kDepth) + (side == 0 ? "/left" : "/right");
      caller.mkdir({top, path});
      inodes_[side] = caller.create_file({top, path + "/file"});
    }
  }

  void run() override {
    run_writers_and_readers(
        1, [this](const Worker& worker) { apply_changes(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          audit(worker.caller);
          worker.random.sleep_up_to(60ms);
        });
  }

  void audit(MountCaller& caller) override {
    const ScopedUser user(kUnprivilegedUser);  // Modes do not restrict root.
    const int version = bounds_.get_minimum();
    check_walk(caller, version);
    for (const int neighbor : {version - 1, version + 1}) {
      if (neighbor < 0 || neighbor > kChangeCount) continue;
      if (states_[neighbor].names != states_[version].names) check_walk(caller, neighbor);
    }
  }

 private:
  // A private directory hides all other changes, so the next change makes it public again.
  void plan_change(int version) {
    TreeState& state = states_[version] = states_[version - 1];
    const std::size_t level = get_random().draw_below(kDepth);
    if (std::ranges::count(state.is_private, true) > 0) {
      state.is_private = {};
    } else if (get_random().draw_one_in(2)) {
      state.names[level] = fmt::format("d{}v{}", level, version);
    } else if (geteuid() == 0 && get_random().draw_one_in(2)) {
      state.is_private[level] = true;
    } else {
      state.is_exchanged = !state.is_exchanged;
    }
  }

  [[nodiscard]] std::string get_path(int version, std::size_t depth) const {
    const auto& names = states_[version].names;
    return fmt::format("{}/{}", directory_, fmt::join(names.begin(), names.begin() + depth, "/"));
  }

  void apply_changes(const Worker& worker) {
    for (int count = 0; count < kChangeCount; ++count) {
      worker.random.sleep_up_to(worker.random.draw_one_in(3) ? 1500ms : 100ms);
      const int version = bounds_.begin_write();
      apply_change(worker.caller, version);
      bounds_.raise_minimum(version);
    }
  }

  void apply_change(MountCaller& caller, int version) const {
    const OpenObject& top = caller.get_top();
    const TreeState& before = states_[version - 1];
    const TreeState& after = states_[version];
    for (std::size_t level = 0; level < kDepth; ++level) {
      const Entry entry{top, get_path(version, level + 1)};
      if (before.names[level] != after.names[level]) {
        caller.rename({top, get_path(version - 1, level + 1)}, entry);
      } else if (before.is_private[level] != after.is_private[level]) {
        caller.chmod(entry, after.is_private[level] ? 0700 : 0755);
      }
    }
    if (before.is_exchanged == after.is_exchanged) return;
    const std::string parent = get_path(version, kDepth);
    caller.rename({top, parent + "/left"}, {top, parent + "/right"}, RENAME_EXCHANGE);
  }

  // Returns the lowest version at which a walk of the path of `spelling` can end with `result`, if
  // it sees only versions from `version` to `maximum`. Above `maximum`, there is none.
  [[nodiscard]] int find_explanation(int spelling, const WalkResult& result, int version,
                                     int maximum) const {
    int explanation = maximum + 1;
    // Advances to the first version that passes one check, and notes where `error` could occur.
    const auto run_check = [&](int error, const auto& passes) {
      for (int later = version; later <= maximum; ++later) {
        if (!passes(states_[later]) && !result && result.error() == error) {
          explanation = std::min(explanation, later);
        }
      }
      while (version <= maximum && !passes(states_[version])) ++version;
    };
    for (std::size_t level = 0; level < kDepth; ++level) {
      run_check(ENOENT, [&](const TreeState& state) {
        return state.names[level] == states_[spelling].names[level];
      });
      run_check(EACCES, [&](const TreeState& state) { return !state.is_private[level]; });
    }
    if (!result) return explanation;
    while (version <= maximum && inodes_[states_[version].is_exchanged ? 1 : 0] != *result) {
      ++version;
    }
    return version;
  }

  void check_walk(MountCaller& caller, int spelling) {
    const Entry entry{caller.get_top(), get_path(spelling, kDepth) + "/left/file"};
    const int minimum = bounds_.get_minimum();
    const WalkResult result = caller.stat(entry, {ENOENT, EACCES}).map([](const struct stat& file) {
      return ObjectId{file.st_ino};
    });
    const int maximum = bounds_.get_maximum();
    const int version = find_explanation(spelling, result, minimum, maximum);
    if (version > maximum) {
      get_log().report_violation(
          fmt::format("the walk of {} on mount {} fits no state after change {} to {}", entry.name,
                      caller.get_mount_index(), minimum, maximum),
          directory_);
    }
    bounds_.raise_minimum(version);
  }

  std::string directory_;
  std::array<TreeState, kChangeCount + 1> states_;
  std::array<ObjectId, 2> inodes_{};  // Of the files that start in "left" and in "right".
  VersionBounds bounds_;
};

}  // namespace

std::unique_ptr<Round> make_deep_path_round(const RoundParameters& parameters) {
  return std::make_unique<DeepPathRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
