#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "storage/log/log_types.h"

namespace tetherfs::storage {

// Records of any number of groups. They take effect in order, and a crash keeps all or none of
// them. A record that violates its precondition stops the process when the batch is written.
class LogBatch {
 public:
  // Replaces the entries from `index` on. Requires base.index < index <= last index + 1.
  void append_entry(GroupId group, LogIndex index, Term term, std::uint32_t kind,
                    std::string_view payload);

  void set_hard_state(GroupId group, const HardState& hard_state);

  // Discards every entry and keeps the hard state. The next entry has index base.index + 1.
  void reset_log(GroupId group, LogPosition base);

  // Discards the entries up to base.index, which must be at most the last index, and should be at
  // most GroupStore::get_durable_position().index. Does nothing if they are already discarded.
  void compact_log(GroupId group, LogPosition base);

  // Discards the entries and the hard state.
  void remove_group(GroupId group);

  [[nodiscard]] bool is_empty() const { return encoded_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return encoded_.size(); }

  // Returns a serialized proto::WalRecords.
  [[nodiscard]] std::string_view get_encoded_records() const { return encoded_; }

  // Keeps the allocated memory.
  void clear() { encoded_.clear(); }

 private:
  std::string encoded_;
};

}  // namespace tetherfs::storage
