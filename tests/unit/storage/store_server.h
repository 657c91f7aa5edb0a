#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>

#include "simulation/runtime/process.h"
#include "storage/group_store.h"

namespace tetherfs::storage {

using Cells = std::map<std::pair<RowKey, std::string>, std::string>;

// One run of a simulated server that has only GroupStores. Destroying it is a crash.
class StoreServer {
 public:
  static constexpr std::uint32_t kGroupCount = 2;

  StoreServer(simulation::Simulation& simulation, KeyValueStore& store, const StoreOptions& options)
      : process_(simulation, "server:1"),
        writer_(store, process_.create_executor(), process_.create_executor(),
                {&process_.create_executor(), &process_.create_executor()},
                &process_.create_executor()),
        shard_(process_.get_loop(), writer_, options) {
    for (std::uint32_t group = 0; group < kGroupCount; ++group) {
      groups_.emplace_back(shard_, GroupId{group});
    }
  }

  ShardStore& get_shard() { return shard_; }
  GroupStore& get_group(std::uint32_t index = 0) { return groups_.at(index); }

 private:
  simulation::Process process_;
  StoreWriter writer_;
  ShardStore shard_;
  std::deque<GroupStore> groups_;
};

inline void finish_command(GroupStore& store) {
  store.set_applied_position({store.get_applied_position().index + 1, 1});
}

inline Cells read_all_cells(GroupStore& store) {
  Cells cells;
  for (const std::uint8_t table : {1, 2, 255}) {
    store.scan_table({table, 0}, "",
                     [&](std::uint64_t id, std::string_view column, std::string_view value) {
                       cells[{{table, id}, std::string(column)}] = value;
                       return true;
                     });
  }
  return cells;
}

// Sends every chunk of `reader` to `target`, and does not commit.
inline Task<void> transfer_snapshot(SnapshotReader& reader, GroupStore& target,
                                    std::size_t chunk_bytes) {
  target.begin_snapshot();
  for (bool is_last = false; !is_last;) {
    SnapshotChunk chunk = co_await reader.read_chunk(chunk_bytes, /*compresses=*/true);
    is_last = chunk.is_last;
    const Result<void> result = co_await target.write_snapshot_chunk(std::move(chunk));
    check(result.has_value(), "a chunk of a SnapshotReader is valid");
  }
}

}  // namespace tetherfs::storage
