// One mount replaces a file of a tree, and another removes the tree. The library then restores the
// replaced version, and the tree. Both must have their content, and the old handles stay stale.

#include <cerrno>
#include <map>

#include "black_box/mount/library_caller.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

class TrashRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    start_ = get_wall_time();
    directory_ = create_top_directory(caller);
    tree_ = directory_ + "/tree";
    caller.mkdir({caller.get_top(), tree_});
    caller.mkdir({caller.get_top(), tree_ + "/inner"});
    for (const char* name : {"/output", "/temporary", "/inner/data"}) {
      const Entry entry{caller.get_top(), tree_ + name};
      const std::size_t max_size = get_random().draw_one_in(2) ? 300'000 : 3000;
      contents_[entry.name] = get_random().draw_bytes(1 + get_random().draw_below(max_size));
      caller.create_file(entry, contents_[entry.name]);
      handles_.push_back(caller.get_handle(entry));
    }
  }

  void run() override {
    for (const auto step : {&TrashRound::replace_output, &TrashRound::restore_replaced_output,
                            &TrashRound::remove_tree, &TrashRound::restore_tree}) {
      is_complete_ = false;
      run_workers(1, [&](const Worker& worker) {
        (this->*step)(worker.caller);
        is_complete_ = true;
      });
      if (!is_complete_) return;
      // After 1.75 grace periods, only the trash keeps an object.
      if (get_random().draw_one_in(3)) get_random().sleep_up_to(4 * get_context().orphan_grace);
    }
    get_log().get_state().add_count("restored_trees");
  }

  void audit(MountCaller& caller) override {
    if (!is_complete_) return;
    for (const auto& [path, content] : contents_) {
      if (caller.read_file({caller.get_top(), path}) != content)
        get_log().report_violation("the restored file has another content", path);
    }
    for (const KernelHandle& handle : handles_) {
      if (caller.open_handle(handle, {ESTALE}))
        get_log().report_violation("the handle of a file in the trash opens", handle.path);
    }
  }

 private:
  void replace_output(MountCaller& caller) {
    caller.rename({caller.get_top(), tree_ + "/temporary"}, {caller.get_top(), tree_ + "/output"});
    contents_[directory_ + "/replaced"] = contents_.at(tree_ + "/output");
    contents_[tree_ + "/output"] = contents_.extract(tree_ + "/temporary").mapped();
  }

  void restore_replaced_output(MountCaller& caller) {
    restore_path(caller, tree_ + "/output", directory_ + "/replaced");
  }

  void remove_tree(MountCaller& caller) {
    for (const char* name : {"/output", "/inner/data"})
      caller.unlink({caller.get_top(), tree_ + name});
    caller.rmdir({caller.get_top(), tree_ + "/inner"});
    caller.rmdir({caller.get_top(), tree_});
  }

  void restore_tree(MountCaller& caller) { restore_path(caller, tree_, tree_); }

  void restore_path(const MountCaller& caller, const std::string& path,
                    const std::string& target_path) {
    LibraryCaller library(get_log(), caller.get_mount_index());
    // A narrow range is faster, but a wrong clock falsifies the removal times.
    const WallTime min_time =
        get_context().faults.was_clock_far_off(start_, get_wall_time()) ? WallTime() : start_ - 20s;
    library.run_mutation("restore_trash", path, LibraryCaller::kRootUser, &Client::restore_trash,
                         TrashSelection{library.get_absolute_path(path), min_time},
                         RestoreOptions{library.get_absolute_path(target_path)}, nullptr);
  }

  WallTime start_;
  std::string directory_;
  std::string tree_;
  std::map<std::string, std::string> contents_;  // By path.
  std::vector<KernelHandle> handles_;
  bool is_complete_ = false;  // No step has ended with an unknown outcome.
};

}  // namespace

std::unique_ptr<Round> make_trash_round(const RoundParameters& parameters) {
  return std::make_unique<TrashRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
