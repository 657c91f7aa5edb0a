// One mount appends to a file and truncates it, as log rotation does. A byte depends only on its
// offset and is never NUL. Readers on all mounts keep the file open: they must get only those
// bytes, and only sizes and ends of the file that existed during their call.

#include <unistd.h>

#include <algorithm>
#include <span>

#include <fmt/ranges.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kChangeCount = 60;
constexpr std::size_t kReadersPerMount = 2;
constexpr std::size_t kMaxAppendBytes = 6000;
constexpr std::size_t kReadBytes = 16384;

class TruncateRound final : public Round {
 public:
  explicit TruncateRound(const RoundParameters& parameters) : Round(parameters) {
    Random& random = get_random();
    for (int count = 0; count < kChangeCount; ++count) {
      const std::size_t size = sizes_.back();
      if (size == 0 || !random.draw_one_in(3)) {
        sizes_.push_back(size + 1 + random.draw_below(kMaxAppendBytes));
      } else {
        sizes_.push_back(random.draw_one_in(3) ? 0 : random.draw_below(size));
      }
    }
    content_.resize(std::ranges::max(sizes_));
    for (char& byte : content_) byte = static_cast<char>('a' + random.draw_below(26));
  }

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/log";
    caller.create_file({caller.get_top(), path_});
    cached_readers_ = open_cached_readers(caller, path_);
  }

  void run() override {
    const std::size_t reader_count = kReadersPerMount * get_mount_count();
    std::vector<OpenObject> files(1 + reader_count);  // By worker.
    std::vector<CachedReader> cached_readers = std::move(cached_readers_);
    run_writers_and_readers(
        1, [this](const Worker& worker) { change_sizes(worker); },
        reader_count + cached_readers.size(),
        [&](const Worker& worker) {
          CachedReader* cached = worker.index > reader_count
                                     ? &cached_readers[worker.index - reader_count - 1]
                                     : nullptr;
          MountCaller& caller = cached != nullptr ? *cached->caller : worker.caller;
          OpenObject& file = cached != nullptr ? cached->file : files[worker.index];
          if (!file.descriptor.is_open()) file = open_file(caller, O_RDONLY);
          if (worker.random.draw_one_in(3)) {
            check_size(caller, file, /*uses_lseek=*/worker.random.draw_one_in(2));
          } else {
            const std::size_t size = sizes_[acknowledged_version_];
            check_read(caller, file, worker.random.draw_below(size + 1));
          }
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    const OpenObject file = open_file(caller, O_RDONLY);
    check_size(caller, file, /*uses_lseek=*/false);
    for (std::size_t offset = 0; offset < content_.size(); offset += kReadBytes) {
      check_read(caller, file, offset);
    }
  }

 private:
  OpenObject open_file(MountCaller& caller, int flags) const {
    return *caller.open({caller.get_top(), path_}, flags);
  }

  void change_sizes(const Worker& worker) {
    MountCaller& caller = worker.caller;
    const OpenObject file = open_file(caller, O_WRONLY | O_APPEND);
    for (std::size_t version = 1; version < sizes_.size(); ++version) {
      const std::size_t old_size = sizes_[version - 1];
      const std::size_t size = sizes_[version];
      started_version_ = version;
      delay_.reset_delay();
      if (size > old_size) {
        caller.write(file, content_.substr(old_size, size - old_size), 0);
      } else {
        caller.make_call({fmt::format("ftruncate to {}", size), {path_}, true}, {}, [&] {
          return ftruncate(file.descriptor.get(), static_cast<off_t>(size));
        });
      }
      acknowledged_version_ = version;
      worker.random.sleep_up_to(4ms);
    }
  }

  // Returns the sizes that the file may have had since `first_version` was acknowledged.
  [[nodiscard]] std::span<const std::size_t> get_sizes_since(std::size_t first_version) const {
    return std::span(sizes_).subspan(first_version, started_version_ - first_version + 1);
  }

  void check_size(MountCaller& caller, const OpenObject& file, bool uses_lseek) {
    const std::size_t first_version = acknowledged_version_;
    const char* call_name = uses_lseek ? "lseek to SEEK_END" : "fstat";
    struct stat values{};
    caller.make_call({call_name, {path_}}, {}, [&]() -> long {
      if (!uses_lseek) return fstat(file.descriptor.get(), &values);
      return values.st_size = lseek(file.descriptor.get(), 0, SEEK_END);
    });
    caller.describe_result(fmt::format("{} bytes", values.st_size));
    const auto expected = get_sizes_since(first_version);
    if (std::ranges::count(expected, static_cast<std::size_t>(values.st_size)) > 0) return;
    get_log().report_violation(
        fmt::format("{} on mount {} returned the size {}, expected one of {}", call_name,
                    caller.get_mount_index(), values.st_size, expected),
        path_);
  }

  void check_read(MountCaller& caller, const OpenObject& file, std::size_t offset) {
    const std::size_t first_version = acknowledged_version_;
    const std::string bytes = caller.read_range(file, offset, kReadBytes);
    check_range(caller, file, offset, bytes, content_,
                std::ranges::min(get_sizes_since(first_version)));
  }

  std::string path_;
  std::vector<CachedReader> cached_readers_;  // Until run.
  std::string content_;
  std::vector<std::size_t> sizes_ = {0};  // By version.
  std::atomic<std::size_t> started_version_ = 0;
  std::atomic<std::size_t> acknowledged_version_ = 0;
  PollingDelay delay_{2ms};
};

}  // namespace

std::unique_ptr<Round> make_truncate_round(const RoundParameters& parameters) {
  return std::make_unique<TruncateRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
