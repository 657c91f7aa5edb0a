#include "storage/log_batch.h"

#include "base/check.h"

namespace tetherfs::storage {

void LogBatch::append_entry(GroupId group, LogIndex index, Term term, std::uint32_t kind,
                            std::string_view payload) {
  proto::WalRecord& record = begin_record(proto::WalRecord::ENTRY, group, {index, term});
  record.set_kind(kind);
  record.mutable_data()->assign(payload);
  end_record();
}

void LogBatch::set_hard_state(GroupId group, const HardState& hard_state) {
  proto::WalRecord& record =
      begin_record(proto::WalRecord::HARD_STATE, group, {.term = hard_state.term});
  record.set_vote(hard_state.vote);
  record.set_data(hard_state.extra);
  end_record();
}

void LogBatch::reset_log(GroupId group, LogPosition base) {
  begin_record(proto::WalRecord::RESET, group, base);
  end_record();
}

void LogBatch::compact_log(GroupId group, LogPosition base) {
  begin_record(proto::WalRecord::COMPACT, group, base);
  end_record();
}

void LogBatch::remove_group(GroupId group) {
  begin_record(proto::WalRecord::REMOVE, group, {});
  end_record();
}

proto::WalRecord& LogBatch::begin_record(proto::WalRecord::Type type, GroupId group,
                                         LogPosition position) {
  proto::WalRecord& record = *current_record_.add_records();
  record.set_type(type);
  record.set_group(to_underlying(group));
  record.set_index(position.index);
  record.set_term(position.term);
  return record;
}

void LogBatch::end_record() {
  check(current_record_.AppendToString(&encoded_), "a log record is serializable");
  current_record_.Clear();
}

}  // namespace tetherfs::storage
