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

  ObjectId file_ = create(make_create(kRootId, "file"));
};

TEST_F(SquashedLockTest, FileThatOnlyRootMayOpenCanOnlyBeUnlocked) {
  EXPECT_TRUE(
      set_squashed_lock(0660, proto::FileLockRange::SHARED).has_error(Error::kAccessDenied));
  EXPECT_TRUE(set_squashed_lock(0644, proto::FileLockRange::EXCLUSIVE));
  EXPECT_TRUE(set_squashed_lock(0600, proto::FileLockRange::UNLOCKED));
}

}  // namespace
}  // namespace tetherfs::metadata
