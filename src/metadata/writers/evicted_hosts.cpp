#include "metadata/writers/evicted_hosts.h"

#include <map>
#include <string>
#include <vector>

#include "base/probe.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/host_table.h"

namespace tetherfs::metadata {
namespace {

// Releases, loss reports and cancellations keep an evicted host from blocking others.
bool changes_nothing_visible(const proto::Mutation& mutation) {
  if (mutation.has_set_file_lock())
    return mutation.set_file_lock().range().mode() == proto::FileLockRange::UNLOCKED;
  if (!mutation.has_write()) return mutation.has_cancel();
  const proto::WriteRequest& write = mutation.write();
  return write.extents().empty() && !write.has_attribute_changes() && !write.has_buffer_report() &&
         write.writer().action() != proto::WriterUpdate::REGISTER &&
         write.fence().action() != proto::WriterFence::ACQUIRE;
}

// A revoked writer reports its loss differently, because a rerun may have superseded it.
bool is_writer_revoked(const PartitionState& state, const proto::WriteRequest& write) {
  const auto file = state.objects.find(ObjectId{write.object()});
  if (!file) return false;
  return check_writer_fence(state, *file, write.fence()).has_error(Error::kWriterRevoked) ||
         (write.has_writer() && check_writer_update(state, *file, write.writer(),
                                                    /*changes_content=*/true)
                                    .has_error(Error::kWriterRevoked));
}

}  // namespace

void apply_host_table(PartitionState& state, const proto::SetHostTableCommand& command,
                      LogIndex index) {
  if (command.map_version() <= state.header->host_map_version()) return;
  std::map<std::string, std::string, std::less<>> new_cells;
  for (const proto::HostTable::Host& host : command.table().hosts())
    new_cells[make_column({protocol::compute_host_key(host.name())})] = make_column({host.epoch()});
  // Only a forced recovery of the control group removes a host.
  std::vector<std::string> removed_columns;
  state.store.scan_row(kHostEpochRow, {}, [&](std::string_view column, std::string_view value) {
    const auto cell = new_cells.find(column);
    if (cell == new_cells.end()) {
      removed_columns.emplace_back(column);
    } else if (cell->second == value) {
      new_cells.erase(cell);
    }
    return true;
  });
  for (const std::string& column : removed_columns) state.store.erase(kHostEpochRow, column);
  for (const auto& [column, value] : new_cells) state.store.put(kHostEpochRow, column, value);
  state.header.update([&](proto::PartitionHeader& header) {
    header.set_host_table_version(command.table().version());
    header.set_host_map_version(command.map_version());
    header.set_host_table_index(index);
  });
}

std::uint64_t get_host_epoch(const PartitionState& state, std::uint64_t host_key) {
  if (state.header->host_table_version() == 0) return 0;
  const auto value = state.store.get(kHostEpochRow, NumericColumn(host_key));
  return value ? read_big_endian(*value) : 0;
}

Result<void> check_host_epoch(const PartitionState& state, const proto::Mutation& mutation,
                              const proto::Plan& plan) {
  if (plan.host_key() == 0 || changes_nothing_visible(mutation)) return {};
  if (!protocol::is_evicted_epoch(plan.host_epoch()) &&
      plan.host_epoch() >= get_host_epoch(state, plan.host_key())) {
    return {};
  }
  hit_probe<"eviction.mutation_refused">();
  return mutation.has_write() && is_writer_revoked(state, mutation.write()) ? Error::kWriterRevoked
                                                                            : Error::kHostEvicted;
}

}  // namespace tetherfs::metadata
