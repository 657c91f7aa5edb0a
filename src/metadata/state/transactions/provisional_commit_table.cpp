#include "metadata/state/transactions/provisional_commit_table.h"

namespace tetherfs::metadata {
namespace {

constexpr int kMaxErasedCount = 64;

}  // namespace

void ProvisionalCommitTable::load() {
  keys_.clear();
  store_.scan_row(kProvisionalCommitRow, {}, [&](std::string_view column, std::string_view value) {
    keys_.emplace(decode(parse_record<proto::IntentRecord>(value).attempt()),
                  read_big_endian(column));
    return true;
  });
  fenced_terms_.clear();
  store_.scan_row(kFencedTermRow, {}, [&](std::string_view column, std::string_view value) {
    fenced_terms_[static_cast<GroupId>(read_big_endian(column))] = read_big_endian(value);
    return true;
  });
}

void ProvisionalCommitTable::insert(const IntentTable::Intent& intent) {
  keys_.emplace(intent.attempt, intent.index);
  store_.put(kProvisionalCommitRow, make_column({intent.index}), intent.record);
}

void ProvisionalCommitTable::erase(AttemptId attempt) {
  erase_range(attempt, {attempt.home, attempt.term, attempt.counter + 1});
}

void ProvisionalCommitTable::erase_before(AttemptId end) { erase_range({.home = end.home}, end); }

void ProvisionalCommitTable::erase_range(AttemptId begin, AttemptId end) {
  auto key = keys_.lower_bound({begin, 0});
  for (int count = 0; count < kMaxErasedCount && key != keys_.end() && key->first < end; ++count) {
    store_.erase(kProvisionalCommitRow, make_column({key->second}));
    key = keys_.erase(key);
  }
}

std::vector<std::pair<LogIndex, proto::IntentRecord>> ProvisionalCommitTable::list_records(
    AttemptId attempt) const {
  std::vector<std::pair<LogIndex, proto::IntentRecord>> records;
  for (auto key = keys_.lower_bound({attempt, 0}); key != keys_.end() && key->first == attempt;
       ++key) {
    records.emplace_back(key->second,
                         *find_record<proto::IntentRecord>(store_, kProvisionalCommitRow,
                                                           make_column({key->second})));
  }
  return records;
}

std::vector<AttemptId> ProvisionalCommitTable::list_attempts(LogIndex max_index) const {
  std::vector<AttemptId> attempts;
  for (const auto& [attempt, index] : keys_) {
    if (index <= max_index) attempts.push_back(attempt);
  }
  return attempts;
}

void ProvisionalCommitTable::fence_term(AttemptId attempt) {
  if (is_fenced(attempt)) return;
  fenced_terms_[attempt.home] = attempt.term;
  store_.put(kFencedTermRow, make_column({to_underlying(attempt.home)}),
             make_column({attempt.term}));
}

bool ProvisionalCommitTable::is_fenced(AttemptId attempt) const {
  const auto fenced_term = fenced_terms_.find(attempt.home);
  return fenced_term != fenced_terms_.end() && attempt.term <= fenced_term->second;
}

}  // namespace tetherfs::metadata
