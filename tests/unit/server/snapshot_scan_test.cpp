// fsck against whole simulated servers, whose leaders reduce the pages.
#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include <gmock/gmock.h>

#include "base/units.h"
#include "chunk/catalog_tables.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"
#include "rpc/routing/router.h"
#include "unit/server/simulated_cluster.h"
#include "verify/fsck.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using verify::DefectKind;

constexpr int kDirectoryCount = 60;

ServerOptions make_options() {
  ServerOptions options;
  options.metadata.max_scan_page_cells = 2;
  options.store.checkpoint_entry_count = 1;
  return options;
}

// The tree has the directories /top/N in partition 1, with /top in partition 2. Each has one file.
class SnapshotScanTest : public testing::Test, public rpc::Caller {
 protected:
  SnapshotScanTest() {
    const ObjectId top = create_directory(kRootId, "top", 2);
    for (int index = 0; index < kDirectoryCount; ++index) {
      const ObjectId directory = create_directory(top, std::to_string(index), 1);
      files_.push_back(simulation_.run_task(client_->create_file({}, directory, "file", {}))
                           .value()
                           .attributes.id);
    }
    simulation_.run_for(5s);
  }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return simulation_
        .run_task(client_->create_directory({}, parent, name, {.partition = partition}))
        .value()
        .id;
  }

  // Sends each request twice, as a retry does.
  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    std::ignore = co_await router_.call(request, deadline);
    Result<proto::Response> response = co_await router_.call(request, deadline);
    if (response && request.has_scan()) on_scan_reply_(request, response->scan());
    co_return response;
  }

  verify::FsckReport check_tree(const verify::FsckOptions& options = {}) {
    return simulation_.run_task(
        verify::run_fsck(process_.get_loop(), *this, cluster_.get_map(), options));
  }

  void corrupt_stores(const std::function<void(storage::KeyValueStore&)>& change_store) {
    for (const std::uint32_t server : {1, 2, 3}) {
      cluster_.stop_server(server);
      change_store(cluster_.get_store(server));
      cluster_.get_store(server).sync();
    }
    for (const std::uint32_t server : {1, 2, 3}) cluster_.restart_server(server);
  }

  void corrupt_files(const std::function<void(proto::ObjectRecord&)>& change_record) {
    corrupt_stores([&](storage::KeyValueStore& store) {
      for (const ObjectId file : files_) {
        const std::string key =
            storage::read_last_generation(store, get_partition(file))
                .encode_key({{metadata::kObjectTable, static_cast<std::uint32_t>(file)}, {}});
        auto record = storage::parse_record<proto::ObjectRecord>(store.get(key).value());
        change_record(record);
        store.write({{storage::Mutation::Type::kPut, key, record.SerializeAsString()}});
      }
    });
  }

  std::vector<ObjectId> list_defective_objects(DefectKind kind) {
    std::vector<ObjectId> objects;
    for (const verify::Defect& defect : check_tree().defects) {
      if (defect.kind == kind) objects.push_back(defect.object);
    }
    return objects;
  }

  SimulatedCluster cluster_{1, make_options()};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> client_ = cluster_.create_client();
  simulation::Process process_{simulation_, "fsck:1"};
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
  rpc::Router router_{process_.get_loop(), pool_,
                      std::make_shared<const proto::ClusterMap>(cluster_.get_map())};
  std::vector<ObjectId> files_;
  std::function<void(const proto::Request&, const proto::ScanReply&)> on_scan_reply_ =
      [](const auto& /*request*/, const auto& /*reply*/) {};
};

TEST_F(SnapshotScanTest, ConsistentTreeNeedsNoRecordAtTheClient) {
  const std::string expected_report = format_report(check_tree({.sketch_width = 0}));
  on_scan_reply_ = [](const auto& /*request*/, const proto::ScanReply& reply) {
    EXPECT_EQ(reply.objects_size() + reply.links_size() + reply.entries_size(), 0);
  };
  const verify::FsckReport report = check_tree();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(report.object_count, 2 + 2 * kDirectoryCount);
  EXPECT_EQ(report.scan_count, 1);
  EXPECT_EQ(format_report(report), expected_report);
}

TEST_F(SnapshotScanTest, SummaryStartsAgainOnANewLeader) {
  const std::string expected_report = format_report(check_tree());
  int reply_count = 0;
  bool was_lost = false;
  on_scan_reply_ = [&](const proto::Request& request, const proto::ScanReply& reply) {
    was_lost |= reply.is_scan_lost();
    if (request.group() == 1 && ++reply_count == 2) cluster_.stop_server(2);
  };
  EXPECT_EQ(format_report(check_tree()), expected_report);
  EXPECT_TRUE(was_lost);
}

TEST_F(SnapshotScanTest, DefectsAreTheSameWithEverySketchWidth) {
  corrupt_files([](proto::ObjectRecord& record) { record.set_link_count(2); });
  const verify::FsckReport report = check_tree();
  EXPECT_EQ(report.defects.size(), files_.size());
  EXPECT_THAT(report.defects,
              testing::Each(testing::Field(&verify::Defect::kind, DefectKind::kWrongLinkCount)));
  EXPECT_EQ(report.scan_count, 2);

  const verify::FsckReport overflow_report = check_tree({.sketch_width = 4});
  EXPECT_EQ(overflow_report.defects, report.defects);
  EXPECT_EQ(overflow_report.scan_count, 3);
  EXPECT_EQ(check_tree({.sketch_width = 0}).defects, report.defects);
}

TEST_F(SnapshotScanTest, FindsEveryObjectWithAWrongProject) {
  corrupt_files([](proto::ObjectRecord& record) { record.set_project(7); });
  EXPECT_THAT(list_defective_objects(DefectKind::kWrongProject),
              testing::UnorderedElementsAreArray(files_));
}

TEST_F(SnapshotScanTest, LeaderReturnsAnExtentOnlyIfItsChunkIsMissing) {
  ASSERT_TRUE(simulation_.run_task(
      client_->write({}, files_[0], 0, std::string(kMebibyte, 'x'), Via::kHandle)));
  simulation_.run_for(5s);
  int extent_count = 0;
  on_scan_reply_ = [&](const auto& /*request*/, const proto::ScanReply& reply) {
    extent_count += reply.extents_size();
  };
  EXPECT_GT(check_tree().referenced_chunk_count, 0);
  EXPECT_EQ(extent_count, 0);

  const proto::ClusterMap map = cluster_.get_map();
  corrupt_stores([&](storage::KeyValueStore& store) {
    for (const proto::GroupPlacement& group : map.chunk_groups()) {
      const storage::KeySpace keys = storage::read_last_generation(store, GroupId{group.group()});
      store.write({{storage::Mutation::Type::kEraseRange,
                    keys.encode_key({{chunk::kReplicatedChunkTable, 0}, {}}),
                    keys.get_row_end_key({chunk::kReplicatedChunkTable, UINT64_MAX})}});
    }
  });
  EXPECT_THAT(list_defective_objects(DefectKind::kMissingChunk), testing::ElementsAre(files_[0]));
}

TEST_F(SnapshotScanTest, OversizedSketchIsRefused) {
  proto::Request request;
  request.mutable_scan()->set_scan_id(1);
  request.mutable_scan()->mutable_reduction()->set_sketch_width(UINT32_MAX);
  EXPECT_TRUE(simulation_.run_task(call(request, process_.get_loop().get_monotonic_time() + 10s))
                  .has_error(Error::kInvalidArgument));
}

}  // namespace
}  // namespace tetherfs::server
