#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using KnownIssueMapperStallTest = MountTest;

TEST_F(KnownIssueMapperStallTest, KilledProcessWithAModifiedMappingWaitsForServers) {
  write_text_file(a / "f", "a");
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 1);
  mapping.store("b");
  for (const int server : {1, 2, 3}) cluster->pause_server(server);
  const pid_t child = fork();
  if (child == 0) {
    mapping.store("c");
    kill(getpid(), SIGKILL);
  }
  const bool has_exited =
      wait_until([&] { return waitpid(child, nullptr, WNOHANG) != 0; }, std::chrono::seconds(3));
  for (const int server : {1, 2, 3}) cluster->resume_server(server);
  ASSERT_GT(child, 0);
  waitpid(child, nullptr, 0);
  expect_known_issue(!has_exited, "SIGKILL does not end a process with a modified mapping");
}

// Stops `daemon`, which serves `mapped_path`. Exits with status 1 if a read of `input_path` takes
// over 2 s.
void read_during_blocked_mmap(const std::filesystem::path& mapped_path,
                              const std::filesystem::path& input_path, pid_t daemon) {
  const FileDescriptor file = open_file(mapped_path, O_RDWR);
  const FileDescriptor input = open_file(input_path, O_RDONLY);
  const SharedMapping mapping(file, 1);
  mapping.store("b");
  kill(daemon, SIGSTOP);  // Precedes the start of `reader`, which ends the process.
  const std::jthread reader([&] {
    for (int round = 0; round < 50; ++round) {
      char byte = 0;
      const auto start_time = std::chrono::steady_clock::now();
      if (pread(input.get(), &byte, 1, 0) != 1) _exit(2);
      if (std::chrono::steady_clock::now() - start_time > std::chrono::seconds(2)) _exit(1);
      usleep(10'000);
    }
    _exit(0);
  });
  usleep(100'000);
  const SharedMapping blocked_mapping(file, 1);
}

TEST_F(KnownIssueMapperStallTest, DirectReadWaitsForABlockedMmapOfItsProcess) {
  if (geteuid() != 0 || !has_direct_mmap()) GTEST_SKIP() << "requires root and Linux 6.6";
  write_text_file(a / "f", "a");
  write_text_file(b / "input", "x");
  expect_known_issue_in_any_round(
      "a read of an available file waits for an mmap", [&](const std::string& /*name*/) {
        const pid_t child = fork();
        if (child == 0) read_during_blocked_mmap(a / "f", b / "input", mount_a->get_pid());
        const std::string status_path = "/proc/" + std::to_string(mount_a->get_pid()) + "/status";
        EXPECT_TRUE(wait_until(
            [&] { return read_content(status_path).find("State:\tT") != std::string::npos; }));
        sleep(3);
        kill(mount_a->get_pid(), SIGCONT);
        int status = 0;
        EXPECT_EQ(waitpid(child, &status, 0), child);
        EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) <= 1) << status;
        return WEXITSTATUS(status) == 1;
      });
}

}  // namespace
}  // namespace tetherfs::cluster_test
