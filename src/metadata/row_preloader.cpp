#include "metadata/row_preloader.h"

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/request_limits.h"
#include "metadata/snapshots/epoch_commands.h"
#include "metadata/writers/fence_index.h"
#include "metadata/writers/subtree_reads.h"
#include "protocol/request_cost.h"

namespace tetherfs::metadata {
namespace {

// Cells from the first extent of a read or a write on.
constexpr std::size_t kExtentCellCount = 2;
constexpr std::size_t kWriterCellCount = 2;

class RowPreloader {
 public:
  explicit RowPreloader(const PartitionState& state) : state_(state) {}

  [[nodiscard]] bool is_complete() const { return is_complete_; }

  void load_request(const proto::Request& request) {
    // A grant says whether the object has extended attributes, which follow its record.
    if (!request.leases().empty()) record_cell_count_ = 2;
    for (const proto::ParentLink& entry : request.prefetched_entries())
      load_entry_and_target(entry.directory(), entry.name());
    if (request.has_query()) return load_query(request.query());
    if (request.has_mutation()) return load_mutation(request.mutation());
    if (request.has_prepare()) return load_step(request.prepare().step());
    if (request.has_get_project()) load_object(request.get_project().object());
    if (request.has_flush_writers()) load_writers(request.flush_writers().file());
    for (const std::uint64_t id : request.read_links().objects()) load_object(id);
    for (const auto& position : request.read_subtree().directories()) {
      if (state_.is_local(ObjectId{position.directory()})) {
        is_complete_ &= prefetch_entries(state_, position);
      }
    }
    for (const auto& version : request.read_subtree().expected_versions()) {
      load_object(version.directory());
    }
  }

  void load_command(const proto::PartitionCommand& command) {
    loads_preserved_cells_ = state_.epochs.get_snapshot_count() != 0;
    if (command.has_mutate()) return load_mutation(command.mutate().mutation());
    if (command.has_prepare()) return load_step(command.prepare().step());
    if (command.epoch().has_merge_cell_count())
      is_complete_ &= prefetch_merged_cells(state_, command.epoch().merge_cell_count());
    if (command.has_revoke_writers()) load_writers(command.revoke_writers().file());
    for (const auto& orphan : command.collect_orphans().orphans()) load_object(orphan.object());
    if (const auto& orphans = command.collect_orphans().orphans(); !orphans.empty()) {
      load_cells(kOrphanRow, make_column({orphans[0].queue_index()}), orphans.size());
    }
    for (const auto& item : command.fence_chunks().items()) load_object(item.owner());
    for (const auto& key : command.expire_trash().keys()) load_trash_entry(decode(key));
  }

 private:
  bool load_cells(storage::RowKey row, std::string_view column, std::size_t cell_count) {
    const bool is_cached = state_.store.prefetch_cells(row, column, cell_count);
    is_complete_ &= is_cached;
    if (loads_preserved_cells_)
      is_complete_ &= state_.preserving_store.prefetch_preserved(row, column);
    return is_cached;
  }

  // Loads the object's record, and `cell_count` cells from `column` on. The read of an uncached row
  // includes its record. Returns false for an object of another partition.
  bool load_object(std::uint64_t id, std::string_view column = {}, std::size_t cell_count = 0) {
    const storage::RowKey row = state_.objects.get_row(ObjectId{id});
    return state_.is_local(ObjectId{id}) &&
           (column.empty() || load_cells(row, column, cell_count)) &&
           load_cells(row, kRecordColumn, record_cell_count_);
  }

  void load_content(std::uint64_t id, std::uint64_t offset) {
    load_object(id, ColumnBuffer(kExtentPrefix, {offset + 1, {}}), kExtentCellCount);
  }

  void load_writers(std::uint64_t id) {
    load_object(id, kLossColumn, kWriterCellCount);
    load_fences(id);
  }

  void load_fences(std::uint64_t id) { load_object(id, kWriterFencePrefix, kWriterCellCount); }

  void load_guarded_file(std::uint64_t id) {
    const NumericColumn column(id);
    if (load_object(id) && load_cells(kFenceIndexRow, column, 0) &&
        state_.store.get(kFenceIndexRow, column)) {
      load_fences(id);
    }
  }

  void load_trash_entry(const TrashKey& key) {
    is_complete_ &= state_.trash.prefetch_index(key, /*count=*/0);
    is_complete_ &= state_.trash.prefetch_entry(key);
  }

  bool load_entry(std::uint64_t directory, std::string_view name) {
    return load_object(directory, state_.entries.get_column(name));
  }

  // Returns the target if the entry is cached and exists.
  std::optional<std::uint64_t> find_target(std::uint64_t directory, std::string_view name) {
    if (!load_entry(directory, name)) return std::nullopt;
    const auto target = state_.entries.find(ObjectId{directory}, name);
    if (!target) return std::nullopt;
    return to_underlying(target->id);
  }

  void load_entry_and_target(std::uint64_t directory, std::string_view name) {
    if (const auto target = find_target(directory, name)) load_object(*target);
  }

  void load_lookup(const proto::LookupRequest& lookup) {
    std::optional<std::uint64_t> target = find_target(lookup.directory(), lookup.name());
    for (const std::string& name : lookup.further_names()) {
      if (target) target = find_target(*target, name);
    }
    if (!target || lookup.detail() == proto::LookupRequest::ENTRY) return;
    if (lookup.detail() == proto::LookupRequest::CONTENT || lookup.prefetch_bytes() > 0) {
      return load_content(*target, 0);
    }
    load_object(*target);
  }

  void load_listing(const proto::ReadDirectoryRequest& listing) {
    const std::uint32_t entry_count = std::min(listing.max_entries(), kMaxPageEntries);
    const ColumnBuffer first_column(kEntryPrefix, {listing.after_cookie() + 1, {}});
    if (!load_object(listing.directory(), first_column, entry_count + 1)) return;
    const std::uint32_t object_count =
        listing.with_attributes() ? entry_count : std::min(entry_count, listing.prefetch_count());
    if (object_count == 0) return;
    for (const ObjectId target :
         state_.entries.list_targets(ObjectId{listing.directory()}, first_column, object_count)) {
      load_object(to_underlying(target));
    }
  }

  void load_query(const proto::Query& query) {
    if (query.has_lookup()) return load_lookup(query.lookup());
    if (query.has_read()) return load_content(query.read().object(), query.read().offset());
    if (query.has_read_symlink()) return load_content(query.read_symlink().object(), 0);
    if (query.has_read_directory()) return load_listing(query.read_directory());
    if (query.has_get_parent()) load_object(query.get_parent().directory());
    if (query.has_get_xattr()) load_object(query.get_xattr().object(), kXattrPrefix, 1);
    if (protocol::is_bulk_query(query)) record_cell_count_ = 0;  // A large batch gets no grants.
    for (const std::uint64_t id : query.get_attributes().objects()) load_object(id);
  }

  void load_mutation(const proto::Mutation& mutation) {
    load_cells({kSessionTable, mutation.id().client()}, kRecordColumn, 0);
    for (const auto& release : mutation.released_fences()) load_fences(release.file());
    if (mutation.write().has_writer() || mutation.write().has_fence())
      load_writers(mutation.write().object());
    if (mutation.set_attributes().has_size()) load_writers(mutation.set_attributes().object());
    if (mutation.has_accept_file()) load_writers(mutation.accept_file().object());
    if (mutation.has_seal()) load_object(mutation.seal().object());
    for (const auto& key : mutation.purge_trash().keys()) load_trash_entry(decode(key));
    if (mutation.has_purge_entry())
      load_entry_and_target(mutation.purge_entry().directory(), mutation.purge_entry().name());
    if (mutation.has_create()) {
      load_entry(mutation.create().directory(), mutation.create().name());
    } else if (mutation.has_remove()) {
      load_entry_and_target(mutation.remove().directory(), mutation.remove().name());
    } else if (mutation.has_rename()) {
      load_entry_and_target(mutation.rename().source_directory(), mutation.rename().source_name());
      load_entry_and_target(mutation.rename().target_directory(), mutation.rename().target_name());
      if (!mutation.has_guarded_session()) return;
      const proto::RenameRequest& rename = mutation.rename();
      if (const auto file = find_target(rename.source_directory(), rename.source_name()))
        load_guarded_file(*file);
    } else if (mutation.has_link()) {
      load_entry(mutation.link().directory(), mutation.link().name());
      load_object(mutation.link().object());
      if (mutation.has_guarded_session()) load_guarded_file(mutation.link().object());
    } else if (mutation.has_retag()) {
      load_entry(mutation.retag().link().directory(), mutation.retag().link().name());
      load_object(mutation.retag().object());
    } else if (mutation.has_set_attributes()) {
      load_object(mutation.set_attributes().object());
    } else if (mutation.has_set_xattr()) {
      load_object(mutation.set_xattr().object(), kXattrPrefix, 1);
    } else if (mutation.has_set_file_lock()) {
      load_object(mutation.set_file_lock().object(), kFileLockPrefix, 1);
    } else if (!mutation.write().extents().empty()) {
      load_content(mutation.write().object(), mutation.write().extents(0).offset());
    }
  }

  void load_step(const proto::Step& step) {
    if (step.has_inspect_entry()) {
      load_entry(step.object(), step.inspect_entry().name());
    } else if (step.has_set_entry()) {
      load_entry(step.object(), step.set_entry().name());
    } else if (step.move_link().has_guarded_session() || step.add_link().has_guarded_session()) {
      load_guarded_file(step.object());
    } else if (!step.has_create_object()) {
      load_object(step.object());
    }
  }

  const PartitionState& state_;
  bool is_complete_ = true;
  bool loads_preserved_cells_ = false;
  std::size_t record_cell_count_ = 0;  // The cells to load from an object's record on.
};

}  // namespace

bool preload_rows(const PartitionState& state, const proto::Request& request) {
  RowPreloader preloader(state);
  preloader.load_request(request);
  return preloader.is_complete();
}

bool preload_rows(const PartitionState& state, const proto::PartitionCommand& command) {
  RowPreloader preloader(state);
  preloader.load_command(command);
  return preloader.is_complete();
}

}  // namespace tetherfs::metadata
