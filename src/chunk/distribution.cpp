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
    pending_members_.assign(members.begin(), members.end());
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
      const Result<proto::Response> response = co_await shard_.call_server(member, request_);
      if (!response) status = response.error();
    }
    record_result(member, status);
  }

  void record_result(ServerId member, Result<void> status) {
    std::erase(pending_members_, member);
    if (status) holders_.push_back(member);
    if (status.has_error(Error::kNoSpace)) {
      shard_.full_servers.record_refusal(member, shard_.loop.get_monotonic_time());
      // After a success this has no effect, and the member fetches the chunk into its reserve.
      if (raft::is_voter(membership_, member)) result_.set_value(Error::kNoSpace);
    } else if (!status.has_error(Error::kOverloaded)) {
      shard_.full_servers.remove_server(member);
    }

    const auto is_holder = [&](ServerId voter) { return absl::c_linear_search(holders_, voter); };
    const auto may_be_full = [&](ServerId server) {
      return raft::is_voter(membership_, server) && shard_.full_servers.has_server(server);
    };
    if (raft::has_majority(membership_, is_holder)) {
      if (absl::c_none_of(pending_members_, may_be_full)) result_.set_value(holders_);
      if (!timer_.is_pending()) start_timers();
    }
    if (!pending_members_.empty()) return;
    result_.set_value(Error::kUnavailable);  // Has no effect after another result.
    finished_.set_value({});
  }

  // A member that has not answered by the timeout counts as unreachable.
  void start_timers() {
    window_timer_.start_after(kMinorityDelay, [this] { permit_.leave_window(); });
    timer_.start_after(shard_.options.remaining_copy_timeout, [this] {
      for (const ServerId member : pending_members_) shard_.full_servers.remove_server(member);
      result_.set_value(holders_);
      finished_.set_value({});
    });
  }

  ShardContext& shard_;
  LocalFiles& files_;
  proto::Membership membership_;
  WriteAdmission::Permit& permit_;
  HoldersPromise result_;
  // All copies share the bytes.
  std::shared_ptr<proto::Request> request_ = std::make_shared<proto::Request>();
  std::vector<ServerId> pending_members_;
  std::vector<ServerId> holders_;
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
