#include "mount/metrics/mount_metrics.h"

#include <linux/fuse.h>

#include <cerrno>
#include <cstring>
#include <functional>
#include <map>
#include <utility>

#include "mount/cache/directory_cache.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

std::string get_operation_name(std::uint32_t opcode) {
  static const std::map<std::uint32_t, const char*> names{
      {FUSE_LOOKUP, "lookup"},     {FUSE_GETATTR, "getattr"},     {FUSE_SETATTR, "setattr"},
      {FUSE_READLINK, "readlink"}, {FUSE_SYMLINK, "symlink"},     {FUSE_MKNOD, "mknod"},
      {FUSE_MKDIR, "mkdir"},       {FUSE_UNLINK, "unlink"},       {FUSE_RMDIR, "rmdir"},
      {FUSE_RENAME, "rename"},     {FUSE_RENAME2, "rename"},      {FUSE_LINK, "link"},
      {FUSE_OPEN, "open"},         {FUSE_CREATE, "create"},       {FUSE_READ, "read"},
      {FUSE_WRITE, "write"},       {FUSE_FLUSH, "flush"},         {FUSE_FSYNC, "fsync"},
      {FUSE_RELEASE, "release"},   {FUSE_STATFS, "statfs"},       {FUSE_SETXATTR, "setxattr"},
      {FUSE_GETXATTR, "getxattr"}, {FUSE_LISTXATTR, "listxattr"}, {FUSE_REMOVEXATTR, "removexattr"},
      {FUSE_OPENDIR, "opendir"},   {FUSE_READDIR, "readdir"},     {FUSE_GETLK, "getlk"},
      {FUSE_SETLK, "setlk"},       {FUSE_SETLKW, "setlkw"},       {FUSE_FALLOCATE, "fallocate"},
      {FUSE_LSEEK, "lseek"},       {FUSE_TMPFILE, "create"}};
  const auto name = names.find(opcode);
  return name == names.end() ? "other" : name->second;
}

void add_upcall_metrics(const UpcallRecorder& recorder, metrics::MetricSet& metrics) {
  std::map<std::string, runtime::LatencyHistogram::Totals> totals_by_name;
  for (std::uint32_t opcode = 0; opcode < UpcallRecorder::kOpcodeCount; ++opcode) {
    recorder.durations[opcode].add_to_totals(totals_by_name[get_operation_name(opcode)]);
  }
  for (const auto& [name, totals] : totals_by_name) {
    metrics.add_histogram("tetherfs_mount_upcall_duration_seconds",
                          "From reading a request of the kernel to answering it.", totals,
                          {{"operation", name}});
  }
  for (int number = 1; std::cmp_less(number, UpcallRecorder::kErrnoCount); ++number) {
    const std::uint64_t count = recorder.error_counts[number].get_value();
    // An alert must see the first occurrence of these, so they are listed from the start.
    if (count == 0 && number != EIO && number != ENOSPC) continue;
    metrics.add_counter("tetherfs_mount_upcall_errors_total", "Errors returned to the kernel.",
                        count, {{"errno", strerrorname_np(number)}});
  }
}

void add_directory_metrics(const DirectoryCacheCounters& counters, metrics::MetricSet& metrics) {
  metrics.add_gauge("tetherfs_mount_cached_directories",
                    "Directories whose entry the kernel has cached.", counters.entry_count);
  for (const auto& [event, count] :
       {std::pair("entry_installed", counters.installation_count),
        std::pair("entry_cancelled", counters.cancellation_count),
        std::pair("attributes_cached", counters.attribute_timeout_count),
        std::pair("walk_admitted", counters.cached_step_count),
        std::pair("operand_cached", counters.cached_operand_count)}) {
    metrics.add_counter("tetherfs_mount_directory_cache_events_total",
                        "Uses of the kernel's directory cache.", count, {{"event", event}});
  }
}

void add_page_metrics(bool is_enabled, const vfs::PageCounters& pages,
                      metrics::MetricSet& metrics) {
  metrics.add_gauge("tetherfs_mount_page_cache_enabled", "1 if reads can use the page cache.",
                    is_enabled);
  metrics.add_counter("tetherfs_mount_page_cache_opens_total",
                      "Descriptors that share the page cache.", pages.open_count);
  metrics.add_counter("tetherfs_mount_page_cache_leases_total",
                      "Leases for reads without an upcall.", pages.lease_count);
  metrics.add_counter("tetherfs_mount_page_cache_read_bytes_total",
                      "Bytes that were read into the page cache.", pages.read_bytes);
  metrics.add_counter("tetherfs_mount_page_cache_updates_total",
                      "Changes of files that were applied to the page cache.", pages.update_count);
}

}  // namespace

MountMetrics::MountMetrics(MountState& state, const std::string& address)
    : state_(state),
      query_(state.loop,
             [&state] {
               return Snapshot{state.client.get_counters(),
                               state.client.get_lost_write_count(),
                               state.upcalls.get_task_count(),
                               state.directory_cache != nullptr
                                   ? state.directory_cache->get_counters()
                                   : DirectoryCacheCounters{},
                               state.files.get_pages().is_enabled(),
                               state.files.get_pages().get_counters()};
             }),
      endpoint_(address, std::bind_front(&MountMetrics::collect_metrics, this)) {
  state_.upcall_recorder = &recorder_;
}

MountMetrics::~MountMetrics() { state_.upcall_recorder = nullptr; }

void MountMetrics::collect_metrics(metrics::MetricSet& metrics) {
  add_upcall_metrics(recorder_, metrics);
  query_.start_query();
  const std::optional<Snapshot> snapshot =
      query_.wait_for_value(std::chrono::steady_clock::now() + metrics::kLoopQueryTimeout);
  metrics.add_gauge("tetherfs_mount_stalled", "1 if the event loop did not answer this scrape.",
                    !snapshot);
  if (!snapshot) return;
  metrics.add_gauge("tetherfs_mount_pending_upcalls", "Unanswered requests of the kernel.",
                    snapshot->pending_upcall_count);
  metrics.add_counter("tetherfs_mount_lost_writes_total",
                      "Times that buffered writes were discarded without being stored.",
                      snapshot->lost_write_count);
  add_directory_metrics(snapshot->directories, metrics);
  add_page_metrics(snapshot->has_page_cache, snapshot->pages, metrics);
  const ClientCounters& client = snapshot->client;
  metrics.add_counter("tetherfs_mount_requests_total", "Requests to metadata partitions.",
                      client.request_count);
  metrics.add_counter("tetherfs_mount_cache_hits_total", "Queries that the cache has answered.",
                      client.hit_count);
  metrics.add_counter("tetherfs_mount_cache_recalls_total", "Items that servers have taken back.",
                      client.recall_count);
  metrics.add_counter("tetherfs_mount_cache_evictions_total", "Objects dropped for lack of memory.",
                      client.eviction_count);
  metrics.add_gauge("tetherfs_mount_cache_bytes", "Size of the cache.", client.cached_bytes);
}

}  // namespace tetherfs::mount
