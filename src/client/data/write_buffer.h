#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "client/data/buffer_reporter.h"
#include "client/data/content_reader.h"
#include "client/data/dirty_ranges.h"
#include "client/notifier.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// The memory that the write buffers of one client share.
struct BufferBudget {
  Notifier released;
  std::size_t used_bytes = 0;
  std::map<GroupId, std::size_t> partition_bytes{};
};

// Identifies the File of a buffered write.
struct Writer {
  bool abandons_overdue_writes = false;  // Set for a descriptor of the mount.
};

// The uncommitted writes of one client to one file.
//
// Writes collect in an open block. It is sealed when it is full, at most a second after its first
// write, or by a drain. Sealed blocks are uploaded in parallel and committed in order, so the file
// always holds a prefix of the blocks. A failure discards every block.
class WriteBuffer {
 public:
  struct Piece {
    std::uint64_t offset = 0;
    std::string data;
  };

  WriteBuffer(Session& session, ContentReader& content, BufferBudget& budget, ObjectId file)
      : session_(session), content_(content), budget_(budget), file_(file) {}

  [[nodiscard]] bool is_empty() const { return byte_count_ == 0; }
  // Returns the end of the last buffered byte, or 0.
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }
  [[nodiscard]] bool has_overlap(std::uint64_t offset, std::uint64_t length) const;
  // Returns whether every buffered byte is from File::write of `writer`, and not abandoned.
  [[nodiscard]] bool has_only_writes_of(const Writer& writer) const;
  // Returns the buffered bytes within a range, oldest first.
  [[nodiscard]] std::vector<Piece> copy_range(std::uint64_t offset, std::uint64_t length) const;
  // Changes committed attributes to what they will be after the buffered writes.
  void apply_to(Attributes& attributes) const;

  // Returns false if `deadline` passes while the file or the client has too much buffered.
  Task<bool> wait_for_space(runtime::MonotonicTime deadline);
  // Buffers a prefix of `data` and returns its length. `lease` is that of WriteRequest. `baseline`
  // is empty, or as in File::write_changes. `max_truncation_time` requires a `baseline`.
  std::size_t write(const std::shared_ptr<Writer>& writer, const Credentials& credentials,
                    std::uint64_t lease, std::uint64_t sequence, std::uint64_t offset,
                    std::string_view data, std::string_view baseline,
                    std::optional<Timestamp> max_truncation_time);

  [[nodiscard]] BufferReporter& get_reporter() { return reporter_; }
  // See BufferReporter::record_write.
  void report_write(bool is_lock_confirmed);
  // Returns false unless the partition has a valid report of the writes so far by `deadline`.
  Task<bool> wait_until_reported(runtime::MonotonicTime deadline);
  void record_loss() { has_unreported_loss_ = true; }
  [[nodiscard]] bool has_unreported_loss() const { return has_unreported_loss_; }

  // Waits until the writes so far are committed, or discarded and reported. Fails only at
  // `deadline`.
  Task<Result<void>> drain(runtime::MonotonicTime deadline);
  // Like drain, but commits `changes` in the mutation of the last block. Returns nothing if they
  // were not applied, because every block was already sealed or that mutation was refused.
  Task<Result<std::optional<Attributes>>> drain_with_changes(Call call,
                                                             proto::SetAttributesRequest changes);

  // Discards the writes of `writer` if `file` has not met `condition` when they commit. A commit in
  // progress is sent again with that condition, under the same request id.
  void abandon_writes(const Writer& writer, WriteCondition condition, const Attributes& file);

  // The owner calls these one at a time. Each waits without limit for servers.

  // Waits until the oldest block is uploaded. The buffer must not be empty.
  Task<void> wait_for_batch();
  // Commits the oldest blocks. Error::kWouldBlock means that only one writer's was discarded.
  Task<Result<Attributes>> commit_next_batch();
  // `write_time` is that of the last lost write.
  Task<void> report_loss(Timestamp write_time);

 private:
  struct AttachedChanges {
    Credentials credentials;
    proto::SetAttributesRequest request;
    bool may_be_applied = false;
    std::optional<Attributes> result;
  };

  struct SealedBlock {
    WriteBlock block;
    std::string baseline;  // If not empty, only the changes against it are stored.
    // As in WriteRequest. If set, it replaces the time that a WriteCondition would use.
    std::optional<Timestamp> max_truncation_time;
    Credentials credentials;
    std::uint64_t lease = 0;
    std::uint64_t sequence = 0;  // For LockFence: the lowest of its writes.
    std::shared_ptr<Writer> writer;
    runtime::MonotonicTime first_write_time;
    WriteCondition condition = WriteCondition::kNone;
    bool is_discarded = false;
    std::optional<Result<void>> upload_status;
    std::weak_ptr<AttachedChanges> changes;  // Expires when their caller stops waiting.
  };

  // Calls `visitor` with the offset and bytes of each buffered part of a range, oldest first.
  void visit_range(std::uint64_t offset, std::uint64_t length,
                   absl::FunctionRef<void(std::uint64_t, std::string_view)> visitor) const;
  void start_seal_timer();
  void seal();
  Task<void> upload(SealedBlock& sealed);
  [[nodiscard]] std::vector<WriteBlock*> select_batch();
  // Returns the strictest condition of any block. The commit of an earlier block checks it too.
  [[nodiscard]] WriteCondition get_condition() const;
  void abandon_overdue_blocks();
  void record_refused_write_back();
  void discard_blocks(absl::FunctionRef<bool(const SealedBlock&)> is_refused);
  [[nodiscard]] WriteTarget get_write_target();
  Task<Result<Attributes>> commit_with_report(std::span<WriteBlock* const> batch);
  Task<Result<Attributes>> commit_batch(std::span<WriteBlock* const> batch);
  Task<Result<Attributes>> commit_or_restart(std::span<WriteBlock* const> batch);
  Task<void> store_commit_result(std::span<WriteBlock* const> batch,
                                 std::optional<Result<Attributes>>& result);
  Task<Result<Attributes>> commit_if_unchanged(std::span<WriteBlock* const> batch,
                                               Attributes expected);
  void remove_blocks(std::size_t block_count);

  Session& session_;
  ContentReader& content_;
  BufferBudget& budget_;
  const ObjectId file_;
  std::size_t& partition_bytes_ = budget_.partition_bytes[get_partition(file_)];

  DirtyRanges open_block_;
  std::string open_baseline_;
  std::optional<Timestamp> open_max_truncation_time_;
  Credentials credentials_;  // Of the writes in `open_block_`, as are the next three.
  std::shared_ptr<Writer> writer_;
  std::uint64_t lease_ = 0;
  std::uint64_t sequence_ = 0;
  runtime::Timer seal_timer_{session_.get_loop()};
  runtime::MonotonicTime first_write_time_;  // Of `open_block_`.
  runtime::MonotonicTime short_delay_end_time_ = runtime::MonotonicTime::min();
  bool follows_metadata_change_ = false;  // Of the last commit.

  std::deque<SealedBlock> sealed_blocks_;
  std::uint64_t removed_block_count_ = 0;
  std::size_t byte_count_ = 0;
  std::uint64_t end_offset_ = 0;
  Timestamp last_write_time_;
  runtime::MonotonicTime last_write_monotonic_time_;
  bool has_refused_write_back_ = false;      // Since the last commit.
  std::optional<Attributes> expected_file_;  // Set while the condition is kUnchangedContent.
  WriteCondition commit_condition_ = WriteCondition::kNone;
  RetainedRequestId commit_id_;
  BufferReporter reporter_{session_, file_};
  const proto::BufferReport* commit_report_ = nullptr;
  bool has_unreported_loss_ = false;
  Notifier progress_{session_.get_loop()};
  runtime::TaskScope uploads_;
};

}  // namespace tetherfs::client
