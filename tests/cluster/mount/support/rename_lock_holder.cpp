#include "cluster/mount/support/rename_lock_holder.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>

#include <fmt/core.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"

namespace tetherfs::cluster_test {
namespace {

constexpr std::size_t kBufferBytes = 4096;

std::string read_thread_file(pid_t thread, std::string_view name) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/{}", thread, name)), line);
  return line;
}

// Runs `function` on a new thread, and returns once that sleeps in the system call `number`.
std::jthread start_blocked_call(long number, bool is_lock_wait, std::function<void()> function) {
  std::promise<pid_t> id;
  std::future<pid_t> future_id = id.get_future();
  std::jthread thread([id = std::move(id), function = std::move(function)]() mutable {
    id.set_value(gettid());
    function();
  });
  const pid_t thread_id = future_id.get();
  while (!read_thread_file(thread_id, "syscall").starts_with(fmt::format("{} ", number)) ||
         (is_lock_wait && read_thread_file(thread_id, "stat").find(") D ") == std::string::npos)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return thread;
}

}  // namespace

RenameLockHolder::RenameLockHolder(const TestCluster& cluster, const std::filesystem::path& root,
                                   const std::string& name, bool starts_rename)
    : stopped_mount_(cluster, "stopped-" + name) {
  const std::filesystem::path source = root / name / "file";
  const std::filesystem::path target = root / (name + "-target") / "file";
  for (const auto& path : {source, target}) create_directory(path.parent_path());
  write_text_file(source, std::string(kBufferBytes, 'x'));
  buffer_ = mmap(nullptr, kBufferBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE,
                 open_file(stopped_mount_.get_path() / name / "file", O_RDONLY).get(), 0);
  EXPECT_NE(buffer_, MAP_FAILED);
  pause_daemon(stopped_mount_.get_pid()).Cancel();

  listing_thread_ = start_blocked_call(SYS_getdents64, /*is_lock_wait=*/false, [this, source] {
    const FileDescriptor directory = open_file(source.parent_path(), O_RDONLY);
    EXPECT_GT(syscall(SYS_getdents64, directory.get(), buffer_, kBufferBytes), 0);
  });
  if (!starts_rename) return;
  rename_thread_ = start_blocked_call(SYS_renameat2, /*is_lock_wait=*/true, [source, target] {
    EXPECT_EQ(syscall(SYS_renameat2, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), 0), 0);
  });
}

RenameLockHolder::~RenameLockHolder() {
  kill(stopped_mount_.get_pid(), SIGCONT);
  listing_thread_.join();
  if (rename_thread_.joinable()) rename_thread_.join();
  munmap(buffer_, kBufferBytes);
}

}  // namespace tetherfs::cluster_test
