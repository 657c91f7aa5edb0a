#include "mount/threads/caller_inspector.h"

#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <string>
#include <thread>

#include <fmt/core.h>

#include "mount/data/io_call.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollInterval{100};
constexpr std::chrono::seconds kInspectionTimeout{5};
// These read a page of a file only through a page fault on their buffer.
constexpr auto kCallsWithoutCachedReads = std::to_array<long>(
    {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_vmsplice, SYS_sendto,
     SYS_sendmsg, SYS_sendmmsg, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg});

std::string read_proc_line(pid_t thread, std::string_view file_name) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread, file_name)), line);
  return line;
}

bool is_outside_system_call(pid_t thread) {
  const std::string line = read_proc_line(thread, "syscall");
  // An io_uring worker has a program counter of 0, and the call number of its creator.
  return line.starts_with("-1 ") && !line.ends_with(" 0x0");
}

// A thread with a page fault in user mode has returned from the call that applies its reply.
bool is_waiting_for_page(pid_t thread) {
  const std::string function = read_proc_line(thread, "wchan");
  const auto is_in_function = [&](const char* name) {
    return function.find(name) != std::string::npos;
  };
  return std::ranges::any_of(std::array{"folio_wait", "wait_on_page", "__lock_page"},
                             is_in_function) &&
         !is_outside_system_call(thread);
}

// Returns the threads that slept. Each pass reads all threads, so that their CPU times count from
// the first.
std::vector<pid_t> poll_progress(const std::vector<pid_t>& threads) {
  std::vector<pid_t> sleeping_threads;
  std::vector<ThreadProgress> pending(threads.begin(), threads.end());
  while (true) {
    std::erase_if(pending, [&](ThreadProgress& progress) {
      if (!progress.has_progressed()) return false;
      if (progress.has_slept()) sleeping_threads.push_back(progress.get_thread());
      return true;
    });
    if (pending.empty()) return sleeping_threads;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

// A thread also sleeps until a deferred callback, and then the ReplyWriter, has written its reply.
Task<std::vector<pid_t>> CallerInspector::wait_for_threads(std::vector<pid_t> threads) {
  std::erase_if(threads, [this](pid_t thread) { return !can_observe(thread); });
  if (threads.empty()) co_return threads;
  const runtime::Promise<bool> is_idle(loop_);
  loop_.defer_until_idle([is_idle] { is_idle.set_value(true); });
  co_await is_idle.get_future();
  const std::uint64_t reply_count = replies_.get_queued_count();
  while (!replies_.has_written(reply_count)) co_await runtime::sleep_for(loop_, kPollInterval);
  const auto result = std::make_shared<std::vector<pid_t>>(std::move(threads));
  const auto poll_threads = [result] {
    *result = poll_progress(*result);
    return 0;
  };
  co_await workers_.start(poll_threads);
  co_return std::move(*result);
}

Task<bool> CallerInspector::wait_for_return(pid_t thread) {
  const std::vector threads(1, thread);
  const std::vector<pid_t> sleeping_threads = co_await wait_for_threads(threads);
  if (sleeping_threads.empty()) co_return true;
  const auto is_waiting = [thread] { return is_waiting_for_page(thread); };
  if (co_await evaluate_predicate(is_waiting)) co_return false;
  std::ignore = co_await wait_for_threads(threads);  // Such a wait may just have ended.
  co_return true;
}

Task<vfs::CallType> CallerInspector::identify_call(pid_t thread) {
  const SystemCall call = co_await wait_for_system_call(loop_, thread);
  if (call.number == SYS_io_submit || is_io_uring_call(thread, call))
    co_return vfs::CallType::kAsyncIo;
  if (call.number == SYS_ftruncate) co_return vfs::CallType::kTruncation;
  if (call.number && std::ranges::count(kCallsWithoutCachedReads, *call.number) > 0)
    co_return vfs::CallType::kPageFault;
  if (!call.number && can_observe(thread)) {
    const auto is_in_user_mode = [thread] { return is_outside_system_call(thread); };
    if (co_await evaluate_predicate(is_in_user_mode)) co_return vfs::CallType::kPageFault;
  }
  co_return call.number ? vfs::CallType::kOther : vfs::CallType::kUnknown;
}

Task<std::optional<int>> CallerInspector::read_write_flags(pid_t thread, ObjectId file,
                                                           int descriptor_flags) {
  const SystemCall call = co_await wait_for_system_call(loop_, thread);
  if (!call.number || is_io_uring_call(thread, call)) co_return std::nullopt;
  if (call.number != SYS_io_submit)
    co_return apply_append_flags(thread, call, file, descriptor_flags);
  const auto read_flags = [=] {
    return apply_async_append_flags(thread, call, file, descriptor_flags).value_or(-1);
  };
  const int flags = co_await workers_.start(read_flags);
  co_return flags != -1 ? std::optional(flags) : std::nullopt;
}

// A worker may outlive `data`. The first step saves the copy for nearly all reads.
Task<Result<void>> CallerInspector::copy_to_mapped_buffer(pid_t thread, ObjectId file,
                                                          std::uint64_t offset,
                                                          std::string_view data,
                                                          std::optional<dev_t> mapped_device) {
  const SystemCall call = co_await wait_for_system_call(loop_, thread);
  if (!call.number) co_return {};
  const auto inspect_buffers = [=] { return may_have_mapped_buffer(thread, call) ? 1 : 0; };
  if (co_await workers_.start_brief(inspect_buffers) == 0) co_return {};
  auto copy_data = [=, bytes = std::string(data)] {
    return mount::copy_to_mapped_buffer(thread, call, file, offset, bytes, mapped_device);
  };
  if (co_await workers_.start(std::move(copy_data)) != 0) co_return Error::kUnavailable;
  co_return {};
}

// Those files of /proc wait for an execve(2), whose close(2) may wait for the caller's upcall.
Task<bool> CallerInspector::evaluate_predicate(std::function<bool()> predicate) {
  return workers_.evaluate_predicate(std::move(predicate), kInspectionTimeout);
}

}  // namespace tetherfs::mount
