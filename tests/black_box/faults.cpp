#include "black_box/faults.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <string>
#include <thread>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "black_box/disk_faults.h"
#include "black_box/progress_check.h"

namespace tetherfs::black_box {
namespace {

using namespace std::chrono_literals;
using Links = std::vector<LocalServers::Link>;
using Servers = std::vector<int>;
using std::this_thread::sleep_for;

void start_server(Fault& fault, int server) {
  fault.testbed.servers.start_server(server, fault.draw_integer(1, 3));
}

void kill_and_restart(Fault& fault, const Servers& servers) {
  fault.testbed.servers.kill_servers(servers);
  {
    const FaultIntervals::Scope outage(fault.testbed.intervals,
                                       {.ends_all_terms = servers == fault.servers});
    sleep_for(fault.duration);
  }
  for (const int server : servers) {
    start_server(fault, server);
    sleep_for(fault.draw_integer(0, 100) * 1ms);
  }
}

void kill_server(Fault& fault) { kill_and_restart(fault, {fault.get_target()}); }
void kill_all_servers(Fault& fault) { kill_and_restart(fault, fault.servers); }

// The later kills hit the server's recovery.
void kill_server_repeatedly(Fault& fault) {
  fault.duration /= 4;
  for (int count = 0; count < 4; ++count) kill_server(fault);
}

// The cluster starts to replace the replicas of the server, which returns during or after that.
void lose_server(Fault& fault) {
  fault.duration += LocalServers::kLostServerTimeout;
  kill_server(fault);
}

void pause_server(Fault& fault) {
  fault.testbed.servers.send_signal(fault.get_target(), SIGSTOP);
  sleep_for(fault.duration);
  fault.testbed.servers.send_signal(fault.get_target(), SIGCONT);
}

void restart_on_empty_disk(Fault& fault) {
  fault.testbed.servers.kill_servers({fault.get_target()});
  fault.testbed.servers.erase_data(fault.get_target());
  start_server(fault, fault.get_target());
  sleep_for(fault.duration);
}

// Restores the copy that the previous such fault of the target left, or else one from `duration`
// ago.
void restart_on_old_disk(Fault& fault) {
  LocalServers& servers = fault.testbed.servers;
  const int server = fault.get_target();
  if (!servers.has_data_copy(server)) {
    servers.kill_servers({server});
    servers.save_data_copy(server);
    start_server(fault, server);
    sleep_for(fault.duration + 1s);
  }
  servers.kill_servers({server});
  servers.restore_data_copy(server);
  if (fault.draw_integer(0, 1) == 0) servers.save_data_copy(server);
  start_server(fault, server);
  sleep_for(fault.duration);
}

// Beside another fault, the drain may be refused or time out.
void drain_server(Fault& fault) {
  const AdminClient& admin = fault.testbed.admin;
  const std::string server = std::to_string(fault.get_target());
  const bool is_drained =
      admin.run_command({"drain", server, "--timeout-seconds=3"}).exit_status == 0;
  spdlog::info("the drain of server {} {}", server, is_drained ? "succeeded" : "did not finish");
  if (is_drained && fault.draw_integer(0, 1) == 0) {
    fault.testbed.servers.terminate_server(fault.get_target());
    start_server(fault, fault.get_target());
  }
  sleep_for(fault.duration);
  admin.repeat_until_success({"undrain", server, "--timeout-seconds=10"});
}

void skew_clock(Fault& fault, std::chrono::seconds magnitude) {
  fault.testbed.servers.set_clock_skew(fault.get_target(),
                                       fault.draw_integer(0, 1) == 0 ? magnitude : -magnitude);
  sleep_for(fault.duration);
  fault.testbed.servers.set_clock_skew(fault.get_target(), 0s);
}

void inject_small_clock_skew(Fault& fault) { skew_clock(fault, fault.draw_integer(1, 10) * 1s); }
void inject_large_clock_skew(Fault& fault) { skew_clock(fault, fault.draw_integer(1, 72) * 1h); }

Links list_links(const Servers& senders, const Servers& receivers) {
  Links links;
  for (const int sender : senders) {
    for (const int receiver : receivers) links.emplace_back(sender, receiver);
  }
  return links;
}

Links list_two_way_links(const Servers& left, const Servers& right) {
  Links links = list_links(left, right);
  std::ranges::copy(list_links(right, left), std::back_inserter(links));
  return links;
}

Servers list_other_servers(const Fault& fault) {
  return {fault.servers.begin() + 1, fault.servers.end()};
}

// `isolated_servers` can send to no majority of any group while `links` are blocked.
void block_links(Fault& fault, const Links& links, const Servers& isolated_servers = {}) {
  fault.testbed.servers.block_links(links);
  {
    // Unlike the interval of the whole fault, this one lies within the blocking.
    const FaultIntervals::Scope isolation(fault.testbed.intervals,
                                          {.isolated_servers = isolated_servers});
    sleep_for(fault.duration);
  }
  fault.testbed.servers.unblock_links(links);
}

void isolate_server(Fault& fault) {
  const Servers target = {fault.get_target()};
  block_links(fault, list_two_way_links(target, list_other_servers(fault)), target);
}

// The target resumes without knowing that its leaderships have moved.
void isolate_paused_server(Fault& fault) {
  const Servers target = {fault.get_target()};
  const Links links = list_two_way_links(target, list_other_servers(fault));
  fault.duration = fault.duration / 2 + 500ms;
  fault.testbed.servers.block_links(links);
  {
    const FaultIntervals::Scope isolation(fault.testbed.intervals, {.isolated_servers = target});
    pause_server(fault);
    sleep_for(fault.duration);
  }
  fault.testbed.servers.unblock_links(links);
}

// The other servers of a group must wait for the target, which alone has its newest changes.
void restart_on_empty_disk_beside_stale_peer(Fault& fault) {
  LocalServers& servers = fault.testbed.servers;
  const int erased_server = fault.servers[1];
  const Links links = list_two_way_links({fault.servers[2]}, fault.servers);
  servers.block_links(links);
  sleep_for(fault.duration);
  servers.kill_servers({fault.get_target(), erased_server});
  servers.erase_data(erased_server);
  servers.unblock_links(links);
  start_server(fault, erased_server);
  sleep_for(2s);
  start_server(fault, fault.get_target());
}

void split_servers(Fault& fault) {
  const auto middle = fault.servers.begin() + std::ssize(fault.servers) / 2;
  const Servers minority(fault.servers.begin(), middle);
  const bool lacks_majority = 2 * std::ssize(minority) < fault.testbed.options.replica_count;
  block_links(fault, list_two_way_links(minority, {middle, fault.servers.end()}),
              lacks_majority ? minority : Servers());
}

void block_outbound_links(Fault& fault) {
  const Servers target = {fault.get_target()};
  block_links(fault, list_links(target, list_other_servers(fault)), target);
}

// The target is not isolated: the changes that it forwards are applied.
void block_inbound_links(Fault& fault) {
  block_links(fault, list_links(list_other_servers(fault), {fault.get_target()}));
}

void block_random_links(Fault& fault) {
  Links links = list_links(fault.servers, fault.servers);
  std::erase_if(links, [&](const auto&) { return fault.draw_integer(0, 3) != 0; });
  block_links(fault, links);
}

// Every group keeps a connected majority, so the cut lasts until the clients have made progress.
void require_progress_during_cut(Fault& fault, const Links& links) {
  Testbed& testbed = fault.testbed;
  testbed.admin.wait_until_healthy();
  testbed.servers.block_links(links);
  sleep_for(fault.duration);
  const std::string condition = fmt::format("while only the links {} are cut", links);
  check_progress(testbed.servers.get_cluster().get_client_config(), testbed.admin, condition);
  spdlog::info("a new client has made progress {}", condition);
  testbed.pending_calls.wait_for_current_calls(condition);
  testbed.servers.unblock_links(links);
}

void cut_link(Fault& fault) {
  require_progress_during_cut(fault, list_two_way_links({fault.get_target()}, {fault.servers[1]}));
}

void cut_link_one_way(Fault& fault) {
  const Links links = list_two_way_links({fault.get_target()}, {fault.servers[1]});
  require_progress_during_cut(fault, {links[fault.draw_integer(0, 1)]});
}

// The target executes requests whose clients then retry them elsewhere.
void discard_replies(Fault& fault) {
  block_links(fault, {{fault.get_target(), LocalServers::kClients}});
}

void discard_notifications(Fault& fault) {
  fault.testbed.servers.begin_notification_loss();
  sleep_for(fault.duration);
  fault.testbed.servers.end_notification_loss();
}

void kill_mount(Fault& fault) {
  LocalMount& mount = fault.testbed.mounts[fault.mount_index];
  const FaultIntervals::Scope outage(fault.testbed.intervals, {.killed_mount = fault.mount_index});
  mount.kill_daemon();
  sleep_for(fault.duration / 4);
  mount.start_daemon();
}

// No call may fail, and no lock or write may be lost, so the checkers are not told of it.
void take_over_mount(Fault& fault) {
  LocalMount& mount = fault.testbed.mounts[fault.mount_index];
  for (int count = 0; count < 6; ++count) {
    sleep_for(fault.draw_integer(0, 200) * 1ms);
    if (fault.draw_integer(0, 2) == 0) {
      mount.replace_daemon();
    } else {
      mount.restart_daemon();
    }
  }
}

void pause_mount(Fault& fault) {
  const LocalMount& mount = fault.testbed.mounts[fault.mount_index];
  mount.send_signal(SIGSTOP);
  sleep_for(fault.duration);
  mount.send_signal(SIGCONT);
}

// Short stops hit many points of a call, and some outlast a lease.
void freeze_mount_repeatedly(Fault& fault) {
  const LocalMount& mount = fault.testbed.mounts[fault.mount_index];
  for (int count = 0; count < 4; ++count) {
    sleep_for(fault.draw_integer(1, 100) * 1ms);
    mount.send_signal_to_all(SIGSTOP);
    const FaultIntervals::Scope freeze(fault.testbed.intervals, {});
    sleep_for(fault.duration / 4);
    mount.send_signal_to_all(SIGCONT);
  }
}

Servers get_client_host(const Fault& fault) {
  return {LocalServers::get_host_node(fault.mount_index)};
}

void cut_off_host(Fault& fault) {
  block_links(fault, list_two_way_links(fault.servers, get_client_host(fault)));
}

// The servers still receive the renewals of the host, which misses their recalls.
void block_host_inbound(Fault& fault) {
  block_links(
      fault, list_links(fault.draw_integer(0, 1) == 0 ? fault.servers : Servers{fault.get_target()},
                        get_client_host(fault)));
}

// A lease has ended by the time that the host receives it.
void delay_host_inbound(Fault& fault) {
  const int host = LocalServers::get_host_node(fault.mount_index);
  fault.testbed.servers.begin_inbound_delay(host);
  sleep_for(fault.duration + 1s);
  fault.testbed.servers.end_inbound_delay(host);
}

// The target receives old acknowledgements while the others, which no longer receive its frames,
// replace it as leader.
void delay_inbound_and_isolate(Fault& fault) {
  fault.testbed.servers.begin_inbound_delay(fault.get_target());
  sleep_for(fault.draw_integer(200, 1500) * 1ms);
  block_outbound_links(fault);
  fault.testbed.servers.end_inbound_delay(fault.get_target());
}

constexpr auto kFaultKinds = std::to_array<FaultKind>({
    {"kill", Resource::kServer, kill_server},
    {"kill-repeatedly", Resource::kServer, kill_server_repeatedly},
    {"kill-all", Resource::kAllServers, kill_all_servers},
    {"lose-server", Resource::kServer, lose_server},
    {"pause", Resource::kServer, pause_server},
    {"empty-disk", Resource::kServer, restart_on_empty_disk, /*loses_data=*/true},
    {"empty-disk-and-stale-peer", Resource::kAllServers, restart_on_empty_disk_beside_stale_peer,
     /*loses_data=*/true},
    {"old-disk", Resource::kServer, restart_on_old_disk, /*loses_data=*/true},
    {"fail-disk", Resource::kServer, fail_and_replace_disk, /*loses_data=*/true,
     /*needs_data_disks=*/true},
    {"remove-disk", Resource::kServer, remove_and_replace_disk, /*loses_data=*/false,
     /*needs_data_disks=*/true},
    {"drain", Resource::kServer, drain_server},
    {"small-clock-skew", Resource::kClock, inject_small_clock_skew},
    {kLargeClockSkewKind, Resource::kClock, inject_large_clock_skew},
    {"isolate", Resource::kNone, isolate_server},
    {"isolate-paused", Resource::kServer, isolate_paused_server},
    {"split", Resource::kNone, split_servers},
    {"block-outbound", Resource::kNone, block_outbound_links},
    {"block-inbound", Resource::kNone, block_inbound_links},
    {"block-random-links", Resource::kNone, block_random_links},
    {"delay-inbound", Resource::kServer, delay_inbound_and_isolate},
    {"discard-replies", Resource::kNone, discard_replies},
    {"discard-notifications", Resource::kNone, discard_notifications},
    {"kill-mount", Resource::kMount, kill_mount},
    {"take-over-mount", Resource::kMount, take_over_mount},
    {"pause-mount", Resource::kMount, pause_mount},
    {"freeze-mount", Resource::kMount, freeze_mount_repeatedly},
    {"cut-off-host", Resource::kMount, cut_off_host},
    {"block-host-inbound", Resource::kMount, block_host_inbound},
    {"delay-host-inbound", Resource::kMount, delay_host_inbound},
    {"cut-link", Resource::kCluster, cut_link},
    {"cut-link-one-way", Resource::kCluster, cut_link_one_way},
});

}  // namespace

Testbed::Testbed(const Options& test_options, FaultIntervals& fault_intervals,
                 const PendingCalls& workload_calls)
    : options(test_options),
      intervals(fault_intervals),
      pending_calls(workload_calls),
      servers(options),
      admin(options.tetherfs_binary, servers.get_cluster().get_admin_config()) {
  {
    const FaultIntervals::Scope before_start(
        intervals, {.start = WallTime(), .affects_servers = false, .ends_all_terms = true});
  }
  admin.wait_until_healthy();
  for (int index = 0; index < options.mount_count; ++index) {
    mounts.emplace_back(options, servers.get_cluster(), servers.add_client_host(), index);
  }
}

void Testbed::require_running() const {
  for (int server = 1; server <= options.server_count; ++server) servers.require_running(server);
  for (const LocalMount& mount : mounts) mount.require_running();
}

std::span<const FaultKind> get_fault_kinds() { return kFaultKinds; }

}  // namespace tetherfs::black_box
