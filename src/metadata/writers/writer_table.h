#pragma once

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "base/namespace_limits.h"
#include "metadata/state/header.h"
#include "metadata/state/object_table.h"
#include "protocol/partition.pb.h"
#include "storage/effects.h"

namespace tetherfs::metadata {

// Columns of a file's row, beside those in tables.h. Each is followed by the session.
inline constexpr std::string_view kWriterFencePrefix = "f";
inline constexpr std::string_view kFailureMarkPrefix = "g";

// The registrations, fences and marks of files, one cell each in the file's row, and the *writer
// index*: the ids of the files for which needs_barrier is true, mirrored in memory.
//
// Functions that take an Object& change the caller's copy, which the caller then passes to
// put_file.
class WriterTable {
 public:
  // Returns false to end the visit. It must not call the store.
  using Visitor = absl::FunctionRef<bool(std::uint64_t session, const proto::WriterRecord&)>;
  struct EndedRegistration {
    ObjectId file{};
    std::uint64_t session = 0;
    bool is_fence = false;
  };

  WriterTable(storage::RowStore& store, const Header& header, ObjectTable& objects)
      : store_(store), header_(header), objects_(objects) {}

  void load();
  // Call for each effect that a follower has applied in place of a command.
  void observe_effect(const storage::Effect& effect);

  // May include files without a name.
  [[nodiscard]] const absl::btree_set<ObjectId>& get_indexed_files() const { return index_; }
  // Until this is true, the index lacks files that have only BufferReports of feature version 4.
  [[nodiscard]] bool is_index_complete() const {
    return header_.has_feature(protocol::Feature::kRegisteredWriters) &&
           header_->first_unindexed_number() == 0;
  }
  // Returns whether a publication of `file` may have to wait or to fail.
  [[nodiscard]] bool needs_barrier(const Object& file) const {
    return file.has_writer_state() || has_failure_marks(file);
  }
  // As ObjectTable::put, and also updates the index.
  void put_file(const Object& file);
  // Call when `file` is deleted. Its cells are erased with its row.
  void remove_from_index(ObjectId file);

  [[nodiscard]] std::optional<proto::WriterRecord> find_registration(const Object& file,
                                                                     std::uint64_t session) const;
  void visit_registrations(const Object& file, Visitor visitor) const;
  // Returns whether a session other than `skipped_session` has been registered since `index`.
  [[nodiscard]] bool has_registration_since(const Object& file, LogIndex index,
                                            std::uint64_t skipped_session = 0) const;
  // Keeps the `index` of a registration that `record` replaces.
  void put_registration(Object& file, std::uint64_t session, proto::WriterRecord record);
  // The registration must exist.
  void erase_registration(Object& file, std::uint64_t session);
  // Returns the registrations and fences that were erased since the last call. It is not
  // replicated.
  [[nodiscard]] std::vector<EndedRegistration> take_ended_registrations() {
    return std::exchange(ended_registrations_, {});
  }

  // Each is like the function for registrations. The `registration` of a fence is its number.
  [[nodiscard]] std::optional<proto::WriterRecord> find_fence(const Object& file,
                                                              std::uint64_t session) const;
  [[nodiscard]] std::size_t count_fences(const Object& file,
                                         std::size_t max_count = kMaxWritersPerFile) const {
    return count_cells(file, kWriterFencePrefix, max_count);
  }
  void visit_fences(const Object& file, Visitor visitor) const;
  void put_fence(const Object& file, std::uint64_t session, proto::WriterRecord record);
  void erase_fence(const Object& file, std::uint64_t session);

  // A failure mark outlasts a truncation to zero, and then keeps its session from publishing the
  // output of the rerun.
  [[nodiscard]] std::optional<proto::WriterRecord> find_failure_mark(const Object& file,
                                                                     std::uint64_t session) const;
  [[nodiscard]] bool has_failure_marks(const Object& file) const {
    return index_.contains(file.id) && count_cells(file, kFailureMarkPrefix, 1) != 0;
  }
  // Keeps the session's earlier mark. Has no effect before kWriterFences, or on an orphan.
  void put_failure_mark(const Object& file, std::uint64_t session,
                        std::uint64_t truncation_version);
  void erase_failure_mark(const Object& file, std::uint64_t session);
  // Also updates the index, so the caller may pass `file` to ObjectTable::put.
  void clear_failure_marks(const Object& file);

  void visit_abandoned_marks(const Object& file, Visitor visitor) const;
  void put_abandoned_mark(Object& file, std::uint64_t session, const proto::WriterRecord& record);
  // Returns the mark if it existed.
  std::optional<proto::WriterRecord> erase_abandoned_mark(Object& file, std::uint64_t session,
                                                          std::uint64_t registration);

  // Sets Object::has_lost_write, and records `host` for operators.
  void mark_incomplete(Object& file, const proto::WriterHost& host);
  // Returns the host of the last mark_incomplete, or an empty one.
  [[nodiscard]] proto::WriterHost find_loss_host(const Object& file) const;
  // Removes the abandoned marks, the incomplete mark and the BufferReports.
  void clear_marks(Object& file);

  // For fsck: returns whether the cells and the index agree with the record of `file`.
  [[nodiscard]] bool is_consistent(const Object& file) const;

 private:
  [[nodiscard]] std::optional<proto::WriterRecord> find_cell(const Object& file,
                                                             std::string_view prefix,
                                                             std::uint64_t session) const;
  [[nodiscard]] std::size_t count_cells(const Object& file, std::string_view prefix,
                                        std::size_t max_count) const;
  void add_to_index(ObjectId file);
  void visit_cells(const Object& file, std::string_view prefix, Visitor visitor) const;

  storage::RowStore& store_;
  const Header& header_;
  ObjectTable& objects_;
  absl::btree_set<ObjectId> index_;
  std::vector<EndedRegistration> ended_registrations_;
};

}  // namespace tetherfs::metadata
