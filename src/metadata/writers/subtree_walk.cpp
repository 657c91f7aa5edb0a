#include "metadata/writers/subtree_walk.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "metadata/shard_context.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

// The intents of an operation that has just returned end with the leader's next log entry.
constexpr runtime::Duration kWalkRetryDelay = std::chrono::milliseconds(2);

// Groups objects into requests to their partitions.
class RequestBatcher {
 public:
  // Returns a request with space for `object`, which is valid until the next call.
  proto::ReadSubtreeRequest& select_request(std::uint64_t object) {
    const GroupId partition = get_partition(ObjectId{object});
    auto& [index, object_count] = open_requests_[partition];
    if (object_count++ % kMaxSubtreeBatch == 0) {
      index = requests_.size();
      requests_.push_back(make_request(partition));
    }
    return *requests_[index].mutable_read_subtree();
  }

  std::vector<proto::Request> take_requests() {
    open_requests_.clear();
    return std::exchange(requests_, {});
  }

  [[nodiscard]] std::size_t get_request_count() const { return requests_.size(); }

 private:
  struct OpenRequest {
    std::size_t index = 0;
    std::size_t object_count = 0;
  };

  std::vector<proto::Request> requests_;
  std::map<GroupId, OpenRequest> open_requests_;
};

class SubtreeWalk {
 public:
  SubtreeWalk(runtime::EventLoop& loop, PartitionMonitor& partitions)
      : loop_(loop), partitions_(partitions) {}

  Task<Result<std::vector<ObjectId>>> run(ObjectId directory, std::size_t max_request_count,
                                          int max_repetition_count) {
    unread_directories_.insert(to_underlying(directory));
    for (int repetition_count = 0; !unread_directories_.empty(); ++repetition_count) {
      is_last_repetition_ = repetition_count == max_repetition_count;
      if (repetition_count > 0) co_await runtime::sleep_for(loop_, kWalkRetryDelay);
      auto status = co_await read_directories(max_request_count);
      if (status && unread_directories_.empty()) status = co_await confirm_versions();
      if (!status) co_return status.error();
    }
    std::ranges::sort(written_files_);
    written_files_.erase(std::ranges::unique(written_files_).begin(), written_files_.end());
    co_return std::move(written_files_);
  }

 private:
  // Also reads those of their descendants that have no version yet.
  Task<Result<void>> read_directories(std::size_t max_request_count) {
    for (const std::uint64_t directory : std::exchange(unread_directories_, {})) {
      // A reply may return the directory unread, and send_request skips those with a version.
      versions_.erase(directory);
      reads_.select_request(directory).add_directories()->set_directory(directory);
    }
    while (reads_.get_request_count() > 0) {
      read_count_ += reads_.get_request_count();
      if (read_count_ > max_request_count) co_return Error::kOverloaded;
      if (const auto status = co_await send_requests(reads_); !status) co_return status;
    }
    co_return {};
  }

  // A file that moved between two reads may have been in neither.
  Task<Result<void>> confirm_versions() {
    if (read_count_ == 1 || is_planted(PlantedBug::kSubtreeIsNotConfirmed)) co_return {};
    hit_probe<"subtree.walk_confirmed">();
    RequestBatcher confirmations;
    for (const auto& [directory, entry_version] : versions_) {
      proto::DirectoryVersion& expected =
          *confirmations.select_request(directory).add_expected_versions();
      expected.set_directory(directory);
      expected.set_entry_version(entry_version);
    }
    co_return co_await send_requests(confirmations);
  }

  Task<Result<void>> send_requests(RequestBatcher& batcher) {
    std::vector<Task<Result<void>>> calls;
    for (proto::Request& request : batcher.take_requests()) {
      calls.push_back(send_request(std::move(request)));
    }
    for (const auto& status : co_await runtime::when_all(loop_, std::move(calls))) {
      if (!status) co_return status;
    }
    co_return {};
  }

  Task<Result<void>> send_request(proto::Request request) {
    if (partitions_.is_unavailable(GroupId{request.group()})) co_return Error::kUnavailable;
    const auto response = co_await partitions_.call_partition(
        std::move(request), loop_.get_monotonic_time() + partitions_.get_request_timeout());
    // An entry can name a partition that a forced recovery has lost.
    if (response.has_error(Error::kStale)) co_return {};
    if (!response) co_return response.error();
    const proto::ReadSubtreeReply& reply = response->read_subtree();
    if (reply.is_changing() && (is_last_repetition_ || reply.changing_directories().empty()))
      co_return Error::kConflict;
    unread_directories_.insert(reply.changing_directories().begin(),
                               reply.changing_directories().end());

    for (const std::uint64_t file : reply.written_files()) written_files_.push_back(ObjectId{file});
    for (const std::uint64_t file : reply.files()) reads_.select_request(file).add_files(file);
    for (const proto::DirectoryPosition& position : reply.directories()) {
      if (position.after_cookie() == 0 && versions_.contains(position.directory())) continue;
      *reads_.select_request(position.directory()).add_directories() = position;
    }
    for (const proto::DirectoryVersion& version : reply.versions()) {
      versions_[version.directory()] = version.entry_version();
    }
    co_return {};
  }

  runtime::EventLoop& loop_;
  PartitionMonitor& partitions_;
  RequestBatcher reads_;
  std::size_t read_count_ = 0;
  bool is_last_repetition_ = false;
  std::set<std::uint64_t> unread_directories_;       // For the next call of read_directories.
  std::map<std::uint64_t, std::uint64_t> versions_;  // At the start of a directory's last read.
  std::vector<ObjectId> written_files_;
};

}  // namespace

Task<Result<std::vector<ObjectId>>> walk_subtree(runtime::EventLoop& loop,
                                                 PartitionMonitor& partitions, ObjectId directory,
                                                 std::size_t max_request_count,
                                                 int max_repetition_count) {
  SubtreeWalk walk(loop, partitions);
  co_return co_await walk.run(directory, max_request_count, max_repetition_count);
}

}  // namespace tetherfs::metadata
