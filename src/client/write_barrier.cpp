#include "client/write_barrier.h"

#include <chrono>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/listings.h"
#include "client/lookups.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

using LostWrites = absl::btree_map<ObjectId, Error>;

// Returns the error of a file below `root` that is in `lost_writes`. The search goes down and not
// up from each file, because it then finds every hard link.
Task<Result<void>> find_lost_write(Session& session, const Call& call, ObjectId root,
                                   const LostWrites& lost_writes) {
  std::vector<ObjectId> directories{root};
  while (!directories.empty()) {
    const ObjectId directory = directories.back();
    directories.pop_back();
    // The caller may rename a directory that it may not list.
    Context root_context{.timeout = std::nullopt};
    if (call.deadline != runtime::kNoDeadline) {
      const runtime::MonotonicTime now = session.get_loop().get_monotonic_time();
      if (now >= call.deadline) co_return Error::kUnavailable;
      root_context.timeout = std::chrono::ceil<std::chrono::milliseconds>(call.deadline - now);
    }
    ListingOptions options;
    auto reader = open_directory(session, root_context, directory, options);
    while (true) {
      const auto page = co_await reader->read_page();
      if (page.has_error(Error::kStale)) break;
      // The search needs only the entries that exist throughout.
      if (page.has_error(Error::kSnapshotLost)) {
        reader = open_directory(session, root_context, directory, options);
        continue;
      }
      if (!page) co_return page.error();
      for (const DirectoryEntry& entry : page->entries) {
        options.after_cookie = entry.cookie;
        if (entry.type == ObjectType::kDirectory) directories.push_back(entry.id);
        const auto lost_write = lost_writes.find(entry.id);
        if (lost_write != lost_writes.end()) co_return lost_write->second;
      }
      if (page->is_last) break;
    }
  }
  co_return {};
}

// Waits for every unflushed file, wherever it is, because another client may move it below
// `directory` before the rename commits. A lost write never ends, so it counts only if it is there.
Task<Result<void>> flush_directory(Session& session, FileTable& files, const Call& call,
                                   ObjectId directory) {
  const std::vector<ObjectId> unflushed_files(files.get_unflushed_files().begin(),
                                              files.get_unflushed_files().end());
  std::vector<Task<Result<void>>> flushes;
  flushes.reserve(unflushed_files.size());
  for (const ObjectId file : unflushed_files) {
    flushes.push_back(files.flush_for_publication(call, file));
  }
  const auto results = co_await runtime::when_all(session.get_loop(), std::move(flushes));
  LostWrites lost_writes;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index].has_error(Error::kUnavailable)) co_return Error::kUnavailable;
    if (!results[index]) lost_writes.emplace(unflushed_files[index], results[index].error());
  }
  if (lost_writes.empty()) co_return {};
  co_return co_await find_lost_write(session, call, directory, lost_writes);
}

// Sets `moved.expected_object` to the object that was flushed.
Task<Result<void>> flush_entry(Session& session, FileTable& files, const Call& call,
                               RenamedEntry& moved) {
  moved.expected_object.reset();
  if (files.get_unflushed_files().empty()) co_return {};
  const auto entry = co_await lookup_entry(session, call, moved.directory, moved.name);
  // No object has the id 0, so the rename expects that the entry is still absent.
  if (entry.has_error(Error::kNotFound)) {
    moved.expected_object = ObjectId{};
    co_return {};
  }
  if (!entry) co_return entry.error();
  moved.expected_object = entry->id;
  if (entry->type != ObjectType::kDirectory) {
    co_return co_await files.flush_for_publication(call, entry->id);
  }
  co_return co_await flush_directory(session, files, call, entry->id);
}

}  // namespace

Task<Result<void>> flush_and_rename(Session& session, FileTable& files, Call call,
                                    RenamedEntry source, RenamedEntry target, RenameMode mode) {
  while (true) {
    auto status = co_await flush_entry(session, files, call, source);
    if (status && mode == RenameMode::kExchange) {
      status = co_await flush_entry(session, files, call, target);
    }
    if (!status) co_return status;
    status = co_await rename(session, call, source, target, mode);
    if (!status.has_error(Error::kWouldBlock) || target.required_object) co_return status;
  }
}

}  // namespace tetherfs::client
