#include "storage/group_store.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "base/big_endian.h"
#include "base/check.h"
#include "base/limits.h"
#include "protocol/storage.pb.h"

namespace tetherfs::storage {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// Release 0.1.0 counts generations in steps of 1, also after a downgrade, and never reaches ours.
constexpr std::uint32_t kGenerationStep = 1024;

// A row up to this size is loaded whole: by a lookup, which must stay about as cheap as reading one
// cell, or by a scan.
constexpr std::uint32_t kLookupLoadBytes = 4 * kKibibyte;
constexpr std::uint32_t kScanLoadBytes = 64 * kKibibyte;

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

}  // namespace

GroupStore::GroupStore(ShardStore& shard, GroupId group)
    : shard_(shard), keys_{group, 0}, cache_namespace_(shard.cache_.create_namespace()) {
  last_generation_ = read_last_generation(shard_.writer_.get_store(), group).generation;
  load_manifest();
  if (keys_.generation == 0) keys_ = reserve_generation();
  // Any other generation is an unfinished snapshot.
  erase_in_background(KeySpace{group, 1}.get_first_key(), keys_.get_first_key());
  erase_in_background(keys_.get_end_key(), get_group_end_key(group));
  check(shard_.groups_.emplace(group, this).second, "a group is opened only once");
}

GroupStore::~GroupStore() {
  shard_.groups_.erase(keys_.group);
  shard_.unflushed_bytes_ -= changes_.get_byte_count();
  shard_.flushing_bytes_ -= flushing_bytes_;
}

Task<void> GroupStore::erase_group(ShardStore& shard, GroupId group) {
  check(!shard.groups_.contains(group), "an erased group is not open");
  const auto was_present = std::make_shared<bool>(false);
  co_await shard.writer_.write(shard.loop_, [was_present, group,
                                             &store = shard.writer_.get_store()] {
    WriteBatch batch = erase_if_present(store, get_manifest_key(group), get_group_end_key(group));
    *was_present = !batch.empty();
    return batch;
  });
  if (*was_present) co_await shard.writer_.sync(shard.loop_);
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

std::optional<std::string_view> GroupStore::get(RowKey row, std::string_view column) {
  return find_cell(acquire_row(row), {row, column});
}

void GroupStore::put(RowKey row, std::string_view column, std::string value) {
  set_cell({row, column}, std::move(value));
}

void GroupStore::erase(RowKey row, std::string_view column) {
  set_cell({row, column}, std::nullopt);
}

void GroupStore::declare_row_empty(RowKey row) {
  RowCache::Row& cached_row = acquire_row(row);
  shard_.cache_.mark_complete(cached_row);
  check(cached_row.get_cells().empty(), "a row that is declared empty has no cell");
}

void GroupStore::scan_row(RowKey row, std::string_view first_column, CellVisitor visitor) {
  RowCache::Row& cached_row = acquire_row(row);
  load_row(row, cached_row, kScanLoadBytes);
  if (!cached_row.is_complete()) {
    scan_uncached({row, first_column}, row,
                  [&](CellKey key, std::string_view value) { return visitor(key.column, value); });
    return;
  }
  const auto end = cached_row.get_cells().end();
  for (auto cell = cached_row.find_first_cell(first_column); cell != end; ++cell) {
    if (!visitor(cell->first, *cell->second)) return;
  }
}

void GroupStore::scan_table(RowKey first_row, std::string_view first_column, TableVisitor visitor) {
  scan_uncached(
      {first_row, first_column}, {first_row.table, kLastRow.id},
      [&](CellKey key, std::string_view value) { return visitor(key.row.id, key.column, value); });
}

RowCache::Row& GroupStore::acquire_row(RowKey key) {
  return shard_.cache_.acquire_row(cache_namespace_, key);
}

// Completes `row` unless it exceeds `limit_bytes`.
void GroupStore::load_row(RowKey key, RowCache::Row& row, std::uint32_t limit_bytes) {
  if (row.is_complete() || row.get_exceeded_limit() >= limit_bytes) return;
  std::size_t byte_count = 0;
  scan_uncached({.row = key}, key, [&](CellKey cell, std::string_view value) {
    byte_count += count_cell_bytes(cell.column, value);
    if (byte_count > limit_bytes) return false;
    shard_.cache_.set_cell(row, cell.column, std::string(value));
    return true;
  });
  if (byte_count > limit_bytes) {
    row.set_exceeded_limit(limit_bytes);
  } else {
    shard_.cache_.mark_complete(row);
  }
}

std::optional<std::string_view> GroupStore::find_cell(RowCache::Row& row, CellKey key) {
  load_row(key.row, row, kLookupLoadBytes);
  if (const std::optional<std::string>* value = row.find_cell(key.column)) return *value;
  if (row.is_complete()) return std::nullopt;
  shard_.cache_.set_cell(row, key.column, read_uncached(key));
  return *row.find_cell(key.column);
}

// Reads the cell first: only a change that knows the old state can be dropped when it is undone.
void GroupStore::set_cell(CellKey key, std::optional<std::string> value) {
  is_applying_ = true;
  RowCache::Row& row = acquire_row(key.row);
  const std::optional<std::string_view> old_value = find_cell(row, key);
  const bool was_present = old_value.has_value();
  if (!was_present && !value) return;
  cell_bytes_ += count_cell_bytes(key.column, value) - count_cell_bytes(key.column, old_value);

  shard_.unflushed_bytes_ -= changes_.get_byte_count();
  changes_.set_cell(key, value, was_present);
  shard_.unflushed_bytes_ += changes_.get_byte_count();
  shard_.cache_.set_cell(row, key.column, std::move(value));
}

// A flush may reach the KeyValueStore at any moment, but its ChangeSet hides every cell that it
// alters until it is visible.
std::optional<std::string> GroupStore::read_uncached(CellKey key) const {
  for (std::size_t depth = 0; const ChangeSet* changes = find_change_set(depth); ++depth) {
    if (const std::optional<std::string>* value = changes->find_cell(key)) return *value;
  }
  return shard_.writer_.get_store().get(keys_.encode_key(key));
}

// Visits the state that remains when the newest `depth` ChangeSets are left out.
void GroupStore::scan_uncached(CellKey first, RowKey last_row, CellKeyVisitor visitor,
                               std::size_t depth) const {
  if (const ChangeSet* changes = find_change_set(depth)) {
    const auto scan_below = [&](CellKeyVisitor merge_cell) {
      scan_uncached(first, last_row, merge_cell, depth + 1);
    };
    changes->scan_merged(first, last_row, scan_below, visitor);
    return;
  }
  shard_.writer_.get_store().scan(keys_.encode_key(first), keys_.get_row_end_key(last_row),
                                  [&](std::string_view key, std::string_view value) {
                                    return visitor(decode_key(key), value);
                                  });
}

// Depth 0 is the newest.
const ChangeSet* GroupStore::find_change_set(std::size_t depth) const {
  if (depth == 0) return &changes_;
  return depth <= flushing_changes_.size() ? flushing_changes_[depth - 1].get() : nullptr;
}

void GroupStore::set_applied_position(LogPosition position) {
  check(position.index > applied_position_.index, "the applied index increases");
  applied_position_ = position;
  is_applying_ = false;
  // A slow store gets fewer and larger batches, so that its queue does not delay snapshots.
  if (changes_.get_byte_count() >= shard_.options_.flush_bytes && flushing_changes_.empty()) {
    start_flush();
  }
  shard_.limit_unflushed_bytes();
}

void GroupStore::set_replica_metadata(std::string metadata) {
  is_applying_ = true;
  replica_metadata_ = std::move(metadata);
}

LogPosition GroupStore::get_durable_position() {
  const WriteSequence durable_sequence = shard_.writer_.get_durable_sequence();
  while (!written_positions_.empty() && written_positions_.front().sequence <= durable_sequence) {
    durable_position_ = written_positions_.front().position;
    written_positions_.pop_front();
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
  if (flushed_position_ == applied_position_) return;

  auto changes = std::make_shared<const ChangeSet>(std::exchange(changes_, {}));
  shard_.unflushed_bytes_ -= changes->get_byte_count();
  shard_.flushing_bytes_ += changes->get_byte_count();
  flushing_bytes_ += changes->get_byte_count();
  flushing_changes_.push_front(changes);
  flush_tasks_.spawn(flush_changes(std::move(changes)));
}

Task<void> GroupStore::flush_changes(std::shared_ptr<const ChangeSet> changes) {
  co_await write_with_manifest([changes, keys = keys_] { return changes->encode_batch(keys); });

  std::erase(flushing_changes_, changes);
  const std::size_t byte_count = changes->get_byte_count();
  // Frees the cells off the loop.
  shard_.writer_.get_write_executor().post([changes = std::move(changes)] {});
  flushing_bytes_ -= byte_count;
  shard_.release_flushing_bytes(byte_count);
}

// Writes the batch atomically with the manifest of the current applied position.
Task<void> GroupStore::write_with_manifest(absl::AnyInvocable<WriteBatch()> build_batch) {
  const LogPosition position = flushed_position_ = applied_position_;
  const WriteSequence sequence = co_await shard_.writer_.write(
      shard_.loop_, [build_batch = std::move(build_batch), manifest = encode_manifest()]() mutable {
        WriteBatch batch = build_batch();
        batch.push_back(std::move(manifest));
        return batch;
      });
  written_positions_.push_back({sequence, position});
}

std::unique_ptr<SnapshotReader> GroupStore::create_snapshot_reader() {
  start_flush();
  return std::make_unique<SnapshotReader>(shard_.loop_, shard_.writer_, keys_, applied_position_,
                                          replica_metadata_);
}

// A snapshot is received into a new generation, which no manifest names before the commit.
void GroupStore::begin_snapshot() {
  abandon_snapshot();
  received_keys_ = reserve_generation();
}

void GroupStore::abandon_snapshot() {
  if (!received_keys_) return;
  erase_in_background(received_keys_->get_first_key(), received_keys_->get_end_key());
  received_keys_.reset();
  received_cell_bytes_ = 0;
}

void GroupStore::erase_in_background(std::string first_key, std::string end_key) {
  std::ignore = shard_.writer_.write(
      shard_.loop_, std::bind_front(erase_if_present, std::cref(shard_.writer_.get_store()),
                                    std::move(first_key), std::move(end_key)));
}

Task<Result<void>> GroupStore::write_snapshot_chunk(std::string data) {
  check(received_keys_.has_value(), "begin_snapshot precedes write_snapshot_chunk");
  const auto byte_count = std::make_shared<std::optional<std::uint64_t>>();
  co_await shard_.writer_.write(
      shard_.loop_, [byte_count, data = std::move(data), keys = *received_keys_] {
        std::optional<WriteBatch> batch = decode_snapshot_chunk(data, keys);
        if (!batch) return WriteBatch{};
        *byte_count = 0;
        for (const Mutation& cell : *batch) **byte_count += cell.key.size() + cell.operand.size();
        return std::move(*batch);
      });
  if (!*byte_count) co_return Error::kInvalidArgument;
  received_cell_bytes_ += **byte_count;
  co_return {};
}

void GroupStore::commit_snapshot(LogPosition position, std::string replica_metadata) {
  check(received_keys_.has_value(), "begin_snapshot precedes commit_snapshot");
  check(position.index >= applied_position_.index, "a snapshot is not older than the state");
  shard_.unflushed_bytes_ -= std::exchange(changes_, {}).get_byte_count();
  flushing_changes_.clear();
  cache_namespace_ = shard_.cache_.create_namespace();

  const KeySpace old_keys = std::exchange(keys_, *std::exchange(received_keys_, std::nullopt));
  applied_position_ = position;
  cell_bytes_ = std::exchange(received_cell_bytes_, 0);
  replica_metadata_ = std::move(replica_metadata);
  flush_tasks_.spawn(
      write_with_manifest([old_keys] { return WriteBatch{erase_generation(old_keys)}; }));
}

std::uint64_t GroupStore::compute_digest() const {
  std::uint64_t digest = 0;
  scan_uncached({}, kLastRow, [&](CellKey key, std::string_view value) {
    digest = hash_cell(digest, key, value);
    return true;
  });
  return digest;
}

}  // namespace tetherfs::storage
