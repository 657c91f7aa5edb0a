#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "metadata/service.h"
#include "protocol/features.h"
#include "simulation/runtime/process.h"
#include "unit/metadata/fake_chunk_group.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {

using Reply = Result<proto::Response>;
// A request in progress. Holds its reply once it has one.
using Call = std::optional<Reply>;

// Four partitions on one simulated event loop, with control over the requests between them.
class PartitionTest : public testing::Test, public rpc::Caller, public rpc::NotificationSender {
 protected:
  static constexpr std::uint32_t kPartitionCount = 4;
  static constexpr auto kOrphanGrace = std::chrono::seconds(10);
  static constexpr auto kLockLease = std::chrono::seconds(15);
  static constexpr std::size_t kHistoryBytes = 200000;
  static constexpr auto kSessionTimeout = std::chrono::minutes(10);
  static constexpr std::size_t kMaxGrantCount = 1024;

  explicit PartitionTest(unsigned object_number_bits = 32, bool commits_in_parallel = true);

  Task<Reply> call(proto::Request request, runtime::MonotonicTime deadline) override;
  void send_notification(rpc::ClientAddress client, std::string payload) override {
    on_notification_(client.connection, payload);
  }

  // Requests, which run as `caller_`.
  proto::Request make_create(ObjectId directory, const std::string& name,
                             const std::string& content = "");
  proto::Request make_mkdir(ObjectId directory, const std::string& name, std::uint32_t partition);
  proto::Request make_link(ObjectId object, ObjectId directory, const std::string& name);
  proto::Request make_remove(ObjectId directory, const std::string& name,
                             bool is_directory = false);
  proto::Request make_rename(ObjectId source_directory, const std::string& source_name,
                             ObjectId target_directory, const std::string& target_name,
                             RenameMode mode = RenameMode::kReplace);
  proto::Request make_chmod(ObjectId object, std::uint32_t mode);
  proto::Request make_mutation(ObjectId home);
  proto::Request make_query(ObjectId object);
  proto::Request make_lookup(ObjectId directory, const std::string& name);
  proto::Request make_listing(ObjectId directory, std::uint64_t after_cookie = 0,
                              std::uint32_t max_entries = 100);

  const Call& start(proto::Request request);
  Reply wait_for(const Call& pending);
  Reply send(proto::Request request) { return wait_for(start(std::move(request))); }
  // Sends a mutation that must succeed and returns the id in its reply.
  ObjectId create(proto::Request request);

  Result<ObjectId> lookup(ObjectId directory, const std::string& name);
  Result<Attributes> get_attributes(ObjectId object, Via via = Via::kHandle);
  Result<std::string> resolve_path(ObjectId object);

  // Returns the number of intents and commit records that remain after 1 second, plus the
  // provisional commit records that remain 2 seconds later.
  int count_transaction_records();
  std::uint64_t get_counter(const std::string& name) { return service_->get_counters().at(name); }
  void run_for(runtime::Duration duration) { simulation_.run_for(duration); }

  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "server:1"};
  proto::Credentials caller_;
  // A request for which this returns true is delayed until it returns false.
  std::function<bool(const proto::Request&)> is_held_ = [](const proto::Request&) { return false; };
  std::vector<proto::Request> delivered_requests_;
  std::function<std::uint32_t()> get_utilization_percent_ = [] { return 0; };
  std::function<void(rpc::ConnectionId, const std::string&)> on_notification_;

  FakeChunkGroup chunk_group_{process_.get_loop()};
  proto::ClusterMap cluster_map_;
  std::unique_ptr<Service> service_;
  std::deque<FakeReplica> replicas_;
  std::vector<std::unique_ptr<Partition>> partitions_;

 private:
  Task<void> store_reply(proto::Request request, Call& pending);

  std::uint64_t last_sequence_ = 0;
  std::deque<Call> calls_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::metadata
