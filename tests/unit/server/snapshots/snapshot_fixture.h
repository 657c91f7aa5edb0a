#pragma once

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "client/snapshots/snapshot_requests.h"
#include "client/snapshots/tree_snapshot_reader.h"
#include "simulation/snapshots/client_host.h"
#include "unit/server/simulated_cluster.h"
#include "verify/fsck.h"

namespace tetherfs::server {

// Whole simulated servers with the directories /lab and /lab/run in two further partitions.
class TreeSnapshotTest : public testing::Test {
 protected:
  // Above what a write stores in its partition.
  static constexpr std::size_t kChunkedBytes = kMaxInlineWriteBytes + 1;

  explicit TreeSnapshotTest(const ServerOptions& options = {}, std::uint32_t server_count = 3)
      : cluster_(1, options, server_count, {.replica_count = 3}) {}
  void TearDown() override { admin_.crash(); }

  template <typename T>
  T run(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }
  // Orphans are freed, and their chunks are deleted.
  void wait_for_collection() { simulation_.run_for(std::chrono::minutes(3)); }
  [[nodiscard]] runtime::MonotonicTime make_deadline() {
    return admin_.get_loop().get_monotonic_time() + std::chrono::seconds(20);
  }

  proto::TreeSnapshotReply try_create_snapshot(const std::string& name) {
    return run(client::create_snapshot(admin_.get_loop(), router_, name, make_deadline())).value();
  }
  proto::TreeSnapshot create_snapshot(const std::string& name) {
    const proto::TreeSnapshotReply reply = try_create_snapshot(name);
    check(reply.refusal().empty(), reply.refusal());
    return reply.catalog().snapshots(0);
  }
  // Returns the refusal.
  std::string delete_snapshot(const proto::TreeSnapshot& snapshot, bool is_forced = false) {
    return run(client::delete_snapshot(router_, snapshot, is_forced, make_deadline()))
        .value()
        .refusal();
  }
  proto::TreeSnapshotCatalog list_with_usage() {
    return run(client::list_snapshots(router_, /*includes_usage=*/true, make_deadline()))
        .value()
        .catalog();
  }
  std::vector<std::string> list_names() {
    std::vector<std::string> names;
    for (const auto snapshots = run(reader_.list_snapshots({}));
         const auto& item : snapshots.value())
      names.push_back(item.name());
    return names;
  }
  verify::FsckReport run_fsck(std::optional<proto::TreeSnapshot> snapshot = std::nullopt) {
    return run(verify::run_fsck(admin_.get_loop(), router_, cluster_.get_map(),
                                {.snapshot = std::move(snapshot)}));
  }

  proto::ChangeProjectsReply change_projects(const proto::ChangeProjectsRequest& change) {
    proto::Request request;
    *request.mutable_change_projects() = change;
    const auto response = cluster_.call_leader(kControlGroup, request);
    simulation_.run_for(std::chrono::seconds(3));
    return response.value().change_projects();
  }
  std::uint64_t create_project(ObjectId root, const std::string& name,
                               std::chrono::seconds trash_retention = {}) {
    proto::ChangeProjectsRequest change;
    change.mutable_create_project()->set_root(to_underlying(root));
    change.mutable_create_project()->set_name(name);
    change.mutable_create_project()->set_trash_retention_seconds(trash_retention.count());
    return change_projects(change).project();
  }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(client_.create_directory({}, parent, name, {.mode = 0777, .partition = partition}))
        .value()
        .id;
  }
  ObjectId create_file(ObjectId parent, const std::string& name, const std::string& content) {
    const ObjectId file = run(client_.create_file({}, parent, name, {})).value().attributes.id;
    write_file(file, content);
    return file;
  }
  void write_file(ObjectId file, const std::string& content) {
    EXPECT_TRUE(run(client_.write({}, file, 0, content, Via::kHandle)));
  }
  std::string make_content(std::size_t byte_count = kChunkedBytes) {
    return simulation_.get_random().generate_bytes(byte_count);
  }

  Result<std::string> read_file(const proto::TreeSnapshot& snapshot, ObjectId file,
                                client::TreeSnapshotReader* reader = nullptr,
                                Context context = {}) {
    return run(
        (reader != nullptr ? *reader : reader_)
            .read(std::move(context), {snapshot.id(), file}, 0, 4 * kChunkedBytes, Via::kHandle));
  }
  testing::AssertionResult has_content(const proto::TreeSnapshot& snapshot, ObjectId file,
                                       const std::string& expected,
                                       client::TreeSnapshotReader* reader = nullptr) {
    const Result<std::string> content = read_file(snapshot, file, reader);
    if (!content) return testing::AssertionFailure() << get_message(content.error());
    return testing::AssertionResult(*content == expected) << content->size() << " bytes";
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  simulation::Process admin_{simulation_, "admin:2"};
  rpc::ConnectionPool pool_{admin_.get_loop(), admin_.get_network(), {}};
  rpc::Router router_{admin_.get_loop(), pool_,
                      std::make_shared<const proto::ClusterMap>(cluster_.get_map())};
  simulation::ClientHost host_{simulation_, "client:1", cluster_.get_map()};
  client::ExtendedClient& client_ = host_.get_client();
  client::TreeSnapshotReader& reader_ = client_.get_snapshot_reader();
  ObjectId lab_ = create_directory(kRootId, "lab", 1);
  ObjectId run_ = create_directory(lab_, "run", 2);
};

}  // namespace tetherfs::server
