// Snapshots together with each other feature that changes or deletes what they keep.

#include "protocol/stripe.h"
#include "unit/server/snapshots/snapshot_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

// The chunk is still unconfirmed at its overwrite, so its group asks whether it is referenced.
TEST_F(TreeSnapshotTest, ChunkCollectionSparesAChunkThatOnlyASnapshotReferences) {
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_TRUE(run(client_.set_attributes({}, file, {.size = 0}, Via::kHandle)));
  std::ignore = create_snapshot("second");
  wait_for_collection();
  EXPECT_TRUE(has_content(snapshot, file, content));
}

TEST_F(TreeSnapshotTest, LimitedKeysReadAFileThatIsGone) {
  const std::uint64_t project = create_project(lab_, "lab");
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  simulation::ClientHost member(simulation_, "member:1", cluster_.get_map(),
                                {.projects = {project}, .root = lab_});
  simulation::ClientHost squashed(simulation_, "squashed:1", cluster_.get_map(),
                                  {.squashes_root = true});
  EXPECT_TRUE(has_content(snapshot, file, content, &member.get_client().get_snapshot_reader()));
  EXPECT_TRUE(has_content(snapshot, file, content, &squashed.get_client().get_snapshot_reader()));
}

class LimitedKeySnapshotTest : public TreeSnapshotTest {
 protected:
  void TearDown() override {
    member_.crash();
    TreeSnapshotTest::TearDown();
  }

  proto::ChunkId get_first_chunk(ObjectId file) {
    proto::Request request;
    request.mutable_query()->mutable_read()->set_object(to_underlying(file));
    request.mutable_query()->mutable_read()->set_length(1);
    const auto response = cluster_.call_leader(get_partition(file), request);
    return response.value().query().read().content().extents(0).slice().chunk().id();
  }

  // Reads a chunk by its id, with the key of the project.
  Result<proto::Response> read_chunk(const proto::ChunkId& chunk, std::uint64_t snapshot) {
    simulation_.get_network().set_principal("member:1", {.projects = {project_}, .root = lab_});
    rpc::ConnectionPool pool(member_.get_loop(), member_.get_network(), {});
    rpc::Router router(member_.get_loop(), pool, router_.get_cluster_map());
    proto::Request request;
    request.set_group(chunk.group());
    *request.mutable_read_chunk()->mutable_chunk() = chunk;
    request.mutable_read_chunk()->set_length(1);
    request.mutable_read_chunk()->set_tree_snapshot(snapshot);
    return run(router.call(request, make_deadline()));
  }

  std::uint64_t project_ = create_project(lab_, "lab");
  simulation::Process member_{simulation_, "member:1"};
};

TEST_F(LimitedKeySnapshotTest, SnapshotOpensNoBytesThatWereWrittenAfterTheFileLeftTheProject) {
  const ObjectId file = create_file(run_, "output", make_content());
  const proto::ChunkId old_chunk = get_first_chunk(file);
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_TRUE(run(client_.rename({}, run_, "output", kRootId, "secret", RenameMode::kReplace)));
  write_file(file, make_content());
  EXPECT_TRUE(read_chunk(old_chunk, snapshot.id()));
  EXPECT_TRUE(read_chunk(old_chunk, 0).has_error(Error::kChunkExpired));
  EXPECT_TRUE(read_chunk(get_first_chunk(file), snapshot.id()).has_error(Error::kChunkExpired));
  EXPECT_TRUE(read_chunk(old_chunk, snapshot.id() + 1).has_error(Error::kChunkExpired));
}

TEST_F(LimitedKeySnapshotTest, KeyReadsOnlyItsProjectAndNothingOnceThatIsRemoved) {
  const ObjectId own_file = create_file(run_, "output", make_content());
  const ObjectId other_file = create_file(kRootId, "other", make_content());
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  simulation::ClientHost member(simulation_, "member:2", cluster_.get_map(),
                                {.projects = {project_}, .root = lab_});
  client::TreeSnapshotReader& reader = member.get_client().get_snapshot_reader();
  EXPECT_TRUE(read_file(snapshot, own_file, &reader));
  EXPECT_TRUE(read_file(snapshot, other_file, &reader).has_error(Error::kAccessDenied));
  EXPECT_TRUE(
      read_chunk(get_first_chunk(other_file), snapshot.id()).has_error(Error::kChunkExpired));

  proto::ChangeProjectsRequest removal;
  removal.set_remove_project(project_);
  change_projects(removal);
  simulation_.run_for(15s);
  EXPECT_TRUE(read_file(snapshot, own_file, &reader).has_error(Error::kAccessDenied));
  EXPECT_TRUE(read_chunk(get_first_chunk(own_file), snapshot.id()).has_error(Error::kChunkExpired));
}

TEST_F(TreeSnapshotTest, PermissionsAreThoseOfTheSnapshot) {
  const Context user{.credentials = {.uid = 1000, .gid = 1000}};
  const ObjectId file = create_file(run_, "output", "content");
  const proto::TreeSnapshot open_snapshot = create_snapshot("open");
  ASSERT_TRUE(run(client_.set_attributes({}, file, {.mode = 0600}, Via::kHandle)));
  const proto::TreeSnapshot closed_snapshot = create_snapshot("closed");
  ASSERT_TRUE(run(client_.set_attributes({}, file, {.mode = 0644}, Via::kHandle)));
  EXPECT_TRUE(read_file(open_snapshot, file, &reader_, user));
  EXPECT_TRUE(read_file(closed_snapshot, file, &reader_, user).has_error(Error::kAccessDenied));
}

TEST_F(TreeSnapshotTest, FullFileSystemPurgesTheTrashOnlyWithoutSnapshots) {
  create_project(lab_, "lab", 24h);
  create_file(run_, "output", make_content());
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  for (const std::uint32_t server : {1, 2, 3})
    cluster_.set_space(server, 100'000 * kMebibyte, 8000 * kMebibyte);
  simulation_.run_for(5min);
  EXPECT_EQ(run(client_.list_trash({}, {"/lab"})).value().entries.size(), 1);
  EXPECT_EQ(delete_snapshot(snapshot), "");
  simulation_.run_for(5min);
  EXPECT_THAT(run(client_.list_trash({}, {"/lab"})).value().entries, IsEmpty());
}

TEST_F(TreeSnapshotTest, TrashExpiresWithoutChangingASnapshotAndNoSnapshotShowsIt) {
  create_project(lab_, "lab", 5min);
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  const proto::TreeSnapshot before = create_snapshot("before");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  const proto::TreeSnapshot after = create_snapshot("after");
  simulation_.run_for(15min);
  EXPECT_THAT(run(client_.list_trash({}, {"/lab"})).value().entries, IsEmpty());
  EXPECT_TRUE(has_content(before, file, content));
  EXPECT_TRUE(
      run(reader_.read({}, {after.id(), file}, 0, 1, Via::kDescriptor)).has_error(Error::kStale));
}

TEST_F(TreeSnapshotTest, FullDiskAdmitsOnlyWhatFreesSpaceAndCostsNoSnapshot) {
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  create_file(run_, "other", "other");
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  cluster_.set_disk_full(3, true);
  simulation_.run_for(1s);
  // The first request starts a leader's watch of its replicas' disks.
  std::ignore = list_with_usage();
  simulation_.run_for(1s);
  const auto rename_other = [&] {
    return run(client_.rename({}, run_, "other", lab_, "moved", RenameMode::kReplace));
  };
  EXPECT_TRUE(rename_other().has_error(Error::kNoSpace));
  EXPECT_TRUE(run(client_.set_attributes({}, file, {.mode = 0600}, Via::kHandle))
                  .has_error(Error::kNoSpace));
  EXPECT_THAT(try_create_snapshot("second").refusal(), HasSubstr("is full"));
  EXPECT_TRUE(run(client_.set_attributes({}, file, {.size = 1}, Via::kHandle)));
  EXPECT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  EXPECT_TRUE(has_content(snapshot, file, content));

  EXPECT_EQ(delete_snapshot(snapshot), "");
  wait_for_collection();
  EXPECT_EQ(run_fsck().chunk_bytes, 0);
  EXPECT_TRUE(rename_other());
}

TEST_F(TreeSnapshotTest, SnapshotsCountTowardNoQuota) {
  proto::ChangeProjectsRequest change;
  change.mutable_set_quota()->mutable_quota()->mutable_scope()->set_project(
      create_project(lab_, "lab"));
  change.mutable_set_quota()->mutable_quota()->set_max_bytes(kChunkedBytes);
  change_projects(change);
  create_file(run_, "output", make_content());
  std::ignore = create_snapshot("first");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  create_file(run_, "output", make_content());
  EXPECT_TRUE(run_fsck().is_consistent());
}

TEST_F(TreeSnapshotTest, SnapshotHasTheStoredBytesAndWaitsForNoWriterOrLock) {
  const ObjectId id = create_file(run_, "output", "stored");
  simulation::ClientHost other(simulation_, "writer:1", cluster_.get_map());
  Client& writer = other.get_client();
  const auto file =
      writer.open_file(run(writer.get_attributes({}, id, Via::kHandle)).value(), std::nullopt);
  ASSERT_TRUE(run(writer.set_lock({}, id, {}, {LockMode::kExclusive}, OnLockConflict::kFail)));
  ASSERT_TRUE(run(file->write({}, 0, "buffer")));
  for (const std::uint32_t server : {1, 2, 3})
    simulation_.get_network().block_direction("writer:1", SimulatedCluster::get_address(server));

  const proto::TreeSnapshot snapshot = create_snapshot("first");
  const auto count_grants_and_callbacks = [&] {
    std::uint64_t count = 0;
    for (const std::uint32_t server : {1, 2, 3})
      count += cluster_.get_counter(server, "grants_issued") +
               cluster_.get_counter(server, "writer_callbacks");
    return count;
  };
  const std::uint64_t count = count_grants_and_callbacks();
  EXPECT_TRUE(run(reader_.lookup({}, {snapshot.id(), run_}, "output")).value().has_writers);
  EXPECT_TRUE(has_content(snapshot, id, "stored"));
  EXPECT_EQ(count_grants_and_callbacks(), count);

  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(run(file->flush({})));
  EXPECT_EQ(run(client_.read_file({}, run_, "output")).value().data, "buffer");
  EXPECT_TRUE(has_content(snapshot, id, "stored"));
  EXPECT_TRUE(run_fsck(snapshot).is_consistent());
}

TEST_F(TreeSnapshotTest, CompactionContinuesAndTheSnapshotKeepsTheOldExtents) {
  const ObjectId file = create_file(run_, "output", "");
  std::string content;
  for (int index = 0; index < 8; ++index) {
    const std::string part = make_content(kMaxInlineBytes);
    ASSERT_TRUE(run(client_.write({}, file, content.size(), part, Via::kHandle)));
    content += part;
  }
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_EQ(run_fsck().chunk_count, 0);
  wait_for_collection();
  EXPECT_GT(run_fsck().referenced_chunk_count, 0);
  EXPECT_EQ(run_fsck(snapshot).referenced_chunk_count, 0);
  EXPECT_TRUE(has_content(snapshot, file, content));
}

TEST_F(TreeSnapshotTest, RemovedSealedTreeStaysWholeInEarlierSnapshots) {
  const ObjectId deep = create_directory(run_, "deep", 0);
  const ObjectId file = create_file(deep, "output", "content");
  ASSERT_TRUE(run(client_.seal_tree({}, run_, nullptr)));
  const proto::TreeSnapshot before = create_snapshot("before");
  ASSERT_TRUE(run(client_.remove_sealed_tree({}, lab_, "run")));
  const proto::TreeSnapshot during = create_snapshot("during");
  simulation_.run_for(10min);
  EXPECT_EQ(run_fsck().object_count, 2);
  EXPECT_TRUE(has_content(before, file, "content"));
  for (const proto::TreeSnapshot& snapshot : {before, during})
    EXPECT_TRUE(run_fsck(snapshot).is_consistent()) << verify::format_report(run_fsck(snapshot));
}

class EffectsSnapshotTest : public TreeSnapshotTest, public testing::WithParamInterface<bool> {
 protected:
  EffectsSnapshotTest() : TreeSnapshotTest({.replication = {.sends_effects = GetParam()}}) {}
};

INSTANTIATE_TEST_SUITE_P(SendsEffects, EffectsSnapshotTest, testing::Bool());

TEST_P(EffectsSnapshotTest, SnapshotSurvivesTheReplacementOfEveryServer) {
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  write_file(file, make_content());
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_.restart_server(server);
    simulation_.run_for(5s);
    EXPECT_TRUE(has_content(snapshot, file, content));
  }
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_.add_server();
    simulation_.run_for(20s);
    cluster_.remove_server(server);
    simulation_.run_for(40s);
    cluster_.stop_server(server);
    EXPECT_TRUE(has_content(snapshot, file, content));
    const verify::FsckReport report = run_fsck(snapshot);
    EXPECT_TRUE(report.is_consistent()) << verify::format_report(report);
  }
}

TEST_F(TreeSnapshotTest, PartitionThatIsAddedLaterIsOnlyInLaterSnapshots) {
  const proto::TreeSnapshot before = create_snapshot("before");
  cluster_.add_server();
  simulation_.run_for(30s);
  ASSERT_GT(cluster_.get_map().partitions_size(), before.partition_count());
  const ObjectId directory = create_directory(run_, "new", before.partition_count());
  const proto::TreeSnapshot after = create_snapshot("after");
  EXPECT_TRUE(run(reader_.get_attributes({}, {before.id(), directory})).has_error(Error::kStale));
  EXPECT_EQ(run(reader_.lookup({}, {after.id(), run_}, "new")).value().id, directory);
  for (const auto catalog = list_with_usage(); const auto& snapshot : catalog.snapshots()) {
    EXPECT_EQ(snapshot.state(), proto::TreeSnapshot::READY);
    EXPECT_TRUE(run_fsck(snapshot).is_consistent());
  }
}

class CodedSnapshotTest : public TreeSnapshotTest {
 protected:
  CodedSnapshotTest() : TreeSnapshotTest({}, /*server_count=*/5) {}
};

TEST_F(CodedSnapshotTest, ChunkThatOnlyASnapshotKeepsIsCodedAndDecoded) {
  const std::string content = make_content();
  const ObjectId file = create_file(run_, "output", content);
  const proto::TreeSnapshot snapshot = create_snapshot("first");
  ASSERT_TRUE(run(client_.unlink({}, run_, "output")));
  wait_for_collection();
  proto::Request request;
  auto& coding = *request.mutable_change_membership()->mutable_coding();
  *coding.mutable_code() = protocol::parse_code("2+2").value_or(proto::ErasureCode());
  coding.set_encode_after_seconds(0);
  ASSERT_EQ(cluster_.call_leader(kControlGroup, request).value().change_membership().refusal(), "");
  simulation_.run_for(1min);
  ASSERT_GT(run_fsck(snapshot).stripe_count, 0);
  for (const std::uint32_t server : {1, 2, 3, 4, 5}) {
    cluster_.stop_server(server);
    EXPECT_TRUE(has_content(snapshot, file, content)) << server;
    cluster_.restart_server(server);
    simulation_.run_for(5s);
  }
  EXPECT_EQ(delete_snapshot(snapshot), "");
  wait_for_collection();
  EXPECT_EQ(run_fsck().stripe_count, 0);
}

}  // namespace
}  // namespace tetherfs::server
