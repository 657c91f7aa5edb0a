#include "storage/group_store.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/big_endian.h"
#include "base/check.h"
#include "protocol/storage.pb.h"
#include "storage/effects.h"

namespace tetherfs::storage {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// Release 0.1.0 counts generations in steps of 1, also after a downgrade, and never reaches ours.
constexpr std::uint32_t kGenerationStep = 1024;
// A table scan that has to merge more changed pages starts a flush, so that the next one is cheap.
constexpr std::size_t kMaxMergedPageCount = 16384;

std::string get_manifest_key(GroupId group) { return KeySpace{group, 0}.get_first_key(); }

std::string get_group_end_key(GroupId group) {
  return get_manifest_key(GroupId{to_underlying(group) + 1});
}

Mutation erase_generation(KeySpace keys) {
  return {Mutation::Type::kEraseRange, keys.get_first_key(), keys.get_end_key()};
}

// Returns an empty batch for an empty range, because a range tombstone slows later reads.
WriteBatch erase_if_present(const KeyValueStore& store, const std::string& first_key,
                            const std::string& end_key) {
  WriteBatch batch;
  store.scan(first_key, end_key, [&](std::string_view /*key*/, std::string_view /*value*/) {
    batch.push_back({Mutation::Type::kEraseRange, first_key, end_key});
    return false;
  });
  return batch;
}

std::uint64_t count_cell_bytes(std::string_view column, std::optional<std::string_view> value) {
  return value ? kKeyPrefixBytes + column.size() + value->size() : 0;
}

// Only a name in the command of a faulty peer can exceed the limit, which no page could hold.
std::string_view limit_column(std::string_view column) { return column.substr(0, kMaxColumnBytes); }

}  // namespace

GroupStore::GroupStore(ShardStore& shard, GroupId group)
    : shard_(shard), keys_{group, 0}, cache_namespace_(shard.cache_.create_namespace()) {
  last_generation_ = read_last_generation(shard_.writer_.get_store(), group).generation;
  load_manifest();
  if (keys_.generation == 0) keys_ = reserve_generation();
  // Any other generation is an unfinished snapshot.
  erase_in_background(KeySpace{group, 1}.get_first_key(), keys_.get_first_key());
  erase_in_background(keys_.get_end_key(), get_group_end_key(group));
  changes_ = shard_.cache_.begin_change_set();
  check(shard_.groups_.emplace(group, this).second, "a group is opened only once");
}

GroupStore::~GroupStore() {
  shard_.groups_.erase(keys_.group);
  discard_changes();
}

Task<void> GroupStore::erase_group(ShardStore& shard, GroupId group, bool has_existed) {
  check(!shard.groups_.contains(group), "an erased group is not open");
  const auto was_present = std::make_shared<bool>(false);
  co_await shard.writer_.write(shard.loop_, [was_present, group,
                                             &store = shard.writer_.get_store()] {
    WriteBatch batch = erase_if_present(store, get_manifest_key(group), get_group_end_key(group));
    *was_present = !batch.empty();
    return batch;
  });
  if (has_existed || *was_present) co_await shard.writer_.sync(shard.loop_);
}

void GroupStore::load_manifest() {
  const std::optional<std::string> encoded =
      shard_.writer_.get_store().get(get_manifest_key(keys_.group));
  if (!encoded) return;

  proto::StoreManifest manifest;
  if (!manifest.ParseFromString(*encoded) || manifest.format_version() != kFormatVersion) {
    throw SetupError(
        fmt::format("store of group {}: format version {} is not supported (expected {})",
                    to_underlying(keys_.group), manifest.format_version(), kFormatVersion));
  }
  keys_.generation = manifest.generation();
  applied_position_ = {manifest.applied_index(), manifest.applied_term()};
  flushed_position_ = durable_position_ = applied_position_;
  replica_metadata_ = manifest.replica_metadata();
  cell_bytes_ = manifest.cell_bytes();
  if (!manifest.has_no_erased_ranges()) {
    shard_.writer_.get_store().purge_erased_ranges(keys_.get_first_key(), keys_.get_end_key());
  }
}

// A crash that loses the reservation also loses every later write to the generation.
KeySpace GroupStore::reserve_generation() {
  const std::uint32_t step_count = std::max(last_generation_, keys_.generation) / kGenerationStep;
  last_generation_ = (step_count + 1) * kGenerationStep;
  check(last_generation_ != 0, "a group uses fewer than 2^22 generations on one server");
  Mutation reservation{Mutation::Type::kPut, get_last_generation_key(keys_.group), {}};
  append_big_endian(reservation.operand, last_generation_);
  std::ignore =
      shard_.writer_.write(shard_.loop_, [reservation] { return WriteBatch{reservation}; });
  return {keys_.group, last_generation_};
}

Mutation GroupStore::encode_manifest() const {
  proto::StoreManifest manifest;
  manifest.set_format_version(kFormatVersion);
  manifest.set_generation(keys_.generation);
  manifest.set_applied_index(applied_position_.index);
  manifest.set_applied_term(applied_position_.term);
  manifest.set_replica_metadata(replica_metadata_);
  manifest.set_cell_bytes(cell_bytes_);
  manifest.set_has_no_erased_ranges(true);
  return {Mutation::Type::kPut, get_manifest_key(keys_.group), manifest.SerializeAsString()};
}

RowPage& GroupStore::acquire_page(RowKey row, std::string_view column, std::size_t cell_count) {
  const CachedRowKey key(cache_namespace_, row);
  if (RowPage* page = shard_.cache_.find_page(key, column)) [[likely]] {
    return *page;
  }
  return shard_.loader_.load_page({keys_, key, column, cell_count});
}

std::optional<std::string_view> GroupStore::get(RowKey row, std::string_view column) {
  column = limit_column(column);
  const RowPage& page = acquire_page(row, column);
  return page.find_value(page.search_column(column));
}

void GroupStore::put(RowKey row, std::string_view column, std::string_view value) {
  column = limit_column(column);
  if (effects_ != nullptr) append_effect(*effects_, {Effect::Type::kPut, row, column, value});
  set_cell({row, column}, value);
}

void GroupStore::erase(RowKey row, std::string_view column) {
  column = limit_column(column);
  if (effects_ != nullptr) append_effect(*effects_, {Effect::Type::kErase, row, column, {}});
  set_cell({row, column}, std::nullopt);
}

void GroupStore::set_cell(CellKey key, std::optional<std::string_view> value) {
  is_applying_ = true;
  shard_.unflushed_bytes_ -= changes_->get_byte_count();
  RowPage& page = shard_.cache_.make_writable(acquire_page(key.row, key.column), *changes_);
  const RowPage::SearchResult position = page.search_column(key.column);
  const std::optional<std::string_view> old_value = page.find_value(position);
  cell_bytes_ += count_cell_bytes(key.column, value) - count_cell_bytes(key.column, old_value);
  if (value) {
    shard_.cache_.put_cell(page, position, key.column, *value, *changes_);
  } else if (old_value) {
    page.erase_cell(position.index);
  }
  shard_.unflushed_bytes_ += changes_->get_byte_count();
}

void GroupStore::declare_row_empty(RowKey row) {
  if (effects_ != nullptr) append_effect(*effects_, {Effect::Type::kDeclareRowEmpty, row, {}, {}});
  const CachedRowKey key(cache_namespace_, row);
  if (const RowPage* page = shard_.cache_.find_page(key, {})) {
    // An abort would protect nothing: the replay after a restart finds the row uncached.
    if (!page->is_empty()) {
      spdlog::error("group {}: row {} of table {} is declared empty, but has cells; run fsck",
                    to_underlying(keys_.group), row.id, row.table);
    }
  } else if (!shard_.cache_.is_large_row(key)) {
    shard_.cache_.insert_empty_row(key);
  }
}

void GroupStore::release_row(RowKey row) {
  if (effects_ != nullptr) append_effect(*effects_, {Effect::Type::kReleaseRow, row, {}, {}});
  RowPage* page = shard_.cache_.find_page({cache_namespace_, row}, {});
  if (page == nullptr || !changes_->contains(*page)) return;
  page->cache_state.is_released = true;
  // The KeyValueStore may still show cells that a flush in progress erases.
  if (page->get_cell_count() > 0 || is_flushing()) return;
  shard_.unflushed_bytes_ -= page->get_capacity();
  shard_.cache_.drop_unchanged_page(*page, *changes_);
}

// Each miss loads as many cells as the scan has visited, so a long scan needs few reads.
void GroupStore::scan_row(RowKey row, std::string_view first_column, CellVisitor visitor) {
  std::optional<std::string> end_column;
  std::size_t cell_count = 1;
  for (std::string_view column = limit_column(first_column);; column = *end_column) {
    const RowPage& page = acquire_page(row, column, cell_count);
    if (!page.visit_cells(column, visitor) || page.cache_state.is_whole_row) return;
    cell_count += page.get_cell_count();
    end_column = shard_.cache_.find_next_column({cache_namespace_, row}, column);
    if (!end_column) return;
  }
}

void GroupStore::scan_table(RowKey first_row, std::string_view first_column, TableVisitor visitor) {
  const std::size_t merged_page_count = scan_rows(
      {first_row, first_column}, {first_row.table, kLastRow.id},
      [&](CellKey key, std::string_view value) { return visitor(key.row.id, key.column, value); });
  if (merged_page_count > kMaxMergedPageCount && !is_applying_ && !is_flushing()) start_flush();
}

std::size_t GroupStore::scan_rows(CellKey first, RowKey last_row, CellKeyVisitor visitor) const {
  std::vector<RowKey> changed_rows;
  const auto add_rows = [&](const ChangeSet& changes) {
    for (const ChangeSet::Entry& entry : changes.get_entries()) {
      if (first.row <= entry.row && entry.row <= last_row) changed_rows.push_back(entry.row);
    }
  };
  add_rows(*changes_);
  for (const auto& flush : flushes_) add_rows(*flush->changes);
  const std::size_t page_count = changed_rows.size();
  MergedScan(shard_.cache_, cache_namespace_, std::move(changed_rows), first, last_row)
      .visit_cells(shard_.writer_.get_store(), keys_, visitor);
  return page_count;
}

bool GroupStore::prefetch_cells(RowKey row, std::string_view column, std::size_t cell_count) {
  column = limit_column(column);
  const CachedRowKey key(cache_namespace_, row);
  std::optional<std::string> end_column;
  while (const RowPage* page = shard_.cache_.find_page(key, column)) {
    if (cell_count == 0 || page->cache_state.is_whole_row) return true;
    cell_count -= std::min(cell_count, page->get_cell_count() - page->search_column(column).index);
    if (cell_count == 0) return true;
    end_column = shard_.cache_.find_next_column(key, column);
    if (!end_column) return true;
    column = *end_column;
  }
  shard_.loader_.queue_load({keys_, key, column, cell_count});
  return false;
}

Task<void> GroupStore::wait_for_prefetches() { co_await shard_.loader_.wait_for_loads(); }

void GroupStore::set_applied_position(LogPosition position) {
  check(position.index > applied_position_.index, "the applied index increases");
  applied_position_ = position;
  is_applying_ = false;
  // A slow store gets fewer and larger batches, so that its queue does not delay snapshots.
  if (changes_->get_byte_count() >= shard_.options_.flush_bytes && !is_flushing()) {
    start_flush();
  }
  shard_.limit_unflushed_bytes();
  shard_.count_applied_entry();
  shard_.cache_.evict_pages(0);
}

void GroupStore::set_replica_metadata(std::string metadata) {
  is_applying_ = true;
  replica_metadata_ = std::move(metadata);
}

LogPosition GroupStore::get_durable_position() {
  const WriteSequence durable_sequence = shard_.writer_.get_durable_sequence();
  while (!flushes_.empty() && flushes_.front()->sequence.value_or(UINT64_MAX) <= durable_sequence) {
    durable_position_ = flushes_.front()->position;
    flushes_.pop_front();
  }
  return durable_position_;
}

void GroupStore::request_sync(LogIndex index) {
  index = std::min(index, applied_position_.index);
  if (get_durable_position().index >= index) return;
  if (flushed_position_.index < index) start_flush();
  shard_.schedule_sync();
}

Task<void> GroupStore::sync_applied_state() {
  start_flush();
  co_await shard_.writer_.sync(shard_.loop_);
}

void GroupStore::start_flush() {
  check(!is_applying_, "a flush does not start in the middle of a command");
  if (flushed_position_ != applied_position_) flush_with_manifest({});
}

void GroupStore::flush_with_manifest(WriteBatch mutations) {
  flushed_position_ = applied_position_;
  mutations.push_back(encode_manifest());
  flushes_.push_back(std::make_shared<ShardStore::Flush>(
      applied_position_, std::exchange(changes_, shard_.cache_.begin_change_set())));
  shard_.flush_tasks_.spawn(shard_.run_flush(flushes_.back(), keys_, std::move(mutations)));
}

void GroupStore::discard_changes() {
  shard_.unflushed_bytes_ -= changes_->get_byte_count();
  shard_.cache_.end_change_set(*changes_);
}

std::shared_ptr<SnapshotReader> GroupStore::create_snapshot_reader() {
  start_flush();
  return std::make_shared<SnapshotReader>(shard_.loop_, shard_.writer_, keys_, applied_position_,
                                          replica_metadata_);
}

// A snapshot is received into a new generation, which no manifest names before the commit.
void GroupStore::begin_snapshot() {
  abandon_snapshot();
  snapshot_writer_.emplace(shard_.loop_, shard_.writer_, reserve_generation(),
                           shard_.options_.snapshot_table_bytes);
}

void GroupStore::abandon_snapshot() {
  if (!snapshot_writer_) return;
  const KeySpace keys = snapshot_writer_->get_keys();
  erase_in_background(keys.get_first_key(), keys.get_end_key());
  snapshot_writer_.reset();
}

void GroupStore::erase_in_background(std::string first_key, std::string end_key) {
  std::ignore = shard_.writer_.write(
      shard_.loop_, std::bind_front(erase_if_present, std::cref(shard_.writer_.get_store()),
                                    std::move(first_key), std::move(end_key)));
}

Task<Result<void>> GroupStore::write_snapshot_chunk(SnapshotChunk chunk,
                                                    CellValidator is_cell_valid) {
  check(snapshot_writer_.has_value(), "begin_snapshot precedes write_snapshot_chunk");
  return snapshot_writer_->write_chunk(std::move(chunk), std::move(is_cell_valid));
}

void GroupStore::commit_snapshot(LogPosition position, std::string replica_metadata) {
  check(snapshot_writer_.has_value(), "begin_snapshot precedes commit_snapshot");
  check(position.index >= applied_position_.index, "a snapshot is not older than the state");
  discard_changes();
  changes_ = shard_.cache_.begin_change_set();
  cache_namespace_ = shard_.cache_.create_namespace();

  const KeySpace old_keys = std::exchange(keys_, snapshot_writer_->get_keys());
  applied_position_ = position;
  cell_bytes_ = snapshot_writer_->get_cell_bytes();
  snapshot_writer_.reset();
  replica_metadata_ = std::move(replica_metadata);
  flush_with_manifest({erase_generation(old_keys)});
}

std::uint64_t GroupStore::compute_digest() const {
  std::uint64_t digest = 0;
  scan_rows({}, kLastRow, [&](CellKey key, std::string_view value) {
    digest = hash_cell(digest, key, value);
    return true;
  });
  return digest;
}

}  // namespace tetherfs::storage
