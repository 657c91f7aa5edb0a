#include "verify/fsck/tree_repair.h"

#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "base/namespace_limits.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "verify/fsck/cluster_reader.h"
#include "verify/fsck/confirmation.h"
#include "verify/fsck/object_records.h"
#include "verify/fsck/suspects.h"

namespace tetherfs::verify {
namespace {

// An entry or a parent link of `object`.
struct ObjectName {
  ObjectId object{};
  ObjectType type{};
  EntryName entry;
};

using ReplacedOrphan = proto::ScanReply::ReplacedOrphan;

// Otherwise the name has had other objects since `orphan`, and may have been removed on purpose.
bool is_last_holder(const ReplacedOrphan& orphan, ObjectId stale_target) {
  return stale_target == ObjectId{orphan.replacement().object()} ||
         stale_target == ObjectId{orphan.attributes().id()};
}

// Before Feature::kReplacedLinks, only the orphan's last change shows the time.
std::int64_t get_replacement_time(const ReplacedOrphan& orphan) {
  const std::int64_t time = orphan.replacement().time();
  return time != 0 ? time : orphan.attributes().change_time();
}

std::pair<bool, std::int64_t> get_rank(const ReplacedOrphan& orphan, ObjectId stale_target) {
  return {is_last_holder(orphan, stale_target), get_replacement_time(orphan)};
}

proto::Mutation make_entry_removal(const ObjectName& name) {
  proto::Mutation mutation;
  proto::RepairEntryRequest& repair = *mutation.mutable_repair_entry();
  repair.set_directory(to_underlying(name.entry.directory));
  repair.set_name(name.entry.name);
  repair.set_object(to_underlying(name.object));
  repair.set_type(to_underlying(name.type));
  return mutation;
}

proto::Mutation make_entry_addition(const ObjectName& link, EntryName entry) {
  proto::Mutation mutation = make_entry_removal({link.object, link.type, std::move(entry)});
  proto::ParentLink& message = *mutation.mutable_repair_entry()->mutable_link();
  message.set_directory(to_underlying(link.entry.directory));
  message.set_name(link.entry.name);
  return mutation;
}

// A scan mixes instants, so it yields only suspects. Each mutation tests its defect under locks,
// and fails with Error::kWouldBlock if there is none.
class TreeRepairer {
 public:
  TreeRepairer(runtime::EventLoop& loop, rpc::Caller& caller, const proto::ClusterMap& map,
               const FsckOptions& options)
      : loop_(loop),
        caller_(caller),
        map_(map),
        options_(options),
        reader_(loop, caller, map, options.request_timeout),
        follows_recovery_(map.awaits_tree_repair()) {}

  Task<RepairReport> repair_tree() {
    co_await find_suspects();
    co_await relink_replaced_orphans();
    co_await repair_all(stale_entries_, &TreeRepairer::remove_entry);
    co_await repair_all(missing_entries_, &TreeRepairer::restore_entry);
    if (!displaced_links_.empty()) co_await create_lost_and_found();
    co_await repair_all(displaced_links_, &TreeRepairer::relocate_link);
    if (!stale_entries_.empty() || !missing_entries_.empty()) co_await find_suspects();
    const std::vector<ObjectName> cycles = co_await find_cycles();
    if (!cycles.empty()) co_await create_lost_and_found();
    co_await repair_all(cycles, &TreeRepairer::break_cycle);
    // A recovered partition may have lost retags that the parents' partitions have finished. The
    // retag of a false suspect has no effect.
    const std::vector<ObjectName> mistagged_links = co_await list_links(project_suspects_);
    co_await repair_all(mistagged_links, &TreeRepairer::retag_object);
    co_await list_removed_paths();
    if (reader_.has_failed()) record_failure(Error::kUnavailable);
    co_return report_;
  }

 private:
  [[nodiscard]] bool has_failed() const { return reader_.has_failed() || !report_.status; }

  void record_failure(Error error) {
    if (report_.status && error != Error::kWouldBlock) report_.status = error;
  }

  void record_result(const Result<proto::Response>& result, std::uint64_t& success_count) {
    if (!result) return record_failure(result.error());
    ++success_count;
  }

  // `objects` must be in ascending order.
  Task<std::map<ObjectId, ObjectRecords>> read_records(std::vector<ObjectId> objects) {
    if (objects.empty() || has_failed()) co_return {};
    co_return co_await collect_records(reader_, objects);
  }

  Task<void> find_suspects() {
    if (has_failed()) co_return;
    Suspects found = co_await verify::find_suspects(reader_, options_, /*checks_chunks=*/false);
    ObjectSums& sums = found.record_sums;
    detached_directories_ = std::move(found.detached_directories);
    while (!has_failed()) {
      std::vector<ObjectId> suspects = sums.take_nonzero_objects();
      if (suspects.empty()) break;
      const auto records_by_id = co_await read_records(std::move(suspects));
      for (const auto& [id, records] : records_by_id) add_mismatches(id, records);
    }
    project_suspects_.clear();
    while (true) {
      const std::vector<ObjectId> suspects = found.project_sums.take_nonzero_objects();
      if (suspects.empty()) break;
      project_suspects_.insert(project_suspects_.end(), suspects.begin(), suspects.end());
    }
    if (sums.has_failed() || found.project_sums.has_failed()) record_failure(Error::kNoSpace);
  }

  void add_mismatches(ObjectId id, const ObjectRecords& records) {
    for (const auto& [name, type] : records.naming_entries) {
      if (!records.links.contains(name)) stale_entries_.push_back({id, type, name});
    }
    for (const EntryName& link : records.links) {
      if (records.attributes && !records.naming_entries.contains(link)) {
        missing_entries_.push_back({id, records.attributes->type, link});
      }
    }
  }

  // Precedes the removal of the stale entries, because a repeated repair would not find their
  // names.
  Task<void> relink_replaced_orphans() {
    std::map<EntryName, ObjectId> stale_targets;
    for (const ObjectName& name : stale_entries_) stale_targets[name.entry] = name.object;
    for (const ObjectName& link : missing_entries_) stale_targets.erase(link.entry);
    if (stale_targets.empty() || !follows_recovery_ || has_failed()) co_return;
    std::map<EntryName, ReplacedOrphan> best_orphans;
    co_await reader_.scan_replaced_orphans(
        [&](GroupId /*partition*/, const proto::ScanReply& page) {
          for (const ReplacedOrphan& orphan : page.replaced_orphans()) {
            const proto::ParentLink& link = orphan.replacement().link();
            const auto target = stale_targets.find({ObjectId{link.directory()}, link.name()});
            if (target == stale_targets.end()) continue;
            ReplacedOrphan& best = best_orphans.try_emplace(target->first, orphan).first->second;
            if (get_rank(orphan, target->second) > get_rank(best, target->second)) best = orphan;
          }
        });
    for (const auto& [name, orphan] : best_orphans) {
      const ObjectId target = stale_targets.at(name);
      // An entry is also stale if its own partition has lost a later move or removal of `target`.
      const bool is_replacement = target == ObjectId{orphan.replacement().object()};
      if (is_replacement && get_recovery_term(target) == 0) continue;
      if (co_await confirm_stale_entry({target, ObjectType::kFile, name}))
        co_await relink_orphan(orphan, name, target);
    }
  }

  // Of the last forced recovery of the object's partition, or 0.
  [[nodiscard]] Term get_recovery_term(ObjectId object) const {
    const proto::GroupPlacement* group = protocol::find_group(map_, get_partition(object));
    return group == nullptr ? 0 : group->recovery_term();
  }

  // Returns true only if the partition of `replacement` has lost the rename that replaced `orphan`.
  Task<bool> is_replacement_lost(const ReplacedOrphan& orphan, ObjectId replacement) {
    const ObjectId directory{orphan.replacement().link().directory()};
    if (get_recovery_term(replacement) < get_recovery_term(directory)) co_return false;
    const std::optional<Attributes> attributes = co_await reader_.get_attributes(replacement);
    // A log that has both the creation and the end of a file has each of its renames.
    if (!attributes) co_return !co_await reader_.is_object_issued(replacement);
    co_return protocol::encode_time(attributes->change_time) < get_replacement_time(orphan);
  }

  // A client that moves an object during the scans makes its entry a suspect.
  Task<bool> confirm_stale_entry(ObjectName name) {
    proto::Mutation mutation = make_entry_removal(name);
    mutation.mutable_repair_entry()->set_is_dry_run(true);
    const auto result = co_await send_mutation(name.entry.directory, std::move(mutation));
    if (!result && result.error() != Error::kStale) record_failure(result.error());
    co_return result.has_value();
  }

  Task<void> relink_orphan(const ReplacedOrphan& orphan, const EntryName& name,
                           ObjectId stale_target) {
    const ObjectName link{ObjectId{orphan.attributes().id()},
                          static_cast<ObjectType>(orphan.attributes().type()), name};
    bool gets_name = is_last_holder(orphan, stale_target);
    if (gets_name && stale_target != link.object)
      gets_name = co_await is_replacement_lost(orphan, stale_target);
    if (!gets_name && orphan.replacement().has_other_links()) co_return;
    proto::Mutation mutation;
    mutation.mutable_relink_orphan()->set_object(to_underlying(link.object));
    mutation.mutable_relink_orphan()->set_min_queue_index(orphan.queue_index());
    const auto result = co_await send_mutation(link.object, std::move(mutation));
    if (!result) co_return record_failure(result.error());
    if (!gets_name) co_return displaced_links_.push_back(link);
    missing_entries_.push_back(link);
    relinked_names_.insert(name);
  }

  // Once entries and parent links agree, only a cycle can detach a directory.
  Task<std::vector<ObjectName>> find_cycles() {
    FsckReport report;
    co_await confirm_unreachable_directories(reader_, detached_directories_, report);
    report_.has_unconfirmed_cycle = report.has_unconfirmed_cycle;
    std::vector<ObjectId> directories(report.defects.size());
    std::ranges::transform(report.defects, directories.begin(), &Defect::object);
    co_return co_await list_links(std::move(directories));
  }

  Task<std::vector<ObjectName>> list_links(std::vector<ObjectId> objects) {
    std::ranges::sort(objects);
    const auto records_by_id = co_await read_records(std::move(objects));
    std::vector<ObjectName> links;
    for (const auto& [id, records] : records_by_id) {
      if (!records.attributes) continue;
      for (const EntryName& link : records.links)
        links.push_back({id, records.attributes->type, link});
    }
    co_return links;
  }

  Task<void> repair_all(const std::vector<ObjectName>& names,
                        Task<void> (TreeRepairer::*repair_name)(const ObjectName&)) {
    return reader_.run_concurrently(names.size(), [this, &names, repair_name](std::size_t index) {
      return (this->*repair_name)(names[index]);
    });
  }

  Task<void> remove_entry(const ObjectName& name) {
    const auto result = co_await send_mutation(name.entry.directory, make_entry_removal(name));
    if (!result.has_error(Error::kStale)) record_result(result, report_.removed_entry_count);
    if (result || result.has_error(Error::kOutcomeUnknown)) removed_names_.insert(name.entry);
  }

  // Also runs after a failure, because a repeated repair would not find these names.
  Task<void> list_removed_paths() {
    std::map<ObjectId, std::string> directory_paths;
    for (const EntryName& name : removed_names_) {
      const auto [entry, is_new] = directory_paths.try_emplace(name.directory);
      if (is_new) entry->second = co_await resolve_directory_path(name.directory);
      report_.removed_paths.push_back(entry->second + "/" + name.name);
    }
    std::ranges::sort(report_.removed_paths);
  }

  Task<std::string> resolve_directory_path(ObjectId directory) {
    if (directory == kRootId) co_return "";
    proto::Request request;
    request.set_group(to_underlying(get_partition(directory)));
    request.mutable_resolve_paths()->add_objects(to_underlying(directory));
    Result<proto::Response> response = Error::kUnavailable;
    if (!has_failed()) {
      response = co_await caller_.call(std::move(request),
                                       loop_.get_monotonic_time() + options_.request_timeout);
    }
    if (response && response->resolve_paths().items_size() == 1 &&
        response->resolve_paths().items(0).error() == 0) {
      co_return response->resolve_paths().items(0).path();
    }
    co_return fmt::format("object {}", to_underlying(directory));
  }

  Task<void> restore_entry(const ObjectName& link) {
    const auto result =
        co_await send_mutation(link.entry.directory, make_entry_addition(link, link.entry));
    if (result.has_error(Error::kStale) || result.has_error(Error::kExists)) {
      displaced_links_.push_back(link);
    } else {
      record_result(result, report_.restored_entry_count);
      if (!result) co_return;
      removed_names_.erase(link.entry);
      if (!relinked_names_.contains(link.entry)) co_return;
      const std::string directory_path = co_await resolve_directory_path(link.entry.directory);
      report_.reverted_paths.push_back(directory_path + "/" + link.entry.name);
    }
  }

  Task<void> relocate_link(const ObjectName& link) {
    const auto result = co_await send_mutation(
        lost_and_found_, make_entry_addition(link, make_lost_and_found_entry(link)));
    record_result(result, report_.relocated_count);
  }

  Task<void> break_cycle(const ObjectName& link) {
    proto::Mutation mutation;
    proto::RenameRequest& rename = *mutation.mutable_rename();
    rename.set_source_directory(to_underlying(link.entry.directory));
    rename.set_source_name(link.entry.name);
    rename.set_expected_source(to_underlying(link.object));
    rename.set_target_directory(to_underlying(lost_and_found_));
    rename.set_target_name(make_lost_and_found_entry(link).name);
    rename.set_mode(to_underlying(RenameMode::kNoReplace));
    rename.set_is_repair(true);
    const auto result = co_await send_mutation(link.entry.directory, std::move(mutation));
    // A client has renamed the directory since the scan, which need not have ended the cycle.
    if (result.has_error(Error::kWouldBlock) || result.has_error(Error::kNotFound)) {
      report_.has_unconfirmed_cycle = true;
    } else {
      record_result(result, report_.relocated_count);
    }
  }

  // Has an effect only for the object's first link.
  Task<void> retag_object(const ObjectName& link) {
    proto::Mutation mutation;
    proto::RetagRequest& retag = *mutation.mutable_retag();
    retag.set_object(to_underlying(link.object));
    retag.mutable_link()->set_directory(to_underlying(link.entry.directory));
    retag.mutable_link()->set_name(link.entry.name);
    const auto result = co_await send_mutation(link.entry.directory, std::move(mutation));
    // The mutation that has removed or moved the link has also handled the project.
    if (result || result.has_error(Error::kNotFound) || result.has_error(Error::kStale)) co_return;
    record_failure(result.error());
  }

  EntryName make_lost_and_found_entry(const ObjectName& link) {
    return {lost_and_found_,
            fmt::format("{}-{}", ++last_entry_number_, link.entry.name).substr(0, kMaxNameBytes)};
  }

  // An existing directory could belong to a user who may not see the objects.
  Task<void> create_lost_and_found() {
    if (lost_and_found_ != ObjectId{}) co_return;
    const std::string name = fmt::format(
        "lost+found-{}", loop_.get_wall_time().time_since_epoch() / std::chrono::milliseconds(1));
    proto::Mutation mutation;
    proto::CreateRequest& creation = *mutation.mutable_create();
    creation.set_directory(to_underlying(kRootId));
    creation.set_name(name);
    creation.set_type(to_underlying(ObjectType::kDirectory));
    creation.set_mode(S_IRWXU);
    creation.set_is_repair(true);
    // Another partition would check the quota.
    creation.set_partition(to_underlying(get_partition(kRootId)));
    const auto result = co_await send_mutation(kRootId, std::move(mutation));
    if (!result) co_return record_failure(result.error());
    lost_and_found_ = ObjectId{result->mutation().attributes().id()};
    report_.lost_and_found_name = name;
  }

  Task<Result<proto::Response>> send_mutation(ObjectId directory, proto::Mutation mutation) {
    if (has_failed()) co_return Error::kUnavailable;
    const std::uint64_t sequence = ++last_sequence_;
    pending_sequences_.insert(sequence);
    proto::RequestId& id = *mutation.mutable_id();
    id.set_client(client_id_);
    id.set_sequence(sequence);
    id.set_watermark(*pending_sequences_.begin());
    id.set_first_send_time(loop_.get_wall_time().time_since_epoch().count());
    proto::Request request;
    request.set_group(to_underlying(get_partition(directory)));
    *request.mutable_mutation() = std::move(mutation);
    auto response = co_await caller_.call(std::move(request),
                                          loop_.get_monotonic_time() + options_.request_timeout);
    pending_sequences_.erase(sequence);
    co_return response;
  }

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  const proto::ClusterMap& map_;
  const FsckOptions& options_;
  ClusterReader reader_;
  bool follows_recovery_;
  std::uint64_t client_id_ = loop_.generate_random();
  std::uint64_t last_sequence_ = 0;
  std::set<std::uint64_t> pending_sequences_;

  std::vector<ObjectName> stale_entries_;
  std::vector<ObjectName> missing_entries_;
  std::vector<ObjectName> displaced_links_;
  std::set<EntryName> removed_names_;
  std::set<EntryName> relinked_names_;
  std::vector<ObjectId> detached_directories_;
  std::vector<ObjectId> project_suspects_;
  ObjectId lost_and_found_{};
  std::uint64_t last_entry_number_ = 0;
  RepairReport report_;
};

}  // namespace

Task<RepairReport> repair_tree(runtime::EventLoop& loop, rpc::Caller& caller, proto::ClusterMap map,
                               FsckOptions options) {
  TreeRepairer repairer(loop, caller, map, options);
  RepairReport report = co_await repairer.repair_tree();
  // The suspects may have been transactions in progress.
  if (report.status.has_error(Error::kUnsupported)) {
    const FsckReport fsck_report = co_await run_fsck(loop, caller, map, options);
    if (fsck_report.is_consistent()) report.status = {};
  }
  co_return report;
}

}  // namespace tetherfs::verify
