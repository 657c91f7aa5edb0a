#include "client/write_barrier.h"

#include <algorithm>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/listings.h"
#include "client/queries.h"

namespace tetherfs::client {
namespace {

// Flushes that end within this time make the search unnecessary.
constexpr std::chrono::milliseconds kSearchDelay{100};

// Flushes the files below a directory.
//
// Flushing is cheaper than finding out where a file is, so every unflushed file is flushed. Only if
// some fail or are slow is the directory's subtree searched for them, to ignore those elsewhere.
// The search goes down and not up from each file, because it then finds every hard link and needs
// no partition outside the subtree.
class DirectoryBarrier {
 public:
  DirectoryBarrier(Session& session, FileTable& files, const Call& call)
      : session_(session), files_(files), call_(call) {}

  Task<Result<void>> run(ObjectId directory) {
    for (const ObjectId file : files_.get_unflushed_files()) unflushed_[file] = std::nullopt;
    for (const auto& [file, error] : absl::btree_map(unflushed_)) scope_.spawn(flush_file(file));
    if (unflushed_.empty()) co_return {};
    scope_.spawn(search_subtree(directory));
    while (!unflushed_.empty()) {
      if (search_result_) {
        if (const auto outcome = get_outcome(*search_result_)) co_return *outcome;
      }
      if (!co_await progress_.wait(call_.deadline)) co_return Error::kUnavailable;
    }
    co_return {};
  }

 private:
  using FileList = std::vector<ObjectId>;

  // Returns nothing while a flush of one of `contained_files` is in progress.
  [[nodiscard]] std::optional<Result<void>> get_outcome(
      const Result<FileList>& contained_files) const {
    if (!contained_files) return contained_files.error();
    for (const ObjectId file : *contained_files) {
      if (const auto entry = unflushed_.find(file); entry != unflushed_.end()) return entry->second;
    }
    return Result<void>();
  }

  Task<void> flush_file(ObjectId file) {
    if (const auto status = co_await files_.flush_for_publication(call_, file)) {
      unflushed_.erase(file);
    } else {
      unflushed_[file] = status.error();
    }
    progress_.notify_all();
  }

  Task<void> search_subtree(ObjectId directory) {
    co_await runtime::sleep_for(session_.get_loop(), kSearchDelay);
    search_result_ = co_await find_unflushed_files(directory);
    progress_.notify_all();
  }

  Task<Result<FileList>> find_unflushed_files(ObjectId root) {
    // The caller may rename a directory that it may not list. The barrier cancels this search at
    // its deadline.
    const Context root_context{.timeout = std::nullopt};
    FileList found_files;
    std::vector<ObjectId> directories{root};
    while (!directories.empty()) {
      const ObjectId directory = directories.back();
      directories.pop_back();
      const auto reader = open_directory(session_, root_context, directory, {});
      while (true) {
        const auto page = co_await reader->read_page();
        if (page.has_error(Error::kStale)) break;
        if (!page) co_return page.error();
        for (const DirectoryEntry& entry : page->entries) {
          if (entry.type == ObjectType::kDirectory) directories.push_back(entry.id);
          if (unflushed_.contains(entry.id)) found_files.push_back(entry.id);
        }
        if (page->is_last) break;
      }
    }
    co_return found_files;
  }

  Session& session_;
  FileTable& files_;
  const Call& call_;
  // Files whose flush is in progress, or has failed with this error.
  absl::btree_map<ObjectId, std::optional<Error>> unflushed_;
  std::optional<Result<FileList>> search_result_;
  Notifier progress_{session_.get_loop()};
  runtime::TaskScope scope_;
};

// Sets `moved.expected_object` to the object that was flushed. Succeeds if the entry cannot be
// looked up, so that the rename finds the error.
Task<Result<void>> flush_entry(Session& session, FileTable& files, const Call& call,
                               RenamedEntry& moved) {
  moved.expected_object.reset();
  if (files.get_unflushed_files().empty()) co_return {};
  const auto entry = co_await lookup_entry(session, call, moved.directory, moved.name);
  if (entry.has_error(Error::kUnavailable)) co_return entry.error();
  // No object has the id 0, so the rename expects that the entry is still absent.
  if (entry.has_error(Error::kNotFound)) moved.expected_object = ObjectId{};
  if (!entry) co_return {};
  moved.expected_object = entry->id;
  if (entry->type != ObjectType::kDirectory) {
    co_return co_await files.flush_for_publication(call, entry->id);
  }
  DirectoryBarrier barrier(session, files, call);
  co_return co_await barrier.run(entry->id);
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
    if (!status.has_error(Error::kWouldBlock)) co_return status;
  }
}

}  // namespace tetherfs::client
