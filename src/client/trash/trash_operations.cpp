#include "client/trash/trash_operations.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "client/trash/tree_restorer.h"
#include "protocol/conversions.h"
#include "protocol/trash.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kPurgeWorkerCount = 15;

// Servers move the interior of a sealed tree to the trash in the background. A second scan has all
// entries of the directories that the first has found empty.
Task<Result<std::vector<TrashItem>>> scan_complete_trees(TrashScanner& scanner, bool holds_entries,
                                                         std::string& failed_path) {
  for (std::size_t previous_count = 0;;) {
    auto items = co_await scanner.scan_entries(holds_entries);
    if (!items) co_return items;
    const TrashScanner::SealedDirectories& sealed = scanner.get_sealed_directories();
    if (!sealed.unfinished_path.empty()) {
      failed_path = sealed.unfinished_path;
      co_return Error::kNotEmpty;
    }
    if (std::exchange(previous_count, sealed.count) == sealed.count) co_return items;
  }
}

Task<Result<void>> send_purge(Session& session, const Context& context, proto::Mutation mutation) {
  const GroupId partition = get_partition(ObjectId{mutation.purge_trash().keys(0).object()});
  const auto reply =
      co_await session.send_mutation(session.start_call(context), partition, std::move(mutation));
  if (!reply) co_return reply.error();
  co_return {};
}

Task<Result<void>> purge_items(Session& session, const Context& context,
                               const std::vector<const TrashItem*>& items) {
  std::vector<proto::Mutation> mutations;
  std::map<GroupId, std::size_t> mutation_indexes;
  for (const TrashItem* item : items) {
    const auto [index, is_new] =
        mutation_indexes.try_emplace(get_partition(item->attributes.id), mutations.size());
    if (is_new) mutations.emplace_back();
    proto::PurgeTrashRequest& request = *mutations[index->second].mutable_purge_trash();
    proto::TrashKey& key = *request.add_keys();
    key.set_project(item->project);
    key.set_removal_time(protocol::encode_time(item->removal_time));
    key.set_object(to_underlying(item->attributes.id));
    if (request.keys_size() == protocol::kMaxTrashBatch) mutation_indexes.erase(index);
  }
  WorkerPool workers(session.get_loop(), kPurgeWorkerCount);
  const auto start_purge = [&](std::size_t index) {
    return send_purge(session, context, std::move(mutations[index]));
  };
  co_return co_await workers.run_jobs(mutations.size(), start_purge);
}

}  // namespace

Task<Result<TrashListing>> list_trash(Session& session, Context context, TrashSelection selection) {
  TrashScanner scanner(session, std::move(context), std::move(selection));
  if (const auto status = co_await scanner.select_projects(); !status) co_return status.error();
  auto items = co_await scanner.scan_entries(/*holds_entries=*/false);
  if (!items) co_return items.error();
  std::erase_if(*items, is_staging_item);
  TrashListing listing{.expired_time = scanner.get_expired_time()};
  listing.entries.reserve(items->size());
  for (TrashEntry& entry : *items) listing.entries.push_back(std::move(entry));
  co_return listing;
}

Task<Result<void>> restore_trash(Session& session, ContentReader& content, Context context,
                                 TrashSelection selection, RestoreOptions options,
                                 RestoreReport* report) {
  RestoreReport unused_report;
  if (report == nullptr) report = &unused_report;
  *report = {};
  const auto source_path = normalize_trash_path(selection.path);
  if (!source_path) co_return source_path.error();
  const auto target_path =
      options.target_path.empty() ? source_path : normalize_trash_path(options.target_path);
  if (!target_path) co_return target_path.error();

  TrashScanner scanner(session, context, std::move(selection));
  if (const auto status = co_await scanner.select_projects(); !status) co_return status;
  runtime::TaskScope renewals;
  renewals.spawn(scanner.renew_holds());
  const auto items =
      co_await scan_complete_trees(scanner, /*holds_entries=*/true, report->failed_path);
  if (!items) co_return items.error();
  report->expired_time = scanner.get_expired_time();
  const RestorePlan plan(scanner, *items, *source_path == *target_path);
  if (plan.find_node(*source_path) == nullptr) co_return Error::kNotFound;
  TreeRestorer restorer(session, content, context, plan, options, *report);
  const auto status = co_await restorer.restore_tree(*source_path, *target_path);
  std::ranges::sort(report->skipped_paths, {}, &RestoreReport::SkippedPath::path);
  std::ranges::sort(report->restricted_paths);
  co_return status;
}

Task<Result<std::uint64_t>> purge_trash(Session& session, Context context,
                                        TrashSelection selection) {
  TrashScanner scanner(session, context, std::move(selection));
  if (const auto status = co_await scanner.select_projects(); !status) co_return status.error();
  std::string failed_path;
  const auto items = co_await scan_complete_trees(scanner, /*holds_entries=*/false, failed_path);
  if (!items) co_return items.error();
  // The deepest go first, so that the rest keep their paths if this is interrupted.
  std::map<std::ptrdiff_t, std::vector<const TrashItem*>, std::greater<>> levels;
  for (const TrashItem& item : *items) levels[std::ranges::count(item.path, '/')].push_back(&item);
  for (const auto& [depth, level] : levels) {
    if (const auto status = co_await purge_items(session, context, level); !status)
      co_return status.error();
  }
  co_return items->size() - std::ranges::count_if(*items, is_staging_item);
}

}  // namespace tetherfs::client
