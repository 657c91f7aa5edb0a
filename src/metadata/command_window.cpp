#include "metadata/command_window.h"

#include <absl/container/inlined_vector.h>

namespace tetherfs::metadata {
namespace {

using RowList = absl::InlinedVector<storage::RowKey, 4 * replication::kMaxAnnouncedCommands>;

// Adds the rows that `command` names itself.
void add_rows(const PartitionState& state, const proto::PartitionCommand& command, RowList& rows) {
  const auto add_object = [&](std::uint64_t id) {
    if (state.is_local(ObjectId{id})) rows.push_back(state.objects.get_row(ObjectId{id}));
  };
  if (command.has_prepare()) return add_object(command.prepare().step().object());
  if (!command.has_mutate()) {
    for (const auto& orphan : command.collect_orphans().orphans()) add_object(orphan.object());
    return;
  }
  const proto::Mutation& mutation = command.mutate().mutation();
  rows.push_back({kSessionTable, mutation.id().client()});
  if (mutation.has_create()) add_object(mutation.create().directory());
  if (mutation.has_remove()) add_object(mutation.remove().directory());
  if (mutation.has_write()) add_object(mutation.write().object());
  if (mutation.has_set_attributes()) add_object(mutation.set_attributes().object());
  if (mutation.has_rename()) {
    add_object(mutation.rename().source_directory());
    add_object(mutation.rename().target_directory());
  }
}

// Adds the object that `mutation` removes or moves, if its entry is cached.
void add_target_row(const PartitionState& state, const proto::Mutation& mutation, RowList& rows) {
  const auto add_target = [&](ObjectId directory, std::string_view name) {
    if (!state.store.prefetch_cells(state.objects.get_row(directory),
                                    state.entries.get_column(name), 0))
      return;
    const auto target = state.entries.find(directory, name);
    if (target && state.is_local(target->id)) rows.push_back(state.objects.get_row(target->id));
  };
  if (mutation.has_remove()) {
    add_target(ObjectId{mutation.remove().directory()}, mutation.remove().name());
  } else if (mutation.has_rename()) {
    add_target(ObjectId{mutation.rename().source_directory()}, mutation.rename().source_name());
  }
}

}  // namespace

void CommandWindow::announce_commands(const PartitionState& state, LogIndex first_index,
                                      std::span<const std::string_view> commands) {
  first_index_ = first_index;
  RowList rows;
  std::uint64_t serial = state.header->last_serial();
  for (LogIndex index = first_index; const std::string_view bytes : commands) {
    const proto::PartitionCommand& command = get_parser(index).parse_command(index, bytes);
    add_rows(state, command, rows);
    if (command.mutate().mutation().has_create()) {
      rows.push_back(state.objects.get_row(ObjectId{++serial}));
    }
    ++index;
  }
  state.store.announce_rows(rows);

  if (commands.size() < replication::kMaxAnnouncedCommands / 2) return;
  rows.clear();
  for (LogIndex index = first_index; const std::string_view bytes : commands) {
    add_target_row(state, get_parser(index).parse_command(index, bytes).mutate().mutation(), rows);
    ++index;
  }
  state.store.announce_rows(rows);
}

}  // namespace tetherfs::metadata
