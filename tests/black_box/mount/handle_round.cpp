// One mount moves, deletes and re-creates files whose handles and descriptors the others hold. A
// handle must give its own file until the deletion and ESTALE after it, also on a later daemon and
// once the object number is in use again. A descriptor must keep reading its own file.

#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFileCount = 16;
// The versions of a file.
constexpr int kLinked = 0;
constexpr int kDeleted = 1;
constexpr std::size_t kNoMount = SIZE_MAX;

struct TrackedFile {
  std::string name;
  std::string content;
  ObjectId inode{};
  KernelHandle handle;
  // Keeps the inode in one kernel, which then trusts the servers alone to notice a recycled number.
  OpenObject path_descriptor;
  VersionBounds bounds;
  // The mount on which the deleting thread has it open. Its handle still opens there.
  std::atomic<std::size_t> holding_mount = kNoMount;
};

class HandleRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    set_up_mount_ = caller.get_mount_index();
    first_directory_ = create_top_directory(caller);
    second_directory_ = create_top_directory(caller);
    const OpenObject directory = caller.open_directory(first_directory_);
    for (std::size_t index = 0; index < kFileCount; ++index) {
      TrackedFile& file = files_[index];
      file.name = fmt::format("file-{}", index);
      const Entry entry{directory, file.name};
      file.content = entry.get_path();
      file.inode = caller.create_file(entry, file.content);
      file.handle = caller.get_handle(entry);
      if (index % 2 == 0) file.path_descriptor = *caller.open(entry, O_PATH);
    }
  }

  void run() override {
    run_writers_and_readers(
        1, [this](const Worker& worker) { change_files(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          TrackedFile& file = files_[worker.random.draw_below(kFileCount)];
          const auto opened = open_file(worker.caller, file);
          worker.random.sleep_up_to(40ms);
          if (opened) check_content(worker.caller, file, *opened);
        });
  }

  void audit(MountCaller& caller) override {
    check_handles(caller);
    if (caller.get_mount_index() == set_up_mount_) return;
    MountCaller set_up_caller(get_log(), set_up_mount_);
    check_handles(set_up_caller);
  }

  [[nodiscard]] std::string_view get_lasting_promise() const override {
    return promises::kHandleIdentity;
  }

 private:
  void check_handles(MountCaller& caller) {
    for (TrackedFile& file : files_) {
      if (const auto opened = open_file(caller, file)) check_content(caller, file, *opened);
    }
  }

  void change_files(const Worker& worker) {
    MountCaller& caller = worker.caller;
    const OpenObject first = caller.open_directory(first_directory_);
    const OpenObject second = caller.open_directory(second_directory_);
    for (TrackedFile& file : files_) {
      worker.random.sleep_up_to(40ms);
      const Entry entry{first, file.name};
      const Entry other{second, file.name};
      if (worker.random.draw_one_in(4)) {
        caller.rename(entry, other);
      } else {
        file.holding_mount = caller.get_mount_index();
        const absl::Cleanup release = [&file] { file.holding_mount = kNoMount; };
        const OpenObject opened = *caller.open(entry, O_RDONLY);
        const bool is_replaced = worker.random.draw_one_in(2);
        caller.create_file(other, "another file");
        file.bounds.begin_write();
        is_replaced ? caller.rename(other, entry) : caller.unlink(entry);
        file.bounds.raise_minimum(kDeleted);
        check_content(caller, file, opened);
      }
    }
  }

  // Only root may open a handle.
  std::optional<OpenObject> open_file(MountCaller& caller, TrackedFile& file) {
    if (geteuid() != 0) return std::nullopt;
    const bool must_be_stale =
        file.bounds.get_minimum() == kDeleted && file.holding_mount != caller.get_mount_index();
    auto opened = caller.open_handle(file.handle, {ESTALE});
    if (opened && opened->inode != file.inode) {
      get_log().report_violation("a handle gave another inode number", file.handle.path);
    }
    if (opened ? must_be_stale : file.bounds.get_maximum() == kLinked) {
      get_log().report_violation(opened ? "the handle of a deleted file gave an object"
                                        : "a linked file's handle is stale",
                                 file.handle.path);
    }
    if (opened) return std::move(*opened);
    file.bounds.raise_minimum(kDeleted);
    get_log().get_state().add_count("stale_handles");
    return std::nullopt;
  }

  void check_content(MountCaller& caller, const TrackedFile& file, const OpenObject& opened) {
    const auto content = caller.read_possible_orphan(opened);
    if (!content && file.bounds.get_maximum() == kDeleted) return;
    if (content != file.content) {
      get_log().report_violation("a descriptor did not read its own file", file.handle.path);
    }
  }

  std::size_t set_up_mount_ = 0;
  std::string first_directory_;
  std::string second_directory_;
  std::array<TrackedFile, kFileCount> files_;
};

}  // namespace

std::unique_ptr<Round> make_handle_round(const RoundParameters& parameters) {
  return std::make_unique<HandleRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
