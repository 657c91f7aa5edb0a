#include "simulation/deadlock_workload.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "client/factory.h"
#include "runtime/timer.h"
#include "simulation/projects/project_admin.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kHostCount = 3;
constexpr std::size_t kMaxRunningCount = 2 * kHostCount;
constexpr const char* kFileName = "deadlocks";

}  // namespace

DeadlockWorkload::Host::Host(Testbed& testbed, std::uint64_t index)
    : process(testbed.simulation, fmt::format("locker-{}", index)) {
  const proto::ClusterMap& map = testbed.configuration.cluster_map;
  client::ClientConfig config{.file_system = FileSystemId{map.parameters().file_system_id()}};
  for (const proto::ServerInfo& server : map.servers())
    config.servers.push_back({ServerId{server.id()}, server.address()});
  client = client::create_client(process.get_loop(), process.get_network(), config);
}

DeadlockWorkload::DeadlockWorkload(Testbed& testbed, ObjectId directory)
    : testbed_(testbed), directory_(directory) {
  for (std::uint64_t index = 0; index < kHostCount; ++index) hosts_.emplace_back(testbed, index);
  file_ = expect_result(simulation_, "create",
                        hosts_[0].client->create_file({}, directory, kFileName, {}))
              ->attributes.id;
}

DeadlockWorkload::~DeadlockWorkload() {
  for (Host& host : hosts_) host.process.crash();
}

void DeadlockWorkload::start_transactions() {
  Random& random = testbed_.random;
  for (Host& host : hosts_) {
    if (running_count_ >= kMaxRunningCount) return;
    start_transaction(host,
                      {.held_byte = random.generate_below(kHostCount),
                       .held_mode = random.choose_value({LockMode::kShared, LockMode::kExclusive}),
                       .requested_byte = random.generate_below(kHostCount),
                       .timeout = random.choose_value({50ms, 200ms, 3000ms}),
                       .delay = random.choose_value<Duration>({1ms, 100ms, 300ms})});
  }
}

void DeadlockWorkload::start_transaction(Host& host, Transaction transaction) {
  ++running_count_;
  host.process.get_loop().post(
      [this, &host, transaction] { transactions_.spawn(run_transaction(host, transaction)); });
}

Task<void> DeadlockWorkload::run_transaction(Host& host, Transaction transaction) {
  const LockOwner owner{.token = ++last_token_};
  const auto lock_byte = [&](LockMode mode, std::uint64_t byte) {
    return host.client->set_lock({.timeout = transaction.timeout}, file_, owner, {mode, byte, byte},
                                 OnLockConflict::kWait);
  };
  if (co_await lock_byte(transaction.held_mode, transaction.held_byte)) {
    co_await runtime::sleep_for(host.process.get_loop(), transaction.delay);
    waiting_transactions_[owner.token] = &transaction;
    for (const auto& [token, waiting] : waiting_transactions_)
      waiting->was_in_cycle |= is_in_cycle(*waiting);
    const auto status = co_await lock_byte(LockMode::kExclusive, transaction.requested_byte);
    waiting_transactions_.erase(owner.token);
    if (status.has_error(Error::kDeadlock)) {
      has_false_report_ |= !transaction.was_in_cycle;
      ++testbed_.counters["check.deadlock_reports"];
    }
    co_await runtime::sleep_for(host.process.get_loop(), transaction.delay);
  }
  std::ignore = co_await host.client->set_lock({.timeout = std::nullopt}, file_, owner, {},
                                               OnLockConflict::kFail);
  --running_count_;
}

bool DeadlockWorkload::is_in_cycle(const Transaction& first) const {
  std::vector reached{&first};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    for (const auto& [token, holder] : waiting_transactions_) {
      if (holder == reached[index] || holder->held_byte != reached[index]->requested_byte) continue;
      if (holder == &first) return true;
      if (std::ranges::count(reached, holder) == 0) reached.push_back(holder);
    }
  }
  return false;
}

void DeadlockWorkload::wait_for_transactions() {
  if (!simulation_.run_until([this] { return running_count_ == 0; }, 60s))
    throw SeedFailure(Outcome::kNoProgress, "a wait for a lock has not ended");
}

void DeadlockWorkload::check_reports() {
  wait_for_transactions();
  for (std::uint64_t index = 0; index < kHostCount; ++index) {
    start_transaction(
        hosts_[index],
        {.held_byte = index, .requested_byte = (index + 1) % kHostCount, .delay = 1s});
  }
  std::ignore =
      simulation_.run_until([this] { return waiting_transactions_.size() == kHostCount; }, 5s);
  if (ServerNode* leader = testbed_.cluster.find_leader(get_partition(file_))) {
    leader->crash(CrashKind::kKill);
    leader->ensure_running();
  }
  wait_for_transactions();
  if (has_false_report_)
    throw SeedFailure(Outcome::kViolation, "a wait that was in no cycle got Error::kDeadlock");
  std::ignore =
      expect_result(simulation_, "unlink", hosts_[0].client->unlink({}, directory_, kFileName));
}

}  // namespace tetherfs::simulation
