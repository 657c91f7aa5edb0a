// The creation, the listing, the deletion and the schedules of snapshots.

#include <fmt/core.h>

#include "protocol/tree_snapshots.h"
#include "unit/server/snapshots/snapshot_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(TreeSnapshotTest, EachSnapshotKeepsItsTreeAndItsSpaceIsFreedWithIt) {
  const std::string first_content = make_content();
  const std::string second_content = make_content();
  const ObjectId file = create_file(run_, "output", first_content);
  const proto::TreeSnapshot first = create_snapshot("first");
  write_file(file, second_content);
  ASSERT_TRUE(run(client_.rename({}, run_, "output", lab_, "done", RenameMode::kReplace)));
  const proto::TreeSnapshot second = create_snapshot("second");
  ASSERT_TRUE(run(client_.unlink({}, lab_, "done")));
  ASSERT_TRUE(run(client_.remove_directory({}, lab_, "run")));
  wait_for_collection();

  EXPECT_EQ(run(reader_.lookup({}, {first.id(), run_}, "output")).value().id, file);
  EXPECT_TRUE(run(reader_.lookup({}, {first.id(), lab_}, "done")).has_error(Error::kNotFound));
  EXPECT_EQ(run(reader_.lookup({}, {second.id(), lab_}, "done")).value().id, file);
  EXPECT_TRUE(has_content(first, file, first_content));
  EXPECT_TRUE(has_content(second, file, second_content));
  for (const auto catalog = list_with_usage(); const auto& snapshot : catalog.snapshots()) {
    EXPECT_EQ(snapshot.usage().chunk_bytes(), kChunkedBytes);
    EXPECT_GT(snapshot.usage().metadata_bytes(), 0);
    EXPECT_TRUE(run_fsck(snapshot).is_consistent());
  }

  EXPECT_EQ(delete_snapshot(second), "");
  wait_for_collection();
  EXPECT_TRUE(read_file(second, file).has_error(Error::kStale));
  EXPECT_TRUE(has_content(first, file, first_content));
  EXPECT_EQ(run_fsck().chunk_bytes, kChunkedBytes);
  EXPECT_EQ(list_with_usage().snapshots(0).usage().chunk_bytes(), kChunkedBytes);
  EXPECT_EQ(delete_snapshot(first), "");
  wait_for_collection();
  EXPECT_EQ(run_fsck().chunk_bytes, 0);
  EXPECT_THAT(list_with_usage().snapshots(), IsEmpty());
}

TEST_F(TreeSnapshotTest, RemovedFileCountsForItsLastSnapshotAlthoughItIsFreedAfterAnother) {
  create_file(run_, "output", make_content());
  const proto::TreeSnapshot first = create_snapshot("first");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  std::ignore = create_snapshot("second");
  wait_for_collection();
  EXPECT_EQ(list_with_usage().snapshots(0).usage().chunk_bytes(), kChunkedBytes);
  EXPECT_EQ(delete_snapshot(first), "");
  wait_for_collection();
  EXPECT_EQ(run_fsck().chunk_bytes, 0);
}

TEST_F(TreeSnapshotTest, FileThatLivesBetweenTwoCutsTakesNoSpace) {
  std::ignore = create_snapshot("first");
  create_file(run_, "scratch", make_content());
  ASSERT_TRUE(run(client_.unlink({}, run_, "scratch")));
  wait_for_collection();
  const std::uint64_t byte_count = list_with_usage().snapshots(0).usage().metadata_bytes();
  for (int index = 0; index < 20; ++index) {
    create_file(run_, std::to_string(index), "content");
    ASSERT_TRUE(run(client_.unlink({}, run_, std::to_string(index))));
  }
  wait_for_collection();
  EXPECT_EQ(list_with_usage().snapshots(0).usage().metadata_bytes(), byte_count);
  EXPECT_EQ(run_fsck().chunk_bytes, 0);
}

TEST_F(TreeSnapshotTest, BadNamesAndThe65thSnapshotAreRefused) {
  for (const char* name : {"a/b", "..", ".hidden", "-option", "a b"})
    EXPECT_THAT(try_create_snapshot(name).refusal(), HasSubstr("is invalid")) << name;
  EXPECT_THAT(try_create_snapshot("").refusal(), HasSubstr("must have 1 to 128"));
  EXPECT_THAT(try_create_snapshot(std::string(129, 'a')).refusal(), HasSubstr("has 129 bytes"));
  EXPECT_THAT(try_create_snapshot("unlisted-7").refusal(), HasSubstr("is reserved"));

  const ObjectId file = create_file(run_, "counter", "--");
  std::vector<proto::TreeSnapshot> snapshots;
  for (std::size_t index = 0; index < protocol::kMaxTreeSnapshotCount; ++index) {
    write_file(file, fmt::format("{:02}", index / 3));
    snapshots.push_back(create_snapshot(fmt::format("s{}", index)));
  }
  EXPECT_THAT(try_create_snapshot("s0").refusal(), HasSubstr("\"s0\" exists"));
  EXPECT_THAT(try_create_snapshot("last").refusal(), HasSubstr("maximum of 64 snapshots"));
  for (std::size_t index = 0; index < snapshots.size(); ++index)
    EXPECT_TRUE(has_content(snapshots[index], file, fmt::format("{:02}", index / 3)));

  EXPECT_EQ(delete_snapshot(snapshots[0]), "");
  const proto::TreeSnapshot reused = create_snapshot("s0");
  // A late retry of the deletion names the earlier id.
  EXPECT_EQ(delete_snapshot(snapshots[0]), "");
  EXPECT_TRUE(has_content(reused, file, "21"));
}

TEST_F(TreeSnapshotTest, OnlyAnAdminChangesSnapshots) {
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  simulation::Process process(simulation_, "client:2");
  rpc::ConnectionPool pool(process.get_loop(), process.get_network(), {});
  rpc::Router router(process.get_loop(), pool, router_.get_cluster_map());
  EXPECT_TRUE(run(client::create_snapshot(process.get_loop(), router, "second", make_deadline()))
                  .has_error(Error::kNotPermitted));
  EXPECT_TRUE(run(client::delete_snapshot(router, snapshot, /*is_forced=*/true, make_deadline()))
                  .has_error(Error::kNotPermitted));
  proto::Request removal;
  removal.mutable_epoch()->set_action(proto::EpochRequest::REMOVE);
  removal.mutable_epoch()->set_id(snapshot.id());
  EXPECT_TRUE(run(router.call(removal, make_deadline())).has_error(Error::kNotPermitted));
  EXPECT_THAT(list_names(), ElementsAre("first"));
  process.crash();
}

TEST_F(TreeSnapshotTest, SnapshotThatTheCatalogLacksIsListedAndNeedsAForcedDeletion) {
  proto::Request request;
  request.mutable_epoch()->set_id(7);
  request.mutable_epoch()->set_action(proto::EpochRequest::HOLD);
  // A request of this kind needs the key of a server.
  simulation_.get_network().set_principal("peer:1",
                                          {.role = runtime::Role::kServer, .server = ServerId{3}});
  simulation::Process process(simulation_, "peer:1");
  rpc::ConnectionPool pool(process.get_loop(), process.get_network(),
                           {.endpoint = rpc::Endpoint{ServerId{3}, 7}});
  rpc::Router router(process.get_loop(), pool, router_.get_cluster_map());
  request.mutable_epoch()->set_hold_term(
      run(router.call(request, make_deadline())).value().epoch().term());
  request.mutable_epoch()->set_action(proto::EpochRequest::CUT);
  ASSERT_TRUE(run(router.call(request, make_deadline())));
  process.crash();

  EXPECT_GT(create_snapshot("next").id(), 7);
  simulation_.run_for(1min);
  const proto::TreeSnapshot unlisted = list_with_usage().snapshots(0);
  EXPECT_EQ(unlisted.state(), proto::TreeSnapshot::UNLISTED);
  EXPECT_EQ(unlisted.name(), "unlisted-7");
  EXPECT_THAT(delete_snapshot(unlisted), HasSubstr("--force"));
  EXPECT_EQ(delete_snapshot(unlisted, /*is_forced=*/true), "");
  simulation_.run_for(2s);
  EXPECT_EQ(list_with_usage().snapshots_size(), 1);
}

class EarlierFeatureVersionSnapshotTest : public TreeSnapshotTest {
 protected:
  EarlierFeatureVersionSnapshotTest() : TreeSnapshotTest({.feature_version = 6}) {}
};

TEST_F(EarlierFeatureVersionSnapshotTest, CreationIsRefusedAndTheListingIsEmpty) {
  EXPECT_THAT(try_create_snapshot("first").refusal(), HasSubstr("feature version 7"));
  EXPECT_THAT(list_names(), IsEmpty());
}

class SnapshotScheduleTest : public TreeSnapshotTest {
 protected:
  // Returns the refusal.
  std::string set_schedule(const std::string& name, std::chrono::milliseconds interval,
                           std::uint32_t keep_count) {
    proto::TreeSnapshotRequest request;
    request.mutable_set_schedule()->set_name(name);
    request.mutable_set_schedule()->set_interval_milliseconds(interval.count());
    request.mutable_set_schedule()->set_keep_count(keep_count);
    return run(client::send_snapshot_request(router_, request, make_deadline())).value().refusal();
  }
};

TEST_F(SnapshotScheduleTest, RetentionDeletesOnlyTheOldestOfItsOwnSnapshots) {
  std::ignore = create_snapshot("minutely-2");
  ASSERT_EQ(set_schedule("minutely", 1min, 2), "");
  simulation_.run_for(30s);
  EXPECT_THAT(list_names(), ElementsAre("minutely-2", "minutely-1"));
  simulation_.run_for(3min);
  EXPECT_THAT(list_names(), ElementsAre("minutely-2", "minutely-4", "minutely-5"));
  ASSERT_EQ(set_schedule("minutely", 0s, 0), "");
  simulation_.run_for(3min);
  EXPECT_THAT(list_names(), ElementsAre("minutely-2", "minutely-4", "minutely-5"));
}

TEST_F(SnapshotScheduleTest, NeitherAClockJumpNorRestartsChangeTheInterval) {
  ASSERT_EQ(set_schedule("slow", 10min, 3), "");
  simulation_.run_for(1min);
  for (const std::uint32_t server : {1, 2, 3}) cluster_.step_wall_clock(server, 24h * 400);
  simulation_.run_for(1min);
  EXPECT_THAT(list_names(), ElementsAre("slow-1"));
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_.restart_server(server);
    simulation_.run_for(150s);
  }
  EXPECT_THAT(list_names(), ElementsAre("slow-1"));
  simulation_.run_for(4min);
  EXPECT_THAT(list_names(), ElementsAre("slow-1", "slow-2"));
}

TEST_F(SnapshotScheduleTest, ScheduleThatCannotCreateDeletesNothingAndSaysWhy) {
  ASSERT_EQ(set_schedule("fast", 10s, 1), "");
  simulation_.run_for(5s);
  cluster_.set_disk_full(2, true);
  simulation_.run_for(1s);
  // The first request starts a leader's watch of its replicas' disks.
  std::ignore = list_with_usage();
  simulation_.run_for(1min);
  EXPECT_THAT(list_names(), ElementsAre("fast-1"));
  EXPECT_THAT(list_with_usage().schedules(0).last_refusal(), HasSubstr("is full"));
  cluster_.set_disk_full(2, false);
  simulation_.run_for(1min);
  EXPECT_THAT(list_names(), ElementsAre(testing::Ne("fast-1")));
}

TEST_F(SnapshotScheduleTest, InvalidScheduleIsRefused) {
  EXPECT_THAT(set_schedule("a", 10ms, 1), HasSubstr("between 1s and 3650d"));
  EXPECT_THAT(set_schedule("a", 1h, 0), HasSubstr("at least 1"));
  EXPECT_THAT(set_schedule("a/b", 1h, 1), HasSubstr("is invalid"));
  EXPECT_EQ(set_schedule("a", 1h, 40), "");
  EXPECT_THAT(set_schedule("b", 1h, 24), HasSubstr("would keep 64 snapshots; the maximum is 63"));
}

}  // namespace
}  // namespace tetherfs::server
