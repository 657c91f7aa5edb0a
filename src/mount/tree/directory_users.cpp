#include "mount/tree/directory_users.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <memory>
#include <utility>

#include <absl/strings/numbers.h>

#include "mount/threads/inode_opener.h"
#include "mount/threads/mount_table.h"
#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

using ProcessSet = absl::flat_hash_set<pid_t>;

// setns(2) and a chdir(2) in a sealed tree send no upcall.
constexpr unsigned kScansPerFullScan = 20;

pid_t read_last_process_id() {
  std::ifstream file("/proc/loadavg");
  std::string field;
  pid_t id = 0;
  file >> field >> field >> field >> field >> id;
  return id;
}

bool has_exited(pid_t thread) { return kill(thread, /*sig=*/0) != 0 && errno == ESRCH; }

ProcessSet list_processes() {
  ProcessSet processes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id))
      processes.insert(id);
  }
  return processes;
}

std::map<pid_t, fuse_ino_t> read_working_directories(const ProcessSet& processes, dev_t device) {
  std::map<pid_t, fuse_ino_t> nodes;
  for (const pid_t process : processes) {
    if (const fuse_ino_t node = read_working_directory_node(process, device)) nodes[process] = node;
  }
  return nodes;
}

}  // namespace

DirectoryUsers::DirectoryUsers(WorkerPool& workers, const SyscallThreadPool& threads)
    : workers_(workers),
      threads_(threads),
      mount_table_(open("/proc/self/mounts", O_RDONLY | O_CLOEXEC)) {}

Task<DirectoryUsers::Usage> DirectoryUsers::read_usage() {
  const pid_t last_id = read_last_process_id();
  const pid_t first_id =
      std::exchange(older_process_id_, std::exchange(newer_process_id_, last_id));
  const bool is_full_scan = scan_count_++ % kScansPerFullScan == 0 || last_id < first_id ||
                            last_id - first_id >= kMaxCandidateCount ||
                            callers_.size() >= kMaxCandidateCount || !has_own_proc_file_system();
  ProcessSet users = std::exchange(callers_, {});
  for (const auto& [process, node] : usage_.working_directories) users.insert(process);
  pollfd change{.fd = mount_table_.get(), .events = POLLPRI};
  const bool reads_mounts =
      poll(&change, 1, /*timeout=*/0) != 0 || is_full_scan || !usage_.covered_paths.empty();

  const auto usage = std::make_shared<Usage>();
  const auto scan = [=, device = threads_.get_mount_device().value_or(0)] {
    ProcessSet candidates = users;
    for (pid_t id = first_id; !is_full_scan && id <= last_id; ++id) candidates.insert(id);
    usage->working_directories = read_working_directories(candidates, device);
    // The other threads of its process keep the directory.
    if (is_full_scan || std::ranges::any_of(users, has_exited))
      usage->working_directories = read_working_directories(list_processes(), device);
    if (reads_mounts) usage->covered_paths = list_covered_paths(device);
    return 0;
  };
  // It sends no upcall, and a SyscallThread would cost three times the wake-ups.
  co_await workers_.start(scan);
  co_return usage_ = std::move(*usage);
}

}  // namespace tetherfs::mount
