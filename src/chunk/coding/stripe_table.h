#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "chunk/coding/disk_address.h"
#include "chunk/files/chunk_key.h"
#include "protocol/stripe.pb.h"
#include "storage/row_store.h"

namespace tetherfs::chunk {

// A corrupt fragment is also indexed under this address, which no disk has.
inline constexpr DiskAddress kCorruptFragments{};

// The part of a Catalog that has the stripes. It indexes them by disk and by their share of
// garbage, so that neither a repair nor a repacking scans them all.
class StripeTable {
 public:
  struct IndexEntry {
    ChunkKey fragment;
    ChunkKey stripe;
  };

  explicit StripeTable(storage::RowStore& store) : store_(store) {}

  // True also for a cell of another table.
  [[nodiscard]] static bool is_cell_valid(storage::RowKey row, std::string_view column,
                                          std::string_view value);

  // The owner stores the totals.
  void load(const proto::StripeTotals& totals);
  // Both take a valid record. A stripe without live bytes is dropped.
  void add_stripe(const proto::StripeRecord& stripe, const proto::StripeContent& content);
  void update_stripe(const proto::StripeRecord& stripe);

  [[nodiscard]] const proto::StripeTotals& get_totals() const { return totals_; }
  // Has no count of 0.
  [[nodiscard]] const std::map<DiskAddress, std::uint64_t>& get_fragment_counts() const {
    return fragment_counts_;
  }
  [[nodiscard]] std::optional<proto::StripeRecord> find_stripe(ChunkKey key) const;
  // Empty for an unknown stripe.
  [[nodiscard]] proto::StripeContent get_content(ChunkKey key) const;
  // Returns the stripe that has `fragment` on any disk of `server`.
  [[nodiscard]] std::optional<ChunkKey> find_fragment(ServerId server, ChunkKey fragment) const;

  // Each returns up to `max_count` items. The first two ascend from `first` on.
  [[nodiscard]] std::vector<ChunkKey> list_stripes(ChunkKey first, std::size_t max_count) const;
  [[nodiscard]] std::vector<IndexEntry> list_fragments(DiskAddress disk, ChunkKey first,
                                                       std::size_t max_count) const;
  // The stripes with garbage, those with the highest share first.
  [[nodiscard]] std::vector<ChunkKey> list_sparse_stripes(std::size_t max_count) const;

 private:
  // `sign` is 1 to add the stripe, and -1 to remove it.
  void update_totals(const proto::StripeRecord& stripe, std::int64_t sign);
  void update_sparse_index(const proto::StripeRecord& stripe, std::int64_t sign);
  // Adds or removes the entries that `stripe` has and `other` lacks.
  void update_fragment_index(const proto::StripeRecord& stripe, const proto::StripeRecord& other,
                             std::int64_t sign);

  storage::RowStore& store_;
  proto::StripeTotals totals_;
  std::map<DiskAddress, std::uint64_t> fragment_counts_;
};

}  // namespace tetherfs::chunk
