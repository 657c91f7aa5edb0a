#include "metadata/writers/subtree_walk.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/limits.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/shard_context.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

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

  Task<Result<std::vector<ObjectId>>> run(ObjectId directory, std::size_t max_request_count) {
    const std::uint64_t root = to_underlying(directory);
    reads_.select_request(root).add_directories()->set_directory(root);
    std::size_t request_count = 0;
    while (reads_.get_request_count() > 0) {
      request_count += reads_.get_request_count();
      if (request_count > max_request_count) co_return Error::kOverloaded;
      if (const auto status = co_await send_requests(reads_); !status) co_return status.error();
    }
    // A file that moved between two reads may have been in neither.
    if (request_count > 1 && !is_planted(PlantedBug::kSubtreeIsNotConfirmed)) {
      hit_probe<"subtree.walk_confirmed">();
      const auto status = co_await send_requests(confirmations_);
      if (!status) co_return status.error();
    }
    std::ranges::sort(written_files_);
    written_files_.erase(std::ranges::unique(written_files_).begin(), written_files_.end());
    co_return std::move(written_files_);
  }

 private:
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
    if (reply.is_changing()) co_return Error::kConflict;

    for (const std::uint64_t file : reply.written_files()) written_files_.push_back(ObjectId{file});
    for (const std::uint64_t file : reply.files()) reads_.select_request(file).add_files(file);
    for (const proto::DirectoryPosition& position : reply.directories()) {
      *reads_.select_request(position.directory()).add_directories() = position;
    }
    for (const proto::DirectoryVersion& version : reply.versions()) {
      *confirmations_.select_request(version.directory()).add_expected_versions() = version;
    }
    co_return {};
  }

  runtime::EventLoop& loop_;
  PartitionMonitor& partitions_;
  RequestBatcher reads_;
  RequestBatcher confirmations_;
  std::vector<ObjectId> written_files_;
};

}  // namespace

Task<Result<std::vector<ObjectId>>> walk_subtree(runtime::EventLoop& loop,
                                                 PartitionMonitor& partitions, ObjectId directory,
                                                 std::size_t max_request_count) {
  SubtreeWalk walk(loop, partitions);
  co_return co_await walk.run(directory, max_request_count);
}

}  // namespace tetherfs::metadata
