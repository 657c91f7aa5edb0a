#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

class SquashedLockTest : public PartitionTest {
 protected:
  Reply set_squashed_lock(std::uint32_t file_mode, proto::FileLockRange::Mode lock_mode) {
    EXPECT_TRUE(send(make_chmod(file_, file_mode)));
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_credentials()->set_is_root_squashed(true);
    proto::SetFileLockRequest& lock = *request.mutable_mutation()->mutable_set_file_lock();
    lock.set_object(to_underlying(file_));
    lock.mutable_owner()->set_client(request.mutation().id().client());
    lock.mutable_range()->set_mode(lock_mode);
    return send(request);
  }

  Reply test_squashed_lock(std::uint64_t client) {
    proto::Request request = make_query(file_);
    request.mutable_query()->mutable_credentials()->set_is_root_squashed(true);
    proto::TestFileLockRequest& lock = *request.mutable_query()->mutable_test_file_lock();
    lock.set_object(to_underlying(file_));
    lock.mutable_owner()->set_client(client);
    lock.mutable_owner()->set_token(1);
    lock.mutable_range()->set_mode(proto::FileLockRange::SHARED);
    return send(request);
  }

  ObjectId file_ = create(make_create(kRootId, "file"));
};

TEST_F(SquashedLockTest, FileThatOnlyRootMayOpenCanOnlyBeUnlocked) {
  EXPECT_TRUE(
      set_squashed_lock(0660, proto::FileLockRange::SHARED).has_error(Error::kAccessDenied));
  EXPECT_TRUE(set_squashed_lock(0644, proto::FileLockRange::EXCLUSIVE));
  EXPECT_TRUE(set_squashed_lock(0600, proto::FileLockRange::UNLOCKED));
}

TEST_F(SquashedLockTest, ConflictRevealsNeitherAnotherClientNorALockOnAPrivateFile) {
  ASSERT_TRUE(set_squashed_lock(0644, proto::FileLockRange::EXCLUSIVE));
  const std::uint64_t holder = make_mutation(file_).mutation().id().client();
  EXPECT_EQ(test_squashed_lock(holder)->query().test_file_lock().conflict_client(), holder);
  const proto::TestFileLockReply reply = test_squashed_lock(holder + 1)->query().test_file_lock();
  EXPECT_TRUE(reply.has_conflict());
  EXPECT_EQ(reply.conflict_client(), 0);

  ASSERT_TRUE(send(make_chmod(file_, 0600)));
  EXPECT_TRUE(test_squashed_lock(holder + 1).has_error(Error::kAccessDenied));
}

}  // namespace
}  // namespace tetherfs::metadata
