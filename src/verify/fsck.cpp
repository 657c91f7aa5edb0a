#include "verify/fsck.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "base/check.h"
#include "verify/fsck/chunk_references.h"
#include "verify/fsck/cluster_reader.h"
#include "verify/fsck/confirmation.h"
#include "verify/fsck/stripes.h"
#include "verify/fsck/suspects.h"
#include "verify/history_format.h"

namespace tetherfs::verify {

namespace {

// Directs each query and scan to one snapshot, or with the id 0 to the live tree.
class SnapshotCaller final : public rpc::Caller {
 public:
  SnapshotCaller(rpc::Caller& caller, std::uint64_t id) : caller_(caller), id_(id) {}

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    if (request.has_query()) request.mutable_query()->set_tree_snapshot(id_);
    if (request.has_scan()) request.mutable_scan()->set_tree_snapshot(id_);
    return caller_.call(std::move(request), deadline);
  }

 private:
  rpc::Caller& caller_;
  std::uint64_t id_;
};

}  // namespace

Task<FsckReport> run_fsck(runtime::EventLoop& loop, rpc::Caller& caller, proto::ClusterMap map,
                          FsckOptions options) {
  SnapshotCaller snapshot_caller(caller, options.snapshot ? options.snapshot->id() : 0);
  while (options.snapshot &&
         std::cmp_greater(map.partitions_size(), options.snapshot->partition_count()))
    map.mutable_partitions()->RemoveLast();
  ClusterReader reader(loop, snapshot_caller, map, options.request_timeout);
  Suspects suspects = co_await find_suspects(reader, options, /*checks_chunks=*/true);
  FsckReport report = std::move(suspects.report);
  co_await check_chunk_groups(reader, map, report);

  for (const auto& [sums, confirm_defects] :
       {std::pair(&suspects.record_sums, &confirm_object_defects),
        std::pair(&suspects.project_sums, &confirm_projects)}) {
    // A retag that was pending at the cut stays pending.
    if (options.snapshot && sums == &suspects.project_sums) continue;
    while (!reader.has_failed()) {
      std::vector<ObjectId> objects = sums->take_nonzero_objects();
      if (objects.empty()) break;
      co_await confirm_defects(reader, std::move(objects), report);
    }
  }
  co_await confirm_seals(reader, std::move(suspects.remote_sealed_entries), report);
  co_await confirm_unreachable_directories(reader, std::move(suspects.detached_directories),
                                           report);

  std::ranges::sort(report.defects, {}, [](const Defect& defect) {
    return std::tie(defect.object, defect.kind, defect.description);
  });
  // Several extents may reference the same defective chunk.
  report.defects.erase(std::ranges::unique(report.defects).begin(), report.defects.end());
  report.scan_count = reader.get_scan_count();
  report.has_spill_failed = suspects.record_sums.has_failed() || suspects.project_sums.has_failed();
  report.unavailable_groups = reader.get_unavailable_groups();
  co_return report;
}

std::string_view get_name(DefectKind kind) {
  switch (kind) {
    case DefectKind::kMissingRoot:
      return "missing_root";
    case DefectKind::kDanglingEntry:
      return "dangling_entry";
    case DefectKind::kLinkMismatch:
      return "link_mismatch";
    case DefectKind::kWrongType:
      return "wrong_type";
    case DefectKind::kWrongLinkCount:
      return "wrong_link_count";
    case DefectKind::kWrongDirectorySize:
      return "wrong_directory_size";
    case DefectKind::kWrongCookieOrder:
      return "wrong_cookie_order";
    case DefectKind::kContentSizeMismatch:
      return "content_size_mismatch";
    case DefectKind::kUnreachableDirectory:
      return "unreachable_directory";
    case DefectKind::kEntryInRemovedDirectory:
      return "entry_in_removed_directory";
    case DefectKind::kInvalidExtent:
      return "invalid_extent";
    case DefectKind::kWrongChunkUse:
      return "wrong_chunk_use";
    case DefectKind::kMissingChunk:
      return "missing_chunk";
    case DefectKind::kChunkMismatch:
      return "chunk_mismatch";
    case DefectKind::kInvalidStripe:
      return "invalid_stripe";
    case DefectKind::kMisplacedFragments:
      return "misplaced_fragments";
    case DefectKind::kAliasedDirectory:
      return "aliased_directory";
    case DefectKind::kUnsealedEntry:
      return "unsealed_entry";
    case DefectKind::kWriterMismatch:
      return "writer_mismatch";
    case DefectKind::kWrongProject:
      return "wrong_project";
    case DefectKind::kWrongUsage:
      return "wrong_usage";
    case DefectKind::kTrashMismatch:
      return "trash_mismatch";
    case DefectKind::kInvalidAcl:
      return "invalid_acl";
    case DefectKind::kOrphanQueueMismatch:
      return "orphan_queue_mismatch";
  }
  abort_process("invalid DefectKind");
}

std::string format_report(const FsckReport& report) {
  std::string text = fmt::format(
      "objects: {}, directories: {}, entries: {}, orphans: {}, intents: {}\n", report.object_count,
      report.directory_count, report.entry_count, report.orphan_count, report.intent_count);
  text += fmt::format("allocated bytes: {}, chunks: {}, chunk bytes: {}, unreferenced chunks: {}\n",
                      report.allocated_bytes, report.chunk_count, report.chunk_bytes,
                      report.get_unreferenced_chunk_count());
  if (report.stripe_count > 0) text += fmt::format("stripes: {}\n", report.stripe_count);
  if (report.incomplete_file_count > 0) {
    text += fmt::format("incomplete files: {} (see `tetherfs fs incomplete list`)\n",
                        report.incomplete_file_count);
  }
  if (report.changed_count > 0) {
    text += fmt::format("objects skipped because they changed during the check: {}\n",
                        report.changed_count);
  }
  if (report.unchecked_usage_count > 0) {
    text +=
        fmt::format("partitions whose usage was skipped because it changed during the check: {}\n",
                    report.unchecked_usage_count);
  }
  for (const Defect& defect : report.defects) {
    text += fmt::format("{}: object {}: {}\n", get_name(defect.kind), format_id(defect.object),
                        defect.description);
  }
  for (const ObjectId file : report.unreadable_files) {
    text += fmt::format(
        "unreadable: object {}: a chunk is lost, or a stripe lacks too many fragments\n",
        format_id(file));
  }
  if (report.has_spill_failed) text += "a temporary file failed, so the check is incomplete\n";
  if (report.has_unconfirmed_cycle) {
    text +=
        "directories that keep changing appear to be unreachable; pause the clients and run fsck "
        "again\n";
  }
  for (const GroupId group : report.unavailable_groups) {
    text += fmt::format("{} {} is unavailable\n", is_partition(group) ? "partition" : "group",
                        to_underlying(group));
  }
  return text;
}

}  // namespace tetherfs::verify
