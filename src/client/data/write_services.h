#pragma once

#include <cstddef>
#include <map>

#include "client/data/callback_poller.h"
#include "client/data/commit_history.h"
#include "client/data/content_reader.h"
#include "client/data/input_tracker.h"
#include "client/data/lost_writes.h"
#include "client/notifier.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::client {

// What the writers of one client's files share. FileTable owns it and the referenced objects.
struct WriteServices {
  Session& session;
  ContentReader& content;
  CallbackPoller& poller;
  LostWrites& lost_writes;
  InputTracker& inputs;
  CommitHistory& history;

  // The memory of the write buffers.
  Notifier memory_released{session.get_loop()};
  std::size_t used_bytes = 0;
  std::map<GroupId, std::size_t> partition_bytes{};

  // The registrations that have ended without a write, since the last write to any file.
  std::size_t unused_registration_count = 0;

  bool is_mount = false;                          // The client has opened a descriptor.
  std::size_t fence_count = 0;                    // One for each file that is open for writing.
  runtime::MonotonicTime last_timed_seal_time{};  // See WriteBuffer::seal_at_next_slot.

  // See Recovery. The store is null unless one is attached.
  runtime::StateStore* store = nullptr;
  runtime::SavedTable saved_files{};
  std::uint64_t last_write_number = 0;
};

}  // namespace tetherfs::client
