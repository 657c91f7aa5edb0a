#include "cli/backup/backup_job.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <exception>
#include <system_error>
#include <utility>

#include <fmt/core.h>

#include "base/check.h"
#include "base/escape.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::cli {
namespace {

constexpr std::array kTargetWideErrors{EROFS, ENOTCONN, EMFILE, ENFILE, ENOMEM};

Task<Result<void>> store_exception(Task<void> task, std::exception_ptr& first_exception) {
  try {
    co_await task;
  } catch (const std::exception&) {
    if (!first_exception) first_exception = std::current_exception();
    co_return Error::kInterrupted;
  }
  co_return {};
}

Task<void> run_actions(client::WorkerPool& workers, std::size_t count, BackupJob::Action action) {
  std::exception_ptr exception;
  std::ignore = co_await workers.run_jobs(
      count, [&](std::size_t index) { return store_exception(action(index), exception); });
  if (exception) std::rethrow_exception(exception);
}

}  // namespace

BackupJob::BackupJob(SnapshotSession& session, const std::filesystem::path& target_path)
    : session_(session),
      target_path_(target_path),
      target_(target_path),
      entry_workers_(session.get_loop(), kEntryWorkerCount),
      segment_workers_(session.get_loop(), kSegmentWorkerCount) {}

Task<void> BackupJob::run_blocking(std::function<void()> function) {
  check(!idle_threads_.empty(), "each worker has at most one blocking call in progress");
  runtime::Executor* thread = idle_threads_.back();
  idle_threads_.pop_back();
  runtime::EventLoop& loop = session_.get_loop();
  runtime::Notifier finished(loop);
  std::exception_ptr exception;
  thread->post([&] {
    try {
      function();
    } catch (const std::exception&) {
      exception = std::current_exception();
    }
    loop.post([&] { finished.notify_all(); });
  });
  co_await finished.wait();
  idle_threads_.push_back(thread);
  if (exception) std::rethrow_exception(exception);
}

Task<void> BackupJob::run_for_entries(std::size_t count, Action action) {
  return run_actions(entry_workers_, count, std::move(action));
}

Task<void> BackupJob::run_for_segments(std::size_t count, Action action) {
  return run_actions(segment_workers_, count, std::move(action));
}

Task<void> BackupJob::isolate_failure(std::string path, Task<void> task) {
  try {
    co_await task;
  } catch (const UnavailableError&) {
    throw;
  } catch (const SetupError&) {
    throw;
  } catch (const TargetFullError&) {
    throw;
  } catch (const std::system_error& error) {
    const int error_number = error.code().value();
    const std::string message =
        fmt::format("{}: {}", escape_name((target_path_ / path).native()), error.what());
    if (error_number == ENOSPC || error_number == EDQUOT) throw TargetFullError(message);
    if (std::ranges::count(kTargetWideErrors, error_number) > 0) throw SetupError(message);
    report_failure(path, error.what());
  } catch (const std::runtime_error& error) {
    report_failure(path, error.what());
  }
}

void BackupJob::report_failure(const std::string& path, std::string_view cause) {
  ++counters_.failed_count;
  print_notice(path, cause);
}

void BackupJob::print_notice(const std::string& path, std::string_view text) const {
  print_error(fmt::format("{}: {}", escape_name((target_path_ / path).native()), text));
}

}  // namespace tetherfs::cli
