#include "storage/log/segmented_log.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <system_error>
#include <utility>

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/corruption.h"
#include "base/probe.h"
#include "base/units.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::storage {
namespace {

constexpr std::string_view kSegmentPrefix = "wal-";
constexpr std::string_view kSparePrefix = "wal-spare-";

// A release costs a directory sync, for which the next commit waits. Two outpace the one segment
// that a commit can add.
constexpr int kMaxReleasesPerCommit = 2;

// The log keeps growing between a compaction request and the compaction.
constexpr std::size_t kExtraFileCount = 2;

// A restart reads the whole log into memory, which limits how far it may exceed its budget.
constexpr std::size_t kMaxRetainedBudgetCount = 8;

// Commits wait behind a read, so it stops here even if other groups filled most of those bytes.
constexpr std::uint64_t kMaxScannedBytes = kMebibyte;

// Most of the log's bytes may reach the store, and need as much again for their compaction.
constexpr std::uint64_t kAvailableBytesPerBudgetByte = 4;
constexpr std::size_t kMinShortenedSegmentBytes = 256 * kKibibyte;

// A group's copies must share a frame, since the first discards the later originals.
constexpr std::size_t kMaxRelocatedBytes = 512 * kMebibyte;

// Other reads wait behind each read of a verification.
constexpr std::size_t kVerificationReadBytes = kMebibyte;

// A log position is a segment number followed by an offset of this many bits.
constexpr int kOffsetBits = 32;

std::string make_name(std::string_view prefix, SegmentNumber number) {
  return fmt::format("{}{:012}", prefix, number);
}

// Moves `record` to its slot, if it is an entry that has one. entries[0] has index `first_index`.
void collect_entry(proto::WalRecord& record, LogIndex first_index, std::vector<LogEntry>& entries) {
  if (record.type() != proto::WalRecord::ENTRY || record.index() < first_index) return;
  const std::size_t slot = record.index() - first_index;
  if (slot >= entries.size()) return;
  entries[slot] = {record.index(), record.term(), record.kind(), std::move(*record.mutable_data())};
}

}  // namespace

std::string get_segment_name(std::uint64_t position) {
  return make_name(kSegmentPrefix, static_cast<SegmentNumber>(position >> kOffsetBits));
}

SegmentedLog::SegmentedLog(runtime::Disk& disk, const LogOptions& options,
                           std::uint64_t random_seed)
    : disk_(disk),
      segment_bytes_(options.segment_bytes),
      budget_segment_count_(std::max<std::size_t>(1, options.budget_bytes / options.segment_bytes)),
      random_seed_(random_seed),
      get_available_bytes_(options.get_available_bytes) {
  // The previous process may have ended between a rename and its sync.
  disk_.sync_directory();
  open_files();
  if (segments_.empty()) {
    add_segment();
  } else {
    replay_segments();
  }
}

void SegmentedLog::open_files() {
  for (const std::string& name : disk_.list_files()) {
    SegmentNumber number = 0;
    if (name.starts_with(kSparePrefix)) {
      hit_probe<"storage.spare_segment_recovered">();
      spare_bytes_by_name_[name] = disk_.open_for_reading(name)->get_size();
    } else if (name.starts_with(kSegmentPrefix) &&
               absl::SimpleAtoi(name.substr(kSegmentPrefix.size()), &number)) {
      const LogSegment& segment = segments_.try_emplace(number, disk_, name).first->second;
      if (segment.get_checkpoint().segment_number() != number) {
        report_corruption(fmt::format("{}: the file holds log segment {}", disk_.get_path(name),
                                      segment.get_checkpoint().segment_number()));
      }
    }
  }
}

void SegmentedLog::replay_segments() {
  const auto throw_missing = [this](SegmentNumber number) {
    report_corruption(fmt::format("{}: the log segment is missing",
                                  disk_.get_path(make_name(kSegmentPrefix, number))));
  };

  const LogSegment& oldest_segment = segments_.begin()->second;
  if (!catalog_.load_checkpoint(oldest_segment.get_checkpoint())) {
    oldest_segment.throw_corruption(0, "the checkpoint contradicts itself");
  }
  for (auto& [number, segment] : segments_) {
    const auto apply_frame = [&](ByteRange frame, const proto::WalRecords& records) {
      if (const auto violated_rule = catalog_.apply_records(records, number, frame)) {
        segment.throw_corruption(frame.begin, fmt::format("expected that {}", *violated_rule));
      }
    };
    if (number == get_newest_number()) {
      segment.replay_tail(apply_frame);
    } else if (const auto next = segments_.find(number + 1); next != segments_.end()) {
      hit_probe<"storage.sealed_segment_replayed">();
      segment.replay_sealed(next->second.get_checkpoint().previous_segment_end(), apply_frame);
    } else {
      throw_missing(number + 1);
    }
  }
  if (catalog_.has_entries_up_to(LogCatalog::kUnknownSegment)) {
    throw_missing(segments_.begin()->first - 1);
  }
}

std::map<GroupId, RecoveredLog> SegmentedLog::read_all_logs() const {
  std::map<GroupId, RecoveredLog> logs;
  for (const auto& [id, group] : catalog_.get_groups()) {
    logs[id] = {group.hard_state, group.base,
                std::vector<LogEntry>(group.last_index - group.base.index)};
  }
  for (const auto& [number, segment] : segments_) {
    segment.read_frames(segment.get_frames(), [&](ByteRange, proto::WalRecords& records) {
      for (proto::WalRecord& record : *records.mutable_records()) {
        if (const auto log = logs.find(GroupId{record.group()}); log != logs.end()) {
          collect_entry(record, log->second.base.index + 1, log->second.entries);
        }
      }
    });
  }
  return logs;
}

LogRead SegmentedLog::start_read(GroupId group, LogIndex first_index, LogIndex last_index) {
  LogRead read = plan_read(group, first_index, last_index);
  if (!read.runs.empty()) first_read_segment_ = read.runs.front().segment;
  return read;
}

LogRead SegmentedLog::plan_read(GroupId group, LogIndex first_index, LogIndex last_index) const {
  const auto found = catalog_.get_groups().find(group);
  if (found == catalog_.get_groups().end()) return {};
  const LogCatalog::Group& log = found->second;
  last_index = std::min(last_index, log.last_index);
  if (first_index <= log.base.index || first_index > last_index) return {};

  LogRead read{.group = group};
  std::uint64_t scanned_bytes = 0;
  auto run =
      std::prev(std::ranges::upper_bound(log.runs, first_index, {}, &LogCatalog::Run::first_index));
  for (; first_index <= last_index && scanned_bytes < kMaxScannedBytes; ++run) {
    read.runs.push_back(
        {run->segment, run->frames, first_index, std::min(last_index, log.get_last_index(run))});
    read.segments.try_emplace(run->segment, segments_.at(run->segment));
    first_index = read.runs.back().last_index + 1;
    scanned_bytes += run->frames.end - run->frames.begin;
  }
  return read;
}

std::vector<LogEntry> LogRead::read_entries(std::size_t max_bytes) const {
  std::vector<LogEntry> entries;
  std::size_t payload_bytes = 0;
  for (const Run& run : runs) {
    std::vector<LogEntry> run_entries(run.last_index + 1 - run.first_index);
    segments.at(run.segment).read_frames(run.frames, [&](ByteRange, proto::WalRecords& records) {
      for (proto::WalRecord& record : *records.mutable_records()) {
        if (GroupId{record.group()} == group) collect_entry(record, run.first_index, run_entries);
      }
    });

    for (LogEntry& entry : run_entries) {
      payload_bytes += entry.payload.size();
      entries.push_back(std::move(entry));
      if (payload_bytes >= max_bytes) return entries;
    }
  }
  return entries;
}

LogBatch SegmentedLog::copy_old_entries(const std::map<GroupId, LogIndex>& base_indexes) {
  LogBatch batch;
  if (relocation_debt_bytes_ > 0) return batch;
  for (const auto& [id, base_index] : base_indexes) {
    const auto found = catalog_.get_groups().find(id);
    if (found == catalog_.get_groups().end() || batch.get_byte_count() >= segment_bytes_) continue;
    const LogCatalog::Group& group = found->second;
    if (group.base.index < base_index || group.runs.empty() ||
        group.runs.front().segment + budget_segment_count_ > get_newest_number()) {
      continue;
    }
    for (LogIndex index = group.base.index + 1; index <= group.last_index;) {
      for (const LogEntry& entry : plan_read(id, index, group.last_index).read_entries(SIZE_MAX)) {
        batch.append_entry(id, index++, entry.term, entry.kind, entry.payload);
      }
      relocation_debt_bytes_ = 2 * batch.get_byte_count();
      if (batch.get_byte_count() > kMaxRelocatedBytes) return {};
    }
    hit_probe<"storage.entries_relocated">();
  }
  return batch;
}

std::size_t SegmentedLog::get_segment_bytes() const {
  const std::uint64_t budget_bytes = get_available_bytes_() / kAvailableBytesPerBudgetByte;
  return std::min(segment_bytes_,
                  std::max(budget_bytes / budget_segment_count_, kMinShortenedSegmentBytes));
}

void SegmentedLog::append_records(std::string_view encoded_records) {
  relocation_debt_bytes_ -= std::min(relocation_debt_bytes_, encoded_records.size());
  const std::size_t segment_bytes = get_segment_bytes();
  if (get_newest_segment().get_frames().end >= segment_bytes) add_segment();
  LogSegment& segment = get_newest_segment();

  // The catalog goes first, so that an invalid record stops this process and not every later one.
  check(parsed_records_.ParseFromArray(encoded_records.data(),
                                       static_cast<int>(encoded_records.size())),
        "a LogBatch encodes valid records");
  const auto violated_rule = catalog_.apply_records(parsed_records_, get_newest_number(),
                                                    segment.get_next_frame(encoded_records));
  if (violated_rule) abort_process(*violated_rule);
  segment.append_frame(encoded_records, segment_bytes);
}

std::uint64_t SegmentedLog::get_end_position() const {
  const auto& [number, segment] = *segments_.rbegin();
  return (std::uint64_t{number} << kOffsetBits) + segment.get_frames().end;
}

void SegmentedLog::sync() { get_newest_segment().sync(); }

void SegmentedLog::write_sync_marker() { get_newest_segment().write_sync_marker(); }

// A file gets a segment's name only once its checkpoint is durable, so a crash cannot tear that.
void SegmentedLog::add_segment() {
  const SegmentNumber number = segments_.empty() ? 1 : get_newest_number() + 1;
  proto::WalCheckpoint checkpoint;
  checkpoint.set_segment_number(number);
  if (!segments_.empty()) {
    checkpoint.set_previous_segment_checksum(get_newest_segment().get_checksum());
    checkpoint.set_previous_segment_end(get_newest_segment().get_frames().end);
  }
  catalog_.save_checkpoint(checkpoint);

  const std::string spare_name =
      spare_bytes_by_name_.empty()
          ? make_name(kSparePrefix, number)
          : spare_bytes_by_name_.extract(spare_bytes_by_name_.begin()).key();
  const std::string name = make_name(kSegmentPrefix, number);
  const std::uint64_t salt = XXH3_64bits_withSeed(&number, sizeof number, random_seed_);
  LogSegment::format_file(disk_, spare_name, salt, checkpoint);
  disk_.rename_file(spare_name, name);
  disk_.sync_directory();
  segments_.try_emplace(number, disk_, name);
}

// On a full disk the files are short, so the budget limits their bytes instead of their number.
bool SegmentedLog::needs_spare_file() const {
  if (spare_bytes_by_name_.size() < budget_segment_count_ + kExtraFileCount) return true;
  std::uint64_t spare_bytes = 0;
  for (const auto& [name, file_bytes] : spare_bytes_by_name_) spare_bytes += file_bytes;
  return is_disk_full() && spare_bytes < budget_segment_count_ * segment_bytes_;
}

void SegmentedLog::release_segments() {
  get_newest_segment().drop_cached_frames();
  const bool needs_space = get_available_bytes_() / kAvailableBytesPerBudgetByte <
                           budget_segment_count_ * segment_bytes_;
  // Short files are recycled even then, or another program could take their space.
  const std::uint64_t max_spare_bytes = needs_space ? 2 * get_segment_bytes() : UINT64_MAX;
  std::erase_if(spare_bytes_by_name_, [&](const auto& spare) {
    if (spare.second > max_spare_bytes) disk_.remove_file(spare.first);
    return spare.second > max_spare_bytes;
  });
  const bool is_corrupt = has_corrupt_segment();
  for (int count = 0;
       (needs_space || is_corrupt || count < kMaxReleasesPerCommit) && segments_.size() > 1;
       ++count) {
    const SegmentNumber number = segments_.begin()->first;
    if (number == first_read_segment_ || catalog_.has_entries_up_to(number)) return;

    const std::uint64_t file_bytes = segments_.extract(number).mapped().get_file_bytes();
    const std::string name = make_name(kSegmentPrefix, number);
    if (!is_corrupt && file_bytes <= max_spare_bytes && needs_spare_file()) {
      const std::string spare_name = make_name(kSparePrefix, number);
      disk_.rename_file(name, spare_name);
      spare_bytes_by_name_[spare_name] = file_bytes;
    } else if (disk_.has_file(name)) {
      disk_.remove_file(name);
    }
    // Otherwise a crash could keep a later release and leave a gap.
    disk_.sync_directory();
  }
}

std::optional<SegmentVerification> SegmentedLog::start_verification(SegmentNumber end_number) {
  const auto end = segments_.lower_bound(end_number);
  if (end == segments_.begin()) return std::nullopt;
  const auto& [number, segment] = *std::prev(end);
  SegmentVerification verification{.number = number, .segment = segment};
  try {
    verification.file = runtime::retry_for_descriptor(
        [&] { return disk_.open_for_reading(make_name(kSegmentPrefix, verification.number)); });
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
  return verification;
}

std::optional<bool> SegmentVerification::read_next_part() {
  if (!file) return false;
  const std::size_t offset = bytes.size();
  bytes.resize(offset + kVerificationReadBytes);
  try {
    bytes.resize(offset + file->read_uncached_at(offset, std::span(bytes).subspan(offset)));
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
    return false;
  }
  if (bytes.size() > offset && bytes.size() < segment.get_frames().end) return std::nullopt;
  return segment.is_content_intact(bytes);
}

void SegmentedLog::retire_corrupt_segment(SegmentNumber number) {
  if (!segments_.contains(number)) return;
  spdlog::warn("{} is corrupt; deleting it once the store has its entries",
               disk_.get_path(make_name(kSegmentPrefix, number)));
  last_corrupt_number_ = std::max(last_corrupt_number_, number);
  sync();
  if (number == get_newest_number()) add_segment();
  release_segments();
}

std::vector<CompactionRequest> SegmentedLog::get_compaction_requests() const {
  // Compaction also flushes the deletions that free the store's space.
  if (is_disk_full()) return catalog_.find_entries_up_to(get_newest_number());
  SegmentNumber last_number = last_corrupt_number_;
  if (segments_.size() > budget_segment_count_) {
    hit_probe<"storage.log_budget_exceeded">();
    last_number = std::max(last_number, get_newest_number() - budget_segment_count_);
  }
  if (last_number < segments_.begin()->first) return {};
  return catalog_.find_entries_up_to(last_number);
}

bool SegmentedLog::can_retain_entries() const {
  return segments_.size() < kMaxRetainedBudgetCount * budget_segment_count_;
}

}  // namespace tetherfs::storage
