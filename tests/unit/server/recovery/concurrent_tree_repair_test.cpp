// The tree repair against a client that moves a file between the scans of two partitions.
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include <gmock/gmock.h>

#include "rpc/routing/router.h"
#include "runtime/timer.h"
#include "unit/server/simulated_cluster.h"
#include "verify/fsck/tree_repair.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// A file of partition 2 has replaced /published/output, in partition 1.
class ConcurrentTreeRepairTest : public testing::Test, public rpc::Caller {
 protected:
  ConcurrentTreeRepairTest() {
    simulation_.get_network().set_principal(process_.get_address(),
                                            {.role = runtime::Role::kAdmin});
    std::ignore = simulation_.run_task(client_->create_file({}, staging_, "output", {})).value();
    simulation_.run_task(move_file(published_));
  }

  ObjectId create_directory(const std::string& name, std::uint32_t partition) {
    return simulation_
        .run_task(client_->create_directory({}, kRootId, name, {.partition = partition}))
        .value()
        .id;
  }

  Task<void> move_file(ObjectId directory) {
    const ObjectId source = std::exchange(file_directory_, directory);
    if (source == directory) co_return;
    proto::Request request;
    request.set_group(to_underlying(get_partition(source)));
    proto::Mutation& mutation = *request.mutable_mutation();
    mutation.mutable_id()->set_client(1);
    mutation.mutable_id()->set_sequence(++move_count_);
    proto::RenameRequest& rename = *mutation.mutable_rename();
    rename.set_source_directory(to_underlying(source));
    rename.set_source_name("output");
    rename.set_target_directory(to_underlying(directory));
    rename.set_target_name("output");
    rename.mutable_host();
    EXPECT_TRUE(co_await router_.call(request, process_.get_loop().get_monotonic_time() + 10s));
    co_await runtime::sleep_for(process_.get_loop(), 1s);  // Resolves the intents.
  }

  // Each of the two partitions is scanned while the file is in its directory.
  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    if (!request.has_scan()) co_return co_await router_.call(request, deadline);
    while (std::exchange(is_scanning_, true)) co_await runtime::sleep_for(process_.get_loop(), 1ms);
    co_await move_file(GroupId{request.group()} == get_partition(published_) ? published_
                                                                             : staging_);
    Result<proto::Response> response = co_await router_.call(request, deadline + 1min);
    co_await move_file(staging_);
    is_scanning_ = false;
    co_return response;
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> client_ = cluster_.create_client();
  ObjectId published_ = create_directory("published", 1);
  ObjectId staging_ = create_directory("staging", 2);
  ObjectId replaced_file_ = simulation_.run_task(client_->create_file({}, published_, "output", {}))
                                .value()
                                .attributes.id;
  ObjectId file_directory_ = staging_;
  std::uint64_t move_count_ = 0;
  bool is_scanning_ = false;
  simulation::Process process_{simulation_, "repair:1"};
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
  rpc::Router router_{process_.get_loop(), pool_,
                      std::make_shared<const proto::ClusterMap>(cluster_.get_map())};
};

TEST_F(ConcurrentTreeRepairTest, FileThatAClientHasReplacedDoesNotReturn) {
  proto::ClusterMap map = cluster_.get_map();
  map.set_awaits_tree_repair(true);
  for (proto::GroupPlacement& partition : *map.mutable_partitions()) partition.set_recovery_term(1);
  const verify::RepairReport report =
      simulation_.run_task(verify::repair_tree(process_.get_loop(), *this, map, {}));
  EXPECT_TRUE(report.status) << get_message(report.status.error());
  EXPECT_THAT(report.reverted_paths, testing::IsEmpty());
  EXPECT_EQ(report.relocated_count, 0);
  EXPECT_TRUE(simulation_.run_task(client_->get_attributes({}, replaced_file_, Via::kHandle))
                  .has_error(Error::kStale));
}

}  // namespace
}  // namespace tetherfs::server
