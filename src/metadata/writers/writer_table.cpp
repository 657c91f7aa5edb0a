#include "metadata/writers/writer_table.h"

#include <string>

#include "metadata/state/tables.h"

namespace tetherfs::metadata {
namespace {

ColumnBuffer make_registration_column(std::uint64_t session) {
  return {kRegistrationPrefix, {session, {}}};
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
  if (!file.has_writer_state()) return remove_from_index(file.id);
  if (header_.has_feature(protocol::Feature::kRegisteredWriters) && index_.insert(file.id).second) {
    store_.put(kWriterIndexRow, NumericColumn(to_underlying(file.id)), {});
  }
}

void WriterTable::remove_from_index(ObjectId file) {
  if (index_.erase(file) != 0) store_.erase(kWriterIndexRow, NumericColumn(to_underlying(file)));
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
  return find_record<proto::WriterRecord>(store_, objects_.get_row(file.id),
                                          make_registration_column(session));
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
  put_record(store_, objects_.get_row(file.id), make_registration_column(session), record);
}

void WriterTable::erase_registration(Object& file, std::uint64_t session) {
  store_.erase(objects_.get_row(file.id), make_registration_column(session));
  file.has_writers = --file.registration_count != 0;
  file.has_exclusive_writer = file.is_exclusivity_suspended = false;
  ended_registrations_.push_back({file.id, session});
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
  const auto count_cells = [&](std::string_view prefix) {
    std::uint32_t cell_count = 0;
    visit_cells(file, prefix, [&](auto /*session*/, const auto& /*record*/) {
      return ++cell_count <= kMaxWritersPerFile;
    });
    return cell_count;
  };
  const bool is_indexed = index_.contains(file.id);
  return count_cells(kRegistrationPrefix) == file.registration_count &&
         (!file.has_exclusive_writer || file.registration_count == 1) &&
         (!file.is_exclusivity_suspended || file.has_exclusive_writer) &&
         count_cells(kAbandonedPrefix) == file.abandoned_count &&
         (file.has_lost_write || !store_.get(objects_.get_row(file.id), kLossColumn)) &&
         (is_indexed == (file.has_writer_state() && !file.is_trashed) ||
          (!is_indexed && !is_index_complete()));
}

}  // namespace tetherfs::metadata
