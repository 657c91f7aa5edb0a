#pragma once

#include <optional>
#include <vector>

#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

// The decisions of committed attempts, kept in the home partition until every participant has
// resolved its intents. An attempt that has ended and has no record is aborted.
class CommitTable {
 public:
  explicit CommitTable(storage::RowStore& store) : store_(store) {}

  void insert(const proto::CommitRecord& record) {
    put_record(store_, kCommitRow, get_column(record.attempt()), record);
  }

  void erase(const proto::AttemptId& attempt) { store_.erase(kCommitRow, get_column(attempt)); }

  [[nodiscard]] std::optional<proto::CommitRecord> find(const proto::AttemptId& attempt) const {
    return find_record<proto::CommitRecord>(store_, kCommitRow, get_column(attempt));
  }

  [[nodiscard]] std::vector<proto::CommitRecord> list() const {
    std::vector<proto::CommitRecord> records;
    store_.scan_row(kCommitRow, {}, [&](std::string_view /*column*/, std::string_view value) {
      records.push_back(parse_record<proto::CommitRecord>(value));
      return true;
    });
    return records;
  }

 private:
  [[nodiscard]] static std::string get_column(const proto::AttemptId& attempt) {
    return make_column({attempt.term(), attempt.counter()});
  }

  storage::RowStore& store_;
};

}  // namespace tetherfs::metadata
