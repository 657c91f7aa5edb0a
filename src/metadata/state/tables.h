#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/fixed_array.h>

#include "base/big_endian.h"
#include "base/check.h"
#include "base/namespace_limits.h"
#include "storage/record.h"
#include "storage/row_store.h"

// The layout of a partition in its RowStore. docs/formats.md describes it.
namespace tetherfs::metadata {

inline constexpr std::uint32_t kPartitionFormatVersion = 1;

inline constexpr std::uint8_t kPartitionTable = 1;
inline constexpr std::uint8_t kObjectTable = 2;   // One row per object number.
inline constexpr std::uint8_t kSessionTable = 3;  // One row per client.
inline constexpr std::uint8_t kLeaseTable = 4;    // One row per client that has a lock lease.
// One row per epoch each. See epochs/epoch_table.h.
inline constexpr std::uint8_t kPreservedTable = 5;
inline constexpr std::uint8_t kLateStepTable = 6;

inline constexpr storage::RowKey kHeaderRow{kPartitionTable, 0};
inline constexpr storage::RowKey kIntentRow{kPartitionTable, 1};   // By log index.
inline constexpr storage::RowKey kCommitRow{kPartitionTable, 2};   // By attempt term and counter.
inline constexpr storage::RowKey kOrphanRow{kPartitionTable, 3};   // By log index and object id.
inline constexpr storage::RowKey kTrimRow{kPartitionTable, 4};     // By object id.
inline constexpr storage::RowKey kGarbageRow{kPartitionTable, 5};  // By chunk id and owner.
inline constexpr storage::RowKey kFenceRow{kPartitionTable, 6};    // By chunk group.
inline constexpr storage::RowKey kWindowRow{kPartitionTable, 7};   // By object id and window.
inline constexpr storage::RowKey kProvisionalCommitRow{kPartitionTable, 8};  // By log index.
inline constexpr storage::RowKey kFencedTermRow{kPartitionTable, 9};         // By home partition.
inline constexpr storage::RowKey kUndoRow{kPartitionTable, 10};              // By slot.
inline constexpr storage::RowKey kWriterIndexRow{kPartitionTable, 20};       // By object id.
inline constexpr storage::RowKey kSerialRangeRow{kPartitionTable, 30};       // By last serial.
inline constexpr storage::RowKey kUsageRow{kPartitionTable, 31};             // By project and uid.
inline constexpr storage::RowKey kQuotaRow{kPartitionTable, 32};             // By project and uid.
inline constexpr storage::RowKey kRetagRow{kPartitionTable, 33};        // By project and object id.
inline constexpr storage::RowKey kProjectRootRow{kPartitionTable, 34};  // By object id.
inline constexpr storage::RowKey kTrashRow{kPartitionTable, 35};  // By project, time and object.
inline constexpr storage::RowKey kTrashPolicyRow{kPartitionTable, 36};  // By project.
// By log index and object id.
inline constexpr storage::RowKey kUnverifiedRemovalRow{kPartitionTable, 37};
inline constexpr storage::RowKey kEpochRow{kPartitionTable, 60};  // By snapshot id.

// Columns of an object's row. The record sorts first.
inline constexpr std::string_view kRecordColumn;
inline constexpr std::string_view kXattrPrefix = "a";     // Followed by the name.
inline constexpr std::string_view kEntryPrefix = "e";     // Followed by the cookie and the name.
inline constexpr std::string_view kFileLockPrefix = "k";  // Followed by the owner.
inline constexpr std::string_view kLinkPrefix = "l";      // Followed by the directory and the name.
inline constexpr std::string_view kChunkUsePrefix = "r";  // Followed by the chunk id.
inline constexpr std::string_view kTrashPrefix = "t";     // Followed by the project and the time.
inline constexpr std::string_view kLossColumn = "u";
inline constexpr std::string_view kAbandonedPrefix = "v";     // Followed by a session and a number.
inline constexpr std::string_view kRegistrationPrefix = "w";  // Followed by the session.
inline constexpr std::string_view kExtentPrefix = "x";  // Followed by the extent's end offset.

// Returns a column that sorts by `numbers`.
[[nodiscard]] inline std::string make_column(std::initializer_list<std::uint64_t> numbers) {
  std::string column;
  for (const std::uint64_t number : numbers) append_big_endian(column, number);
  return column;
}

// As make_column, without an allocation.
template <std::size_t kNumberCount>
class NumericColumn {
 public:
  explicit NumericColumn(std::same_as<std::uint64_t> auto... numbers)
      : numbers_{htobe64(numbers)...} {}

  operator std::string_view() const {
    return {reinterpret_cast<const char*>(numbers_.data()), sizeof numbers_};
  }

 private:
  std::array<std::uint64_t, kNumberCount> numbers_;
};

template <typename... Numbers>
NumericColumn(Numbers...) -> NumericColumn<sizeof...(Numbers)>;

// Returns number `index` of a column from make_column.
[[nodiscard]] inline std::uint64_t get_column_number(std::string_view column, std::size_t index) {
  return read_big_endian(column.substr(index * sizeof(std::uint64_t)));
}

// A column of an object's row without its prefix.
struct NamedColumn {
  std::uint64_t number = 0;
  std::string_view name;
};

// Holds such a column with its prefix. A name of valid length needs no allocation.
class ColumnBuffer {
 public:
  ColumnBuffer(std::string_view prefix, NamedColumn suffix)
      : bytes_(prefix.size() + sizeof suffix.number + suffix.name.size()) {
    const auto number =
        std::bit_cast<std::array<char, sizeof suffix.number>>(htobe64(suffix.number));
    char* end = std::ranges::copy(prefix, bytes_.data()).out;
    std::ranges::copy(suffix.name, std::ranges::copy(number, end).out);
  }

  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  absl::FixedArray<char, 1 + sizeof(std::uint64_t) + kMaxNameBytes> bytes_;
};

[[nodiscard]] inline std::string make_column(std::string_view prefix, NamedColumn suffix) {
  return std::string(ColumnBuffer(prefix, suffix));
}

[[nodiscard]] inline std::optional<NamedColumn> parse_column(std::string_view prefix,
                                                             std::string_view column) {
  if (!column.starts_with(prefix)) return std::nullopt;
  column.remove_prefix(prefix.size());
  return NamedColumn{read_big_endian(column), column.substr(sizeof(std::uint64_t))};
}

using storage::find_record;
using storage::parse_record;
using storage::put_record;

}  // namespace tetherfs::metadata
