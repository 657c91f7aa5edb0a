// The library seals a tree while every mount changes it. The tree has exactly the changes that
// succeeded, and no change succeeds that starts after the seal.

#include <sys/xattr.h>

#include <atomic>
#include <cerrno>
#include <deque>

#include <fmt/format.h>

#include "black_box/mount/library_caller.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kStepCount = 12;

class SealRound final : public Round {
 public:
  explicit SealRound(const RoundParameters& parameters)
      : Round(parameters), writers_(get_mount_count()) {}

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    tree_ = directory_ + "/tree";
    caller.mkdir({caller.get_top(), tree_});
    for (std::size_t index = 0; index < writers_.size(); ++index) {
      caller.mkdir({caller.get_top(), get_directory_path(index)});
      caller.create_file({caller.get_top(), get_log_path(index)});
    }
  }

  void run() override {
    run_workers(writers_.size() + 1, [this](const Worker& worker) {
      if (worker.index == writers_.size()) return seal_tree(worker);
      Writer& writer = writers_[worker.index];
      writer.has_unknown_change = true;
      for (int step = 0; step < kStepCount; ++step) {
        change_tree(worker.caller, worker.index, writer);
        worker.random.sleep_up_to(30ms);
      }
      writer.has_unknown_change = false;
    });
  }

  void audit(MountCaller& caller) override {
    for (std::size_t index = 0; index < writers_.size(); ++index) {
      Writer& writer = writers_[index];
      if (is_sealed_) change_tree(caller, index, writer);
      const std::string path = get_directory_path(index);
      check_count(writer, caller.list(caller.open_directory(path))->size(), writer.entry_count,
                  path);
      check_count(writer, caller.read_file({caller.get_top(), get_log_path(index)}).size(),
                  writer.byte_count, get_log_path(index));
    }
  }

  void remove_files(MountCaller& caller) override {
    if (!has_sealing_begun_) return Round::remove_files(caller);
    // A partly sealed tree stays.
    if (!is_sealed_.exchange(false)) return;
    LibraryCaller library(get_log(), caller.get_mount_index());
    library.run_mutation("remove_sealed_tree", tree_, LibraryCaller::kRootUser,
                         &Client::remove_sealed_tree, library.resolve_object(directory_), "tree");
    has_sealing_begun_ = false;
    Round::remove_files(caller);
  }

 private:
  // The acknowledged changes of one mount.
  struct Writer {
    std::size_t entry_count = 1;  // The log is the first.
    std::size_t byte_count = 0;
    bool has_unknown_change = false;
  };

  [[nodiscard]] std::string get_directory_path(std::size_t index) const {
    return fmt::format("{}/{}", tree_, index);
  }
  [[nodiscard]] std::string get_log_path(std::size_t index) const {
    return get_directory_path(index) + "/log";
  }

  void check_count(const Writer& writer, std::size_t count, std::size_t expected,
                   const std::string& path) {
    if (count == expected || (writer.has_unknown_change && count == expected + 1)) return;
    get_log().report_violation(
        fmt::format("{} has the size {}, expected {}", path, count, expected), path);
  }

  void change_tree(MountCaller& caller, std::size_t index, Writer& writer) {
    const bool was_sealed = is_sealed_;
    const std::string path = get_log_path(index);
    const auto has_succeeded = [&](int error) {
      if (error == 0 && was_sealed)
        get_log().report_violation("a sealed tree has changed", get_directory_path(index));
      if (error != 0 && !has_sealing_begun_)
        get_log().report_violation("a tree gives EROFS before its seal", get_directory_path(index));
      return error == 0;
    };
    if (const auto log = caller.open({caller.get_top(), path}, O_WRONLY | O_APPEND, {EROFS})) {
      if (has_succeeded(caller.write(*log, "x", 0, {EROFS}))) ++writer.byte_count;
    }
    const OpenObject log = *caller.open({caller.get_top(), path}, O_RDONLY);
    has_succeeded(caller.make_call({"fsetxattr", {path}, true}, {EROFS}, [&] {
      return fsetxattr(log.descriptor.get(), "user.state", "x", 1, 0);
    }));
    const Entry entry{caller.get_top(),
                      fmt::format("{}/{}", get_directory_path(index), name_count_++)};
    if (has_succeeded(caller.mkdir(entry, {EROFS}))) ++writer.entry_count;
  }

  void seal_tree(const Worker& worker) {
    LibraryCaller library(get_log(), worker.caller.get_mount_index());
    const ObjectId tree = library.resolve_object(tree_);
    worker.random.sleep_up_to(200ms);
    has_sealing_begun_ = true;
    const PendingCalls::Scope pending_call(get_context().pending_calls, "seal_tree of " + tree_);
    while (true) {
      const WallTime start = get_wall_time();
      const auto status = library.run_call({"seal_tree", {tree_}, true}, LibraryCaller::kRootUser,
                                           &Client::seal_tree, tree, nullptr);
      if (status) break;
      library.throw_if_session_expired(status.error(), start);
      if (status.error() != Error::kWouldBlock && status.error() != Error::kWritesPending)
        get_log().report_violation("seal_tree failed", tree_);
      worker.random.sleep_up_to(30ms);
    }
    is_sealed_ = true;
    get_log().get_state().add_count("sealed_trees");
  }

  std::string directory_;
  std::string tree_;
  std::deque<Writer> writers_;
  std::atomic<int> name_count_ = 0;
  std::atomic<bool> has_sealing_begun_ = false;
  std::atomic<bool> is_sealed_ = false;
};

}  // namespace

std::unique_ptr<Round> make_seal_round(const RoundParameters& parameters) {
  return std::make_unique<SealRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
