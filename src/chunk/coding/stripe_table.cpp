#include "chunk/coding/stripe_table.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "chunk/catalog_tables.h"
#include "protocol/stripe.h"
#include "storage/record.h"

namespace tetherfs::chunk {
namespace {

// The resolution with which the sparse index orders the stripes.
constexpr std::uint64_t kLiveShareCount = 32;

using FragmentSet = std::set<std::pair<DiskAddress, ChunkKey>>;

std::string encode_key(ChunkKey key) { return encode_words({key.term, key.counter}); }

ChunkKey decode_key(std::string_view bytes) {
  return {read_big_endian(bytes), read_big_endian(bytes.substr(kColumnWordBytes))};
}

storage::RowKey make_fragment_row(DiskAddress disk) {
  return {kFragmentTable, to_underlying(disk.server)};
}

std::string make_fragment_column(DiskAddress disk, ChunkKey fragment) {
  return encode_words({disk.disk, fragment.term, fragment.counter});
}

FragmentSet list_index_entries(const proto::StripeRecord& stripe) {
  FragmentSet entries;
  for (const proto::FragmentRecord& fragment : stripe.fragments()) {
    entries.emplace(get_address(fragment), get_key(fragment.id()));
    if (fragment.is_corrupt()) entries.emplace(kCorruptFragments, get_key(fragment.id()));
  }
  return entries;
}

}  // namespace

bool StripeTable::is_cell_valid(storage::RowKey row, std::string_view column,
                                std::string_view value) {
  switch (row.table) {
    case kStripeTable: {
      const auto stripe = storage::try_parse_record<proto::StripeRecord>(value);
      return stripe && protocol::is_stripe_valid(*stripe) && stripe->id().term() == row.id &&
             column == make_column(get_key(stripe->id()));
    }
    case kStripeContentTable:
      return storage::try_parse_record<proto::StripeContent>(value).has_value();
    case kFragmentTable:
      return column.size() == 3 * kColumnWordBytes && value.size() == 2 * kColumnWordBytes;
    case kFragmentCountTable:
      return column.size() == kColumnWordBytes && value.size() == kColumnWordBytes;
    case kSparseStripeTable:
      return column.size() == 2 * kColumnWordBytes;
    default:
      return true;
  }
}

void StripeTable::load(const proto::StripeTotals& totals) {
  totals_ = totals;
  fragment_counts_.clear();
  if (totals.stripe_count() == 0) return;
  store_.scan_table({kFragmentCountTable, 0}, {},
                    [&](std::uint64_t server, std::string_view column, std::string_view value) {
                      const DiskAddress disk{static_cast<ServerId>(server),
                                             read_big_endian(column)};
                      fragment_counts_[disk] = read_big_endian(value);
                      return true;
                    });
}

void StripeTable::add_stripe(const proto::StripeRecord& stripe,
                             const proto::StripeContent& content) {
  const ChunkKey key = get_key(stripe.id());
  storage::put_record(store_, {kStripeContentTable, key.term}, make_column(key), content);
  update_stripe(stripe);
}

void StripeTable::update_stripe(const proto::StripeRecord& stripe) {
  const ChunkKey key = get_key(stripe.id());
  const proto::StripeRecord& no_stripe = proto::StripeRecord::default_instance();
  const bool is_dropped = stripe.live_length() == 0;
  const std::optional<proto::StripeRecord> old_stripe = find_stripe(key);
  if (old_stripe) {
    update_totals(*old_stripe, -1);
    update_sparse_index(*old_stripe, -1);
    update_fragment_index(*old_stripe, is_dropped ? no_stripe : stripe, -1);
  }
  if (is_dropped) {
    store_.erase({kStripeTable, key.term}, make_column(key));
    store_.erase({kStripeContentTable, key.term}, make_column(key));
    return;
  }
  update_totals(stripe, 1);
  update_sparse_index(stripe, 1);
  update_fragment_index(stripe, old_stripe ? *old_stripe : no_stripe, 1);
  storage::put_record(store_, {kStripeTable, key.term}, make_column(key), stripe);
}

void StripeTable::update_totals(const proto::StripeRecord& stripe, std::int64_t sign) {
  const std::int64_t fragment_count = sign * stripe.fragments_size();
  totals_.set_stripe_count(totals_.stripe_count() + sign);
  totals_.set_chunk_count(totals_.chunk_count() + sign * stripe.live_chunk_count());
  totals_.set_live_bytes(totals_.live_bytes() + sign * stripe.live_length());
  totals_.set_data_bytes(totals_.data_bytes() + sign * stripe.data_length());
  totals_.set_fragment_count(totals_.fragment_count() + fragment_count);
  totals_.set_fragment_bytes(totals_.fragment_bytes() + fragment_count * stripe.fragment_length());
  totals_.set_corrupt_fragment_count(
      totals_.corrupt_fragment_count() +
      sign * std::ranges::count_if(stripe.fragments(), &proto::FragmentRecord::is_corrupt));

  auto& codes = *totals_.mutable_codes();
  auto use = std::ranges::find_if(codes, [&](const proto::StripeTotals::CodeUse& other) {
    return protocol::are_codes_equal(other.code(), stripe.code());
  });
  if (use == codes.end()) {
    *codes.Add()->mutable_code() = stripe.code();
    use = codes.end() - 1;
  }
  use->set_stripe_count(use->stripe_count() + sign);
  if (use->stripe_count() == 0) codes.erase(use);
}

void StripeTable::update_sparse_index(const proto::StripeRecord& stripe, std::int64_t sign) {
  if (stripe.live_length() == stripe.data_length()) return;
  const storage::RowKey row{kSparseStripeTable,
                            stripe.live_length() * kLiveShareCount / stripe.data_length()};
  if (sign > 0) {
    store_.put(row, encode_key(get_key(stripe.id())), {});
  } else {
    store_.erase(row, encode_key(get_key(stripe.id())));
  }
}

void StripeTable::update_fragment_index(const proto::StripeRecord& stripe,
                                        const proto::StripeRecord& other, std::int64_t sign) {
  const FragmentSet other_entries = list_index_entries(other);
  for (const auto& [disk, fragment] : list_index_entries(stripe)) {
    if (other_entries.contains({disk, fragment})) continue;
    const std::string column = make_fragment_column(disk, fragment);
    if (sign > 0) {
      store_.put(make_fragment_row(disk), column, encode_key(get_key(stripe.id())));
    } else {
      store_.erase(make_fragment_row(disk), column);
    }

    const storage::RowKey count_row{kFragmentCountTable, to_underlying(disk.server)};
    const std::uint64_t fragment_count = fragment_counts_[disk] += sign;
    if (fragment_count > 0) {
      store_.put(count_row, encode_words({disk.disk}), encode_words({fragment_count}));
    } else {
      store_.erase(count_row, encode_words({disk.disk}));
      fragment_counts_.erase(disk);
    }
  }
}

std::optional<proto::StripeRecord> StripeTable::find_stripe(ChunkKey key) const {
  return storage::find_record<proto::StripeRecord>(store_, {kStripeTable, key.term},
                                                   make_column(key));
}

proto::StripeContent StripeTable::get_content(ChunkKey key) const {
  return storage::find_record<proto::StripeContent>(store_, {kStripeContentTable, key.term},
                                                    make_column(key))
      .value_or(proto::StripeContent());
}

std::optional<ChunkKey> StripeTable::find_fragment(ServerId server, ChunkKey fragment) const {
  for (auto entry = fragment_counts_.lower_bound({server, 0});
       entry != fragment_counts_.end() && entry->first.server == server; ++entry) {
    const DiskAddress disk = entry->first;
    const auto stripe = store_.get(make_fragment_row(disk), make_fragment_column(disk, fragment));
    if (stripe) return decode_key(*stripe);
  }
  return std::nullopt;
}

std::vector<ChunkKey> StripeTable::list_stripes(ChunkKey first, std::size_t max_count) const {
  return list_keys(store_, kStripeTable, first, max_count);
}

std::vector<StripeTable::IndexEntry> StripeTable::list_fragments(DiskAddress disk, ChunkKey first,
                                                                 std::size_t max_count) const {
  std::vector<IndexEntry> entries;
  store_.scan_table(
      make_fragment_row(disk), make_fragment_column(disk, first),
      [&](std::uint64_t server, std::string_view column, std::string_view value) {
        if (server != to_underlying(disk.server) || read_big_endian(column) != disk.disk) {
          return false;
        }
        entries.push_back({decode_key(column.substr(kColumnWordBytes)), decode_key(value)});
        return entries.size() < max_count;
      });
  return entries;
}

std::vector<ChunkKey> StripeTable::list_sparse_stripes(std::size_t max_count) const {
  std::vector<ChunkKey> keys;
  store_.scan_table(
      {kSparseStripeTable, 0}, {},
      [&](std::uint64_t /*share*/, std::string_view column, std::string_view /*value*/) {
        keys.push_back(decode_key(column));
        return keys.size() < max_count;
      });
  return keys;
}

}  // namespace tetherfs::chunk
