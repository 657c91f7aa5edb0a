// Mounts create numbered files as `tar` and `cp -p` do: write, set the modification time and the
// mode, and close. Each change must be visible on every mount when its call returns, and never
// before the whole content. The writer changes mounts within the sequence, so a mount that has
// prefetched the next name as absent must find it.

#include <array>
#include <utility>

#include <fmt/format.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFileCount = 16;

struct PreservedFile {
  std::string name;
  std::string content;
  timespec modification_time{};  // Years in the past.
  mode_t mode = 0;               // Never that of a new file.
  // Whether a write follows the change of the time, and so must replace that time.
  bool has_late_write = false;

  // Each is set when its call has returned, except for `is_late_write_started`.
  std::atomic<bool> is_created = false;
  std::atomic<bool> is_time_set = false;
  std::atomic<bool> is_mode_set = false;
  std::atomic<bool> is_late_write_started = false;
  std::atomic<bool> is_closed = false;
};

class PreserveRound final : public Round {
 public:
  explicit PreserveRound(const RoundParameters& parameters) : Round(parameters) {
    Random& random = get_random();
    for (std::size_t index = 0; index < kFileCount; ++index) {
      PreservedFile& file = files_[index];
      file.name = fmt::format("part-{}", index);
      file.content.resize(2 + random.draw_below(random.draw_one_in(4) ? 100'000 : 8000));
      for (char& byte : file.content) byte = static_cast<char>('a' + random.draw_below(26));
      file.modification_time = {.tv_sec = static_cast<time_t>(random.draw_below(1'000'000'000)),
                                .tv_nsec = static_cast<long>(random.draw_below(1'000'000'000))};
      file.mode = 0700 + random.draw_below(0100);
      file.has_late_write = random.draw_one_in(5);
    }
  }

  void set_up(MountCaller& caller) override { directory_ = create_top_directory(caller); }

  void run() override {
    // Without readers no grant is recalled, and the writer's mount takes its fastest paths.
    const std::size_t reader_count = get_random().draw_one_in(2) ? get_mount_count() : 0;
    run_writers_and_readers(
        1, [this](const Worker& worker) { write_files(worker.random); }, reader_count,
        [this](const Worker& worker) {
          check_file(worker.caller, files_[current_index_]);
          worker.random.sleep_up_to(2ms);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    for (const PreservedFile& file : files_) check_file(caller, file);
  }

 private:
  [[nodiscard]] Entry get_entry(const MountCaller& caller, const PreservedFile& file) const {
    return {caller.get_top(), directory_ + "/" + file.name};
  }

  void write_files(Random& random) {
    const std::size_t mount_index = random.draw_below(get_mount_count());
    MountCaller first_caller(get_log(), mount_index);
    MountCaller second_caller(get_log(), (mount_index + 1) % get_mount_count());
    MountCaller* writer = &first_caller;
    MountCaller* observer = &second_caller;
    for (std::size_t index = 0; index < kFileCount; ++index) {
      if (random.draw_one_in(5)) std::swap(writer, observer);
      current_index_ = index;
      delay_.reset_delay();
      write_file(*writer, *observer, files_[index], random);
      if (random.draw_one_in(2)) check_file(*observer, files_[index]);
    }
  }

  void write_file(MountCaller& writer, MountCaller& observer, PreservedFile& file, Random& random) {
    OpenObject output = *writer.open(get_entry(writer, file), O_WRONLY | O_CREAT | O_EXCL);
    file.is_created = true;
    const std::string_view content = file.content;
    const std::size_t split = 1 + random.draw_below(content.size() - 1);
    writer.write(output, content.substr(0, split), 0);
    writer.write(output, content.substr(split), static_cast<off_t>(split));

    const bool sets_mode_first = random.draw_one_in(2);
    if (sets_mode_first) set_mode(writer, output, file);
    set_time(writer, output, file, /*uses_path=*/random.draw_one_in(3));
    if (random.draw_one_in(4)) check_file(observer, file);
    if (!sets_mode_first) set_mode(writer, output, file);
    if (file.has_late_write) {
      file.is_late_write_started = true;
      writer.write(output, content.substr(0, split), 0);
    }
    writer.close(std::move(output));
    file.is_closed = true;
  }

  static void set_mode(MountCaller& caller, const OpenObject& output, PreservedFile& file) {
    caller.make_call({fmt::format("fchmod {:04o}", file.mode), {output.path}, true}, {},
                     [&] { return fchmod(output.descriptor.get(), file.mode); });
    file.is_mode_set = true;
  }

  static void set_time(MountCaller& caller, const OpenObject& output, PreservedFile& file,
                       bool uses_path) {
    const std::array times = {file.modification_time, file.modification_time};
    caller.make_call({uses_path ? "utimensat" : "futimens", {output.path}, true}, {}, [&] {
      return uses_path ? utimensat(caller.get_top().descriptor.get(), output.path.c_str(),
                                   times.data(), 0)
                       : futimens(output.descriptor.get(), times.data());
    });
    file.is_time_set = true;
  }

  void check_file(MountCaller& caller, const PreservedFile& file) {
    const Entry entry = get_entry(caller, file);
    const bool was_closed = file.is_closed;
    const bool was_mode_set = file.is_mode_set;
    const bool was_time_set = file.is_time_set;
    const auto values = file.is_created ? caller.stat(entry) : caller.stat(entry, {ENOENT});
    if (!values) return;

    const mode_t mode = values->st_mode & ALLPERMS;
    const std::string result = fmt::format("{} bytes, mode {:04o}, mtime {}.{:09}", values->st_size,
                                           mode, values->st_mtim.tv_sec, values->st_mtim.tv_nsec);
    caller.describe_result(result);
    const auto require_condition = [&](bool condition, std::string_view expected) {
      if (condition) return;
      get_log().report_violation(fmt::format("mount {} returned {}, expected {}",
                                             caller.get_mount_index(), result, expected),
                                 entry.get_path());
    };
    const bool has_mode = mode == file.mode;
    const bool has_time = values->st_mtim.tv_sec == file.modification_time.tv_sec &&
                          values->st_mtim.tv_nsec == file.modification_time.tv_nsec;
    if (was_mode_set) require_condition(has_mode, "the mode of fchmod");
    if (was_time_set && !file.is_late_write_started) {
      require_condition(has_time, "the mtime of utimensat");
    }
    if (was_closed && file.has_late_write) require_condition(!has_time, "the mtime of the write");
    if (!has_mode && !has_time) return;
    require_condition(values->st_size == std::ssize(file.content), "the size of the whole content");
    require_condition(caller.read_file(entry) == file.content, "the written content");
  }

  std::string directory_;
  std::array<PreservedFile, kFileCount> files_;
  std::atomic<std::size_t> current_index_ = 0;
  PollingDelay delay_{5ms};
};

}  // namespace

std::unique_ptr<Round> make_preserve_round(const RoundParameters& parameters) {
  return std::make_unique<PreserveRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
