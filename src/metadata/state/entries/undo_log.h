#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "tetherfs/types.h"

namespace tetherfs::metadata {

// The object that a directory entry points to.
struct EntryTarget {
  ObjectId id{};
  ObjectType type = ObjectType::kFile;

  [[nodiscard]] bool is_directory() const { return type == ObjectType::kDirectory; }
  bool operator==(const EntryTarget&) const = default;
};

struct UndoRecord {
  std::uint64_t cookie = 0;
  std::string name;
  std::optional<EntryTarget> previous_target;

  bool operator==(const UndoRecord&) const = default;
};

// The changes of one directory, one for each version in a range. Changes far outnumber searches, so
// records are appended, and indexed by cookie only in sorted runs.
class UndoLog {
 public:
  // Gets the directory's version before the change. Returns the highest cookie that it still needs.
  using Visitor = absl::FunctionRef<std::uint64_t(std::uint64_t version, const UndoRecord&)>;

  [[nodiscard]] std::uint64_t get_oldest_version() const { return oldest_version_; }
  [[nodiscard]] std::uint64_t get_next_version() const { return oldest_version_ + records_.size(); }
  [[nodiscard]] bool is_empty() const { return records_.empty(); }

  // Discards all earlier records unless `version` is the next one, as after a Raft snapshot.
  void append_record(std::uint64_t version, UndoRecord record);
  void remove_oldest_record();

  // Visits, in no order, the records from `first_version` on whose cookie is in the closed range.
  void visit_records(std::uint64_t first_version, std::uint64_t first_cookie,
                     std::uint64_t last_cookie, Visitor visitor) const;

 private:
  // Pairs of a cookie and a version.
  using Run = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

  static constexpr std::size_t kRunLength = 1024;

  std::uint64_t oldest_version_ = 0;
  std::deque<UndoRecord> records_;
  std::vector<Run> runs_;  // Oldest first. The last one ends before `unindexed_version_`.
  std::uint64_t unindexed_version_ = 0;
};

}  // namespace tetherfs::metadata
