#pragma once

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "metadata/state/header.h"
#include "metadata/state/object_table.h"
#include "protocol/partition.pb.h"
#include "storage/effects.h"

namespace tetherfs::metadata {

// The registrations and marks of files, one cell each in the file's row, and the *writer index*:
// the ids of the files for which Object::has_writer_state is true, mirrored in memory.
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
  // Returns the registrations that were erased since the last call. It is not replicated.
  [[nodiscard]] std::vector<EndedRegistration> take_ended_registrations() {
    return std::exchange(ended_registrations_, {});
  }

  void visit_abandoned_marks(const Object& file, Visitor visitor) const;
  void put_abandoned_mark(Object& file, std::uint64_t session, const proto::WriterRecord& record);
  // Returns the mark if it existed.
  std::optional<proto::WriterRecord> erase_abandoned_mark(Object& file, std::uint64_t session,
                                                          std::uint64_t registration);

  // Sets Object::has_lost_write, and records `host` for operators.
  void mark_incomplete(Object& file, const proto::WriterHost& host);
  // Returns the host of the last mark_incomplete, or an empty one.
  [[nodiscard]] proto::WriterHost find_loss_host(const Object& file) const;
  // Removes the abandoned marks, the incomplete mark and the BufferReports. Registrations stay.
  void clear_marks(Object& file);

  // For fsck: returns whether the cells and the index agree with the record of `file`.
  [[nodiscard]] bool is_consistent(const Object& file) const;

 private:
  void visit_cells(const Object& file, std::string_view prefix, Visitor visitor) const;

  storage::RowStore& store_;
  const Header& header_;
  ObjectTable& objects_;
  absl::btree_set<ObjectId> index_;
  std::vector<EndedRegistration> ended_registrations_;
};

}  // namespace tetherfs::metadata
