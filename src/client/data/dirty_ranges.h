#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "client/data/content_writer.h"

namespace tetherfs::client {

// Collects the writes that become one WriteBlock. A later write replaces the bytes of earlier ones.
class DirtyRanges {
 public:
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Returns how many bytes the next write may have. 0 means that the block is full.
  [[nodiscard]] std::size_t get_free_bytes() const;
  [[nodiscard]] std::uint64_t get_end_offset() const {
    return is_empty() ? 0 : ranges_.rbegin()->first + ranges_.rbegin()->second.size();
  }
  // The keys are offsets. Ranges do not overlap.
  [[nodiscard]] const std::map<std::uint64_t, std::string>& get_ranges() const { return ranges_; }

  void write(std::uint64_t offset, std::string_view data);

  // Returns all ranges as a block, and becomes empty.
  [[nodiscard]] WriteBlock take_block();

 private:
  std::map<std::uint64_t, std::string> ranges_;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::client
