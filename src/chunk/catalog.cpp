#include "chunk/catalog.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <string_view>
#include <utility>

#include <fmt/format.h>

#include "base/probe.h"
#include "chunk/catalog_tables.h"
#include "protocol/stripe.h"
#include "storage/record.h"
#include "tetherfs/result.h"

namespace tetherfs::chunk {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

constexpr std::string_view kHeaderColumn;

}  // namespace

proto::ChunkCommand::ReplaceFragment make_fragment_replacement(
    const proto::StripeRecord& stripe, int index, const proto::FragmentRecord& new_fragment) {
  proto::ChunkCommand::ReplaceFragment replacement;
  *replacement.mutable_stripe() = stripe.id();
  replacement.set_index(index);
  *replacement.mutable_old_id() = stripe.fragments(index).id();
  *replacement.mutable_fragment() = new_fragment;
  return replacement;
}

bool Catalog::is_cell_valid(storage::RowKey row, std::string_view column, std::string_view value) {
  if (row == kHeaderRow) {
    const auto header = storage::try_parse_record<proto::ChunkGroupHeader>(value);
    return header && header->format_version() <= kFormatVersion;
  }
  if (row.table < kReplicatedChunkTable || row.table > kCodedChunkTable) {
    return StripeTable::is_cell_valid(row, column, value);
  }
  return column.size() == sizeof(ChunkKey::counter) &&
         storage::try_parse_record<proto::ChunkRecord>(value);
}

void Catalog::load() {
  header_ = storage::find_record<proto::ChunkGroupHeader>(store_, kHeaderRow, kHeaderColumn)
                .value_or(proto::ChunkGroupHeader());
  if (header_.format_version() > kFormatVersion) {
    throw SetupError(fmt::format(
        "a chunk group has format version {}, but this release supports only version {}",
        header_.format_version(), kFormatVersion));
  }
  header_.set_format_version(kFormatVersion);
  stripes_.load(header_.stripe_totals());
}

Catalog::Changes Catalog::apply(const proto::ChunkCommand& command,
                                std::uint64_t membership_version) {
  Changes changes;
  if (command.has_add() && command.add().membership_version() == membership_version &&
      get_key(command.add().chunk()) >= get_watermark()) {
    changes.added_chunk = get_key(command.add().chunk());
    add_chunk(*changes.added_chunk, command.add().record());
  }
  for (const proto::ChunkId& chunk : command.confirmed_chunks()) {
    store_.erase({kUnconfirmedTable, chunk.term()}, make_column(get_key(chunk)));
  }
  for (const proto::ChunkId& chunk : command.deleted_chunks()) {
    extract_chunk(get_key(chunk), changes);
    store_.erase({kUnconfirmedTable, chunk.term()}, make_column(get_key(chunk)));
  }
  if (command.has_add_stripe()) add_stripe(command.add_stripe(), changes);
  for (const auto& replacement : command.replaced_fragments())
    replace_fragment(replacement, changes);
  // The header of a group that never had a stripe equals that of an earlier release.
  if (header_.has_stripe_totals() || stripes_.get_totals().stripe_count() > 0) {
    *header_.mutable_stripe_totals() = stripes_.get_totals();
  }
  header_.set_swept_recovery_term(
      std::max(header_.swept_recovery_term(), command.swept_recovery_term()));
  if (get_key(command.watermark()) > get_watermark()) {
    *header_.mutable_watermark() = command.watermark();
  }
  store_.put(kHeaderRow, kHeaderColumn, header_.SerializeAsString());
  return changes;
}

void Catalog::add_chunk(ChunkKey key, const proto::ChunkRecord& record) {
  store_.put({kReplicatedChunkTable, key.term}, make_column(key), record.SerializeAsString());
  store_.put({kUnconfirmedTable, key.term}, make_column(key), {});
  header_.set_chunk_count(header_.chunk_count() + 1);
  header_.set_byte_count(header_.byte_count() + record.length());
}

std::optional<proto::ChunkRecord> Catalog::extract_chunk(ChunkKey key, Changes& changes) {
  if (std::optional<proto::ChunkRecord> record = find_replicated(key)) {
    store_.erase({kReplicatedChunkTable, key.term}, make_column(key));
    header_.set_chunk_count(header_.chunk_count() - 1);
    header_.set_byte_count(header_.byte_count() - record->length());
    changes.released_chunks.push_back(key);
    return record;
  }
  std::optional<proto::ChunkRecord> record = find_coded(key);
  if (!record) return std::nullopt;
  store_.erase({kCodedChunkTable, key.term}, make_column(key));
  if (auto stripe = stripes_.find_stripe(get_key(record->location().stripe()))) {
    stripe->set_live_length(stripe->live_length() -
                            std::min(stripe->live_length(), record->length()));
    stripe->set_live_chunk_count(stripe->live_chunk_count() - 1);
    stripes_.update_stripe(*stripe);
    if (stripe->live_length() == 0) {
      changes.released_fragments.insert(changes.released_fragments.end(),
                                        stripe->fragments().begin(), stripe->fragments().end());
    }
  }
  return record;
}

// A file below the watermark may have been deleted. The proposer releases the files of a command
// without effect.
void Catalog::add_stripe(const proto::ChunkCommand::AddStripe& command, Changes& changes) {
  proto::StripeRecord stripe = command.record();
  std::uint64_t byte_count = 0;
  for (const proto::ChunkReference& chunk : command.content().chunks())
    byte_count += chunk.length();
  const auto is_abandoned = [this](const proto::FragmentRecord& fragment) {
    return get_key(fragment.id()) < get_watermark();
  };
  if (!protocol::is_stripe_valid(stripe) || stripe.live_length() != 0 ||
      stripe.data_length() != byte_count || stripes_.find_stripe(get_key(stripe.id())) ||
      std::ranges::any_of(stripe.fragments(), is_abandoned)) {
    return;
  }

  std::uint32_t end_offset = 0;
  for (const proto::ChunkReference& chunk : command.content().chunks()) {
    const ChunkKey key = get_key(chunk.id());
    end_offset += chunk.length();
    std::optional<proto::ChunkRecord> record = find_chunk(key);
    if (!record || record->length() != chunk.length()) {
      hit_probe<"coding.chunk_deleted_during_conversion">();
      continue;
    }
    extract_chunk(key, changes);
    record->clear_holders();
    record->clear_write_time_seconds();
    *record->mutable_location()->mutable_stripe() = stripe.id();
    record->mutable_location()->set_offset(end_offset - chunk.length());
    storage::put_record(store_, {kCodedChunkTable, key.term}, make_column(key), *record);
    stripe.set_live_length(stripe.live_length() + chunk.length());
    stripe.set_live_chunk_count(stripe.live_chunk_count() + 1);
  }
  stripes_.add_stripe(stripe, command.content());
}

void Catalog::replace_fragment(const proto::ChunkCommand::ReplaceFragment& command,
                               Changes& changes) {
  std::optional<proto::StripeRecord> stripe = stripes_.find_stripe(get_key(command.stripe()));
  if (!stripe || std::cmp_greater_equal(command.index(), stripe->fragments_size())) return;
  proto::FragmentRecord& fragment = *stripe->mutable_fragments(static_cast<int>(command.index()));
  const ChunkKey old_key = get_key(command.old_id());
  const ChunkKey new_key = get_key(command.fragment().id());
  if (get_key(fragment.id()) != old_key || (new_key != old_key && new_key < get_watermark()))
    return;
  if (new_key != old_key) changes.released_fragments.push_back(fragment);
  fragment = command.fragment();
  stripes_.update_stripe(*stripe);
}

std::optional<proto::ChunkRecord> Catalog::find_chunk(ChunkKey key) const {
  std::optional<proto::ChunkRecord> record = find_replicated(key);
  return record ? record : find_coded(key);
}

Task<void> Catalog::prefetch_chunks(
    const google::protobuf::RepeatedPtrField<proto::ChunkId>& chunks) const {
  bool are_cached = true;
  for (const proto::ChunkId& chunk : chunks) {
    const ChunkKey key = get_key(chunk);
    are_cached &= store_.prefetch_cells({kReplicatedChunkTable, key.term}, make_column(key), 0);
    if (!header_.has_stripe_totals()) continue;
    are_cached &= store_.prefetch_cells({kCodedChunkTable, key.term}, make_column(key), 0);
  }
  if (!are_cached) co_await store_.wait_for_prefetches();
}

std::optional<proto::ChunkRecord> Catalog::find_replicated(ChunkKey key) const {
  return storage::find_record<proto::ChunkRecord>(store_, {kReplicatedChunkTable, key.term},
                                                  make_column(key));
}

std::optional<proto::ChunkRecord> Catalog::find_coded(ChunkKey key) const {
  if (!header_.has_stripe_totals()) return std::nullopt;
  return storage::find_record<proto::ChunkRecord>(store_, {kCodedChunkTable, key.term},
                                                  make_column(key));
}

bool Catalog::prefetch_coded(ChunkKey key) const {
  if (!header_.has_stripe_totals()) return true;
  if (!store_.prefetch_cells({kCodedChunkTable, key.term}, make_column(key), 0)) return false;
  const std::optional<proto::ChunkRecord> record = find_coded(key);
  if (!record) return true;
  const ChunkKey stripe_key = get_key(record->location().stripe());
  return store_.prefetch_cells({kStripeTable, stripe_key.term}, make_column(stripe_key), 0);
}

Task<std::optional<Catalog::CodedChunk>> Catalog::load_coded(ChunkKey key) const {
  // One round for the chunk, and one for its stripe.
  for (int round = 0; round < 2 && !prefetch_coded(key); ++round)
    co_await store_.wait_for_prefetches();
  std::optional<proto::ChunkRecord> record = find_coded(key);
  auto stripe = record ? stripes_.find_stripe(get_key(record->location().stripe())) : std::nullopt;
  if (!record || !stripe) co_return std::nullopt;
  co_return CodedChunk{std::move(*record), std::move(*stripe)};
}

bool Catalog::is_replicated(ChunkKey key) const {
  return store_.get({kReplicatedChunkTable, key.term}, make_column(key)).has_value();
}

std::vector<ChunkKey> Catalog::list_replicated(ChunkKey first, std::size_t max_count) const {
  return list_keys(store_, kReplicatedChunkTable, first, max_count);
}

std::vector<ChunkKey> Catalog::list_chunks(ChunkKey first, std::size_t max_count) const {
  std::vector<ChunkKey> keys;
  std::ranges::merge(list_replicated(first, max_count),
                     list_keys(store_, kCodedChunkTable, first, max_count),
                     std::back_inserter(keys));
  keys.resize(std::min(keys.size(), max_count));
  return keys;
}

bool Catalog::is_unconfirmed(ChunkKey key) const {
  return store_.get({kUnconfirmedTable, key.term}, make_column(key)).has_value();
}

std::vector<ChunkKey> Catalog::list_unconfirmed(ChunkKey first, std::size_t max_count) const {
  return list_keys(store_, kUnconfirmedTable, first, max_count);
}

}  // namespace tetherfs::chunk
