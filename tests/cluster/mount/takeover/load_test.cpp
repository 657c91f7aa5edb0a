// Jobs run through a server kill and through replacements and kills of their mount's daemon.

#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <functional>
#include <thread>

#include <fmt/core.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr int kTakeoverCount = 100;

std::string make_output(int cycle) {
  constexpr std::array<std::size_t, 5> kSizes{1, 5000, 33'000, 300'000, 1'500'000};
  return make_random_bytes(kSizes[cycle % kSizes.size()], cycle);
}

std::string make_line(int cycle) { return fmt::format("{:07}\n", cycle); }

// Each job runs on the mount `a`, and checks its result through `b`.
class TakeoverLoadTest : public MountTest {
 public:
  TakeoverLoadTest() { pid_namespace = PidNamespace::kShared; }

  void publish_output(int cycle) const {
    const std::string content = make_output(cycle);
    const std::size_t write_bytes = cycle % 2 == 0 ? 4096 : 1 << 20;
    FileDescriptor file = open_file(a / "work/tmp", O_WRONLY | O_CREAT | O_EXCL);
    for (std::size_t offset = 0; offset < content.size(); offset += write_bytes)
      ASSERT_EQ(try_write(file, std::string_view(content).substr(offset, write_bytes)), 0);
    ASSERT_EQ(get_errno(fchmod(file.get(), 0444)), 0);
    ASSERT_EQ(get_errno(close(file.release())), 0);
    ASSERT_EQ(try_rename(a / "work/tmp", a / "results/out"), 0);
    ASSERT_TRUE(compare_bytes(read_content(b / "results/out"), content));
  }

  // Each mutation would fail, or be undone, if it were applied twice.
  void change_names(int /*cycle*/) const {
    ASSERT_EQ(get_errno(mkdir((a / "d").c_str(), 0755)), 0);
    ASSERT_EQ(try_open(a / "d/f", O_WRONLY | O_CREAT | O_EXCL), 0);
    ASSERT_EQ(get_errno(link((a / "d/f").c_str(), (a / "work/g").c_str())), 0);
    ASSERT_EQ(get_errno(symlink("target", (a / "d/s").c_str())), 0);
    ASSERT_EQ(try_rename(a / "d/s", a / "work/g", RENAME_EXCHANGE), 0);
    ASSERT_TRUE(fs::is_symlink(b / "work/g"));
    for (const char* name : {"d/f", "d/s", "work/g"})
      ASSERT_EQ(get_errno(unlink((a / name).c_str())), 0);
    ASSERT_EQ(get_errno(rmdir((a / "d").c_str())), 0);
  }

  void append_lines(int /*cycle*/) const {
    std::string expected;
    const FileDescriptor file = open_file(a / "log", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
    for (int index = 0; index < 50; ++index) {
      ASSERT_EQ(try_write(file, make_line(index)), 0);
      expected += make_line(index);
    }
    ASSERT_EQ(read_content(b / "log"), expected);
  }

  // Both mounts take the lock in turn, so a lock that leaks stops the job.
  void increment_counter(int cycle) const {
    const FileDescriptor file = open_file((cycle % 2 == 0 ? a : b) / "counter", O_RDWR);
    ASSERT_EQ(get_errno(cycle % 4 < 2 ? flock(file.get(), LOCK_EX) : lockf(file.get(), F_LOCK, 0)),
              0);
    const SharedMapping mapping(file, make_line(0).size());
    ASSERT_EQ(mapping.get_bytes(), make_line(cycle));
    mapping.store(make_line(cycle + 1));
  }

  // The servers call the mount back during its own truncation and rename.
  void change_mapped_file(int cycle) const {
    const FileDescriptor file = open_file(a / "work/mapped", O_RDWR | O_CREAT | O_EXCL);
    const std::string line = make_line(cycle);
    ASSERT_EQ(get_errno(ftruncate(file.get(), 100)), 0);
    const SharedMapping mapping(file, line.size());
    mapping.store(line);
    for (const off_t size : {200L, 300L, std::ssize(line)})
      ASSERT_EQ(get_errno(ftruncate(file.get(), size)), 0);
    ASSERT_EQ(try_rename(a / "work/mapped", a / "results/mapped"), 0);
    ASSERT_EQ(read_content(b / "results/mapped"), line);
  }

  void claim_by_rename(int /*cycle*/) const {
    write_text_file(b / "work/job", "");
    std::array<int, 2> errors{};
    run_concurrently(2, [&](int index) {
      const fs::path& root = index == 0 ? a : b;
      errors.at(index) = try_rename(root / "work/job", root / "work/claimed");
    });
    ASSERT_EQ(errors[0] + errors[1], ENOENT);
  }
};

TEST_F(TakeoverLoadTest, JobsNoticeNothing) {
  fs::create_directory(a / "work");
  fs::create_directory(a / "results");
  write_text_file(a / "counter", make_line(0));
  const std::array jobs{&TakeoverLoadTest::publish_output,     &TakeoverLoadTest::change_names,
                        &TakeoverLoadTest::append_lines,       &TakeoverLoadTest::increment_counter,
                        &TakeoverLoadTest::change_mapped_file, &TakeoverLoadTest::claim_by_rename};
  std::array<std::atomic<int>, jobs.size()> cycle_counts{};
  std::vector<std::jthread> threads;
  threads.reserve(jobs.size());
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop) {
      for (; !stop.stop_requested() && !HasFailure(); ++cycle_counts[index])
        std::invoke(jobs[index], this, cycle_counts[index]);
    });
  }
  for (int round = 0; round < kTakeoverCount && !HasFailure(); ++round) {
    if (round == kTakeoverCount / 2) cluster->kill_server(1);
    if (round % 4 == 3) {
      mount_a->replace_daemon(*cluster);
    } else {
      mount_a->restart_daemon();
    }
    // Otherwise the next kill may hit the successor during its recovery.
    if (round % 4 == 1) continue;
    const std::atomic<int>& count = cycle_counts[round % jobs.size()];
    const int expected_count = count + 1;
    EXPECT_TRUE(wait_until([&] { return count >= expected_count || HasFailure(); }));
  }
  threads.clear();
  const CommandResult incomplete_files =
      run_tetherfs({"fs", "incomplete", "list", "--config", cluster->get_admin_config()});
  EXPECT_EQ(incomplete_files.exit_status, 0) << incomplete_files;
  EXPECT_EQ(incomplete_files.output, "");
}

}  // namespace
}  // namespace tetherfs::cluster_test
