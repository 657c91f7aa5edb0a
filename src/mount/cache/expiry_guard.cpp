#include "mount/cache/expiry_guard.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>
#include <system_error>

#include "runtime/thread_main.h"

namespace tetherfs::mount {
namespace {

constexpr std::array kClocks{CLOCK_BOOTTIME, CLOCK_REALTIME};
// Set the flag, wait, and clear the flag.
constexpr std::size_t kOperationCount = 3 + InvalidationList::kSlotCount;

int check_call(long result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return static_cast<int>(result);
}

// Kernel timers ignore a library that replaces clock_gettime(3).
std::chrono::nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  syscall(SYS_clock_gettime, clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

iocb make_operation(std::uint16_t opcode, int descriptor, const void* buffer, std::size_t size,
                    off_t offset = 0) {
  iocb operation{};
  operation.aio_lio_opcode = opcode;
  operation.aio_fildes = descriptor;
  operation.aio_buf = reinterpret_cast<std::uintptr_t>(buffer);
  operation.aio_nbytes = size;
  operation.aio_offset = offset;
  return operation;
}

}  // namespace

// The kernel reads each operation and its buffer only when it starts that operation.
struct ExpiryGuard::Memory {
  std::atomic<bool> is_waiting = false;  // Written by the kernel.
  std::array<iocb, kOperationCount> operations;
  std::array<iocb*, kOperationCount> operation_pointers;
  std::array<io_event, kOperationCount> results;
};

ExpiryGuard::ExpiryGuard(int device, const InvalidationList& invalidations)
    : memory_(std::make_unique<Memory>()) {
  try {
    prepare_operations(device, invalidations);
    start_thread();
  } catch (const std::system_error&) {
    release_resources();
    throw;
  }
}

ExpiryGuard::~ExpiryGuard() { release_resources(); }

void ExpiryGuard::set_deadline(runtime::MonotonicTime deadline) {
  deadline_ = deadline;
  for (std::size_t index = 0; index < kClocks.size(); ++index) {
    std::chrono::nanoseconds expiry{};  // Disarms the timer.
    if (deadline != runtime::kNoDeadline) {
      expiry = deadline.time_since_epoch();
      if (kClocks.at(index) != CLOCK_BOOTTIME) {
        expiry -= read_clock(CLOCK_BOOTTIME);
        expiry += read_clock(kClocks.at(index));
      }
    }
    const auto seconds = std::chrono::floor<std::chrono::seconds>(expiry);
    const itimerspec setting{.it_value = {seconds.count(), (expiry - seconds).count()}};
    timer_settime(timers_[index], TIMER_ABSTIME, &setting, nullptr);
  }
}

// A signal that arrived between two submissions had no effect, so the deadline is checked last.
bool ExpiryGuard::is_armed() const {
  return memory_->is_waiting && runtime::BootClock::now() < deadline_;
}

void ExpiryGuard::prepare_operations(int device, const InvalidationList& invalidations) {
  check_call(syscall(SYS_io_setup, kOperationCount, &context_), "io_setup");
  flag_values_ =
      runtime::FileDescriptor(check_call(memfd_create("flags", MFD_CLOEXEC), "memfd_create"));
  check_call(write(flag_values_.get(), "\0\1", 2), "write");
  std::array<int, 2> pipe_ends{};
  check_call(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
  pipe_reader_ = runtime::FileDescriptor(pipe_ends[0]);
  pipe_writer_ = runtime::FileDescriptor(pipe_ends[1]);

  std::size_t count = 0;
  const auto add_operation = [&](const iocb& operation) {
    memory_->operations.at(count) = operation;
    memory_->operation_pointers.at(count) = &memory_->operations.at(count);
    ++count;
  };
  const void* flag = &memory_->is_waiting;
  add_operation(make_operation(IOCB_CMD_PREAD, flag_values_.get(), flag, 1, /*offset=*/1));
  add_operation(make_operation(IOCB_CMD_PREAD, pipe_reader_.get(), flag, 1));
  add_operation(make_operation(IOCB_CMD_PREAD, flag_values_.get(), flag, 1, /*offset=*/0));
  for (std::size_t slot = 0; slot < InvalidationList::kSlotCount; ++slot) {
    const auto message = invalidations.get_message(slot);
    add_operation(make_operation(IOCB_CMD_PWRITE, device, message.data(), message.size()));
  }
}

void ExpiryGuard::start_thread() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  check_call(sigaction(SIGRTMIN, &action, nullptr), "sigaction");
  std::promise<pid_t> thread_id;
  std::future<pid_t> future_id = thread_id.get_future();
  thread_ = std::thread([this, thread_id = std::move(thread_id)]() mutable {
    thread_id.set_value(gettid());
    run_thread();
  });
  const sched_param priority{.sched_priority = sched_get_priority_min(SCHED_FIFO)};
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = future_id.get();
  check_call(sched_setscheduler(event._sigev_un._tid, SCHED_FIFO, &priority), "sched_setscheduler");
  for (const clockid_t clock : kClocks) {
    timer_t timer{};
    check_call(timer_create(clock, &event, &timer), "timer_create");
    timers_.push_back(timer);
  }
}

void ExpiryGuard::run_thread() {
  runtime::set_thread_name("expiry-guard");
  sigset_t signals;
  sigfillset(&signals);
  sigdelset(&signals, SIGRTMIN);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  while (!is_stopping_) {
    const long count =
        syscall(SYS_io_submit, context_, kOperationCount, memory_->operation_pointers.data());
    if (count != kOperationCount ||
        syscall(SYS_io_getevents, context_, 0L, count, memory_->results.data(), nullptr) != count) {
      break;  // The guard is never armed again.
    }
  }
  memory_->is_waiting = false;
}

void ExpiryGuard::release_resources() {
  for (timer_t timer : timers_) timer_delete(timer);
  is_stopping_ = true;
  pipe_writer_ = {};
  if (thread_.joinable()) thread_.join();
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

}  // namespace tetherfs::mount
