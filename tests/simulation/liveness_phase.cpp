#include "simulation/liveness_phase.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <variant>

#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "simulation/leak_check.h"
#include "simulation/stripe_checker.h"
#include "verify/history_format.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr Duration kStepTimeout = 30s;
constexpr Duration kPollInterval = 200ms;
// Below the servers' request timeout, so that a deadlock that the timeout breaks is detected.
constexpr Duration kMaxStall = 1400ms;
// docs/writers.md: a truncation waits this long for the fence of a killed process.
constexpr Duration kMaxFenceRevocationDelay = 15s;
// Covers the longest delay of a reordered frame.
constexpr Duration kSettleTime = 3s;
constexpr std::uint32_t kOrphanBytes = kMaxInlineBytes + 1;

// Returns the file if `operation` is a call of a File that acquires a fence.
std::optional<ObjectId> get_fenced_file(const verify::Operation& operation) {
  if (const auto* call = std::get_if<verify::calls::Append>(&operation.call)) return call->object;
  if (const auto* call = std::get_if<verify::calls::PunchHole>(&operation.call))
    return call->object;
  if (const auto* call = std::get_if<verify::calls::Extend>(&operation.call)) return call->object;
  return std::nullopt;
}

// Returns the file if `operation` is a truncation to zero.
std::optional<ObjectId> get_emptied_file(const verify::Operation& operation) {
  const auto* call = std::get_if<verify::calls::SetAttributes>(&operation.call);
  return call != nullptr && call->changes.size == 0 ? std::optional(call->object) : std::nullopt;
}

class LivenessPhase {
 public:
  explicit LivenessPhase(Testbed& testbed) : testbed_(testbed), simulation_(testbed.simulation) {}

  void run_steps(absl::FunctionRef<void()> check_settled_tree) {
    testbed_.faults.heal_all_faults();
    testbed_.membership.end_faults();
    testbed_.workload.disable_timeouts();
    wait_for_pending_operations();
    simulation_.get_network().reset_silenced_connections();
    simulation_.run_for(kSettleTime);
    wait_for_full_replication();
    run_new_operations();
    run_new_applications();
    run_operations_during_link_cut();
    wait_for_report("fsck finds no defect", [](const auto& /*report*/) { return true; });
    for (const ServerNode& node : testbed_.cluster.get_nodes()) {
      if (!node.list_chunk_files().empty()) hit_probe<"simulator.leak_check_has_chunk_files">();
    }
    check_settled_tree();
    if (testbed_.configuration.cluster_map.has_coding()) check_coding();
    remove_application_files();

    const std::vector<EntryHint> entries = read_tree();
    wait_for_report("no intent remains",
                    [](const auto& report) { return report.intent_count == 0; });
    check_replicas();

    remove_entries(entries);
    wait_for_object_count("only the root remains", 1);
    check_orphan_retention();
    check_leaks();
    check_replicas();
  }

 private:
  [[noreturn]] void fail_step(std::string_view step, std::string_view details = {}) {
    throw SeedFailure(Outcome::kNoProgress,
                      fmt::format("timeout while waiting until {}\n{}{}{}", step, cut_description_,
                                  details, testbed_.cluster.format_replicas()));
  }

  void wait_until(std::string_view step, absl::FunctionRef<bool()> is_done) {
    if (!simulation_.run_until(is_done, kStepTimeout)) fail_step(step);
  }

  // For a condition that is too expensive to evaluate after each event.
  [[nodiscard]] bool poll_until(absl::FunctionRef<bool()> is_done) {
    const Duration deadline = simulation_.get_time() + kStepTimeout;
    while (!is_done()) {
      if (simulation_.get_time() > deadline) return false;
      simulation_.run_for(kPollInterval);
    }
    return true;
  }

  void update_servers_until(std::string_view step, absl::FunctionRef<bool()> is_done) {
    const bool is_in_time = poll_until([&] {
      testbed_.membership.update_servers();
      return is_done();
    });
    if (!is_in_time) fail_step(step);
  }

  void wait_for_pending_operations() {
    update_servers_until("the pending operations finish", [&] {
      return testbed_.are_clients_idle() && !testbed_.has_background_tasks();
    });
  }

  void wait_for_full_replication() {
    update_servers_until("every move finishes and every group is fully replicated", [&] {
      return testbed_.membership.is_idle() && testbed_.cluster.is_fully_replicated();
    });
  }

  void wait_for_report(std::string_view step,
                       absl::FunctionRef<bool(const verify::FsckReport&)> is_expected) {
    FsckNode& fsck = testbed_.fsck;
    const auto wait_for_fsck = [&] { wait_until("fsck finishes", [&] { return fsck.is_idle(); }); };
    wait_for_fsck();
    const bool is_done = poll_until([&] {
      fsck.start_check();
      wait_for_fsck();
      return fsck.check_last_report().is_consistent() && is_expected(fsck.check_last_report());
    });
    if (!is_done) fail_step(step, verify::format_report(fsck.check_last_report()));
  }

  void wait_for_object_count(std::string_view step, std::uint64_t object_count) {
    wait_for_report(step, [&](const verify::FsckReport& report) {
      return report.object_count == object_count && report.intent_count == 0;
    });
  }

  template <typename T>
  T run_call(Task<T> call) {
    std::optional<T> result = simulation_.try_run_task(std::move(call), kStepTimeout);
    if (!result) fail_step("a call returns");
    return std::move(*result);
  }

  template <typename T>
  Result<T> require_success(std::string_view call_name, Task<Result<T>> call) {
    Result<T> result = run_call(std::move(call));
    if (result) return result;
    throw SeedFailure(Outcome::kViolation, fmt::format("{} failed without a fault: {}", call_name,
                                                       get_message(result.error())));
  }

  Client& choose_client() {
    return testbed_.random.choose_element(testbed_.clients).get_session().client;
  }

  void run_new_operations() {
    const std::size_t first_index = testbed_.recorder.get_operation_count();
    const Duration start_time = simulation_.get_time();
    testbed_.queue_scenarios(10);
    wait_for_idle_clients_without_stall();
    // A partition may refuse a mutation that has been in progress for a whole session timeout.
    const bool may_refuse = simulation_.get_time() - start_time >=
                            testbed_.configuration.server.metadata.session_timeout;
    const verify::History history = testbed_.recorder.get_history();
    for (const verify::Operation& operation : std::span(history).subspan(first_index)) {
      const Result<verify::Reply>& result = operation.result;
      if (result.has_error(Error::kUnavailable) || result.has_error(Error::kLockLost) ||
          (result.has_error(Error::kOutcomeUnknown) && !may_refuse)) {
        throw SeedFailure(Outcome::kNoProgress, "no definite result without a fault: " +
                                                    verify::format_operation(operation));
      }
    }
  }

  void wait_for_idle_clients_without_stall() {
    verify::EventIndex last_return = 0;
    Duration progress_time = simulation_.get_time();
    const bool is_idle = poll_until([&] {
      const verify::History history = testbed_.recorder.get_history();
      for (const verify::Operation& operation : history) {
        if (operation.returned_at == verify::kNeverReturned || operation.returned_at <= last_return)
          continue;
        last_return = operation.returned_at;
        progress_time = simulation_.get_time();
      }
      const Duration stall = simulation_.get_time() - progress_time;
      if (stall >= kMaxFenceRevocationDelay ||
          (stall >= kMaxStall && !is_waiting_for_killed_fence_holder(history))) {
        fail_step("any new operation returns");
      }
      return testbed_.are_clients_idle();
    });
    if (!is_idle) fail_step("the new operations finish");
  }

  [[nodiscard]] bool is_killed(const verify::Operation& operation) const {
    return std::ranges::any_of(testbed_.clients, [&](const ClientNode& client) {
      return client.is_killed_run(operation.client);
    });
  }

  // Returns whether `change` has acquired a fence that a kill has left behind: a call of the same
  // File was running at the kill, and no truncation has revoked the fence since the restart.
  [[nodiscard]] bool has_left_fence(const verify::History& history,
                                    const verify::Operation& change) const {
    const auto is_abandoned_call = [&](const verify::Operation& call) {
      return call.client == change.client && call.opened_at == change.opened_at &&
             call.returned_at == verify::kNeverReturned;
    };
    if (!is_killed(change) || std::ranges::none_of(history, is_abandoned_call)) return false;
    const auto restart = std::ranges::find(history, change.client + ClientNode::kRunLabelStep,
                                           &verify::Operation::client);
    return std::none_of(restart, history.end(), [&](const verify::Operation& truncation) {
      return truncation.result && get_emptied_file(truncation) == get_fenced_file(change);
    });
  }

  // No delay before the truncation ends such a fence: only the truncation itself revokes it.
  [[nodiscard]] bool is_waiting_for_killed_fence_holder(const verify::History& history) const {
    return std::ranges::any_of(history, [&](const verify::Operation& truncation) {
      const std::optional<ObjectId> file = get_emptied_file(truncation);
      if (!file || truncation.returned_at != verify::kNeverReturned || is_killed(truncation))
        return false;
      return std::ranges::any_of(history, [&](const verify::Operation& change) {
        return get_fenced_file(change) == file && has_left_fence(history, change);
      });
    });
  }

  void run_new_applications() {
    ApplicationWorkload& applications = testbed_.applications;
    applications.require_success();
    ClientNode& holder = testbed_.random.choose_element(testbed_.clients);
    holder.start_background_task([&] {
      return applications.increment_counter(holder.get_unrecorded_session(),
                                            2 * testbed_.configuration.get_lock_lease());
    });
    for (int round = 0; round < 3; ++round) {
      testbed_.start_applications();
      simulation_.run_for(kPollInterval);
    }
    wait_until("the applications finish", [&] { return !testbed_.has_background_tasks(); });
    applications.check_uncontended_pause(simulation_, holder.get_unrecorded_session(), [&] {
      holder.get_process().pause();
      simulation_.run_for(2 * testbed_.configuration.get_lock_lease());
      holder.get_process().resume();
    });
    applications.check_results();
  }

  // Every group keeps a connected majority, so the cut may delay operations only at its start.
  void run_operations_during_link_cut() {
    const auto& members = testbed_.cluster.get_newest_map().servers();
    std::vector<proto::ServerInfo> servers(members.begin(), members.end());
    testbed_.random.shuffle_elements(servers);
    const auto ends = std::span(servers).first(2);
    const auto others = std::span(servers).subspan(2);
    // A pinned client depends on the links of its server.
    for (ClientNode& client : testbed_.clients) {
      while (client.get_pinned_server() != ServerId{} &&
             std::ranges::count(others, to_underlying(client.get_pinned_server()),
                                &proto::ServerInfo::id) == 0) {
        client.restart();
      }
    }
    testbed_.queue_scenarios(5);
    simulation_.run_for(testbed_.random.generate_duration({0ms, 20ms}));

    SimulatedNetwork& network = simulation_.get_network();
    const bool is_two_way = testbed_.random.generate_bool(0.5);
    cut_description_ = fmt::format("the link {} {} {} is cut\n", ends[0].address(),
                                   is_two_way ? "<->" : "->", ends[1].address());
    spdlog::info(cut_description_);
    network.block_direction(ends[0].address(), ends[1].address());
    if (is_two_way) network.block_direction(ends[1].address(), ends[0].address());
    wait_for_pending_operations();
    simulation_.run_for(kSettleTime);
    run_new_operations();
    run_new_applications();

    cut_description_.clear();
    network.heal_partitions();
    wait_for_full_replication();
  }

  // Afterwards the history describes the whole tree.
  void remove_application_files() {
    const std::optional<ObjectId> directory = testbed_.applications.get_directory();
    if (!directory) return;
    Client& client = testbed_.clients.front().get_unrecorded_session().client;
    const DirectoryPage page = *require_success(
        "read_directory", client.read_directory(context_, *directory, 0, kMaxPageEntries));
    for (const DirectoryEntry& entry : page.entries) {
      std::ignore =
          require_success("read_file", client.read_file(context_, *directory, entry.name));
      std::ignore = require_success("unlink", client.unlink(context_, *directory, entry.name));
    }
  }

  // Returns every entry, each directory's after its own.
  std::vector<EntryHint> read_tree() {
    std::vector<EntryHint> entries;
    std::set<ObjectId> visited_directories;
    read_subtree(kRootId, visited_directories, entries);

    Client& client = choose_client();
    std::vector<Handle> handles;
    for (const ObjectId id : testbed_.workload.get_hints().get_seen_ids()) {
      handles.push_back(client.get_handle(id));
    }
    run_call(client.open_handles(context_, handles));
    run_call(client.resolve_paths(context_, handles));
    return entries;
  }

  void read_subtree(ObjectId directory, std::set<ObjectId>& visited_directories,
                    std::vector<EntryHint>& entries) {
    if (!visited_directories.insert(directory).second) {
      throw SeedFailure(Outcome::kViolation, "a directory has two names");
    }
    Client& client = choose_client();
    const DirectoryPage page = *require_success(
        "read_directory", client.read_directory(context_, directory, 0, kMaxPageEntries));
    for (const DirectoryEntry& entry : page.entries) {
      entries.push_back({{directory, entry.name}, entry.id, entry.type});
      if (entry.type == ObjectType::kDirectory) {
        read_subtree(entry.id, visited_directories, entries);
      } else if (entry.type == ObjectType::kSymlink) {
        std::ignore = require_success("read_symlink", client.read_symlink(context_, entry.id));
      } else if (entry.type == ObjectType::kFile) {
        read_file(client, directory, entry);
      }
      std::ignore =
          require_success("list_xattrs", client.list_xattrs(context_, entry.id, Via::kHandle));
    }
  }

  // Reads only the data of a file that is too large to read whole.
  void read_file(Client& client, ObjectId directory, const DirectoryEntry& entry) {
    const Attributes attributes =
        *require_success("lookup", client.lookup(context_, directory, entry.name));
    if (attributes.size <= kMaxReadFileBytes) {
      std::ignore = require_success("read_file", client.read_file(context_, directory, entry.name));
      return;
    }
    constexpr std::uint32_t kReadBytes = 4 * kMaxInlineBytes;
    const std::unique_ptr<File> file = client.open_file(attributes, std::nullopt);
    for (std::uint64_t offset = 0;; offset += kReadBytes) {
      const auto data_offset =
          *require_success("seek", file->seek(context_, offset, SeekTarget::kData));
      if (!data_offset) return;
      offset = *data_offset;
      std::ignore = require_success(
          "read", client.read(context_, entry.id, offset, kReadBytes, Via::kHandle));
    }
  }

  void remove_entries(const std::vector<EntryHint>& entries) {
    for (const EntryHint& entry : std::views::reverse(entries)) {
      const auto remove =
          entry.type == ObjectType::kDirectory ? &Client::remove_directory : &Client::unlink;
      std::ignore = require_success(
          "a removal", (choose_client().*remove)(context_, entry.key.directory, entry.key.name));
    }
    Client& client = choose_client();
    const std::vector<std::string> names =
        *require_success("list_xattrs", client.list_xattrs(context_, kRootId, Via::kHandle));
    for (const std::string& name : names) {
      std::ignore = require_success("remove_xattr",
                                    client.remove_xattr(context_, kRootId, name, Via::kHandle));
    }
  }

  // The lock of a dead client remains until its file is freed or another client requests it, and
  // the root is never freed.
  void expire_lapsed_root_locks() {
    Client& client = testbed_.clients.front().get_unrecorded_session().client;
    for (const LockKind kind : {LockKind::kFcntl, LockKind::kFlock}) {
      std::ignore = require_success(
          "test_lock", client.test_lock(context_, kRootId, {.kind = kind}, {LockMode::kExclusive}));
    }
  }

  void check_leaks() {
    const bool is_freed = poll_until([&] {
      expire_lapsed_root_locks();  // A new leader starts every lease period again.
      return find_leaks(testbed_.cluster).empty();
    });
    if (is_freed) return;
    throw SeedFailure(Outcome::kViolation, "space was not freed:\n" + find_leaks(testbed_.cluster));
  }

  // Only a scrub finds every flipped bit. Everything else must need none.
  void check_coding() {
    if (testbed_.membership.has_corrupt_chunks()) testbed_.membership.start_scrubs();
    wait_until_coded();
    // Only fragments remain, and nothing but the restart shows that they have vanished.
    ServerNode& node = testbed_.random.choose_element(testbed_.cluster.get_nodes());
    node.crash(CrashKind::kKill);
    node.get_data_disks().remove_chunk_files();
    node.ensure_running();
    wait_until_coded();
    wait_for_full_replication();
  }

  void wait_until_coded() {
    if (poll_until([&] { return describe_unfinished_coding(testbed_.cluster).empty(); })) return;
    throw SeedFailure(Outcome::kViolation, "coding did not finish:\n" +
                                               describe_unfinished_coding(testbed_.cluster) +
                                               testbed_.cluster.format_replicas());
  }

  void check_replicas() {
    if (!poll_until([&] {
          return testbed_.cluster.is_fully_replicated() && testbed_.cluster.is_converged();
        }))
      fail_step("the replicas converge");
    testbed_.cluster.check_digests();
  }

  ObjectId create_orphan(Client& client) {
    const ObjectId file =
        require_success("create_file", client.create_file(context_, kRootId, "orphan", {}))
            ->attributes.id;
    std::ignore = require_success(
        "write", client.write(context_, file, 0, testbed_.random.generate_bytes(kOrphanBytes),
                              Via::kHandle));
    client.retain(file);
    std::ignore = require_success("unlink", choose_client().unlink(context_, kRootId, "orphan"));
    return file;
  }

  void check_orphan_retention() {
    Client& client = choose_client();
    const ObjectId retained_file = create_orphan(client);
    client.release(create_orphan(client));
    wait_for_object_count("the released orphan is freed", 2);
    if (ServerNode* leader = testbed_.cluster.find_leader(kRootPartition)) {
      leader->crash(CrashKind::kKill);
      leader->ensure_running();
    }
    simulation_.run_for(3 * testbed_.configuration.get_orphan_grace());
    std::ignore =
        require_success("read of a retained orphan",
                        client.read(context_, retained_file, 0, kOrphanBytes, Via::kDescriptor));
    client.release(retained_file);
    wait_for_object_count("the retained orphan is freed after its release", 1);
  }

  Testbed& testbed_;
  Simulation& simulation_;
  std::string cut_description_;  // Empty unless a link is cut.
  const Context context_{.timeout = std::nullopt};
};

}  // namespace

void run_liveness_phase(Testbed& testbed, absl::FunctionRef<void()> check_settled_tree) {
  LivenessPhase(testbed).run_steps(check_settled_tree);
}

}  // namespace tetherfs::simulation
