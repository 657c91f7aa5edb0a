// Threads on all mounts make random calls on a few names in three directories. The history, with
// the listings of every audit, must be linearizable in the sequential model.
//
// Each call takes directory descriptors and single names, so that it is one operation of the model.
// Files and directories have separate names, because the kernel compares the types of a rename's
// operands after two separate lookups.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include <fmt/format.h>

#include "black_box/mount/round.h"
#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::black_box::mount {
namespace {

namespace calls = verify::calls;
using namespace std::chrono_literals;
using Reply = CallResult<verify::Reply>;

constexpr std::size_t kDirectoryCount = 3;
constexpr int kStepsPerWorker = 40;

Error to_error(int error_number) {
  constexpr std::array kErrors = {Error::kNotFound, Error::kExists};
  return *std::ranges::find(kErrors, error_number, to_errno);
}

Reply to_reply(int error_number) {
  return error_number == 0 ? Reply() : tl::unexpected(error_number);
}

// Makes system calls and records them as operations of the model, whose root is the workload's
// directory.
class ModelCaller {
 public:
  ModelCaller(MountCaller& caller, verify::HistoryRecorder& recorder)
      : caller_(caller), recorder_(recorder) {}

  void stat(const Entry& entry) {
    record(calls::Lookup{get_id(entry), entry.name},
           [&]() -> Reply { return caller_.stat(entry, {ENOENT}).map(to_attributes); });
  }

  void list(const OpenObject& directory) {
    record(calls::ReadDirectory{directory.inode, 0, 1000},
           [&]() -> Reply { return DirectoryPage{*caller_.list(directory), true}; });
  }

  // Returns the attributes that a new file must have.
  Attributes create_file(const Entry& entry) {
    Attributes attributes{.mode = 0644, .uid = geteuid(), .gid = getegid(), .link_count = 1};
    record(calls::CreateFile{get_id(entry), entry.name, {}}, [&]() -> Reply {
      const auto file = caller_.open(entry, O_RDONLY | O_CREAT | O_EXCL, {EEXIST});
      if (!file) return tl::unexpected(file.error());
      attributes.id = file->inode;
      return CreateResult{attributes, true};
    });
    return attributes;
  }

  // mkdir and link do not return the attributes that the model needs, so no other thread may use
  // the new directory's name or the linked file.
  void create_private_directory(const Entry& entry) {
    record(calls::CreateDirectory{get_id(entry), entry.name, {}}, [&]() -> Reply {
      caller_.mkdir(entry);
      return to_attributes(*caller_.stat(entry));
    });
  }

  void link_private_file(Attributes file, const Entry& source, const Entry& target) {
    ++file.link_count;
    record(calls::CreateLink{file.id, get_id(target), target.name}, [&]() -> Reply {
      return to_reply(caller_.link(source, target, {EEXIST})).map([&](const auto&) {
        return file;
      });
    });
  }

  void unlink(const Entry& entry) {
    record(calls::Unlink{get_id(entry), entry.name},
           [&] { return to_reply(caller_.unlink(entry, {ENOENT})); });
  }

  void rmdir(const Entry& entry) {
    record(calls::RemoveDirectory{get_id(entry), entry.name},
           [&] { return to_reply(caller_.rmdir(entry, {ENOENT})); });
  }

  void rename(const Entry& source, const Entry& target, RenameMode mode) {
    static_assert(RENAME_NOREPLACE == static_cast<unsigned>(RenameMode::kNoReplace) &&
                  RENAME_EXCHANGE == static_cast<unsigned>(RenameMode::kExchange));
    record(calls::Rename{get_id(source), source.name, get_id(target), target.name, mode}, [&] {
      return to_reply(
          caller_.rename(source, target, static_cast<unsigned>(mode), {ENOENT, EEXIST}));
    });
  }

 private:
  static ObjectId get_id(const Entry& entry) {
    return entry.directory.path.empty() ? kRootId : entry.directory.inode;
  }

  // If `make_call` throws, the operation keeps its unknown outcome.
  void record(verify::Call call, const std::function<Reply()>& make_call) {
    const std::size_t index = recorder_.record_invocation(
        caller_.get_mount_index(), {.uid = geteuid(), .gid = getegid()}, std::move(call));
    const Reply reply = make_call();
    recorder_.record_return(index, reply ? Result<verify::Reply>(*reply) : to_error(reply.error()));
  }

  MountCaller& caller_;
  verify::HistoryRecorder& recorder_;
};

class NamespaceRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    for (std::string& name : directory_names_) {
      name = make_top_name();
      ModelCaller(caller, recorder_).create_private_directory({caller.get_top(), name});
    }
  }

  void run() override {
    run_workers(2 * get_mount_count(), [this](const Worker& worker) {
      const Directories directories = open_directories(worker.caller);
      for (int step = 0; step < kStepsPerWorker; ++step) {
        if (worker.random.draw_one_in(3)) {
          run_directory_step(worker, directories);
        } else {
          run_file_step(worker, directories, fmt::format("private-{}-{}", worker.index, step));
        }
        worker.random.sleep_up_to(4ms);
      }
    });
  }

  void audit(MountCaller& caller) override {
    for (const OpenObject& directory : open_directories(caller)) {
      ModelCaller(caller, recorder_).list(directory);
    }
    const verify::CheckResult result = verify::check_history(
        recorder_.get_history(), {.root_uid = geteuid(), .root_gid = getegid()});
    if (result.verdict != verify::Verdict::kLinearizable) {
      get_log().report_violation(result.explanation, "");
    }
  }

 private:
  using Directories = std::array<OpenObject, kDirectoryCount>;

  Directories open_directories(MountCaller& caller) const {
    Directories directories;
    std::ranges::transform(directory_names_, directories.begin(),
                           [&](const std::string& name) { return caller.open_directory(name); });
    return directories;
  }

  static RenameMode draw_mode(Random& random) {
    return static_cast<RenameMode>(random.draw_below(3));
  }

  void run_file_step(const Worker& worker, const Directories& directories,
                     const std::string& private_name) {
    Random& random = worker.random;
    const auto draw_entry = [&] {
      return Entry{directories[random.draw_below(kDirectoryCount)],
                   random.draw_one_in(4) ? "rare-file" : "file"};
    };
    ModelCaller model(worker.caller, recorder_);
    const Entry entry = draw_entry();
    const std::size_t choice = random.draw_below(16);
    if (choice < 4) return model.stat(entry);
    if (choice < 6) return model.list(entry.directory);
    if (choice < 11) return model.rename(entry, draw_entry(), draw_mode(random));
    if (choice < 13) return model.unlink(entry);
    if (choice < 15) return static_cast<void>(model.create_file(entry));
    const Entry source{entry.directory, private_name};
    model.link_private_file(model.create_file(source), source, draw_entry());
    model.rename(source, entry, RenameMode::kReplace);
  }

  void run_directory_step(const Worker& worker, const Directories& directories) {
    Random& random = worker.random;
    const auto draw_entry = [&] {
      return Entry{directories[random.draw_below(kDirectoryCount)], "directory"};
    };
    ModelCaller model(worker.caller, recorder_);
    const Entry entry = draw_entry();
    const std::size_t choice = random.draw_below(8);
    if (choice < 3) return model.stat(entry);
    if (choice < 6) return model.rename(entry, draw_entry(), draw_mode(random));
    if (choice < 7) return model.rmdir(entry);
    const Entry source{worker.caller.get_top(), make_top_name()};
    model.create_private_directory(source);
    model.rename(source, entry, RenameMode::kReplace);
  }

  std::array<std::string, kDirectoryCount> directory_names_;
  verify::HistoryRecorder recorder_;
};

}  // namespace

std::unique_ptr<Round> make_namespace_round(const RoundParameters& parameters) {
  return std::make_unique<NamespaceRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
