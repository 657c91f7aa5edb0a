#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "client/extended_client.h"
#include "client/trash/worker_pool.h"
#include "client/tree/partition_budgets.h"

namespace tetherfs::client {

struct TreeEntry {
  ObjectId parent{};
  std::string path;  // From the client's root. It starts with a slash, and only "/" ends with one.
  Attributes attributes;

  [[nodiscard]] bool is_directory() const { return attributes.type == ObjectType::kDirectory; }
  [[nodiscard]] std::string get_name() const { return path.substr(path.rfind('/') + 1); }
};

struct TreeCounters {
  std::uint64_t listed_count = 0;
  std::uint64_t removed_count = 0;
  std::uint64_t failed_count = 0;
};

[[nodiscard]] inline bool is_timeout(Error error) {
  return error == Error::kUnavailable || error == Error::kOutcomeUnknown;
}

// The requests of a parallel walk over a tree, with the permissions of one caller. A walk is no
// snapshot: it can miss an entry that is renamed meanwhile, or see it twice.
//
// A failure that concerns one entry is reported, and the walk continues. A Task of a walk gives an
// error only for a timeout, which ends the walk.
class TreeWalker {
 public:
  using FailureListener = std::function<void(const std::string& path, std::string_view cause)>;
  using Visitor = std::function<Task<Result<void>>(TreeEntry)>;
  enum class Purpose : std::uint8_t {
    kReading,
    // Before each page of entries, confirms that their directory still has its path.
    kRemoval,
  };

  // `loop` and `client` must outlive the walker, and the walker its Tasks.
  TreeWalker(runtime::EventLoop& loop, ExtendedClient& client, Context context,
             FailureListener on_failure);

  [[nodiscard]] runtime::EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] const TreeCounters& get_counters() const { return counters_; }
  [[nodiscard]] bool supports_conditional_removal() const;

  // Does not follow symbolic links. Unlike the other methods, returns every error.
  Task<Result<TreeEntry>> lookup_top(std::string path);
  // Replaces the attributes by those of the object that now has the entry's name.
  Task<Result<void>> refresh_entry(TreeEntry& entry);
  // Runs `visitor` for the entries of `directory`, concurrently.
  Task<Result<void>> visit_entries(const TreeEntry& directory, Purpose purpose, Visitor visitor);
  // Gives Error::kWouldBlock if the name is now that of another object or, with
  // `requires_same_change_time`, if the object has changed or is being written.
  Task<Result<void>> remove_entry(const TreeEntry& entry, bool requires_same_change_time);

  // Returns `error` if it is a timeout. Otherwise reports it.
  Result<void> handle_error(const TreeEntry& entry, Error error);
  void report_failure(const TreeEntry& entry, std::string_view cause);

 private:
  struct Page {
    std::vector<EntryWithAttributes> entries;
    bool has_attributes = true;  // False if the caller may not read those of some entry.
  };

  Task<Result<Page>> fetch_page(const TreeEntry& directory, std::uint64_t after_cookie);
  Task<Result<void>> lookup_and_visit_entry(TreeEntry entry, const Visitor& visitor);
  Task<Result<bool>> has_path(ObjectId directory, std::string_view path);

  runtime::EventLoop& loop_;
  ExtendedClient& client_;
  const Context context_;
  const FailureListener on_failure_;
  PartitionBudgets budgets_;
  WorkerPool workers_;
  TreeCounters counters_;
};

}  // namespace tetherfs::client
