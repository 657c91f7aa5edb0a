#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/data/callback_poller.h"
#include "client/data/content_writer.h"
#include "client/session.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::client {

// The files to which one client has lost writes. A record outlives the Files of its object. The
// servers mark the file as incomplete, and this adds which bytes are still missing.
//
// The client must not publish the output of a rerun that is still writing. The servers ensure that
// with a failure mark. For a record without one, this class does.
//
// It is used only on the client's event loop.
class LostWrites {
 public:
  // The references must outlive the LostWrites.
  LostWrites(Session& session, CallbackPoller& poller) : session_(session), poller_(poller) {}

  // For Recovery.
  void attach_store(runtime::StateStore& store);

  [[nodiscard]] bool is_empty() const { return records_.empty(); }
  // Returns how often writes to any file were lost.
  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }

  // Call when syncfs(2) reports the losses up to that count. A successor then omits them from it.
  void record_sync_report(std::uint64_t loss_count);

  // `ranges` had been accepted, and may be empty.
  void record_loss(ObjectId file, Error error, std::span<const WriteBlock::Range> ranges);
  // Call when the servers know of the loss. A truncation to zero after `truncation_time`, which is
  // as in FileChange, supersedes it.
  void record_report(ObjectId file, Timestamp truncation_time, bool has_failure_mark);
  // For a revocation, which may have lost nothing. The arguments are those of record_report.
  void record_revocation(ObjectId file, Timestamp truncation_time, bool has_failure_mark);
  // Call when a write returns the error of a loss. An append after that resumes the file on
  // purpose.
  void record_failed_write(ObjectId file);
  // Each is for a mutation of this client that has succeeded.
  void record_write(ObjectId file, std::uint64_t offset, std::uint64_t length);
  void record_append(ObjectId file, std::uint64_t offset, std::uint64_t length);
  void record_truncation(ObjectId file, std::uint64_t size);

  // Returns the error of a loss whose bytes have been neither written again nor truncated, unless
  // this call or acknowledge_loss has already consumed it.
  Task<Result<void>> take_error(const Call& call, ObjectId file);
  void acknowledge_loss(ObjectId file);

  // Fails with the error of the loss if the servers would not stop a wrong publication of `file`.
  Task<Result<void>> check_publication(const Call& call, ObjectId file);
  // As check_publication, whether or not the servers have a failure mark.
  Task<Result<void>> check_record(const Call& call, ObjectId file);
  // As check_publication, for each file that may be below `directory`.
  Task<Result<void>> check_directory_publication(const Call& call, ObjectId directory);
  // Call when the servers have refused the rename of `directory` with Error::kWriteLost. Logs the
  // file whose failure mark may be the cause, and returns the error of its loss or that error.
  Task<Error> explain_directory_error(const Call& call, ObjectId directory);
  // Returns the cause of a loss in `file` in place of Error::kWriteLost, and otherwise `error`.
  [[nodiscard]] Error explain_error(ObjectId file, Error error) const;

 private:
  struct Record {
    Error error{};
    std::optional<Timestamp> truncation_time;  // Empty until the loss is reported.
    std::uint64_t number = 0;                  // `loss_count_` after the latest loss.
    // From the first offset to the end offset. They do not overlap.
    std::map<std::uint64_t, std::uint64_t> missing_ranges{};
    bool has_failed_write = false;
  };

  // What other clients have done to a file since a loss.
  enum class Rerun : std::uint8_t { kNone, kTruncated, kPublished };

  void set_failure_mark(ObjectId file, bool has_failure_mark);
  // Returns null if `file` has no record. The result may be changed until the caller suspends.
  [[nodiscard]] Record* find_record_to_change(ObjectId file);
  void erase_record(ObjectId file);
  // Runs check_record for each of `files` that may have a link below `directory`.
  Task<Result<void>> check_files_below(const Call& call, ObjectId directory,
                                       std::vector<ObjectId> files);
  // Erases the record of a file that is published or freed.
  Task<Result<Rerun>> find_rerun(const Call& call, ObjectId file);

  Session& session_;
  CallbackPoller& poller_;
  std::map<ObjectId, Record> records_;
  std::set<ObjectId> unmarked_files_;  // Those records for which no server has a failure mark.
  std::deque<ObjectId> marked_files_;  // In the order of their marks. Some may have lost theirs.
  std::uint64_t loss_count_ = 0;
  std::uint64_t synced_loss_count_ = 0;  // That of record_sync_report.
  runtime::SavedTable saved_;
};

}  // namespace tetherfs::client
