// Reports of open files, with the client library and whole simulated servers.
#include <gmock/gmock.h>

#include "base/request_limits.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Server 3 is down, so two of the three partitions have the same leader.
class OpenReportTest : public testing::Test {
 protected:
  OpenReportTest() {
    run_for(5s);
    cluster_.stop_server(3);
    for (std::uint32_t partition = 0; partition < 3; ++partition) {
      orphans_.push_back(create_orphan(partition));
    }
  }

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }

  ObjectId create_orphan(std::uint32_t partition) {
    const std::string name = std::to_string(++directory_count_);
    const ObjectId directory =
        run(client_->create_directory({}, kRootId, name, {.partition = partition})).value().id;
    const ObjectId file =
        run(client_->create_file({}, directory, "file", {})).value().attributes.id;
    client_->retain(file);
    EXPECT_TRUE(run(client_->unlink({}, directory, "file")));
    return file;
  }

  bool is_stored(ObjectId file) {
    return run(client_->get_attributes({}, file, Via::kDescriptor)).has_value();
  }

  SimulatedCluster cluster_;
  const std::chrono::milliseconds grace_period_{
      cluster_.get_map().parameters().orphan_grace_milliseconds()};
  std::unique_ptr<Client> client_ = cluster_.create_client();
  int directory_count_ = 0;
  std::vector<ObjectId> orphans_;
};

TEST_F(OpenReportTest, RoundCostsOneRequestPerServerAndKeepsUnchangedSets) {
  run_for(grace_period_);
  const std::uint64_t request_count = client_->get_counters().request_count;
  run_for(4 * grace_period_);
  EXPECT_THAT(client_->get_counters().request_count - request_count, testing::Le(2 * 13));
  for (const ObjectId orphan : orphans_) EXPECT_TRUE(is_stored(orphan));
}

TEST_F(OpenReportTest, ChangesOfASetAreReported) {
  run_for(grace_period_);
  const ObjectId added = create_orphan(2);
  run_for(grace_period_);
  client_->release(orphans_[2]);
  run_for(4 * grace_period_);
  EXPECT_TRUE(is_stored(added));
  EXPECT_FALSE(is_stored(orphans_[2]));
}

TEST_F(OpenReportTest, NewLeaderGetsAWholeSetThatTakesSeveralReports) {
  const ObjectId unused_id = make_object_id(GroupId{0}, kMaxSerial);
  for (std::uint64_t offset = 0; offset < kMaxOpenReportBatch + 10; ++offset) {
    client_->retain(ObjectId{to_underlying(unused_id) - offset});
  }
  run_for(grace_period_);
  for (const std::uint32_t server : {1, 2}) cluster_.restart_server(server);
  run_for(4 * grace_period_ + 2s);
  for (const ObjectId orphan : orphans_) EXPECT_TRUE(is_stored(orphan));
}

TEST_F(OpenReportTest, SetOfADeadClientExpires) {
  run_for(grace_period_);
  client_ = cluster_.create_client();
  run_for(4 * grace_period_);
  for (const ObjectId orphan : orphans_) EXPECT_FALSE(is_stored(orphan));
}

}  // namespace
}  // namespace tetherfs::server
