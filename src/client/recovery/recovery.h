#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "runtime/state/state_store.h"
#include "runtime/task_scope.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

class FileTable;
class LockManager;
class OpenReporter;
class Session;
struct FileState;

// Keeps in a StateStore whatever no server has: the client's identity, its mutations in progress,
// its buffered writes, registrations, write errors and locks. A client that attaches the same store
// later continues as the same client. See docs/takeover.md.
//
// Call attach_store before any other use of the client, and then recover. Then open the Files that
// were open, and call finish_recovery without a suspension. Only then repeat the operations.
class Recovery {
 public:
  Recovery(Session& session, OpenReporter& open_reporter, FileTable& files, LockManager& locks)
      : session_(session), open_reporter_(open_reporter), files_(files), locks_(locks) {}

  // `store` must outlive the client. `is_running` is as in OperationLog.
  void attach_store(runtime::StateStore& store, std::function<bool(std::uint64_t)> is_running);
  // Waits without limit for the outcome of the predecessor's commits and lock requests.
  Task<void> recover();
  void finish_recovery();
  // Await this before an operation is repeated. It may wait for other operations.
  Task<void> recover_operation(std::uint64_t operation_id);

  // Call once no successor can repeat the operation.
  void finish_operation(std::uint64_t operation_id);
  // Returns whether a predecessor may have applied a mutation of the operation.
  [[nodiscard]] bool has_inherited_result(std::uint64_t operation_id) const;
  // Returns how many bytes at the start of a repeated write must be skipped.
  [[nodiscard]] std::uint64_t get_written_byte_count(std::uint64_t operation_id) const;
  // Call once the kernel has the error for the lost writes up to that
  // ExtendedClient::get_lost_write_count. A successor's count then omits them. Commits.
  void record_sync_report(std::uint64_t lost_write_count);
  [[nodiscard]] bool has_locks(ObjectId file) const;

 private:
  Session& session_;
  OpenReporter& open_reporter_;
  FileTable& files_;
  LockManager& locks_;
  runtime::StateStore* store_ = nullptr;
  runtime::StateStore::Record identity_;
  // Precedes the inherited unlocks, which an operation without a saved sequence may precede too.
  std::uint64_t first_fence_sequence_ = 0;
  std::vector<ObjectId> open_objects_;  // Retained until the Files retain them.
  std::vector<std::shared_ptr<FileState>> restored_files_;
  std::set<std::uint64_t> restored_registrations_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
