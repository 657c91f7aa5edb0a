#include "simulation/writers/output.h"

#include <algorithm>
#include <string_view>

#include <fmt/core.h>

namespace tetherfs::simulation::writers {

int Output::find_writer(const std::string& content, int record) const {
  const std::size_t offset = record * record_size;
  if (offset + record_size > content.size()) return 0;
  return std::ranges::min(std::string_view(content).substr(offset, record_size));
}

std::optional<std::string> Output::find_missing_record(const std::string& content,
                                                       const Records& records) const {
  for (const auto& [record, attempt] : records) {
    const int writer = find_writer(content, record);
    if (writer >= (record == kLateRecord ? 1 : attempt) || undefined_records.contains(record))
      continue;
    return fmt::format("record {} is from attempt {} instead of {}", record, writer, attempt);
  }
  return std::nullopt;
}

std::optional<std::string> Output::find_stale_record(const std::string& content) const {
  for (int record = 0; record < kMaxRecordCount; ++record) {
    const int writer = find_writer(content, record);
    if (writer == 0 || writer >= truncating_attempt || (record == 0 && has_unfenced_record))
      continue;
    return fmt::format("record {} of attempt {} has outlasted the truncation by attempt {}", record,
                       writer, truncating_attempt);
  }
  return std::nullopt;
}

Attempt& Output::add_attempt(WriterNode& node, bool uses_cache) {
  if (!attempts.empty()) {
    Attempt& previous = attempts.back();
    previous.is_superseded = true;
    if (previous.running_record) undefined_records.insert(*previous.running_record);
    has_unfenced_record |= previous.running_record == 0;
  }
  return attempts.emplace_back(static_cast<int>(attempts.size()) + 1, node, uses_cache);
}

void Output::start_truncation() {
  ++truncation_count;
  is_truncating = true;
  may_be_published = unfinished_publication_count > 0;
}

void Output::finish_truncation(const Attempt& attempt) {
  is_truncating = false;
  truncating_attempt = attempt.number;
  accepted_records.clear();
  flushed_records.clear();
}

}  // namespace tetherfs::simulation::writers
