// A partition that has lost the end of its log, and the other partitions that have not.
#include <set>

#include "protocol/history.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class ForcedRecoveryTest : public PartitionTest {
 protected:
  // Partition 1 returns to its state at the start of the test.
  void lose_entries() {
    run_for(1s);
    replicas_[1].force_recovery(
        image_, protocol::make_history_id(0, process_.get_loop().generate_random()));
  }

  void report_lost_write(ObjectId file) {
    proto::Request report = make_mutation(file);
    proto::WriteRequest& write = *report.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(file));
    write.mutable_buffer_report()->set_state(proto::BufferReport::LOST);
    ASSERT_TRUE(send(std::move(report)));
  }

  ObjectId file_ = create(make_create(kRootId, "file"));
  ObjectId directory_ = create(make_mkdir(kRootId, "directory", 1));
  int record_count_ = count_transaction_records();  // Also waits for the resolution.
  FakeReplica::Image image_ = replicas_[1].capture_image();
};

TEST_F(ForcedRecoveryTest, NoIdOfAnyLostHistoryIsIssuedAgain) {
  std::set<ObjectId> files;
  for (int round = 0; round < 100; ++round) {
    const ObjectId file = create(make_create(directory_, "file"));
    EXPECT_TRUE(files.insert(file).second);
    lose_entries();
    EXPECT_TRUE(get_attributes(file).has_error(Error::kStale));
  }
}

TEST_F(ForcedRecoveryTest, NewPartitionSkipsTheIdsOfALostMapAtFeatureVersion4) {
  constexpr std::uint64_t kEpoch = 2 * protocol::kMinEpochSkip;
  cluster_map_.set_feature_version(4);
  cluster_map_.set_recovery_epoch(kEpoch);
  replicas_[2].get_store() = {};
  replicas_[2].fail_over();
  EXPECT_GT(to_underlying(create(make_mkdir(kRootId, "new", 2))) & kMaxSerial, kEpoch);
}

TEST_F(ForcedRecoveryTest, DirectoryWhoseLinkNamesARemovedParentHasNoPath) {
  const ObjectId parent = create(make_mkdir(kRootId, "parent", 2));
  const ObjectId child = create(make_mkdir(parent, "child", 1));
  ASSERT_EQ(count_transaction_records(), 0);
  image_ = replicas_[1].capture_image();
  ASSERT_TRUE(send(make_rename(parent, "child", kRootId, "child")));
  ASSERT_TRUE(send(make_remove(kRootId, "parent", /*is_directory=*/true)));
  ASSERT_EQ(count_transaction_records(), 0);
  lose_entries();
  EXPECT_TRUE(resolve_path(child).has_error(Error::kNotFound));
}

TEST_F(ForcedRecoveryTest, DanglingEntryCanBeRemoved) {
  create(make_mkdir(kRootId, "lost", 1));
  lose_entries();
  EXPECT_TRUE(send(make_remove(kRootId, "lost", /*is_directory=*/true)));
  EXPECT_TRUE(lookup(kRootId, "lost").has_error(Error::kNotFound));
  EXPECT_EQ(count_transaction_records(), record_count_);
}

TEST_F(ForcedRecoveryTest, RepeatedLinkRestoresItsLostEntry) {
  ASSERT_TRUE(send(make_link(file_, directory_, "link")));
  lose_entries();
  ASSERT_TRUE(send(make_link(file_, directory_, "link")));
  EXPECT_EQ(get_attributes(file_).value().link_count, 2);
  ASSERT_TRUE(send(make_remove(directory_, "link")));
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  EXPECT_TRUE(get_attributes(file_).has_error(Error::kStale));
}

TEST_F(ForcedRecoveryTest, RenameOntoALostEntryKeepsTheLinkCountCorrect) {
  ASSERT_TRUE(send(make_link(file_, directory_, "link")));
  lose_entries();
  ASSERT_TRUE(send(make_rename(kRootId, "file", directory_, "link")));
  EXPECT_EQ(get_attributes(file_).value().link_count, 1);
  EXPECT_EQ(resolve_path(file_).value(), "/directory/link");
}

TEST_F(ForcedRecoveryTest, RepairRestoresTheEntryOfAFileWithALostWrite) {
  ASSERT_TRUE(send(make_rename(kRootId, "file", directory_, "file")));
  report_lost_write(file_);
  lose_entries();

  proto::Request request = make_mutation(directory_);
  proto::RepairEntryRequest& repair = *request.mutable_mutation()->mutable_repair_entry();
  repair.set_directory(to_underlying(directory_));
  repair.set_name("file");
  repair.set_object(to_underlying(file_));
  repair.set_type(to_underlying(ObjectType::kFile));
  repair.mutable_link()->set_directory(to_underlying(directory_));
  repair.mutable_link()->set_name("file");
  ASSERT_TRUE(send(std::move(request)));
  EXPECT_TRUE(lookup(directory_, "file"));
  EXPECT_TRUE(send(make_rename(directory_, "file", kRootId, "file")).has_error(Error::kCorrupt));
}

}  // namespace
}  // namespace tetherfs::metadata
