#include "mount/cache/start_directory_scanner.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <memory>
#include <utility>

#include <absl/strings/numbers.h>

#include "mount/threads/inode_opener.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

bool has_finished(const ThreadCall& call) {
  if (kill(call.thread, /*sig=*/0) != 0 && errno == ESRCH) return true;
  const SystemCall current = read_system_call(call.thread);
  return !current.is_running && current.signature != call.signature;
}

// Returns nothing for a process that has exited.
std::vector<pid_t> list_ids(const fs::path& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id)) ids.push_back(id);
  }
  return ids;
}

// A thread can have a working directory of its own. The last listing finds the children of the
// processes that have exited during the first.
StartDirectories::WorkingDirectoryScan read_working_directories(dev_t device) {
  StartDirectories::WorkingDirectoryScan scan;
  const auto read_process = [&](pid_t process) {
    for (const pid_t thread : list_ids(fs::path("/proc") / std::to_string(process) / "task"))
      scan.try_emplace(read_working_directory_node(thread, device), thread);
  };
  std::vector processes = list_ids("/proc");
  std::ranges::sort(processes);
  for (const pid_t process : processes) read_process(process);
  for (const pid_t process : list_ids("/proc")) {
    if (!std::ranges::binary_search(processes, process)) read_process(process);
  }
  return scan;
}

}  // namespace

Task<std::vector<ThreadCall>> list_finished_calls(WorkerPool& workers,
                                                  std::vector<ThreadCall> calls) {
  const auto finished_calls = std::make_shared<std::vector<ThreadCall>>(std::move(calls));
  const auto remove_running_calls = [finished_calls] {
    std::erase_if(*finished_calls, [](const ThreadCall& call) { return !has_finished(call); });
    return 0;
  };
  co_await workers.start(remove_running_calls);
  co_return std::move(*finished_calls);
}

Task<void> scan_working_directories(WorkerPool& workers, dev_t device, StartDirectories& starts,
                                    std::vector<fuse_ino_t> nodes) {
  StartDirectories::WorkingDirectoryScan last_users;
  for (const fuse_ino_t node : nodes) {
    if (const auto thread = starts.find_working_thread(node)) last_users[node] = *thread;
  }
  const auto count_abandoned_directories = [last_users, device] {
    return static_cast<int>(std::ranges::count_if(last_users, [device](const auto& user) {
      return read_working_directory_node(user.second, device) != user.first;
    }));
  };
  const int abandoned_count = co_await workers.start(count_abandoned_directories);
  if (abandoned_count == 0) co_return;
  const auto scan = std::make_shared<StartDirectories::WorkingDirectoryScan>();
  const auto scan_threads = [scan, device] {
    *scan = read_working_directories(device);
    return 0;
  };
  starts.start_scan();
  co_await workers.start(scan_threads);
  starts.finish_scan(*scan);
}

}  // namespace tetherfs::mount
