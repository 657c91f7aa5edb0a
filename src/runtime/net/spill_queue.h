#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/file_descriptor.h"

namespace tetherfs::runtime {

// A FIFO queue of records in an unnamed temporary file, which exists only while the queue is not
// empty. Nothing is synced, so the calls normally touch only the page cache.
class SpillQueue {
 public:
  explicit SpillQueue(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Logs the cause and returns false if `record` cannot be written. The queue is then unchanged.
  [[nodiscard]] bool push_record(std::string_view record);
  // Requires a record. Logs the cause and returns nothing if it cannot be read.
  [[nodiscard]] std::optional<std::string> pop_record();
  void clear();

  [[nodiscard]] bool is_empty() const { return read_offset_ == write_offset_; }
  // Includes the records that were popped since the queue was last empty.
  [[nodiscard]] std::uint64_t get_file_size() const { return write_offset_; }

 private:
  std::filesystem::path directory_;
  FileDescriptor file_;
  std::uint64_t read_offset_ = 0;
  std::uint64_t write_offset_ = 0;
};

}  // namespace tetherfs::runtime
