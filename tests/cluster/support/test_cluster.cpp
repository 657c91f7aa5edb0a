#include "cluster/support/test_cluster.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <system_error>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/support/build_paths.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// $1 is the directory and $2 the tetherfs binary. The FIFO is opened before the script detaches,
// and `read` returns when the test process, its only writer, closes it.
constexpr const char* kCleanupScript = R"(
  exec <"$1/cleanup" >/dev/null 2>&1
  setsid --fork sh -c '
    read -r line
    for mountpoint in "$1"/*; do fusermount3 -uzq "$mountpoint"; done
    for cluster in "$1"/*/; do timeout 60 "$2" cluster stop "$cluster"; done
    rm -rf --one-file-system "$1"' cleanup "$1" "$2")";

void require(bool condition, const std::string& message) {
  if (!condition) throw std::runtime_error(message);
}

void require_success(const CommandResult& result, std::string_view command) {
  require(result.exit_status == 0,
          fmt::format("{} failed: {}", command, testing::PrintToString(result)));
}

bool are_all_threads_stopped(pid_t pid) {
  return std::ranges::all_of(
      fs::directory_iterator(fmt::format("/proc/{}/task", pid)), [](const fs::path& thread) {
        return read_text_file(thread / "status").find("State:\tT") != std::string::npos;
      });
}

}  // namespace

std::string read_text_file(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

void write_text_file(const fs::path& path, std::string_view text) {
  std::ofstream file(path);
  require(static_cast<bool>(file << text << std::flush), "cannot write " + path.string());
}

void set_clock_skew(const fs::path& path, std::chrono::seconds skew) {
  // The file is mapped, so it must not be truncated.
  const runtime::FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  const std::int64_t seconds = skew.count();
  require(write(file.get(), &seconds, sizeof seconds) == sizeof seconds,
          "cannot write " + path.string());
}

TemporaryDirectory::TemporaryDirectory() {
  std::string path = fs::temp_directory_path() / "tetherfs-test-XXXXXX";
  require(mkdtemp(path.data()) != nullptr, "cannot create " + path);
  path_ = path;
  fs::permissions(path_, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
  const fs::path fifo_path = path_ / "cleanup";
  require(mkfifo(fifo_path.c_str(), 0600) == 0, "cannot create " + fifo_path.string());
  cleanup_pipe_ = open(fifo_path.c_str(), O_RDWR | O_CLOEXEC);
  require_success(run_command({"sh", "-c", kCleanupScript, "cleanup", path, kTetherfsBinary}),
                  "starting the cleanup process");
}

TemporaryDirectory::~TemporaryDirectory() {
  close(cleanup_pipe_);
  std::error_code ignored;
  EXPECT_TRUE(wait_until([&] { return !fs::exists(path_, ignored); })) << "cannot remove " << path_;
}

TestCluster::TestCluster(int server_count, const Arguments& options,
                         const std::function<void(const fs::path&)>& prepare_directory)
    : server_count_(server_count) {
  if (prepare_directory) prepare_directory(get_directory());
  Arguments all_options = {"--servers", std::to_string(server_count)};
  if (std::ranges::count(options, "--cores") == 0) {
    all_options.insert(all_options.end(), {"--cores", "2"});
  }
  all_options.insert(all_options.end(), options.begin(), options.end());
  start(all_options);
}

TestCluster::~TestCluster() {
  run_tetherfs({"cluster", "stop", get_directory()});
  constexpr std::size_t kTailBytes = 4096;
  for (int server = 1; fs::exists(get_server_directory(server)) || server <= server_count_;
       ++server) {
    const std::string log = read_text_file(get_server_directory(server) / "server.log");
    for (const char* marker : {"fatal: ", "terminate called", "Sanitizer"}) {
      const std::size_t index = log.find(marker);
      EXPECT_EQ(index, std::string::npos)
          << "server " << server << ": " << log.substr(index, kTailBytes);
    }
    if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) continue;
    std::cerr << "--- log of server " << server << '\n'
              << log.substr(log.size() - std::min(log.size(), kTailBytes));
  }
}

fs::path TestCluster::get_scratch_directory() const { return scratch_directory_.get_path(); }
fs::path TestCluster::get_directory() const { return get_scratch_directory() / "cluster"; }
fs::path TestCluster::get_client_config() const { return get_directory() / "client.toml"; }
fs::path TestCluster::get_admin_config() const { return get_directory() / "admin.toml"; }

fs::path TestCluster::get_server_directory(int server) const {
  return get_directory() / fmt::format("server-{}", server);
}

pid_t TestCluster::get_pid(int server) const {
  return std::stoi(read_text_file(get_server_directory(server) / "pid"));
}

void TestCluster::start(const Arguments& options) const {
  Arguments arguments = {"cluster", "start", get_directory()};
  arguments.insert(arguments.end(), options.begin(), options.end());
  require_success(run_tetherfs(arguments), "cluster start");
}

void TestCluster::stop() const {
  require_success(run_tetherfs({"cluster", "stop", get_directory()}), "cluster stop");
}

void TestCluster::kill_server(int server) const {
  const pid_t pid = get_pid(server);
  send_signal(server, SIGKILL);
  require(wait_until([pid] { return !is_process_running(pid); }),
          fmt::format("server {} did not exit after SIGKILL", server));
}

void TestCluster::pause_server(int server) const {
  const pid_t pid = get_pid(server);
  send_signal(server, SIGSTOP);
  require(wait_until([pid] { return are_all_threads_stopped(pid); }),
          fmt::format("server {} did not stop after SIGSTOP", server));
}

void TestCluster::resume_server(int server) const { send_signal(server, SIGCONT); }

void TestCluster::wait_until_replicated() const {
  CommandResult result;
  const bool is_replicated = wait_until([&] {
    result = run_tetherfs({"status", "--config", get_admin_config()});
    return result.exit_status == 0;
  });
  if (!is_replicated) require_success(result, "status");
}

void TestCluster::send_signal(int server, int signal) const {
  const pid_t pid = get_pid(server);
  require(is_process_running(pid) && kill(pid, signal) == 0,
          fmt::format("server {} is not running", server));
}

}  // namespace tetherfs::cluster_test
