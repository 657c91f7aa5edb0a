// Request.expiry_milliseconds, after which the caller of a mutation may have exited.
#include "rpc/wire_clock.h"
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class MutationExpiryTest : public ThreeDirectoryTest {
 protected:
  // Far below ServiceOptions::intent_timeout, so that an expired attempt is still staged.
  static constexpr auto kLifetime = 20ms;

  MutationExpiryTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {}

  const Call& start_with_lifetime(proto::Request request, runtime::Duration lifetime) {
    request.set_expiry_milliseconds(
        rpc::encode_clock(process_.get_loop().get_monotonic_time() + lifetime));
    return start(std::move(request));
  }

  void start_and_wait_for_expiry(proto::Request request) {
    const Call& reply = start_with_lifetime(std::move(request), kLifetime);
    run_for(2 * kLifetime);
    EXPECT_FALSE(reply.has_value());
  }

  proto::Request start_move_with_delayed_validation() {
    create(make_mkdir(a_, "directory", 1));
    is_held_ = [](const proto::Request& request) { return request.has_read_links(); };
    proto::Request move = make_rename(a_, "directory", nested_, "target");
    start_and_wait_for_expiry(move);
    return move;
  }

  ObjectId nested_ = create(make_mkdir(c_, "nested", 2));
};

TEST_F(MutationExpiryTest, ReadAfterTheExpiryWaitsForALoggedMutation) {
  replicas_[1].set_commit_delay(700ms);
  start_and_wait_for_expiry(make_rename(a_, "source", a_, "target"));
  EXPECT_TRUE(lookup(a_, "source").has_error(Error::kNotFound));
}

TEST_F(MutationExpiryTest, ListingAfterTheExpiryWaitsForALoggedMutation) {
  replicas_[1].set_commit_delay(700ms);
  start_and_wait_for_expiry(make_remove(a_, "source"));
  EXPECT_EQ(send(make_listing(a_)).value().query().read_directory().entries_size(), 0);
}

TEST_F(MutationExpiryTest, StatAfterTheExpiryWaitsForALoggedChmod) {
  const ObjectId file = lookup(a_, "source").value();
  replicas_[1].set_commit_delay(700ms);
  start_and_wait_for_expiry(make_chmod(file, 0400));
  EXPECT_EQ(get_attributes(file).value().mode, 0400);
}

TEST_F(MutationExpiryTest, ReadOfAnotherEntryDoesNotWaitForAnExpiredMutation) {
  replicas_[1].set_commit_delay(700ms);
  const Call& rename = start_with_lifetime(make_rename(a_, "source", a_, "target"), kLifetime);
  run_for(2 * kLifetime);
  EXPECT_TRUE(lookup(a_, "other").has_error(Error::kNotFound));
  EXPECT_TRUE(get_attributes(a_));
  EXPECT_FALSE(rename.has_value());
}

TEST_F(MutationExpiryTest, ReadBeforeTheExpiryDoesNotWait) {
  replicas_[1].set_commit_delay(700ms);
  start_with_lifetime(make_rename(a_, "source", a_, "target"), kLifetime);
  EXPECT_TRUE(lookup(a_, "source"));
}

TEST_F(MutationExpiryTest, NewLeaderDoesNotCommitFromALatePrepare) {
  std::optional<proto::Request> prepare;
  is_held_ = [&](const proto::Request& request) {
    if (request.has_prepare()) prepare = request;
    return request.has_prepare() || request.has_fence_attempt();
  };
  start_and_wait_for_expiry(make_rename(a_, "source", b_, "target"));
  ASSERT_TRUE(prepare && prepare->prepare().is_staged());
  replicas_[1].fail_over();
  ASSERT_TRUE(lookup(b_, "target").has_error(Error::kNotFound));

  is_held_ = [](const proto::Request& request) { return !request.has_prepare(); };
  run_for(kLifetime);
  release_requests();
  run_for(5s);
  EXPECT_TRUE(lookup(b_, "target").has_error(Error::kNotFound));
}

TEST_F(MutationExpiryTest, DirectoryMoveExpiresDuringItsValidation) {
  start_move_with_delayed_validation();
  release_requests();
  run_for(5s);
  EXPECT_TRUE(lookup(nested_, "target").has_error(Error::kNotFound));
  EXPECT_EQ(count_transaction_records(), 0);
}

// Its sender learns from the refusal how long a whole attempt takes.
TEST_F(MutationExpiryTest, MoveWithAShortLifetimeIsRefusedOnlyAfterItsLastStage) {
  create(make_mkdir(a_, "directory", 1));
  proto::Request move = make_rename(a_, "directory", nested_, "target");
  move.set_lifetime_milliseconds(kLifetime.count());
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  start_and_wait_for_expiry(move);
  delivered_requests_.clear();
  is_held_ = [](const proto::Request& request) { return request.has_mutation(); };
  run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(delivered_requests_, &proto::Request::has_read_links));
  EXPECT_TRUE(lookup(nested_, "target").has_error(Error::kNotFound));
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(MutationExpiryTest, RetryExtendsTheExpiryOfARunningMove) {
  start_with_lifetime(start_move_with_delayed_validation(), 1s);
  run_for(10ms);
  is_held_ = [](const proto::Request& request) { return request.has_mutation(); };
  run_for(kLifetime);
  EXPECT_TRUE(lookup(nested_, "target"));
}

TEST_F(MutationExpiryTest, HandleWaitsForAnExpiredUnlink) {
  const ObjectId file = lookup(a_, "source").value();
  replicas_[1].set_commit_delay(700ms);
  start_and_wait_for_expiry(make_remove(a_, "source"));
  EXPECT_TRUE(get_attributes(file).has_error(Error::kStale));
}

TEST_F(MutationExpiryTest, PathWaitsForAnExpiredRename) {
  const ObjectId file = lookup(a_, "source").value();
  replicas_[1].set_commit_delay(700ms);
  start_and_wait_for_expiry(make_rename(a_, "source", a_, "target"));
  EXPECT_EQ(resolve_path(file).value(), "/a/target");
}

}  // namespace
}  // namespace tetherfs::metadata
