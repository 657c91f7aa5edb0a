#pragma once

#include "metadata/projects/retag_queue.h"
#include "metadata/state/entries/entry_table.h"
#include "metadata/state/epochs/preserving_store.h"
#include "metadata/state/file_lock_table.h"
#include "metadata/state/header.h"
#include "metadata/state/object_table.h"
#include "metadata/state/orphan_queue.h"
#include "metadata/state/recent_link_changes.h"
#include "metadata/state/session_table.h"
#include "metadata/state/transactions/commit_table.h"
#include "metadata/state/transactions/intent_table.h"
#include "metadata/state/transactions/provisional_commit_table.h"
#include "metadata/state/xattr_table.h"
#include "metadata/trash/trash_table.h"
#include "metadata/writers/writer_table.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::metadata {

// The replicated state of one partition. Only applying a command changes it.
struct PartitionState {
  PartitionState(GroupId group, storage::RowStore& row_store,
                 const proto::FileSystemParameters& file_system_parameters,
                 EntryHistory& entry_history)
      : partition(group),
        parameters(file_system_parameters),
        epochs(row_store),
        preserving_store(epochs, partition, parameters.object_number_bits()),
        store(preserving_store),
        header(store),
        usage(store, header),
        retags(store),
        objects(store, header, usage, partition, parameters.object_number_bits()),
        undo_ring(store, header, entry_history),
        entries(store, objects, entry_history, undo_ring, parameters.name_hash_seed()),
        chunks(preserving_store, objects),
        window_marks(store),
        extents(store, objects, chunks, window_marks),
        trims(preserving_store, objects, extents),
        trash(store, header, objects, trims),
        xattrs(store, objects),
        file_locks(store, objects),
        writers(store, header, objects),
        orphans(store, header, objects, trims, writers),
        sessions(store, header),
        intents(store),
        provisional_commits(store),
        commits(store) {
    entry_history.remove_partition(partition);
  }
  PartitionState(const PartitionState&) = delete;
  PartitionState& operator=(const PartitionState&) = delete;

  void load() {
    epochs.load();
    header.load();
    objects.forget_free_numbers();
    undo_ring.load();
    intents.load();
    provisional_commits.load();
    writers.load();
    file_locks.load();
    file_locks.end_leases_below(header->min_lease());
  }

  [[nodiscard]] bool is_initialized() const { return header->format_version() != 0; }
  [[nodiscard]] bool is_local(ObjectId id) const { return get_partition(id) == partition; }

  const GroupId partition;
  const proto::FileSystemParameters parameters;
  EpochTable epochs;
  PreservingStore preserving_store;
  storage::RowStore& store;
  Header header;
  UsageTable usage;
  RetagQueue retags;
  ObjectTable objects;
  UndoRing undo_ring;
  EntryTable entries;
  ChunkTable chunks;
  WindowMarks window_marks;
  ExtentTable extents;
  TrimQueue trims;
  TrashTable trash;
  XattrTable xattrs;
  FileLockTable file_locks;
  WriterTable writers;
  OrphanQueue orphans;
  SessionTable sessions;
  IntentTable intents;
  ProvisionalCommitTable provisional_commits;
  CommitTable commits;
  RecentLinkChanges link_changes;  // Not replicated.
};

// The log entry that is being applied.
struct ApplyPoint {
  LogIndex index = 0;
  Timestamp time;
};

}  // namespace tetherfs::metadata
