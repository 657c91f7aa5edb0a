// One mount appends lines of varied length. Readers on all mounts follow the file as `tail -f`
// does, beside threads that call stat. They must read exactly the appended bytes, and must reach
// the end of the file only after every acknowledged line.

#include <algorithm>

#include <fmt/format.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kLineCount = 150;
constexpr std::size_t kReadersPerMount = 3;

struct Follower {
  OpenObject file;
  std::size_t offset = 0;
};

class FollowRound final : public Round {
 public:
  explicit FollowRound(const RoundParameters& parameters) : Round(parameters) {
    for (int line = 1; line <= kLineCount; ++line) {
      content_ += fmt::format("{} {}\n", line, std::string(get_random().draw_below(700), 'x'));
      sizes_.push_back(content_.size());
    }
  }

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/log";
    caller.create_file({caller.get_top(), path_});
    cached_readers_ = open_cached_readers(caller, path_);
  }

  void run() override {
    const std::size_t reader_count = kReadersPerMount * get_mount_count();
    std::vector<Follower> followers(1 + reader_count);  // By worker.
    std::vector<CachedReader> cached_readers = std::move(cached_readers_);
    for (CachedReader& reader : cached_readers) followers.push_back({std::move(reader.file)});
    run_writers_and_readers(
        1, [this](const Worker& worker) { append_lines(worker.caller); },
        reader_count + cached_readers.size(),
        [&](const Worker& worker) {
          if (worker.index <= get_mount_count()) {
            check_size(worker.caller);
          } else if (worker.index > reader_count) {
            read_next_bytes(*cached_readers[worker.index - reader_count - 1].caller,
                            followers[worker.index]);
          } else {
            read_next_bytes(worker.caller, followers[worker.index]);
          }
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    Follower follower;
    while (read_next_bytes(caller, follower)) {
    }
  }

 private:
  void append_lines(MountCaller& caller) {
    const OpenObject file = *caller.open({caller.get_top(), path_}, O_WRONLY | O_APPEND);
    for (int count = 0; count < kLineCount; ++count) {
      const int line = line_count_.begin_write();
      delay_.reset_delay();
      caller.write(file, content_.substr(sizes_[count], sizes_[line] - sizes_[count]), 0);
      line_count_.raise_minimum(line);
      acknowledged_size_ = sizes_[line];
    }
  }

  void check_size(MountCaller& caller) {
    const int minimum = line_count_.get_minimum();
    const auto size = static_cast<std::size_t>(caller.stat({caller.get_top(), path_})->st_size);
    const auto line_count = static_cast<int>(std::ranges::find(sizes_, size) - sizes_.begin());
    caller.describe_result(fmt::format("{} bytes", size));
    check_version(line_count_, minimum, line_count, path_);
  }

  // Returns false at the end of the file.
  bool read_next_bytes(MountCaller& caller, Follower& follower) {
    auto& [file, offset] = follower;
    if (!file.descriptor.is_open()) file = *caller.open({caller.get_top(), path_}, O_RDONLY);
    const std::size_t min_size = acknowledged_size_;
    const std::string bytes = caller.read_range(file, offset, 8192);
    check_range(caller, file, offset, bytes, content_, min_size);
    offset += bytes.size();
    return !bytes.empty();
  }

  std::string path_;
  std::vector<CachedReader> cached_readers_;  // Until run.
  std::string content_;
  std::vector<std::size_t> sizes_ = {0};  // By line count.
  VersionBounds line_count_;
  // A descriptor that stays open need not see an append in progress, even if another mount has.
  std::atomic<std::size_t> acknowledged_size_ = 0;
  PollingDelay delay_{5ms};
};

}  // namespace

std::unique_ptr<Round> make_follow_round(const RoundParameters& parameters) {
  return std::make_unique<FollowRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
