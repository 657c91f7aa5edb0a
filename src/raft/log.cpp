#include "raft/log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace tetherfs::raft {

namespace {

constexpr std::size_t kEntryOverheadBytes = 96;

// Returns the element of `map` that is in effect at `index`.
auto find_in_effect(auto& map, LogIndex index) { return std::prev(map.upper_bound(index)); }

}  // namespace

std::size_t get_entry_bytes(const proto::RaftEntry& entry) {
  return kEntryOverheadBytes + entry.command().size();
}

Log::Log(const proto::SnapshotMetadata& base)
    : base_index_(base.index()),
      first_cached_index_(base.index() + 1),
      term_starts_{{base.index(), base.term()}},
      memberships_{{base.index(), base.membership()}} {}

Term Log::get_term(LogIndex index) const {
  check(index >= base_index_ && index <= get_last_index(), "index is in the log");
  return find_in_effect(term_starts_, index)->second;
}

bool Log::contains(LogIndex index, Term term) const {
  return index >= base_index_ && index <= get_last_index() && get_term(index) == term;
}

LogIndex Log::find_last_with_term_at_most(LogIndex max_index, Term max_term) const {
  LogIndex index = std::min(max_index, get_last_index());
  // Index 0 has term 0, so the search cannot pass it.
  while (index >= base_index_ && get_term(index) > max_term) {
    index = find_in_effect(term_starts_, index)->first - 1;
  }
  return index;
}

const proto::RaftEntry& Log::get_entry(LogIndex index) const {
  check(index >= first_cached_index_ && index <= get_last_index(), "the entry at index is cached");
  return cache_[index - first_cached_index_].entry;
}

std::uint64_t Log::get_bytes_after(LogIndex index) const {
  if (index >= get_last_index()) return 0;
  check(index + 1 >= first_cached_index_, "the entries after index are cached");
  return end_offset_ - cache_[index + 1 - first_cached_index_].start_offset;
}

proto::SnapshotMetadata Log::describe_prefix(LogIndex index) const {
  proto::SnapshotMetadata metadata;
  metadata.set_index(index);
  metadata.set_term(get_term(index));
  *metadata.mutable_membership() = find_in_effect(memberships_, index)->second;
  return metadata;
}

void Log::append(proto::RaftEntry entry) {
  check(entry.term() >= get_last_term(), "terms do not decrease along the log");
  const LogIndex index = get_last_index() + 1;
  if (entry.term() != get_last_term()) term_starts_.emplace(index, entry.term());
  if (entry.has_membership()) memberships_.emplace(index, entry.membership());
  const std::uint64_t start_offset = end_offset_;
  end_offset_ += get_entry_bytes(entry);
  cache_.push_back({std::move(entry), start_offset});
}

void Log::truncate_from(LogIndex index) {
  check(index >= first_cached_index_, "truncated entries are cached");
  while (get_last_index() >= index) {
    end_offset_ = cache_.back().start_offset;
    cache_.pop_back();
  }
  term_starts_.erase(term_starts_.lower_bound(index), term_starts_.end());
  memberships_.erase(memberships_.lower_bound(index), memberships_.end());
}

void Log::evict(LogIndex max_index, std::uint64_t max_bytes) {
  while (first_cached_index_ <= max_index && get_bytes_after(first_cached_index_ - 1) > max_bytes) {
    cache_.pop_front();
    ++first_cached_index_;
  }
}

void Log::compact(LogIndex index) {
  check(index >= base_index_ && index <= get_last_index(), "the new base index is in the log");
  evict(index, 0);
  base_index_ = index;
  term_starts_.erase(term_starts_.begin(), find_in_effect(term_starts_, index));
  memberships_.erase(memberships_.begin(), find_in_effect(memberships_, index));
}

}  // namespace tetherfs::raft
