#pragma once

#include <list>
#include <memory>
#include <vector>

#include "client/data/file_table.h"

namespace tetherfs::client {

// The fences that a library client holds during a link or the rename of a directory, on the files
// that it has written and closed. The request can arrive after its process has been killed. The
// truncation of a rerun then waits for the revocation of the fence, which outlasts that request.
//
// It is used only on the client's event loop.
class OutputFences {
 public:
  // The references must outlive the instance.
  OutputFences(Session& session, FileTable& files) : session_(session), files_(files) {}
  OutputFences(const OutputFences&) = delete;
  OutputFences& operator=(const OutputFences&) = delete;
  ~OutputFences() { remove_users(); }

  // Each covers only FileTable::get_recent_outputs, and fails only at the deadline.
  Task<Result<void>> acquire_for_file(const Call& call, ObjectId file);
  Task<Result<void>> acquire_for_directory(const Call& call, ObjectId directory);
  // Takes at most kFenceReleaseTimeout.
  Task<void> release_all();

 private:
  [[nodiscard]] bool needs_fence(ObjectId file) const;
  Task<Result<void>> acquire_fences(const Call& call, std::vector<ObjectId> files);
  void remove_users();

  Session& session_;
  FileTable& files_;
  std::vector<std::shared_ptr<FileState>> states_;
  std::list<WriterFence::Change> changes_;
};

}  // namespace tetherfs::client
