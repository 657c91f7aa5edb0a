#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cli/import/import_state.h"
#include "cli/import/leaf_importer.h"

namespace tetherfs::cli {

// Walks the source depth first on `job_count` threads, so its memory and descriptors grow with the
// depth of the tree and not with its size. A directory gets its attributes after all its entries.
// An entry that fails is printed to standard error and counted, and the walk continues.
class TreeImporter {
 public:
  // Starts the import. Throws std::runtime_error if the source or the target is unusable.
  explicit TreeImporter(ImportState& state);
  ~TreeImporter();

  // Returns whether the import has ended.
  [[nodiscard]] bool wait_for_end(std::chrono::milliseconds timeout);
  // Returns the error that has ended the import early, because all further entries would get it.
  [[nodiscard]] std::optional<Error> get_fatal_error();

 private:
  struct Directory;
  using SharedDirectory = std::shared_ptr<Directory>;

  // Imports the entry `name` of `directory`, or lists more of its entries if `name` is empty.
  struct Job {
    SharedDirectory directory;
    std::string name;
  };

  void run_jobs(BlockingClient& client);
  void add_jobs(std::vector<Job> jobs);
  void list_entries(const SharedDirectory& directory);
  void import_entry(BlockingClient& client, const Job& job);
  void enter_directory(SharedDirectory parent, std::string path, SourceEntry source,
                       const TargetEntry& target);
  void finish_directory(BlockingClient& client, const Directory& directory);
  // Runs `action`, and reports its exception as a failure of `path`. Returns false then.
  bool try_action(const std::string& path, const std::function<void()>& action);
  [[nodiscard]] bool has_ended() const;

  ImportState& state_;
  UnverifiedObjects unverified_objects_;
  LeafImporter leaves_{state_, unverified_objects_};
  ObjectId target_root_{};
  std::mutex mutex_;  // Guards the next four members.
  std::vector<Job> job_stack_;
  std::size_t running_job_count_ = 0;
  std::optional<Error> fatal_error_;
  bool is_stopping_ = false;
  std::condition_variable job_added_;
  std::condition_variable import_ended_;
  std::vector<std::jthread> threads_;
};

}  // namespace tetherfs::cli
