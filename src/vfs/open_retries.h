#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"
#include "runtime/state/saved_table.h"
#include "tetherfs/types.h"

namespace tetherfs::vfs {

// A writable open or a truncation whose path walk may have spanned a lapse fails with ESTALE, so
// that the kernel resolves its path again. The kernel does so once per system call, whatever has
// caused that error. This class knows who still has that retry.
//
// The `thread` of an unidentified caller is 0. Such callers are told apart by their files.
class OpenRetries {
 public:
  // Call once for each writable open, and for each truncation by name. Returns
  // client::WritableOpen::resolution_time.
  [[nodiscard]] std::optional<runtime::MonotonicTime> start_open(
      pid_t thread, ObjectId file, runtime::MonotonicTime arrival_time);
  // Call for each LOOKUP that finds a regular file.
  void record_lookup(pid_t thread, ObjectId file, runtime::MonotonicTime arrival_time,
                     runtime::MonotonicTime now);
  // Call for each reply with ESTALE. `file` is that of an open or a truncation, or else 0.
  void record_stale_reply(pid_t thread, ObjectId file, runtime::MonotonicTime now);
  // Call for any other reply to an upcall that changes something or opens a file for writing.
  void finish_call(pid_t thread, runtime::MonotonicTime now);

  void attach_store(runtime::StateStore& store, runtime::MonotonicTime now);

 private:
  struct Entry {
    std::uint32_t pending_count = 0;  // The retries that have yet to open or change anything.
    runtime::MonotonicTime update_time{};
    // Only of a file: the arrival of a slow LOOKUP that no open has followed yet.
    std::optional<runtime::MonotonicTime> lookup_time{};
  };
  struct Table {
    absl::flat_hash_map<std::uint64_t, Entry> entries;
    runtime::SavedTable saved;
    runtime::MonotonicTime prune_time{};

    Entry& update_entry(std::uint64_t key, runtime::MonotonicTime now);
    void attach_store(runtime::StateStore& store, runtime::StateStore::RecordType type,
                      runtime::MonotonicTime now);
  };

  Table threads_;
  Table files_;
};

}  // namespace tetherfs::vfs
