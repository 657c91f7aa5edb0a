#include "storage/log/log_batch.h"

#include "protocol/storage.pb.h"
#include "storage/wire_record.h"

namespace tetherfs::storage {
namespace {

using proto::WalRecord;

// The fields of a WalRecord, without a copy of the data.
struct RecordView {
  WalRecord::Type type = WalRecord::UNSPECIFIED;
  GroupId group{};
  LogPosition position;
  std::uint32_t kind = 0;
  std::uint64_t vote = 0;
  std::string_view data;
};

void append_record(std::string& encoded_records, const RecordView& record) {
  constexpr std::size_t kFieldCount = 7;
  RecordWriter fields(kFieldCount, /*string_bytes=*/0);
  fields.add_varint(WalRecord::kTypeFieldNumber, record.type);
  fields.add_varint(WalRecord::kGroupFieldNumber, to_underlying(record.group));
  fields.add_varint(WalRecord::kIndexFieldNumber, record.position.index);
  fields.add_varint(WalRecord::kTermFieldNumber, record.position.term);
  fields.add_varint(WalRecord::kKindFieldNumber, record.kind);
  fields.add_varint(WalRecord::kVoteFieldNumber, record.vote);
  fields.add_length(WalRecord::kDataFieldNumber, record.data.size());
  RecordWriter element(1, /*string_bytes=*/0);
  element.add_length(proto::WalRecords::kRecordsFieldNumber,
                     fields.get_bytes().size() + record.data.size());
  encoded_records.append(element.get_bytes()).append(fields.get_bytes()).append(record.data);
}

}  // namespace

void LogBatch::append_entry(GroupId group, LogIndex index, Term term, std::uint32_t kind,
                            std::string_view payload) {
  append_record(encoded_, {.type = WalRecord::ENTRY,
                           .group = group,
                           .position = {index, term},
                           .kind = kind,
                           .data = payload});
}

void LogBatch::set_hard_state(GroupId group, const HardState& hard_state) {
  append_record(encoded_, {.type = WalRecord::HARD_STATE,
                           .group = group,
                           .position = {.term = hard_state.term},
                           .vote = hard_state.vote,
                           .data = hard_state.extra});
}

void LogBatch::reset_log(GroupId group, LogPosition base) {
  append_record(encoded_, {.type = WalRecord::RESET, .group = group, .position = base});
}

void LogBatch::compact_log(GroupId group, LogPosition base) {
  append_record(encoded_, {.type = WalRecord::COMPACT, .group = group, .position = base});
}

void LogBatch::remove_group(GroupId group) {
  append_record(encoded_, {.type = WalRecord::REMOVE, .group = group});
}

}  // namespace tetherfs::storage
