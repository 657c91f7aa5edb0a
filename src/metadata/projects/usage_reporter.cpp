#include "metadata/projects/usage_reporter.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "metadata/leader/linearizable_read.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// A partition learns of another's growth within twice this time.
constexpr runtime::Duration kReportInterval = std::chrono::seconds(1);
// Before the report that confirms a new table, for which a command is waiting.
constexpr runtime::Duration kConfirmationDelay = std::chrono::milliseconds(100);
// A new control leader has complete totals once every partition has sent its next periodic report.
// Until then, a partition that kept kReportInterval could miss the usage of another for two more.
constexpr std::uint64_t kMaxConfirmationCount = 3 * kReportInterval / (2 * kConfirmationDelay);
constexpr runtime::Duration kPageInterval = std::chrono::milliseconds(1);

// Returns the sum of `counters` within the scope of each quota of `reply`.
UsageTable::Counters sum_by_quota(const UsageTable::Counters& counters,
                                  const proto::ReportUsageReply& reply) {
  UsageTable::Counters sums;
  for (const proto::Quota& quota : reply.quotas())
    sums.try_emplace(protocol::decode(quota.scope()));
  for (const auto& [scope, usage] : counters) {
    for (const UsageScope quota_scope : scope.list_quota_scopes()) {
      if (const auto sum = sums.find(quota_scope); sum != sums.end()) sum->second += usage;
    }
  }
  return sums;
}

std::set<std::uint64_t> list_project_ids(const proto::ReportUsageReply& reply) {
  std::set<std::uint64_t> ids;
  for (const proto::TrashPolicy& policy : reply.trash_policies()) ids.insert(policy.project());
  return ids;
}

}  // namespace

void UsageReporter::start() {
  term_.spawn(count_objects());
  term_.spawn(report_periodically());
}

Task<void> UsageReporter::count_objects() {
  proto::PartitionCommand command;
  command.mutable_count_objects()->set_max_cell_count(term_.shard.options.max_scan_page_cells);
  while (!term_.state.objects.are_all_counted()) {
    const bool has_advanced = term_.state.header.has_feature(protocol::Feature::kProjects) &&
                              co_await term_.propose(command);
    co_await runtime::sleep_for(term_.shard.loop, has_advanced ? kPageInterval : kReportInterval);
  }
}

Task<void> UsageReporter::report_periodically() {
  for (runtime::Duration delay = kConfirmationDelay;;) {
    co_await runtime::sleep_for(term_.shard.loop, std::exchange(delay, kReportInterval));
    const auto previous_version = session_.quota_version;
    if (!co_await send_report()) session_ = {.id = session_.id + 1};
    const bool awaits_totals =
        session_.lacks_totals && session_.last_sequence < kMaxConfirmationCount;
    if (session_.quota_version != previous_version || awaits_totals) delay = kConfirmationDelay;
  }
}

Task<Result<void>> UsageReporter::send_report() {
  proto::Request request = make_request(kControlGroup);
  proto::ReportUsageRequest& report = *request.mutable_report_usage();
  report.set_partition(to_underlying(term_.state.partition));
  report.set_term(term_.get_term());
  report.set_session(session_.id);
  report.set_sequence(++session_.last_sequence);
  const bool are_all_counted = term_.state.objects.are_all_counted();
  if (session_.scanned_index != term_.get_applied_index()) co_await add_changed_counters(report);
  report.set_is_complete(are_all_counted && session_.scanned_index);
  if (session_.quota_version) report.set_quota_version(*session_.quota_version);
  report.set_root_version(retagger_.get_root_version());
  for (const std::uint64_t id : retagger_.take_active_projects()) report.add_retagging_projects(id);
  if (const auto time = trash_collector_.get_oldest_time()) {
    report.set_oldest_trash_time(protocol::encode_time(*time));
  }

  known_projects_.start_report();
  const runtime::MonotonicTime send_time = term_.shard.loop.get_monotonic_time();
  const auto response =
      co_await term_.shard.caller.call(std::move(request), term_.shard.make_deadline());
  if (!response) co_return response.error();
  const proto::ReportUsageReply& reply = response->report_usage();
  if (reply.is_session_unknown()) co_return Error::kInterrupted;
  known_projects_.finish_report(session_.quota_version == reply.table_version()
                                    ? std::nullopt
                                    : std::optional(list_project_ids(reply)));
  trash_collector_.get_removal_verifier().record_reply(reply.are_projects_current(), send_time);
  session_.lacks_totals = !reply.has_file_system_usage() && term_.state.header->quota_count() > 0;
  if (reply.has_file_system_usage())
    file_system_usage_ = protocol::decode(reply.file_system_usage());
  if (const auto status = co_await log_quotas(reply); !status) co_return status;
  trash_collector_.set_eviction_time(protocol::decode_time(reply.trash_eviction_time()));
  if (std::exchange(session_.quota_version, reply.table_version()) != reply.table_version()) {
    if (const auto status = co_await trash_collector_.log_policies(reply.trash_policies()); !status)
      co_return status;
    ProjectRoots roots;
    for (const proto::Project& project : reply.projects()) {
      roots.emplace(ObjectId{project.root()}, project.id());
    }
    retagger_.set_roots(std::move(roots), reply.table_version());
  }
  term_.has_logged_project_settings = true;
  co_return {};
}

Task<void> UsageReporter::add_changed_counters(proto::ReportUsageRequest& report) {
  const std::size_t page_size = term_.shard.options.max_scan_page_cells;
  session_.scanned_index = term_.get_applied_index();
  UsageTable::Counters counters;
  for (UsageScope first_scope{0, 0};;) {
    if (!term_.state.store.prefetch_cells(
            kUsageRow, NumericColumn(first_scope.project, first_scope.uid), page_size)) {
      co_await term_.wait_for_prefetches();
    }
    UsageTable::Counters page = term_.state.usage.list_counters(first_scope, page_size);
    const bool is_last = page.size() < page_size;
    counters.merge(page);
    if (is_last) break;
    first_scope = counters.rbegin()->first;
    ++first_scope.uid;
    co_await runtime::sleep_for(term_.shard.loop, kPageInterval);
  }

  for (const auto& [scope, usage] : session_.counters) counters.try_emplace(scope);
  for (const auto& [scope, usage] : counters) {
    if (report.counters_size() == protocol::kMaxCountersPerMessage) {
      session_.scanned_index.reset();
      break;
    }
    if (std::exchange(session_.counters[scope], usage) == usage) continue;
    *report.add_counters() = protocol::encode(scope, usage);
    if (usage == Usage()) session_.counters.erase(scope);
  }
}

Task<Result<void>> UsageReporter::log_quotas(const proto::ReportUsageReply& reply) {
  const bool has_all_quotas = session_.quota_version != reply.table_version();
  if (!has_all_quotas && reply.quotas().empty()) co_return {};
  const UsageTable& table = term_.state.usage;
  const UsageTable::Counters own_usage = sum_by_quota(session_.counters, reply);
  proto::PartitionCommand command;
  auto& changes = *command.mutable_set_quotas()->mutable_quotas();
  for (proto::Quota quota : reply.quotas()) {
    const UsageScope scope = protocol::decode(quota.scope());
    Usage remote_usage = (protocol::decode(quota.usage()) - own_usage.at(scope)).get_live_usage();
    const auto stored = table.find_quota(scope);
    if (stored && !reply.has_file_system_usage()) {
      remote_usage = {std::max(remote_usage.byte_count, stored->remote_usage.byte_count),
                      std::max(remote_usage.file_count, stored->remote_usage.file_count)};
    }
    if (stored && stored->limit == decode_limit(quota) && stored->remote_usage == remote_usage) {
      continue;
    }
    *quota.mutable_usage() = protocol::encode(remote_usage);
    changes.Add(std::move(quota));
  }
  if (has_all_quotas) {
    for (const auto& [scope, quota] : table.list_quotas()) {
      if (!own_usage.contains(scope)) *changes.Add()->mutable_scope() = protocol::encode(scope);
    }
  }
  if (changes.empty()) co_return {};
  if (const auto applied = co_await term_.propose(command); !applied) co_return applied.error();
  co_return {};
}

Task<Result<void>> UsageReporter::handle_get_project(const proto::GetProjectRequest& request,
                                                     proto::GetProjectReply& reply) {
  const auto read_project = [this, &request, &reply](View& view) -> Result<void> {
    const PartitionState& state = term_.state;
    const Lock lock{ObjectId{request.object()}, Lock::Scope::kLinks, {}};
    if (request.includes_trash()) view.include_trash();
    const auto object = view.read_object(lock, Via::kDescriptor);
    if (!object) return object.error();
    reply = describe_project(state, *object);
    if (request.includes_name() && !object->is_orphan()) reply.set_name(object->first_link.name);
    reply.set_is_retag_pending(state.intents.is_locked(lock, std::nullopt) ||
                               state.retags.contains({object->project, object->id}) ||
                               state.retags.contains({RetagQueue::kParentProject, object->id}));
    reply.set_retag_count(state.header->retag_count());
    for (const UsageScope scope : UsageScope{object->project, request.uid()}.list_quota_scopes()) {
      if (const auto quota = state.usage.find_quota(scope)) {
        *reply.add_quotas() = encode_quota(scope, *quota);
      }
    }
    const std::uint64_t partition_count = term_.shard.cluster_map.partitions_size();
    proto::Quota& file_system = *reply.mutable_file_system();
    file_system.set_max_files(partition_count << state.parameters.object_number_bits());
    // Until the first reply of the control group, the file count is an estimate.
    *file_system.mutable_usage() = protocol::encode(
        file_system_usage_.value_or(Usage{0, partition_count * state.header->object_count()}));
    return {};
  };
  return read_linearizably(term_, {.caller = proto::Credentials::default_instance()}, read_project);
}

}  // namespace tetherfs::metadata
