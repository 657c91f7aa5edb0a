#include <dirent.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/request_limits.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;

// Performs each mutation that would fail if it were applied twice.
void run_publish_cycle(const fs::path& directory, const fs::path& observed_directory, int cycle) {
  const std::string content = std::to_string(cycle);
  const fs::path staging = directory / "staging";
  ASSERT_EQ(get_errno(mkdir(staging.c_str(), 0755)), 0);
  ASSERT_EQ(try_write(open_file(staging / "f", O_WRONLY | O_CREAT | O_EXCL | O_APPEND), content),
            0);
  ASSERT_EQ(get_errno(link((staging / "f").c_str(), (staging / "g").c_str())), 0);
  ASSERT_EQ(try_rename(staging / "f", directory / "result"), 0);
  ASSERT_EQ(get_errno(unlink((staging / "g").c_str())), 0);
  ASSERT_EQ(get_errno(rmdir(staging.c_str())), 0);
  ASSERT_EQ(read_content(observed_directory / "result"), content);
  ASSERT_EQ(get_stat(observed_directory / "result").st_nlink, 1);
}

class MountFailoverTest : public MountTest {
 protected:
  // Kills and restarts each server in turn, and calls `while_down` in between.
  void kill_each_server(const std::function<void()>& while_down) const {
    for (int server = 1; server <= cluster->get_server_count(); ++server) {
      cluster->kill_server(server);
      while_down();
      cluster->start();
      cluster->wait_until_replicated();
    }
  }
};

TEST_F(MountFailoverTest, MutationsApplyOnceWhileServersAreKilled) {
  constexpr int kThreadCount = 16;
  std::atomic<int> cycle_count = 0;
  const auto wait_for_progress = [&] {
    const int expected_count = cycle_count + 3 * kThreadCount;
    EXPECT_TRUE(wait_until([&] { return cycle_count >= expected_count || HasFailure(); }));
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < kThreadCount; ++index) {
    const std::string name = std::to_string(index);
    fs::create_directory(a / name);
    threads.emplace_back([&, name](const std::stop_token& stop) {
      while (!stop.stop_requested() && !HasFailure())
        run_publish_cycle(a / name, b / name, cycle_count++);
    });
  }
  wait_for_progress();
  kill_each_server(wait_for_progress);
}

TEST_F(MountFailoverTest, DescriptorSurvivesARestartOfAllServers) {
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT);
  const ino_t inode = get_stat(a / "f").st_ino;
  EXPECT_EQ(try_write(file, "before "), 0);
  for (const int server : {1, 2, 3}) cluster->kill_server(server);
  // The command inherits the descriptor, and closes it while the write is buffered.
  cluster->start();
  EXPECT_EQ(try_write(file, "after"), 0);  // Needs a quorum to renew the registration.
  for (const int server : {1, 2}) cluster->pause_server(server);
  auto result = std::async(std::launch::async, [&] { return get_errno(close(dup(file.get()))); });
  EXPECT_EQ(result.wait_for(3s), std::future_status::timeout);
  auto sync_result = std::async(std::launch::async, [&] { return get_errno(fsync(file.get())); });
  EXPECT_EQ(sync_result.wait_for(300ms), std::future_status::timeout);
  for (const int server : {1, 2}) cluster->resume_server(server);
  EXPECT_EQ(result.get(), 0);
  EXPECT_EQ(sync_result.get(), 0);
  EXPECT_EQ(read_content(b / "f"), "before after");
  EXPECT_EQ(get_stat(b / "f").st_ino, inode);
}

TEST_F(MountFailoverTest, OnlyAFatalSignalEndsABlockedCall) {
  cluster->stop();
  const Arguments command = {"sh", "-c", R"(trap : USR1; : > "$1"; : > "$2")", "writer"};
  std::map<std::string, Process> writers;
  for (const char* name : {"killed", "signalled"}) {
    const fs::path started = cluster->get_scratch_directory() / name;
    Arguments arguments = command;
    arguments.insert(arguments.end(), {started, a / name});
    const Process& writer = writers.try_emplace(name, arguments).first->second;
    ASSERT_TRUE(wait_until([&] { return fs::exists(started); }));
    std::this_thread::sleep_for(200ms);
    kill(writer.get_pid(), SIGUSR1);
  }
  std::this_thread::sleep_for(200ms);
  kill(writers.at("killed").get_pid(), SIGKILL);
  EXPECT_EQ(writers.at("killed").wait_for_exit().exit_status, 128 + SIGKILL);
  cluster->start();
  EXPECT_EQ(writers.at("signalled").wait_for_exit().exit_status, 0);
  EXPECT_THAT(list_names(b), ElementsAre("signalled"));
}

// Appends up to `max_count` names that start with "stable" to `names`.
void read_stable_names(DIR* stream, std::size_t max_count, std::vector<std::string>& names) {
  for (const std::size_t start_size = names.size(); names.size() - start_size < max_count;) {
    errno = 0;
    const dirent* entry = readdir(stream);
    ASSERT_EQ(errno, 0);
    if (entry == nullptr) return;
    if (std::string_view(entry->d_name).starts_with("stable")) names.emplace_back(entry->d_name);
  }
}

TEST_F(MountFailoverTest, ListingHasNoDuplicateOrOmissionThroughFailover) {
  constexpr int kThreadCount = 32;
  constexpr int kEntryCount = kMaxPageEntries + 512;
  run_concurrently(kThreadCount, [&](int thread) {
    for (int index = thread; index < kEntryCount; index += kThreadCount) {
      ASSERT_EQ(try_open((thread % 2 == 0 ? a : b) / fmt::format("stable-{}", index), O_CREAT), 0);
    }
  });
  const std::vector<std::string> expected_names = list_names(b);
  ASSERT_EQ(expected_names.size(), kEntryCount);
  const std::jthread writer([&](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); ++index) {
      ASSERT_EQ(try_open(a / "temporary", O_CREAT), 0);
      ASSERT_EQ(try_rename(a / "temporary", a / fmt::format("new-{}", index)), 0);
    }
  });

  // Each part resumes in a new stream, so its entries come from a server.
  std::vector<std::string> names;
  long position = 0;
  kill_each_server([&] {
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(b.c_str()), closedir);
    seekdir(stream.get(), position);
    read_stable_names(stream.get(), kEntryCount / 3 + 1, names);
    position = telldir(stream.get());
  });
  std::ranges::sort(names);
  EXPECT_EQ(names, expected_names);
}

TEST_F(MountFailoverTest, EveryFatalSignalEndsABlockedCall) {
  cluster->stop();
  const fs::path started = cluster->get_scratch_directory() / "started";
  for (const auto& signals : {std::vector{SIGQUIT}, {SIGXCPU}, {SIGUSR1, SIGTERM}}) {
    Process writer({"env", "--default-signal", "sh", "-c",
                    R"(ulimit -c 0; trap : USR1; : > "$1"; : > "$2")", "writer", started, a / "f"});
    ASSERT_TRUE(wait_until([&] { return fs::remove(started); }));
    for (const int signal : signals) {
      std::this_thread::sleep_for(200ms);
      kill(writer.get_pid(), signal);
    }
    EXPECT_EQ(writer.wait_for_exit(20s).exit_status, 128 + signals.back());
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
