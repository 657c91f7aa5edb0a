#include "mount/takeover/reaper_monitor.h"

#include <sys/wait.h>

#include <system_error>
#include <utility>

#include <spdlog/spdlog.h>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kMinStartInterval{1};
constexpr std::chrono::minutes kCrashCountLifetime{1};

const Connection* crashing_connection = nullptr;

void count_crash(int signal_number) {
  crashing_connection->write_crash_count(crashing_connection->read_crash_count() + 1);
  raise(signal_number);
}

void set_crash_handler(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV})
    sigaction(signal_number, &action, nullptr);
}

}  // namespace

ReaperMonitor::ReaperMonitor(runtime::EpollEventLoop& loop, const Connection& connection,
                             runtime::Callback on_replacement)
    : loop_(loop), connection_(connection), on_replacement_(std::move(on_replacement)) {
  start_reaper();
  crashing_connection = &connection;
  set_crash_handler(count_crash);
  crash_count_timer_.start_after(kCrashCountLifetime, [this] { connection_.write_crash_count(0); });
}

ReaperMonitor::~ReaperMonitor() {
  set_crash_handler(SIG_DFL);
  if (reaper_.id == 0) return;
  kill(reaper_.id, SIGKILL);
  waitpid(reaper_.id, nullptr, /*options=*/0);
}

void ReaperMonitor::start_reaper() {
  start_time_ = loop_.get_monotonic_time();
  reaper_ = start_child_process(ProcessRole::kReaper,
                                listen_for_successors(connection_.description.device_number()));
  send_connection(reaper_.socket, connection_);
  if (connection_.read_reaper() != Connection::kNoSuccessor) connection_.write_reaper(reaper_.id);
  watcher_.emplace(loop_, reaper_.socket.get(), runtime::Readiness{.is_readable = true},
                   [this](runtime::Readiness /*readiness*/) { handle_input(); });
}

void ReaperMonitor::restart_reaper() {
  restart_timer_.start_at(start_time_ + kMinStartInterval, [this] {
    try {
      start_reaper();
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
      restart_reaper();
    }
  });
}

void ReaperMonitor::handle_input() {
  if (receive_byte(reaper_.socket)) return on_replacement_();
  spdlog::warn("fuse-reaper has died, so the daemon starts another");
  waitpid(reaper_.id, nullptr, /*options=*/0);
  watcher_.reset();
  reaper_ = {};
  restart_reaper();
}

}  // namespace tetherfs::mount
