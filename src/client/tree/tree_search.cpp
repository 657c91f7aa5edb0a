#include "client/tree/tree_search.h"

#include <map>
#include <utility>

#include "runtime/fifo_mutex.h"

namespace tetherfs::client {
namespace {

// For an entry that keeps changing, and keeps matching.
constexpr int kMaxRemovalAttempts = 16;

struct Search {
  Task<Result<void>> search_directory(const TreeEntry& directory) {
    return walker.visit_entries(directory, TreeWalker::Purpose::kReading,
                                std::bind_front(&Search::visit_entry, this));
  }

  Task<Result<void>> visit_entry(TreeEntry entry) {
    if (entry.attributes.link_count == 0) co_return {};
    if (filter.matches(entry.attributes)) on_match(entry);
    if (!entry.is_directory()) co_return {};
    co_return co_await search_directory(entry);
  }

  TreeWalker& walker;
  EntryFilter filter;
  EntryListener on_match;
};

struct Removal {
  Task<Result<void>> remove_entries(const TreeEntry& directory, bool& has_removed_entry) {
    if (directory.attributes.is_sealed) {
      walker.report_failure(directory, "sealed; `fs rm --sealed-tree` removes it");
      co_return {};
    }
    co_return co_await walker.visit_entries(
        directory, TreeWalker::Purpose::kRemoval,
        std::bind_front(&Removal::remove_entry, this, std::ref(has_removed_entry)));
  }

  // Sets `is_removed` on success.
  Task<Result<void>> remove_entry(bool& is_removed, TreeEntry entry) {
    if (!filter.has_time_condition() || entry.is_directory() || entry.attributes.link_count <= 1)
      co_return co_await remove_with_retries(is_removed, std::move(entry));
    // Each unlink advances the change time, which fails a concurrent conditional unlink of the
    // file.
    const ObjectId file = entry.attributes.id;
    const auto mutex = file_mutexes.try_emplace(file, walker.get_loop()).first;
    auto guard = co_await mutex->second.lock();
    const auto status = co_await remove_with_retries(is_removed, std::move(entry));
    guard.reset();
    if (!mutex->second.is_locked()) file_mutexes.erase(mutex);
    co_return status;
  }

  Task<Result<void>> remove_with_retries(bool& is_removed, TreeEntry entry) {
    Result<void> status = Error::kWouldBlock;
    for (int attempt = 0; status.has_error(Error::kWouldBlock); ++attempt) {
      if (attempt == kMaxRemovalAttempts) {
        walker.report_failure(entry, "it keeps changing");
        co_return {};
      }
      status = attempt == 0 ? Result<void>() : co_await walker.refresh_entry(entry);
      if (status) status = co_await attempt_removal(is_removed, entry);
    }
    if (status || status.has_error(Error::kNotFound) || status.has_error(Error::kStale))
      co_return {};
    co_return walker.handle_error(entry, status.error());
  }

  Task<Result<void>> attempt_removal(bool& is_removed, const TreeEntry& entry) {
    const std::uint64_t failed_count = walker.get_counters().failed_count;
    bool has_removed_entry = false;
    if (entry.is_directory()) {
      const auto status = co_await remove_entries(entry, has_removed_entry);
      if (!status || entry.attributes.is_sealed) co_return status;
    }
    if (filter.has_time_condition() && entry.attributes.link_count == 0) co_return {};
    if (!filter.matches(entry.attributes)) co_return {};
    if (filter.has_time_condition() && entry.attributes.has_writers) {
      walker.report_failure(entry, "a client may have unstored writes to it");
      co_return {};
    }
    const auto status =
        co_await walker.remove_entry(entry, filter.has_time_condition() && !has_removed_entry);
    if (status) {
      is_removed = true;
      on_removal(entry);
    }
    // After another failure, the exit status needs no report of each ancestor.
    const bool may_stay = keeps_directories || walker.get_counters().failed_count > failed_count;
    co_return status.has_error(Error::kNotEmpty) && may_stay ? Result<void>() : status;
  }

  TreeWalker& walker;
  EntryFilter filter;
  EntryListener on_removal;
  bool keeps_directories = false;  // A directory that keeps an entry is no failure.
  std::map<ObjectId, runtime::FifoMutex> file_mutexes{};  // Of hard-linked files in removal.
};

}  // namespace

bool EntryFilter::matches(const Attributes& attributes) const {
  return (!type || attributes.type == *type) &&
         (!older_than || attributes.modification_time < *older_than) &&
         (!newer_than || attributes.modification_time > *newer_than);
}

Task<Result<void>> find_entries(TreeWalker& walker, TreeEntry top, EntryFilter filter,
                                EntryListener on_match) {
  if (!top.is_directory()) co_return Error::kNotDirectory;
  Search search{walker, filter, std::move(on_match)};
  co_return co_await search.search_directory(top);
}

Task<Result<void>> remove_matching_entries(TreeWalker& walker, TreeEntry top, EntryFilter filter,
                                           EntryListener on_removal) {
  if (!top.is_directory()) co_return Error::kNotDirectory;
  if (filter.has_time_condition() && !walker.supports_conditional_removal())
    co_return Error::kUnsupported;
  Removal removal{walker, filter, std::move(on_removal), /*keeps_directories=*/true};
  bool has_removed_entry = false;
  co_return co_await removal.remove_entries(top, has_removed_entry);
}

Task<Result<void>> remove_tree(TreeWalker& walker, TreeEntry top) {
  Removal removal{walker, {}, [](const TreeEntry&) {}};
  bool is_removed = false;
  co_return co_await removal.remove_entry(is_removed, std::move(top));
}

}  // namespace tetherfs::client
