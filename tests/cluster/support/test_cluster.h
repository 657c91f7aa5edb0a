#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

[[nodiscard]] std::string read_text_file(const std::filesystem::path& path);
void write_text_file(const std::filesystem::path& path, std::string_view text);
// Sets the offset of the wall clock of each process that has loaded preload/skewed_clock.cpp with
// CLOCK_SKEW_FILE=`path`. Call it once before such a process starts.
void set_clock_skew(const std::filesystem::path& path, std::chrono::seconds skew);

// A new directory below TMPDIR. When this object is destroyed, or the test process dies in any way,
// each cluster in an immediate subdirectory is stopped and the directory is removed. Unmount
// anything below it first.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  int cleanup_pipe_ = -1;  // Closing it triggers the cleanup process.
};

// A running cluster of real server processes, managed with `tetherfs cluster`. Servers are numbered
// from 1. Every method throws std::runtime_error on failure. The destructor fails the test if a
// server logged a failed check or a sanitizer report, and prints the end of each log if the test
// has failed.
class TestCluster {
 public:
  // Passes `options` to `tetherfs cluster start`. --cores defaults to 2. Before that,
  // `prepare_directory` may create the directory.
  explicit TestCluster(
      int server_count = 3, const Arguments& options = {},
      const std::function<void(const std::filesystem::path&)>& prepare_directory = {});
  ~TestCluster();

  [[nodiscard]] int get_server_count() const { return server_count_; }
  // The parent of get_directory(), for mount points and other files of the test.
  [[nodiscard]] std::filesystem::path get_scratch_directory() const;
  [[nodiscard]] std::filesystem::path get_directory() const;
  [[nodiscard]] std::filesystem::path get_client_config() const;
  [[nodiscard]] std::filesystem::path get_admin_config() const;
  [[nodiscard]] std::filesystem::path get_server_directory(int server) const;
  [[nodiscard]] pid_t get_pid(int server) const;

  // Starts each server that is not running, and returns when the cluster serves.
  void start(const Arguments& options = {}) const;
  void stop() const;

  // Sends SIGKILL and returns when the process has exited.
  void kill_server(int server) const;
  // Sends SIGSTOP and returns when every thread has stopped.
  void pause_server(int server) const;
  void resume_server(int server) const;

  // Returns when `tetherfs status` exits with status 0.
  void wait_until_replicated() const;

 private:
  void send_signal(int server, int signal) const;

  TemporaryDirectory scratch_directory_;
  int server_count_;
};

}  // namespace tetherfs::cluster_test
