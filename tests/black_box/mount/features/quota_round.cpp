// On every mount, a user with a quota writes files into one directory, ignores each error, and
// renames them. Exactly the complete files are published, and they exceed neither limit.

#include <unistd.h>

#include <cerrno>
#include <set>

#include <fmt/format.h>

#include "black_box/features.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

constexpr int kFilesPerWorker = 4;
constexpr std::size_t kFileBytes = kByteLimit / 5;

class QuotaRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    caller.chmod({caller.get_top(), directory_}, 0777);
    content_ = get_random().draw_bytes(kFileBytes);
  }

  void run() override {
    run_workers(get_mount_count(), [this](const Worker& worker) {
      const OpenObject directory = worker.caller.open_directory(directory_);
      const ScopedUser user(kLimitedUser);
      for (int index = 0; index < kFilesPerWorker; ++index)
        publish_file(worker, directory, fmt::format("{}-{}", worker.index, index));
    });
  }

  void audit(MountCaller& caller) override {
    const OpenObject directory = caller.open_directory(directory_);
    const std::vector<DirectoryEntry> entries = *caller.list(directory);
    std::set<std::string> missing_names = published_names_;
    std::size_t byte_count = 0;
    for (const DirectoryEntry& entry : entries) {
      if (entry.name.starts_with("temporary-")) continue;
      if (caller.read_file({directory, entry.name}) != content_)
        get_log().report_violation(entry.name + " is published but incomplete", directory_);
      missing_names.erase(entry.name);
      byte_count += kFileBytes;
    }
    if (!missing_names.empty())
      get_log().report_violation(*missing_names.begin() + " is missing", directory_);
    // Within one partition, a limit is exact.
    if (entries.size() > kFileLimit || byte_count > kByteLimit) {
      get_log().report_violation(
          fmt::format("{} files with {} bytes exceed the quota", entries.size(), byte_count),
          directory_);
    }
  }

 private:
  void publish_file(const Worker& worker, const OpenObject& directory, const std::string& name) {
    MountCaller& caller = worker.caller;
    const Entry temporary{directory, "temporary-" + name};
    const int append_flag = worker.random.draw_one_in(2) ? O_APPEND : 0;
    auto file = caller.open(temporary, O_WRONLY | O_CREAT | O_EXCL | append_flag, {EDQUOT});
    if (!file) return get_log().get_state().add_count("refused_creations");
    const int write_error = caller.write(*file, content_, 0, {EDQUOT});
    const int close_error = caller.make_call({"close", {file->path}, true}, {EDQUOT},
                                             [&] { return close(file->descriptor.release()); });
    const bool is_complete = write_error == 0 && close_error == 0;
    const bool is_published = caller.rename(temporary, {directory, name}, 0, {EIO, EDQUOT}) == 0;
    if (is_published != is_complete) {
      get_log().report_violation(
          is_published ? "a file with a refused write is published" : "a complete file is refused",
          temporary.get_path());
    }
    get_log().get_state().add_count(is_published ? "publications_within_quota" : "refused_writes");
    const std::scoped_lock lock(mutex_);
    if (is_published) published_names_.insert(name);
  }

  std::string directory_;
  std::string content_;
  std::mutex mutex_;
  std::set<std::string> published_names_;
};

}  // namespace

std::unique_ptr<Round> make_quota_round(const RoundParameters& parameters) {
  return std::make_unique<QuotaRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
