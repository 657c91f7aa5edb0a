#include "black_box/fault_scheduler.h"

#include <algorithm>
#include <future>
#include <numeric>
#include <string>
#include <thread>
#include <utility>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace tetherfs::black_box {
namespace {

constexpr std::chrono::seconds kSlowCallDuration{10};

bool needs_server(Resource resource) {
  return resource == Resource::kServer || resource == Resource::kAllServers;
}

bool are_compatible(const FaultKind& left, const FaultKind& right) {
  if (left.loses_data && right.loses_data) return false;
  if (left.resource == Resource::kCluster || right.resource == Resource::kCluster) return false;
  // Faults on single servers get different targets.
  if (left.resource == right.resource)
    return left.resource == Resource::kNone || left.resource == Resource::kServer;
  return !needs_server(left.resource) || !needs_server(right.resource);
}

void run_fault(const FaultKind& kind, Fault fault, std::chrono::milliseconds delay) {
  std::this_thread::sleep_for(delay);
  const std::string target = kind.resource == Resource::kMount
                                 ? fmt::format("mount {}", fault.mount_index)
                                 : fmt::format("servers {}", fault.servers);
  spdlog::info("begin {}: {}, {} ms", kind.name, target, fault.duration.count());
  const FaultIntervals::Scope interval(
      fault.testbed.intervals,
      {.kind = std::string(kind.name), .affects_servers = kind.resource != Resource::kMount});
  kind.inject(fault);
  spdlog::info("end {}: {}", kind.name, target);
}

}  // namespace

void FaultScheduler::run_round() {
  // Otherwise a later fault could end a call that would hang for ever.
  if (testbed_.pending_calls.has_call_older_than(kSlowCallDuration)) {
    spdlog::warn("suspending the faults until a slow call returns");
    testbed_.admin.wait_until_healthy();
    testbed_.pending_calls.wait_for_current_calls("in a healthy cluster");
  }
  const std::vector<const FaultKind*> kinds = draw_kinds();
  if (std::ranges::any_of(kinds, &FaultKind::loses_data) && std::exchange(may_lack_data_, true)) {
    testbed_.admin.wait_until_healthy();
  }
  std::vector<int> servers = draw_server_order();
  std::vector<std::future<void>> faults;
  for (const FaultKind* kind : kinds) {
    Fault fault{.testbed = testbed_,
                .servers = servers,
                .mount_index = random_() % std::max<std::size_t>(testbed_.mounts.size(), 1),
                .duration = draw_fault_duration(),
                .random = std::mt19937_64(random_())};
    faults.push_back(std::async(std::launch::async, run_fault, std::cref(*kind), std::move(fault),
                                faults.empty() ? draw_duration(0, 0) : draw_duration(0, 800)));
    std::ranges::rotate(servers, servers.begin() + 1);
  }
  for (std::future<void>& fault : faults) fault.get();
  std::this_thread::sleep_for(draw_duration(200, 1500));
  testbed_.require_running();
}

std::vector<const FaultKind*> FaultScheduler::draw_kinds() {
  const std::size_t max_count = std::discrete_distribution<std::size_t>({0, 4, 4, 2})(random_);
  std::vector<const FaultKind*> kinds;
  while (kinds.size() < max_count) {
    if (queue_.empty()) refill_queue();
    if (queue_.empty() || !std::ranges::all_of(kinds, [&](const FaultKind* kind) {
          return are_compatible(*kind, *queue_.front());
        })) {
      break;
    }
    kinds.push_back(queue_.front());
    queue_.pop_front();
  }
  return kinds;
}

void FaultScheduler::refill_queue() {
  for (const FaultKind& kind : get_fault_kinds()) {
    if (kind.resource == Resource::kMount && testbed_.mounts.empty()) continue;
    if (kind.needs_data_disks && !testbed_.options.has_all_features) continue;
    if (std::ranges::count(testbed_.options.fault_kinds, kind.name) > 0) queue_.push_back(&kind);
  }
  std::ranges::shuffle(queue_, random_);
}

// Leadership avoids a server that keeps failing, so a uniform target would often lead nothing.
std::vector<int> FaultScheduler::draw_server_order() {
  std::vector<int> servers(testbed_.options.server_count);
  std::iota(servers.begin(), servers.end(), 1);
  std::ranges::shuffle(servers, random_);
  const nlohmann::json::json_pointer pointer(
      fmt::format("/groups/{}/leader", random_() % testbed_.options.partition_count));
  const nlohmann::json status = testbed_.admin.get_status();
  if (status.contains(pointer) && status[pointer].is_number()) {
    std::iter_swap(servers.begin(), std::ranges::find(servers, status[pointer].get<int>()));
  }
  return servers;
}

std::chrono::milliseconds FaultScheduler::draw_fault_duration() {
  if (const int seconds = testbed_.options.fault_seconds) return std::chrono::seconds(seconds);
  // Some faults outlast the lock lease and the orphan grace period.
  return random_() % 12 == 0 ? draw_duration(3000, 8000) : draw_duration(100, 2500);
}

std::chrono::milliseconds FaultScheduler::draw_duration(int minimum_ms, int maximum_ms) {
  return std::chrono::milliseconds(std::uniform_int_distribution(minimum_ms, maximum_ms)(random_));
}

}  // namespace tetherfs::black_box
