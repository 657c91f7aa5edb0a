#include "metadata/state/serial_ranges.h"

#include <string_view>

#include "metadata/state/tables.h"

namespace tetherfs::metadata {
namespace {

// Empty if `first` exceeds `last`.
struct SerialRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

// Returns the first run of unused serials from `serial` on.
SerialRange find_unused_range(storage::RowStore& store, std::uint64_t serial) {
  SerialRange range{serial, kMaxSerial};
  store.scan_row(kSerialRangeRow, make_column({serial}),
                 [&](std::string_view column, std::string_view value) {
                   const std::uint64_t first_used =
                       parse_record<proto::SerialRangeRecord>(value).first_serial();
                   if (first_used > range.first) {
                     range.last = first_used - 1;
                     return false;
                   }
                   range.first = get_column_number(column, 0) + 1;
                   return true;
                 });
  return range;
}

}  // namespace

bool is_serial_used(storage::RowStore& store, const proto::PartitionHeader& header,
                    std::uint64_t serial) {
  return (serial >= header.range_first_serial() && serial <= header.last_serial()) ||
         find_unused_range(store, serial).first != serial;
}

// The first range starts at serial 0, which is therefore never issued.
void start_serial_range(storage::RowStore& store, proto::PartitionHeader& header,
                        std::uint64_t first_serial) {
  if (header.range_first_serial() <= header.last_serial()) {
    proto::SerialRangeRecord used;
    used.set_first_serial(header.range_first_serial());
    put_record(store, kSerialRangeRow, make_column({header.last_serial()}), used);
  }
  SerialRange range = find_unused_range(store, first_serial);
  if (range.first > range.last) range = find_unused_range(store, 0);
  header.set_range_first_serial(range.first);
  header.set_range_last_serial(range.last);
  // The sum wraps if the new range is below the previous one.
  header.set_skipped_serial_count(header.skipped_serial_count() + range.first - 1 -
                                  header.last_serial());
  header.set_last_serial(range.first - 1);
  header.set_skip_serial(header.last_serial());
}

}  // namespace tetherfs::metadata
