#pragma once

#include <optional>
#include <string_view>

#include <absl/container/fixed_array.h>

#include "base/check.h"
#include "storage/row_store.h"

namespace tetherfs::storage {

template <typename Record>
[[nodiscard]] std::optional<Record> try_parse_record(std::string_view bytes) {
  std::optional<Record> record(std::in_place);
  if (!record->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) record.reset();
  return record;
}

// The store and the log are checksummed, and a peer's cells have passed a CellValidator, so bytes
// that do not parse are a broken invariant.
template <typename Record>
[[nodiscard]] Record parse_record(std::string_view bytes) {
  Record record;
  check(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a record parses");
  return record;
}

template <typename Record>
[[nodiscard]] std::optional<Record> find_record(RowStore& store, RowKey row,
                                                std::string_view column) {
  const auto bytes = store.get(row, column);
  if (!bytes) return std::nullopt;
  return parse_record<Record>(*bytes);
}

// A small record needs no allocation.
template <typename Record>
void put_record(RowStore& store, RowKey row, std::string_view column, const Record& record) {
  absl::FixedArray<char, 1024> bytes(record.ByteSizeLong());
  record.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(bytes.data()));
  store.put(row, column, {bytes.data(), bytes.size()});
}

}  // namespace tetherfs::storage
