#include "metadata/writers/writer_table.h"

#include <string>

#include "base/namespace_limits.h"
#include "metadata/state/tables.h"
#include "metadata/writers/fence_index.h"

namespace tetherfs::metadata {
namespace {

ColumnBuffer make_session_column(std::string_view prefix, std::uint64_t session) {
  return {prefix, {session, {}}};
}

std::string make_abandoned_column(std::uint64_t session, std::uint64_t registration) {
  return std::string(kAbandonedPrefix) + make_column({session, registration});
}

}  // namespace

void WriterTable::load() {
  index_.clear();
  store_.scan_row(kWriterIndexRow, {}, [&](std::string_view column, std::string_view /*value*/) {
    index_.insert(ObjectId{read_big_endian(column)});
    return true;
  });
}

void WriterTable::observe_effect(const storage::Effect& effect) {
  if (effect.row != kWriterIndexRow || effect.column.size() != sizeof(ObjectId)) return;
  const ObjectId file{read_big_endian(effect.column)};
  if (effect.type == storage::Effect::Type::kPut) index_.insert(file);
  if (effect.type == storage::Effect::Type::kErase) index_.erase(file);
}

void WriterTable::put_file(const Object& file) {
  objects_.put(file);
  if (!needs_barrier(file)) return remove_from_index(file.id);
  if (header_.has_feature(protocol::Feature::kRegisteredWriters)) add_to_index(file.id);
}

void WriterTable::add_to_index(ObjectId file) {
  if (index_.insert(file).second)
    store_.put(kWriterIndexRow, NumericColumn(to_underlying(file)), {});
}

void WriterTable::remove_from_index(ObjectId file) {
  if (index_.erase(file) != 0) store_.erase(kWriterIndexRow, NumericColumn(to_underlying(file)));
}

std::optional<proto::WriterRecord> WriterTable::find_cell(const Object& file,
                                                          std::string_view prefix,
                                                          std::uint64_t session) const {
  return find_record<proto::WriterRecord>(store_, objects_.get_row(file.id),
                                          make_session_column(prefix, session));
}

std::size_t WriterTable::count_cells(const Object& file, std::string_view prefix,
                                     std::size_t max_count) const {
  std::size_t cell_count = 0;
  store_.scan_row(objects_.get_row(file.id), prefix,
                  [&](std::string_view column, std::string_view /*value*/) {
                    return column.starts_with(prefix) && ++cell_count < max_count;
                  });
  return cell_count;
}

void WriterTable::visit_cells(const Object& file, std::string_view prefix, Visitor visitor) const {
  store_.scan_row(objects_.get_row(file.id), prefix,
                  [&](std::string_view column, std::string_view value) {
                    const auto cell = parse_column(prefix, column);
                    return cell && visitor(cell->number, parse_record<proto::WriterRecord>(value));
                  });
}

std::optional<proto::WriterRecord> WriterTable::find_registration(const Object& file,
                                                                  std::uint64_t session) const {
  if (file.registration_count == 0) return std::nullopt;
  return find_cell(file, kRegistrationPrefix, session);
}

void WriterTable::visit_registrations(const Object& file, Visitor visitor) const {
  if (file.registration_count != 0) visit_cells(file, kRegistrationPrefix, visitor);
}

bool WriterTable::has_registration_since(const Object& file, LogIndex index,
                                         std::uint64_t skipped_session) const {
  bool is_found = false;
  visit_registrations(file, [&](std::uint64_t session, const proto::WriterRecord& record) {
    is_found = session != skipped_session && record.index() <= index;
    return !is_found;
  });
  return is_found;
}

void WriterTable::put_registration(Object& file, std::uint64_t session,
                                   proto::WriterRecord record) {
  if (const auto replaced = find_registration(file, session)) {
    record.set_index(replaced->index());
  } else {
    ++file.registration_count;
  }
  file.has_writers = true;
  file.has_exclusive_writer = file.is_exclusivity_suspended = false;
  put_record(store_, objects_.get_row(file.id), make_session_column(kRegistrationPrefix, session),
             record);
}

void WriterTable::erase_registration(Object& file, std::uint64_t session) {
  store_.erase(objects_.get_row(file.id), make_session_column(kRegistrationPrefix, session));
  file.has_writers = --file.registration_count != 0;
  file.has_exclusive_writer = file.is_exclusivity_suspended = false;
  ended_registrations_.push_back({file.id, session});
}

std::optional<proto::WriterRecord> WriterTable::find_fence(const Object& file,
                                                           std::uint64_t session) const {
  return find_cell(file, kWriterFencePrefix, session);
}

void WriterTable::visit_fences(const Object& file, Visitor visitor) const {
  visit_cells(file, kWriterFencePrefix, visitor);
}

void WriterTable::put_fence(const Object& file, std::uint64_t session, proto::WriterRecord record) {
  if (const auto replaced = find_fence(file, session)) record.set_index(replaced->index());
  put_record(store_, objects_.get_row(file.id), make_session_column(kWriterFencePrefix, session),
             record);
  store_.put(kFenceIndexRow, NumericColumn(to_underlying(file.id)), {});
}

void WriterTable::erase_fence(const Object& file, std::uint64_t session) {
  store_.erase(objects_.get_row(file.id), make_session_column(kWriterFencePrefix, session));
  if (count_fences(file, 1) == 0)
    store_.erase(kFenceIndexRow, NumericColumn(to_underlying(file.id)));
  ended_registrations_.push_back({.file = file.id, .session = session, .is_fence = true});
}

std::optional<proto::WriterRecord> WriterTable::find_failure_mark(const Object& file,
                                                                  std::uint64_t session) const {
  if (!index_.contains(file.id)) return std::nullopt;
  return find_cell(file, kFailureMarkPrefix, session);
}

void WriterTable::put_failure_mark(const Object& file, std::uint64_t session,
                                   std::uint64_t truncation_version) {
  if (!header_.has_feature(protocol::Feature::kWriterFences) || file.is_orphan() ||
      find_failure_mark(file, session) ||
      count_cells(file, kFailureMarkPrefix, kMaxWritersPerFile) == kMaxWritersPerFile) {
    return;
  }
  proto::WriterRecord mark;
  mark.set_truncation_version(truncation_version);
  put_record(store_, objects_.get_row(file.id), make_session_column(kFailureMarkPrefix, session),
             mark);
  add_to_index(file.id);
}

void WriterTable::erase_failure_mark(const Object& file, std::uint64_t session) {
  if (!find_failure_mark(file, session)) return;
  store_.erase(objects_.get_row(file.id), make_session_column(kFailureMarkPrefix, session));
}

void WriterTable::clear_failure_marks(const Object& file) {
  if (!has_failure_marks(file)) return;
  std::vector<std::uint64_t> sessions;
  visit_cells(file, kFailureMarkPrefix, [&](std::uint64_t session, const auto& /*mark*/) {
    sessions.push_back(session);
    return true;
  });
  for (const std::uint64_t session : sessions) erase_failure_mark(file, session);
  if (!file.has_writer_state()) remove_from_index(file.id);
}

void WriterTable::visit_abandoned_marks(const Object& file, Visitor visitor) const {
  if (file.abandoned_count != 0) visit_cells(file, kAbandonedPrefix, visitor);
}

void WriterTable::put_abandoned_mark(Object& file, std::uint64_t session,
                                     const proto::WriterRecord& record) {
  const storage::RowKey row = objects_.get_row(file.id);
  const std::string column = make_abandoned_column(session, record.registration());
  if (!store_.get(row, column)) ++file.abandoned_count;
  put_record(store_, row, column, record);
}

std::optional<proto::WriterRecord> WriterTable::erase_abandoned_mark(Object& file,
                                                                     std::uint64_t session,
                                                                     std::uint64_t registration) {
  if (file.abandoned_count == 0) return std::nullopt;
  const storage::RowKey row = objects_.get_row(file.id);
  const std::string column = make_abandoned_column(session, registration);
  auto mark = find_record<proto::WriterRecord>(store_, row, column);
  if (mark) {
    store_.erase(row, column);
    --file.abandoned_count;
  }
  return mark;
}

void WriterTable::mark_incomplete(Object& file, const proto::WriterHost& host) {
  file.has_lost_write = true;
  put_record(store_, objects_.get_row(file.id), kLossColumn, host);
}

proto::WriterHost WriterTable::find_loss_host(const Object& file) const {
  return find_record<proto::WriterHost>(store_, objects_.get_row(file.id), kLossColumn)
      .value_or(proto::WriterHost());
}

void WriterTable::clear_marks(Object& file) {
  const storage::RowKey row = objects_.get_row(file.id);
  std::vector<std::string> columns;
  visit_abandoned_marks(file, [&](std::uint64_t session, const proto::WriterRecord& record) {
    columns.push_back(make_abandoned_column(session, record.registration()));
    return true;
  });
  if (file.has_lost_write && store_.get(row, kLossColumn)) columns.emplace_back(kLossColumn);
  for (const std::string& column : columns) store_.erase(row, column);
  file.abandoned_count = 0;
  file.has_lost_write = file.has_declared_dead_writer = false;
  file.pending_writers.clear();
}

bool WriterTable::is_consistent(const Object& file) const {
  const auto count = [&](std::string_view prefix) {
    return count_cells(file, prefix, kMaxWritersPerFile + 1);
  };
  const bool is_indexed = index_.contains(file.id);
  const bool needs_index = file.has_writer_state() || count(kFailureMarkPrefix) != 0;
  return count(kRegistrationPrefix) == file.registration_count &&
         (!file.has_exclusive_writer || file.registration_count == 1) &&
         (!file.is_exclusivity_suspended || file.has_exclusive_writer) &&
         count(kAbandonedPrefix) == file.abandoned_count &&
         (file.has_lost_write || !store_.get(objects_.get_row(file.id), kLossColumn)) &&
         (is_indexed == (needs_index && !file.is_trashed) || (!is_indexed && !is_index_complete()));
}

}  // namespace tetherfs::metadata
