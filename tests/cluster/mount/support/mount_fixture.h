#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Returns why this process cannot mount any FUSE file system, or nothing if it can.
[[nodiscard]] std::optional<std::string> find_fuse_error();

[[nodiscard]] bool is_mounted(const std::filesystem::path& path);

// Returns the daemon that has a reaper and whose command line names `mountpoint`, once that is not
// `predecessor`. Throws std::runtime_error after a timeout.
pid_t wait_for_daemon(const std::filesystem::path& mountpoint, pid_t predecessor = 0);

// Sends SIGKILL, after it has told the reaper to start no successor. The connection then ends, and
// the servers see what they would after a crash of the host.
void kill_without_successor(pid_t daemon);

// A thread that waits for a FUSE reply cannot be killed. While the returned process runs, it kills
// `daemon` or its successor and unmounts `mountpoint` if the test exits or exceeds `timeout`, whose
// default is below that of CTest.
[[nodiscard]] Process start_watchdog(pid_t daemon, const std::filesystem::path& mountpoint,
                                     std::chrono::seconds timeout = std::chrono::minutes(4));

// Returns why a mount with --page-cache would not use it here, or nothing.
[[nodiscard]] std::optional<std::string> find_page_cache_error();
// Makes each file of a mount use the page cache, whatever its size. A TestMount gets these options
// if the environment variable TETHERFS_TEST_PAGE_CACHE is set, and then prints its counters.
[[nodiscard]] Arguments make_page_cache_options();
// Returns the metrics that a daemon serves at `address`, summed over their labels, or none if it is
// silent.
[[nodiscard]] std::map<std::string, std::uint64_t> read_mount_metrics(const std::string& address);

// A daemon in a PID namespace of its own gets the thread id 0 for every caller.
enum class PidNamespace : std::uint8_t { kShared, kOwn };

// Returns kOwn if the environment variable TETHERFS_TEST_PID_NAMESPACE is "own". Throws
// std::invalid_argument if it is set to anything but "own" or "shared".
[[nodiscard]] PidNamespace get_default_pid_namespace();

// A `tetherfs mount --foreground` process with a watchdog, on a new directory of the cluster's
// scratch directory. If the environment variable TETHERFS_TEST_CACHE_DIRECTORIES is set, its kernel
// caches each directory after that many lookups.
class TestMount {
 public:
  // Passes `options` to `tetherfs mount`, and returns when mounted. Throws std::runtime_error on
  // failure.
  TestMount(const TestCluster& cluster, const std::string& name, const Arguments& options = {},
            PidNamespace pid_namespace = get_default_pid_namespace());
  TestMount(const TestMount&) = delete;
  TestMount& operator=(const TestMount&) = delete;
  // Unmounts, and fails the test unless the daemon exits with status 0 or was killed on purpose.
  ~TestMount();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] pid_t get_pid() const { return current_daemon_.get_pid(); }

  // Calls kill_without_successor, and returns when the daemon has exited.
  void kill_daemon();
  // Sends `signal`, and returns when the reaper's successor has taken over.
  void restart_daemon(int signal = SIGKILL);
  // Runs `tetherfs mount --takeover`, which must succeed.
  void replace_daemon(const TestCluster& cluster);
  // Of the first daemon.
  void set_expected_exit_status(int exit_status) { expected_exit_status_ = exit_status; }
  // Unmounts as the destructor does, and returns the daemon's log.
  std::string stop_daemon();

 private:
  std::filesystem::path path_;
  Process daemon_;
  ProcessReference current_daemon_{daemon_.get_pid()};  // Or its latest successor.
  Process watchdog_;
  int expected_exit_status_ = 0;
  bool is_stopped_ = false;
};

// Three servers and the mounts `a` and `b`. Skips the test where FUSE is unavailable.
class MountTest : public testing::Test {
 protected:
  // Passes `options` to `tetherfs cluster start`. If there are none, the environment variable
  // TETHERFS_TEST_EMULATED selects the smallest servers, for a slow emulated processor.
  explicit MountTest(Arguments options = {}) : options_(std::move(options)) {}

  void SetUp() override;

  // Replaces the mount `b` with one that has an empty kernel cache.
  void remount_b();
  // Replaces the mount `a` with one whose daemon loads tests/cluster/preload/`preload_name`.cpp.
  void remount_a_with_preload(const std::string& preload_name);

  std::optional<TestCluster> cluster;
  std::optional<TestMount> mount_a;
  std::optional<TestMount> mount_b;
  std::filesystem::path a;
  std::filesystem::path b;
  PidNamespace pid_namespace =
      get_default_pid_namespace();  // Of both daemons. Set it before SetUp.
  int server_count = 3;             // Set it before SetUp.

 private:
  Arguments options_;
};

}  // namespace tetherfs::cluster_test
