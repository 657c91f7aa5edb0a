#include "cluster/mount/support/mount_fixture.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <exception>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <system_error>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "protocol/features.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// $1 is the test process, $2 the daemon, $3 the mountpoint and $4 the timeout in seconds. The link
// `exe` disappears with the main thread, even if another thread still waits for a FUSE reply.
constexpr const char* kWatchdogScript = R"sh(
  trap '' HUP INT TERM
  start_time=$(cut -d' ' -f22 "/proc/$2/stat")
  for second in $(seq "$4"); do test -e "/proc/$1/exe" && sleep 1 || break; done >/dev/null 2>&1
  for comm in $(grep -lsx fuse-reaper /proc/[0-9]*/comm); do
    grep -qszxF "$3" "${comm%comm}cmdline" && read -r reaper _ _ parent _ <"${comm%comm}stat" &&
      kill -TERM "$reaper" && grep -qszxF "$3" "/proc/$parent/cmdline" && kill -KILL "$parent"
  done
  test "$(cut -d' ' -f22 "/proc/$2/stat")" = "$start_time" && kill -KILL "$2"
  fusermount3 -uzq "$3")sh";

// Returns 0 unless `text` starts with a number.
pid_t parse_pid(const std::string& text) {
  return static_cast<pid_t>(std::strtol(text.c_str(), nullptr, /*base=*/10));
}

// Returns 0 if the main thread of `process` has no child.
pid_t find_child(pid_t process) {
  return parse_pid(read_text_file(fmt::format("/proc/{0}/task/{0}/children", process)));
}

fs::path create_mountpoint(const fs::path& path) {
  fs::create_directory(path);
  return fs::canonical(path);
}

bool has_page_cache_variable() { return std::getenv("TETHERFS_TEST_PAGE_CACHE") != nullptr; }

Arguments make_mount_command(const TestCluster& cluster, const fs::path& path,
                             const Arguments& options) {
  Arguments arguments = {"mount", "--foreground", "--timeout-seconds", "60", path};
  if (std::ranges::count(options, "--config") == 0) {
    arguments.insert(arguments.end(), {"--config", cluster.get_client_config()});
  }
  const char* lookup_count = secure_getenv("TETHERFS_TEST_CACHE_DIRECTORIES");
  const bool has_directory_cache = std::ranges::any_of(
      options, [](const std::string& option) { return option.starts_with("--cache-director"); });
  if (lookup_count != nullptr && !has_directory_cache) {
    arguments.insert(arguments.end(),
                     {"--cache-directories", "--cache-directories-after", lookup_count});
  }
  if (const char* count = secure_getenv("TETHERFS_TEST_CACHE_DIRECTORY_NAMES");
      count != nullptr && !has_directory_cache) {
    arguments.insert(arguments.end(),
                     {"--cache-directory-names", "--cache-directories-after", count});
  }
  arguments.insert(arguments.end(), options.begin(), options.end());
  if (has_page_cache_variable() && std::ranges::count(options, "--page-cache") == 0)
    std::ranges::copy(make_page_cache_options(), std::back_inserter(arguments));
  return make_tetherfs_command(arguments);
}

Process start_daemon(const Arguments& command, PidNamespace pid_namespace) {
  if (pid_namespace == PidNamespace::kShared) return Process(command);
  // unshare(2) applies to this thread's children until setns(2) undoes it.
  const runtime::FileDescriptor original(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC));
  if (unshare(CLONE_NEWPID) != 0)
    throw std::system_error(errno, std::generic_category(), "unshare");
  const absl::Cleanup restore = [&original] { setns(original.get(), CLONE_NEWPID); };
  return Process(command);
}

}  // namespace

PidNamespace get_default_pid_namespace() {
  const char* variable = std::getenv("TETHERFS_TEST_PID_NAMESPACE");
  const std::string_view value = variable != nullptr ? variable : "shared";
  if (value == "shared") return PidNamespace::kShared;
  if (value == "own") return PidNamespace::kOwn;
  throw std::invalid_argument(
      fmt::format("TETHERFS_TEST_PID_NAMESPACE is '{}', expected 'own' or 'shared'", value));
}

std::optional<std::string> find_fuse_error() {
  const runtime::FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_open()) return fmt::format("cannot open /dev/fuse: {}", std::strerror(errno));
  if (geteuid() != 0) return std::nullopt;
  // Root in a container may have the device and lack the capability.
  const TemporaryDirectory directory;
  const fs::path path = create_mountpoint(directory.get_path() / "probe");
  const std::string options =
      fmt::format("fd={},rootmode=40000,user_id=0,group_id=0", device.get());
  if (mount("probe", path.c_str(), "fuse", 0, options.c_str()) != 0) {
    return fmt::format("cannot mount a FUSE file system: {}", std::strerror(errno));
  }
  umount2(path.c_str(), MNT_DETACH);
  return std::nullopt;
}

std::optional<std::string> find_page_cache_error() {
  utsname system{};
  if (geteuid() != 0 || uname(&system) != 0 || strverscmp(system.release, "6.12") < 0)
    return "FUSE passthrough needs root and Linux 6.12";
  return std::nullopt;
}

Arguments make_page_cache_options() { return {"--page-cache", "--page-cache-min-bytes", "0"}; }

std::map<std::string, std::uint64_t> read_mount_metrics(const std::string& address) {
  std::istringstream lines(run_command({"curl", "--silent", "--max-time", "5", "--noproxy", "*",
                                        fmt::format("http://{}/metrics", address)})
                               .output);
  std::map<std::string, std::uint64_t> values;
  for (std::string line; std::getline(lines, line);) {
    if (const std::size_t end = line.find_first_of(" {"); line[0] != '#' && end < line.size())
      values[line.substr(0, end)] +=
          static_cast<std::uint64_t>(std::stod(line.substr(line.rfind(' '))));
  }
  return values;
}

bool is_mounted(const fs::path& path) {
  return read_text_file("/proc/self/mounts").find(fmt::format(" {} ", path.string())) !=
         std::string::npos;
}

pid_t wait_for_daemon(const fs::path& mountpoint, pid_t predecessor) {
  const std::string argument = '\0' + mountpoint.string() + '\0';
  pid_t daemon = 0;
  const auto has_daemon = [&] {
    for (const fs::path& process : fs::directory_iterator("/proc")) {
      daemon = parse_pid(process.filename());
      if (daemon == predecessor ||
          read_text_file(process / "cmdline").find(argument) == std::string::npos)
        continue;
      // A successor has the name of its parent until it executes the program.
      if (read_text_file(process / "comm") == "fuse-reaper\n") continue;
      const pid_t child = find_child(daemon);
      if (read_text_file(fmt::format("/proc/{}/comm", child)) == "fuse-reaper\n") return true;
    }
    return false;
  };
  if (!wait_until(has_daemon)) throw std::runtime_error("no daemon serves " + mountpoint.string());
  return daemon;
}

void kill_without_successor(pid_t daemon) {
  if (const pid_t reaper = find_child(daemon)) kill(reaper, SIGTERM);
  kill(daemon, SIGKILL);
}

Process start_watchdog(pid_t daemon, const fs::path& mountpoint, std::chrono::seconds timeout) {
  return Process({"sh", "-c", kWatchdogScript, "watchdog", std::to_string(getpid()),
                  std::to_string(daemon), mountpoint, std::to_string(timeout.count())});
}

TestMount::TestMount(const TestCluster& cluster, const std::string& name, const Arguments& options,
                     PidNamespace pid_namespace)
    : path_(create_mountpoint(cluster.get_scratch_directory() / name)),
      daemon_(start_daemon(make_mount_command(cluster, path_, options), pid_namespace)),
      watchdog_(start_watchdog(get_pid(), path_)) {
  const auto has_finished = [this] { return is_mounted(path_) || !current_daemon_.is_running(); };
  if (!wait_until(has_finished) || !is_mounted(path_)) {
    throw std::runtime_error("mount failed: " + testing::PrintToString(daemon_.wait_for_exit()));
  }
  // The first upcall shows that the daemon has installed its signal handlers.
  EXPECT_TRUE(fs::is_directory(path_));
}

TestMount::~TestMount() {
  if (is_stopped_) return;
  constexpr std::size_t kTailBytes = 2048;
  const std::string log = stop_daemon();
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  std::cerr << "--- log of mount " << path_.filename().native() << '\n'
            << log.substr(log.size() - std::min(log.size(), kTailBytes));
}

std::string TestMount::stop_daemon() {
  is_stopped_ = true;
  std::string log;
  current_daemon_.send_signal(SIGCONT);
  // Unmounting would not end the daemon if another mount namespace had copied the mount.
  current_daemon_.send_signal(SIGTERM);
  EXPECT_NO_THROW({
    const CommandResult result = daemon_.wait_for_exit();
    EXPECT_EQ(result.exit_status, expected_exit_status_) << result;
    log = result.output + result.error_output;
  });
  EXPECT_TRUE(wait_until([this] { return !current_daemon_.is_running(); }));
  if (is_mounted(path_)) run_command({"fusermount3", "-uz", path_});
  if (const std::size_t position = log.rfind("the page cache has had");
      has_page_cache_variable() && position != std::string::npos) {
    std::cout << log.substr(position, log.find('\n', position) - position) << '\n';
  }
  return log;
}

void TestMount::kill_daemon() {
  if (get_pid() == daemon_.get_pid()) expected_exit_status_ = 128 + SIGKILL;
  kill_without_successor(get_pid());
  EXPECT_TRUE(wait_until([this] { return !current_daemon_.is_running(); }));
}

void TestMount::restart_daemon(int signal) {
  if (get_pid() == daemon_.get_pid()) expected_exit_status_ = 128 + signal;
  current_daemon_.send_signal(signal);
  current_daemon_ = ProcessReference(wait_for_daemon(path_, get_pid()));
}

void TestMount::replace_daemon(const TestCluster& cluster) {
  const CommandResult result = run_tetherfs({"mount", "--takeover", "--timeout-seconds", "60",
                                             "--config", cluster.get_client_config(), path_});
  if (result.exit_status != 0)
    throw std::runtime_error("takeover failed: " + testing::PrintToString(result));
  current_daemon_ = ProcessReference(wait_for_daemon(path_, get_pid()));
}

void MountTest::SetUp() {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  if (pid_namespace == PidNamespace::kOwn && geteuid() != 0) {
    GTEST_SKIP() << "a new PID namespace requires root";
  }
  if (options_.empty() && secure_getenv("TETHERFS_TEST_EMULATED") != nullptr)
    options_ = {"--cores", "1", "--partitions", "1", "--timeout-seconds", "600"};
  cluster.emplace(server_count, options_);
  // A new cluster raises its feature version shortly after it has started to serve.
  ASSERT_TRUE(wait_until([&] {
    const auto status = get_status(*cluster);
    const auto has_newest_map = [&](const auto& server) {
      return server.value("map_version", 0) == status["map_version"];
    };
    return status["feature_version"] == protocol::kMaxFeatureVersion &&
           std::ranges::all_of(status["servers"], has_newest_map);
  }));
  a = mount_a.emplace(*cluster, "a", Arguments(), pid_namespace).get_path();
  remount_b();
}

void MountTest::remount_a_with_preload(const std::string& preload_name) {
  mount_a.reset();
  std::string variable = make_preload_variable(preload_name);
  putenv(variable.data());
  const absl::Cleanup remove_variable = [] { unsetenv("LD_PRELOAD"); };
  mount_a.emplace(*cluster, "a", Arguments(), pid_namespace);
}

void MountTest::remount_b() {
  b = mount_b.emplace(*cluster, "b", Arguments(), pid_namespace).get_path();
}

}  // namespace tetherfs::cluster_test
