#include "client/data/input_tracker.h"

#include <algorithm>
#include <vector>

namespace tetherfs::client {
namespace {

// Outlasts a failover. A longer outage of an input does not stop other files.
constexpr std::chrono::seconds kDrainTimeout{2};

}  // namespace

void InputTracker::record_write(ObjectId file) {
  write_numbers_[file] = ++write_count_;
  inputs_.erase(file);
}

void InputTracker::record_read(ObjectId file) {
  if (write_numbers_.contains(file)) inputs_.insert(file);
}

void InputTracker::record_empty_buffer(ObjectId file) {
  write_numbers_.erase(file);
  inputs_.erase(file);
}

Task<void> InputTracker::drain_inputs(runtime::MonotonicTime deadline, ObjectId output) {
  deadline = std::min(deadline, loop_.get_monotonic_time() + kDrainTimeout);
  const bool has_output = output != ObjectId{};
  for (const ObjectId input : std::vector(inputs_.begin(), inputs_.end())) {
    if (!inputs_.contains(input)) continue;
    const std::uint64_t write_number = get_write_number(input);
    // If `input` waits for `output`, that has older blocks, which were inputs of `input`.
    if (has_output && (write_number >= get_write_number(output) || is_waiting_for(input, output)))
      continue;
    if (has_output) awaited_inputs_[output] = input;
    co_await drain_(input, deadline);
    awaited_inputs_.erase(output);
    if (get_write_number(input) == write_number) inputs_.erase(input);
  }
}

std::uint64_t InputTracker::get_write_number(ObjectId file) const {
  const auto entry = write_numbers_.find(file);
  return entry != write_numbers_.end() ? entry->second : 0;
}

bool InputTracker::is_waiting_for(ObjectId file, ObjectId input) const {
  while (file != input) {
    const auto awaited = awaited_inputs_.find(file);
    if (awaited == awaited_inputs_.end()) return false;
    file = awaited->second;
  }
  return true;
}

}  // namespace tetherfs::client
