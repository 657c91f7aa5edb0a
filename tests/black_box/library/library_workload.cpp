#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>
#include <set>

#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "client/factory.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/threads/thread_executor.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box {
namespace library {
namespace {

// From the end of the faults. Orphans and locks are held for a few of their periods on top of it.
constexpr std::chrono::seconds kCompletionTimeout = 120s;
constexpr runtime::Duration kThinkTimePerChecker = 10ms;

struct PromiseChecker {
  std::string_view promise;
  Task<void> (*run)(Checker&);
  bool runs_by_default = true;
};

constexpr std::array kCheckers = std::to_array<PromiseChecker>({
    {"linearizability", check_linearizability},
    {"atomic-rename", check_atomic_rename},
    {"exactly-once", check_exactly_once},
    {"snapshot-listing", check_snapshot_listing},
    {"handle-identity", check_handle_identity},
    {"minority-refusal", check_minority_refusal},
    {"durability", check_durability},
    {"publication", check_publication},
    {"open-orphans", check_open_orphans},
    {"locks", check_locks},
    {"timestamps", check_timestamps},
    // Its hundreds of clients would leave the other checkers little CPU time on a small machine.
    {"hot-path", check_hot_path, /*runs_by_default=*/false},
});

class LibraryWorkload {
 public:
  explicit LibraryWorkload(const WorkloadContext& context);

  WorkloadReport run();

 private:
  Task<void> run_checkers();
  Task<void> run_checker(PromiseChecker entry, Checker& base);
  void notify_finished();
  // Returns false if the checkers did not finish in time after the stop.
  bool wait_until_finished();

  const client::ClientConfig config_;
  runtime::EpollEventLoop loop_;
  runtime::TcpNetwork network_;
  runtime::ThreadExecutor history_executor_{"history-checker"};
  Environment environment_;
  const Clients clients_ = create_clients(environment_);
  std::set<std::string_view> unfinished_promises_;

  std::mutex mutex_;
  std::condition_variable_any finished_;
  bool is_finished_ = false;

  runtime::TaskScope scope_;
};

LibraryWorkload::LibraryWorkload(const WorkloadContext& context)
    : config_(client::load_client_config(context.client_config)),
      network_(loop_, client::load_key(config_)),
      environment_{.context = context,
                   .loop = loop_,
                   .network = network_,
                   .history_executor = history_executor_,
                   .random = simulation::Random(context.seed),
                   .on_violation = [this] { notify_finished(); }} {
  for (const PromiseChecker& entry : kCheckers) {
    if (context.promises.empty() ? entry.runs_by_default
                                 : std::ranges::count(context.promises, entry.promise) > 0) {
      unfinished_promises_.insert(entry.promise);
    }
  }
  environment_.max_think_time = kThinkTimePerChecker * std::ssize(unfinished_promises_);
}

WorkloadReport LibraryWorkload::run() {
  loop_.post([this] { scope_.spawn(run_checkers()); });
  loop_.start("library-workload");
  const bool is_finished = wait_until_finished();
  loop_.stop();
  loop_.join();
  history_executor_.stop();
  if (!is_finished) {
    environment_.report.violations.push_back(
        {"availability", fmt::format("all faults have ended, but calls of these checkers hang: {}",
                                     fmt::join(unfinished_promises_, ", "))});
  }
  return environment_.report;
}

Task<void> LibraryWorkload::run_checkers() {
  const Checker root(environment_, clients_, "availability", {});
  Checker base(environment_, clients_, "availability",
               co_await root.create_directory({}, environment_.context.directory_name));
  std::vector<Task<void>> tasks;
  for (const PromiseChecker& entry : kCheckers) {
    if (unfinished_promises_.contains(entry.promise)) tasks.push_back(run_checker(entry, base));
  }
  co_await runtime::when_all(loop_, std::move(tasks));
  notify_finished();
}

Task<void> LibraryWorkload::run_checker(PromiseChecker entry, Checker& base) {
  Checker checker(environment_, clients_, entry.promise,
                  co_await base.create_directory(base.get_directory(), std::string(entry.promise)));
  co_await entry.run(checker);
  unfinished_promises_.erase(entry.promise);
}

void LibraryWorkload::notify_finished() {
  const std::scoped_lock lock(mutex_);
  is_finished_ = true;
  finished_.notify_all();
}

bool LibraryWorkload::wait_until_finished() {
  const WorkloadContext& context = environment_.context;
  const auto is_finished = [this] { return is_finished_; };
  std::unique_lock lock(mutex_);
  finished_.wait(lock, context.stop, is_finished);
  return finished_.wait_for(
      lock, kCompletionTimeout + 4 * (context.orphan_grace + context.lock_lease), is_finished);
}

}  // namespace
}  // namespace library

bool has_library_checker(const std::string& name) {
  return std::ranges::count(library::kCheckers, name, &library::PromiseChecker::promise) > 0;
}

WorkloadReport run_library_workload(const WorkloadContext& context) {
  return library::LibraryWorkload(context).run();
}

}  // namespace tetherfs::black_box
