// The effects of a command: the writes that a leader could replicate in its place.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include <google/protobuf/io/coded_stream.h>

#include "storage/row_store.h"

namespace tetherfs::replay {

enum class EffectType : std::uint8_t { kPut, kErase, kDeclareRowEmpty };

// Passes every call to another store, and encodes the writes.
class EffectRecorder final : public storage::RowStore {
 public:
  explicit EffectRecorder(storage::RowStore& store) : store_(store) {}

  [[nodiscard]] std::string take_effects() {
    std::string effects = effects_;
    effects_.clear();
    return effects;
  }

  void put(storage::RowKey row, std::string_view column, std::string_view value) override {
    record_effect(EffectType::kPut, row, column, value);
    store_.put(row, column, value);
  }
  void erase(storage::RowKey row, std::string_view column) override {
    record_effect(EffectType::kErase, row, column, {});
    store_.erase(row, column);
  }
  void declare_row_empty(storage::RowKey row) override {
    record_effect(EffectType::kDeclareRowEmpty, row, {}, {});
    store_.declare_row_empty(row);
  }

  std::optional<std::string_view> get(storage::RowKey row, std::string_view column) override {
    return store_.get(row, column);
  }
  void scan_row(storage::RowKey row, std::string_view column, CellVisitor visitor) override {
    store_.scan_row(row, column, visitor);
  }
  void scan_table(storage::RowKey row, std::string_view column, TableVisitor visitor) override {
    store_.scan_table(row, column, visitor);
  }

 private:
  void record_effect(EffectType type, storage::RowKey row, std::string_view column,
                     std::string_view value) {
    std::uint8_t header[32] = {static_cast<std::uint8_t>(type), row.table};
    std::uint8_t* end = header + 2;
    for (const std::uint64_t number : {row.id, column.size(), value.size()}) {
      end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, end);
    }
    effects_.append(reinterpret_cast<const char*>(header), end - header)
        .append(column)
        .append(value);
  }

  storage::RowStore& store_;
  std::string effects_;
};

// `effects` is a result of EffectRecorder::take_effects.
inline void apply_effects(std::string_view effects, storage::RowStore& store) {
  while (!effects.empty()) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(effects.data());
    google::protobuf::io::CodedInputStream input(bytes + 2, static_cast<int>(effects.size() - 2));
    storage::RowKey row{.table = bytes[1]};
    std::uint64_t column_size = 0;
    std::uint64_t value_size = 0;
    for (std::uint64_t* number : {&row.id, &column_size, &value_size}) input.ReadVarint64(number);
    effects.remove_prefix(2 + input.CurrentPosition());

    const EffectType type{bytes[0]};
    const std::string_view column = effects.substr(0, column_size);
    if (type == EffectType::kPut) store.put(row, column, effects.substr(column_size, value_size));
    if (type == EffectType::kErase) store.erase(row, column);
    if (type == EffectType::kDeclareRowEmpty) store.declare_row_empty(row);
    effects.remove_prefix(column_size + value_size);
  }
}

}  // namespace tetherfs::replay
