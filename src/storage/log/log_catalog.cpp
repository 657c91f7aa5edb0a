#include "storage/log/log_catalog.h"

#include <algorithm>
#include <iterator>

#include "base/units.h"

namespace tetherfs::storage {
namespace {

using Group = LogCatalog::Group;

// A run is read whole. Longer runs take less memory but waste more of a short read.
constexpr std::uint64_t kMaxRunBytes = 128 * kKibibyte;

void append_entry(Group& group, LogIndex index, SegmentNumber segment, ByteRange frame) {
  if (index == group.base.index + 1) group.runs.clear();
  while (!group.runs.empty() && group.runs.back().first_index >= index) group.runs.pop_back();
  group.last_index = index;

  if (!group.runs.empty() && group.runs.back().segment == segment) {
    ByteRange& frames = group.runs.back().frames;
    if (frame.end == frames.end || frame.end - frames.begin <= kMaxRunBytes) {
      frames.end = frame.end;
      return;
    }
  }
  group.runs.push_back({index, segment, frame});
}

void reset_log(Group& group, LogPosition base) {
  group.base = base;
  group.last_index = base.index;
  group.runs.clear();
}

void compact_log(Group& group, LogPosition base) {
  if (base.index <= group.base.index) return;
  group.base = base;
  while (!group.runs.empty() && group.get_last_index(group.runs.begin()) <= base.index) {
    group.runs.pop_front();
  }
}

}  // namespace

LogIndex Group::get_last_index(const std::deque<Run>::const_iterator& run) const {
  const auto next_run = std::next(run);
  return next_run == runs.end() ? last_index : next_run->first_index - 1;
}

bool LogCatalog::load_checkpoint(const proto::WalCheckpoint& checkpoint) {
  for (const proto::WalGroupCheckpoint& saved : checkpoint.groups()) {
    const GroupId id{saved.group()};
    if (groups_.contains(id) || saved.last_index() < saved.base_index()) return false;
    Group& group = groups_[id];
    group.hard_state = {saved.term(), saved.vote(), saved.extra()};
    group.base = {saved.base_index(), saved.base_term()};
    group.last_index = saved.last_index();
    if (group.last_index > group.base.index) {
      group.runs.push_back({.first_index = group.base.index + 1, .segment = kUnknownSegment});
    }
  }
  return true;
}

void LogCatalog::save_checkpoint(proto::WalCheckpoint& checkpoint) const {
  for (const auto& [id, group] : groups_) {
    proto::WalGroupCheckpoint& saved = *checkpoint.add_groups();
    saved.set_group(to_underlying(id));
    saved.set_term(group.hard_state.term);
    saved.set_vote(group.hard_state.vote);
    saved.set_extra(group.hard_state.extra);
    saved.set_base_index(group.base.index);
    saved.set_base_term(group.base.term);
    saved.set_last_index(group.last_index);
  }
}

std::optional<std::string_view> LogCatalog::apply_records(const proto::WalRecords& records,
                                                          SegmentNumber segment, ByteRange frame) {
  for (const proto::WalRecord& record : records.records()) {
    const GroupId id{record.group()};
    switch (record.type()) {
      case proto::WalRecord::ENTRY:
        if (record.index() <= groups_[id].base.index ||
            record.index() - 1 > groups_[id].last_index) {
          return "an appended entry follows the compacted prefix and leaves no gap";
        }
        append_entry(groups_[id], record.index(), segment, frame);
        break;
      case proto::WalRecord::HARD_STATE:
        groups_[id].hard_state = {record.term(), record.vote(), record.data()};
        break;
      case proto::WalRecord::RESET:
        reset_log(groups_[id], {record.index(), record.term()});
        break;
      case proto::WalRecord::COMPACT:
        if (record.index() > groups_[id].last_index) {
          return "a compaction does not go beyond the last entry";
        }
        compact_log(groups_[id], {record.index(), record.term()});
        break;
      case proto::WalRecord::REMOVE:
        groups_.erase(id);
        break;
      default:
        return "a log record has a type of the current format version";
    }
  }
  return std::nullopt;
}

bool LogCatalog::has_entries_up_to(SegmentNumber last_segment) const {
  return std::ranges::any_of(groups_, [&](const auto& element) {
    const std::deque<Run>& runs = element.second.runs;
    return !runs.empty() && runs.front().segment <= last_segment;
  });
}

std::vector<CompactionRequest> LogCatalog::find_entries_up_to(SegmentNumber last_segment) const {
  std::vector<CompactionRequest> requests;
  for (const auto& [id, group] : groups_) {
    if (group.runs.empty() || group.runs.front().segment > last_segment) continue;
    const auto later_run = std::ranges::upper_bound(group.runs, last_segment, {}, &Run::segment);
    requests.push_back({id, group.get_last_index(std::prev(later_run))});
  }
  return requests;
}

}  // namespace tetherfs::storage
