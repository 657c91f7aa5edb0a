// Recovery of a write-ahead log whose files were changed after a clean stop.
#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/big_endian.h"
#include "base/check.h"
#include "fuzz/generators.h"
#include "simulation/runtime/simulated_disk.h"
#include "storage/log/segmented_log.h"
#include "tetherfs/result.h"

namespace tetherfs::fuzz {
namespace {

using Image = simulation::SimulatedDisk::Image;
using Logs = std::map<GroupId, storage::RecoveredLog>;

const storage::LogOptions kOptions{.segment_bytes = 6 * kSectorBytes,
                                   .budget_bytes = 12 * kSectorBytes};

// Adds one valid record to `batch`, and applies it to `logs`.
void add_record(Input& input, Logs& logs, storage::LogBatch& batch) {
  const GroupId group{input.ConsumeIntegralInRange(1U, 2U)};
  storage::RecoveredLog& log = logs[group];
  const auto entry_count = input.ConsumeIntegralInRange<std::size_t>(0, log.entries.size());
  switch (input.ConsumeIntegralInRange(0, 11)) {
    case 0:
      log.hard_state = {consume_integer(input), consume_integer(input), "extra"};
      return batch.set_hard_state(group, log.hard_state);
    case 1:
      log.base = {input.ConsumeIntegral<std::uint8_t>(), 1};
      log.entries.clear();
      return batch.reset_log(group, log.base);
    case 2:
      if (entry_count > 0) log.base = {log.base.index + entry_count, 1};
      log.entries.erase(log.entries.begin(), log.entries.begin() + static_cast<int>(entry_count));
      return batch.compact_log(group, log.base);
    case 3:
      logs.erase(group);
      return batch.remove_group(group);
    case 4:
      log.entries.resize(entry_count);
      [[fallthrough]];
    default:
      log.entries.push_back({log.base.index + log.entries.size() + 1, consume_integer(input), 1,
                             std::string(consume_integer(input) % (2 * kSectorBytes), 'x')});
      const storage::LogEntry& entry = log.entries.back();
      return batch.append_entry(group, entry.index, entry.term, entry.kind, entry.payload);
  }
}

// A valid log on a disk.
struct WrittenLog {
  explicit WrittenLog(Input& input) {
    storage::SegmentedLog log(disk, kOptions, 1);
    for (int frame_count = input.ConsumeIntegralInRange(1, 12); frame_count > 0; --frame_count) {
      Logs logs = states.back();
      storage::LogBatch batch;
      for (int count = input.ConsumeIntegralInRange(1, 3); count > 0; --count) {
        add_record(input, logs, batch);
      }
      log.append_records(batch.get_encoded_records());
      log.sync();
      log.release_segments();
      states.push_back(std::move(logs));
    }
    log.write_sync_marker();
    log.sync();
    image = disk.capture_image();
    for (const auto& [name, content] : image) {
      if (!name.starts_with("wal-spare-")) segment_names.push_back(name);
    }
  }

  // Recovers the current content of `disk`. Returns nothing if corruption is reported.
  std::optional<Logs> recover() {
    try {
      storage::SegmentedLog log(disk, kOptions, 2);
      Logs logs = log.read_all_logs();
      for (const auto& [group, recovered] : logs) check_entries(log, group, recovered);
      return logs;
    } catch (const SetupError&) {
      return std::nullopt;
    }
  }

  static void check_entries(storage::SegmentedLog& log, GroupId group,
                            const storage::RecoveredLog& recovered) {
    LogIndex index = recovered.base.index;
    for (const storage::LogEntry& entry : recovered.entries) {
      check(entry.index == ++index, "the recovered entries are consecutive");
    }
    check(log.start_read(group, recovered.base.index + 1, index).read_entries(SIZE_MAX) ==
              recovered.entries,
          "read_entries returns the recovered entries");
  }

  simulation::Random random{1};
  simulation::SimulatedDisk disk{random};
  std::vector<Logs> states{Logs()};  // Before the first frame, and after each.
  Image image;
  std::vector<std::string> segment_names;  // From the oldest.
};

// Gives the sector at `offset` the checksums of a frame, as docs/formats.md defines them.
void repair_checksums(std::string& content, std::size_t offset) {
  constexpr std::size_t kSaltOffset = 16;
  constexpr std::size_t kHeaderBytes = 24;
  const std::string_view bytes = content;
  const std::uint64_t seed = read_big_endian(bytes.substr(kSaltOffset)) + offset;
  const std::uint64_t body_bytes = read_big_endian(bytes.substr(offset));
  const std::string_view body = bytes.substr(offset + kHeaderBytes, body_bytes);
  std::string header;
  append_big_endian(header, body_bytes);
  append_big_endian(header, XXH3_64bits_withSeed(body.data(), body.size(), seed));
  append_big_endian(header, XXH3_64bits_withSeed(header.data(), header.size(), seed));
  content.replace(offset, header.size(), header);
}

// A sector starts a frame if a repair does not change it.
std::vector<std::size_t> find_frames(const std::string& content) {
  std::vector<std::size_t> offsets;
  for (std::size_t offset = kSectorBytes; offset < content.size(); offset += kSectorBytes) {
    std::string repaired = content;
    repair_checksums(repaired, offset);
    if (repaired == content) offsets.push_back(offset);
  }
  check(!offsets.empty(), "a segment has a checkpoint with the documented checksums");
  return offsets;
}

// Replaces the frame at `offset` by arbitrary records, or by an arbitrary checkpoint.
void overwrite_frame(Input& input, std::string& content, std::size_t offset) {
  const FieldValues likely_values = {{"group", {1, 2}}, {"segment_number", {1, 2, 3}}};
  proto::WalCheckpoint checkpoint;
  proto::WalRecords records;
  google::protobuf::Message& body =
      offset == kSectorBytes ? static_cast<google::protobuf::Message&>(checkpoint) : records;
  fill_message(input, likely_values, body);
  std::string frame;
  append_big_endian(frame, consume_one_in(input, 8) ? consume_integer(input) : body.ByteSizeLong());
  frame += std::string(2 * sizeof(std::uint64_t), '\0') + body.SerializeAsString();
  frame.copy(content.data() + offset, content.size() - offset);
}

}  // namespace

// Corruption is reported or harmless. The exception is the loss of the log's end together with the
// sync marker after it, which leaves the files of an earlier instant.
void fuzz_corrupt_log(Input& input) {
  WrittenLog log(input);
  check(log.recover() == log.states.back(), "an intact log is recovered");

  bool may_lose_end = false;
  const int corruption_count = input.ConsumeIntegralInRange(1, 3);
  for (int count = 0; count < corruption_count; ++count) {
    const std::string& name = consume_element(input, log.segment_names);
    const bool is_newest = name == log.segment_names.back();
    if (!log.image.contains(name)) continue;
    if (!consume_one_in(input, 4)) {
      corrupt_sector(input, log.image.at(name));
      may_lose_end = may_lose_end || (is_newest && corruption_count > 1);
      continue;
    }
    may_lose_end = may_lose_end || is_newest;
    if (input.ConsumeBool()) {
      log.image.erase(name);
    } else {
      log.image.at(name).resize(
          input.ConsumeIntegralInRange<std::size_t>(0, kOptions.segment_bytes));
    }
  }
  log.disk.restore_image(log.image);

  const std::optional<Logs> recovered = log.recover();
  if (!recovered) return;
  check(std::ranges::find(log.states, *recovered) != log.states.end(),
        "a recovered log is one that was written");
  check(may_lose_end || *recovered == log.states.back(), "corruption is not read as the log's end");
}

// Changed frames get valid checksums. Recovery must report corruption or return a well-formed log.
void fuzz_forged_log(Input& input) {
  WrittenLog log(input);
  for (int count = input.ConsumeIntegralInRange(1, 3); count > 0; --count) {
    std::string& content = log.image.at(consume_element(input, log.segment_names));
    const std::vector<std::size_t> frame_offsets = find_frames(content);
    if (input.ConsumeBool()) {
      corrupt_sector(input, content);
    } else {
      overwrite_frame(input, content, consume_element(input, frame_offsets));
    }
    // A frame with a wrong length covers the headers of later ones.
    std::for_each(frame_offsets.rbegin(), frame_offsets.rend(),
                  [&](std::size_t offset) { repair_checksums(content, offset); });
  }
  log.disk.restore_image(log.image);

  const std::optional<Logs> recovered = log.recover();
  check(log.recover() == recovered, "a second recovery has the same result");
}

}  // namespace tetherfs::fuzz
