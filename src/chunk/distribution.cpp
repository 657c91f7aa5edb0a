#include "chunk/distribution.h"

#include <chrono>
#include <memory>
#include <utility>
#include <variant>

#include <absl/algorithm/container.h>

#include "raft/membership.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

// A replica that lags the majority by less than this slows the writers down, so that it keeps up.
constexpr runtime::Duration kMinorityDelay = std::chrono::milliseconds(100);

class Distribution {
 public:
  Distribution(ShardContext& shard, LocalFiles& files, proto::Membership membership,
               proto::StoreChunkRequest chunk, WriteAdmission::Permit& permit,
               HoldersPromise result)
      : shard_(shard),
        files_(files),
        membership_(std::move(membership)),
        permit_(permit),
        result_(std::move(result)) {
    request_->set_group(chunk.chunk().group());
    *request_->mutable_store_chunk() = std::move(chunk);
  }

  Task<void> store_copies() {
    const raft::ServerList members = raft::get_members(membership_);
    pending_count_ = members.size();
    runtime::TaskScope copies;
    for (const ServerId member : members) copies.spawn(store_copy(member));
    co_await finished_.get_future();
  }

 private:
  Task<void> store_copy(ServerId member) {
    Result<void> status;
    if (member == shard_.server) {
      status = co_await files_.store_chunk(SharedChunk(request_, &request_->store_chunk()));
    } else {
      const Result<proto::Response> response = co_await shard_.send_copy(member, request_);
      if (!response) status = response.error();
    }
    record_result(member, status);
  }

  void record_result(ServerId member, Result<void> status) {
    if (status) holders_.push_back(member);
    if (status.has_error(Error::kNoSpace)) full_members_.push_back(member);

    const auto is_holder = [&](ServerId voter) { return absl::c_linear_search(holders_, voter); };
    if (raft::has_majority(membership_, is_holder) && !timer_.is_pending()) {
      result_.set_value(holders_);
      window_timer_.start_after(kMinorityDelay, [this] { permit_.leave_window(); });
      timer_.start_after(shard_.options.remaining_copy_timeout,
                         [this] { finished_.set_value({}); });
    }
    if (--pending_count_ > 0) return;
    const auto has_space = [&](ServerId voter) {
      return !absl::c_linear_search(full_members_, voter);
    };
    // Has no effect after a majority.
    result_.set_value(raft::has_majority(membership_, has_space) ? Error::kUnavailable
                                                                 : Error::kNoSpace);
    finished_.set_value({});
  }

  ShardContext& shard_;
  LocalFiles& files_;
  proto::Membership membership_;
  WriteAdmission::Permit& permit_;
  HoldersPromise result_;
  // All copies share the bytes.
  std::shared_ptr<proto::Request> request_ = std::make_shared<proto::Request>();
  std::size_t pending_count_ = 0;
  std::vector<ServerId> holders_;
  std::vector<ServerId> full_members_;
  runtime::Promise<std::monostate> finished_{shard_.loop};
  runtime::Timer window_timer_{shard_.loop};
  runtime::Timer timer_{shard_.loop};
};

}  // namespace

Task<void> distribute_chunk(ShardContext& shard, LocalFiles& files, proto::Membership membership,
                            proto::StoreChunkRequest chunk,
                            std::unique_ptr<WriteAdmission::Permit> permit,
                            HoldersPromise holders) {
  Distribution distribution(shard, files, std::move(membership), std::move(chunk), *permit,
                            std::move(holders));
  co_await distribution.store_copies();
}

}  // namespace tetherfs::chunk
