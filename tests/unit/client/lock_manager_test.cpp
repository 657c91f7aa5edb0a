#include <gmock/gmock.h>

#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr ObjectId kFile = make_object_id(GroupId{1}, 5);
constexpr auto kUnlocked = proto::FileLockRange::UNLOCKED;
constexpr auto kShared = proto::FileLockRange::SHARED;
constexpr auto kExclusive = proto::FileLockRange::EXCLUSIVE;

class LockManagerTest : public ClientTest {
 protected:
  LockManagerTest() {
    answer = [this](const proto::Request& request) {
      if (!is_available) return make_error(Error::kInterrupted);
      proto::Response response;
      if (request.has_renew_lease()) response.mutable_renew_lease()->set_lease(lease);
      if (request.has_mutation()) response.mutable_mutation()->set_lease(lease);
      for (const std::uint64_t object : request.query().get_attributes().objects()) {
        proto::GetAttributesReply& reply = *response.mutable_query()->mutable_get_attributes();
        reply.add_items()->mutable_attributes()->set_id(object);
      }
      return response;
    };
  }

  Result<void> set_lock(LockRange range) {
    background_result.reset();
    scope.spawn(
        store_result(client->set_lock({.timeout = 500ms}, kFile, {}, range, OnLockConflict::kFail),
                     background_result));
    simulation.run_for(1s);
    return background_result.value_or(Error::kInterrupted);
  }

  // Returns the mode and the bytes of each distinct lock request, and forgets all requests.
  std::vector<std::tuple<int, std::uint64_t, std::uint64_t>> take_changes() {
    std::vector<std::tuple<int, std::uint64_t, std::uint64_t>> changes;
    std::uint64_t sequence = 0;
    for (const proto::Request& request : std::exchange(requests, {})) {
      if (!request.mutation().has_set_file_lock()) continue;
      if (std::exchange(sequence, request.mutation().id().sequence()) ==
          request.mutation().id().sequence())
        continue;
      const proto::FileLockRange& range = request.mutation().set_file_lock().range();
      changes.emplace_back(range.mode(), range.first_byte(), range.last_byte());
    }
    return changes;
  }

  std::uint64_t lease = 7;
  bool is_available = true;
};

TEST_F(LockManagerTest, SendsNothingForBytesThatAreNotHeld) {
  EXPECT_TRUE(set_lock({}));
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_TRUE(set_lock({LockMode::kShared, 0, 9}));
  EXPECT_TRUE(set_lock({LockMode::kUnlocked, 10, 19}));
  EXPECT_THAT(take_changes(), ElementsAre(FieldsAre(kShared, 0, 9)));
}

TEST_F(LockManagerTest, RenewsOnlyWhileALockIsHeld) {
  EXPECT_TRUE(set_lock({LockMode::kShared}));
  requests.clear();
  simulation.run_for(protocol::kDefaultLockLeasePeriod);
  EXPECT_GE(std::ranges::count_if(requests, &proto::Request::has_renew_lease), 3);
  EXPECT_TRUE(set_lock({}));
  requests.clear();
  simulation.run_for(1min);
  EXPECT_THAT(requests, IsEmpty());
}

TEST_F(LockManagerTest, RenewsForAWriteThatOutlastsItsLock) {
  bool is_write_delayed = true;
  answer = [&, answer_others = answer](const proto::Request& request) {
    return is_write_delayed && !request.mutation().write().extents().empty()
               ? make_error(Error::kInterrupted)
               : answer_others(request);
  };
  EXPECT_TRUE(set_lock({LockMode::kExclusive}));
  const std::unique_ptr<File> file = client->open_file({.id = kFile}, std::nullopt);
  std::optional<Result<void>> written;
  scope.spawn(store_result(file->append({.timeout = std::nullopt}, "data"), written));
  simulation.run_for(100ms);
  EXPECT_TRUE(set_lock({}));
  requests.clear();
  simulation.run_for(protocol::kDefaultLockLeasePeriod);
  EXPECT_GE(std::ranges::count_if(requests, &proto::Request::has_renew_lease), 3);

  is_write_delayed = false;
  simulation.run_for(1s);
  EXPECT_TRUE(written && written->has_value());
  requests.clear();
  simulation.run_for(1min);
  EXPECT_EQ(std::ranges::count_if(requests, &proto::Request::has_renew_lease), 0);
}

TEST_F(LockManagerTest, RevertsAGrantThatArrivesAfterTheTimeout) {
  EXPECT_TRUE(set_lock({LockMode::kShared, 10, 19}));
  requests.clear();
  is_available = false;
  EXPECT_TRUE(set_lock({LockMode::kExclusive, 0, 19}).has_error(Error::kUnavailable));
  is_available = true;
  simulation.run_for(5s);
  EXPECT_THAT(take_changes(), ElementsAre(FieldsAre(kExclusive, 0, 19), FieldsAre(kUnlocked, 0, 9),
                                          FieldsAre(kShared, 10, 19)));
}

TEST_F(LockManagerTest, ExpiryOfAGrantThatNoCallerReceivedFencesNothing) {
  bool is_unlock_delayed = true;
  answer = [&, serve = answer](const proto::Request& request) {
    const bool is_unlock = request.mutation().has_set_file_lock() &&
                           request.mutation().set_file_lock().range().mode() == kUnlocked;
    return is_unlock && is_unlock_delayed ? make_error(Error::kInterrupted) : serve(request);
  };
  is_available = false;
  EXPECT_TRUE(set_lock({LockMode::kExclusive}).has_error(Error::kUnavailable));
  is_available = true;
  simulation.run_for(5s);
  ASSERT_THAT(take_changes().back(), FieldsAre(kUnlocked, 0, kLastLockByte));
  lease = 0;
  simulation.run_for(2 * protocol::kDefaultLockLeasePeriod);

  EXPECT_TRUE(simulation.run_task(client->unlink({}, kRootId, "name")));
}

TEST_F(LockManagerTest, GrantDoesNotWaitForAFileWhoseFirstPageFillIsBlocked) {
  feature_version = protocol::kMaxFeatureVersion;
  answer = [serve = answer](const proto::Request& request) {
    const bool is_lock_request =
        request.has_renew_lease() || request.mutation().has_set_file_lock();
    return is_lock_request ? serve(request) : make_error(Error::kInterrupted);
  };
  const auto file = client->open_descriptor({.id = make_object_id(GroupId{1}, 6)},
                                            {.is_writable = true, .cache = {.is_writable = true}});
  std::optional<Result<void>> filled;
  runtime::TaskScope fill;
  fill.spawn(store_result(file->prepare_page_fill({.timeout = std::nullopt}), filled));
  simulation.run_for(1s);

  EXPECT_TRUE(set_lock({LockMode::kShared}));
  EXPECT_FALSE(filled);
}

TEST_F(LockManagerTest, OwnerWithoutLocksDoesNotWaitBehindAnother) {
  is_available = false;
  EXPECT_TRUE(set_lock({LockMode::kShared}).has_error(Error::kUnavailable));
  scope.spawn(store_result(client->set_lock({}, kFile, {.token = 1}, {}, OnLockConflict::kFail),
                           background_result));
  EXPECT_TRUE(background_result && background_result->has_value());
}

TEST_F(LockManagerTest, RepeatsARequestWhoseOutcomeIsUnknown) {
  // Without an attempt that may have been applied, the router would restamp the request instead.
  script.push_back(make_error(Error::kInterrupted));
  script.push_back(make_error(Error::kOutcomeUnknown));
  EXPECT_TRUE(set_lock({LockMode::kShared, 0, 9}));
  EXPECT_THAT(take_changes(), ElementsAre(FieldsAre(kShared, 0, 9), FieldsAre(kShared, 0, 9)));
}

TEST_F(LockManagerTest, RefusesAnUpgradeUnderANewLeaseUntilTheUnlock) {
  EXPECT_TRUE(set_lock({LockMode::kShared, 0, 9}));
  ++lease;
  EXPECT_TRUE(set_lock({LockMode::kExclusive, 0, 9}).has_error(Error::kLockLost));
  EXPECT_THAT(take_changes().back(), FieldsAre(kUnlocked, 0, kLastLockByte));
  EXPECT_TRUE(set_lock({}));
  EXPECT_TRUE(set_lock({LockMode::kExclusive}));
}

TEST_F(LockManagerTest, FencesBufferedWritesOnceARenewalShowsTheExpiry) {
  const std::unique_ptr<File> file = client->open_file({.id = kFile}, std::nullopt);
  EXPECT_TRUE(set_lock({LockMode::kExclusive}));
  lease = 0;
  simulation.run_for(protocol::kDefaultLockLeasePeriod);
  EXPECT_TRUE(simulation.run_task(file->write({}, 0, "data")).has_error(Error::kLockLost));
}

TEST_F(LockManagerTest, ExpiredLockFencesReadsAndPublicationBeforeTheNextRenewal) {
  const std::unique_ptr<File> file = client->open_file({.id = kFile}, std::nullopt);
  ASSERT_TRUE(set_lock({LockMode::kShared}));
  client_process.pause();
  simulation.run_for(2 * protocol::kDefaultLockLeasePeriod);
  lease = 0;
  client_process.resume();
  EXPECT_TRUE(simulation.run_task(client->create_link({}, kFile, kRootId, "published"))
                  .has_error(Error::kLockLost));
  EXPECT_TRUE(simulation.run_task(file->read({}, 0, 1)).has_error(Error::kLockLost));
  EXPECT_TRUE(simulation.run_task(client->read({}, kFile, 0, 1, Via::kDescriptor))
                  .has_error(Error::kLockLost));
  ASSERT_TRUE(set_lock({}));
  EXPECT_TRUE(simulation.run_task(file->read({}, 0, 1)));
}

TEST_F(LockManagerTest, ConflictAfterAnExpiryIsReportedAsALostLock) {
  ASSERT_TRUE(set_lock({LockMode::kExclusive}));
  client_process.pause();
  simulation.run_for(2 * protocol::kDefaultLockLeasePeriod);
  lease = 0;
  answer = [serve = answer](const proto::Request& request) {
    return request.has_mutation() ? make_error(Error::kWouldBlock) : serve(request);
  };
  client_process.resume();
  EXPECT_TRUE(set_lock({LockMode::kExclusive}).has_error(Error::kLockLost));
}

TEST_F(LockManagerTest, StoredGrantThatIsOlderThanTheLeaseIsRequestedAgain) {
  answer = [serve = answer](const proto::Request& request) {
    return request.mutation().id().sequence() > 1 ? make_error(Error::kWouldBlock) : serve(request);
  };
  is_available = false;
  scope.spawn(store_result(client->set_lock({.timeout = std::nullopt}, kFile, {},
                                            {LockMode::kExclusive}, OnLockConflict::kFail),
                           background_result));
  simulation.run_for(2 * protocol::kDefaultLockLeasePeriod);
  is_available = true;
  simulation.run_for(5s);
  EXPECT_TRUE(background_result.value().has_error(Error::kWouldBlock));
}

TEST_F(LockManagerTest, UnlockFollowsTheWritesToOtherFilesUnderTheLock) {
  ASSERT_TRUE(set_lock({LockMode::kExclusive}));
  requests.clear();
  const std::unique_ptr<File> journal = client->open_file({.id = ObjectId{2}}, std::nullopt);
  ASSERT_TRUE(simulation.run_task(journal->write({}, 0, "data")));
  ASSERT_TRUE(set_lock({}));
  std::erase_if(requests, [](const proto::Request& request) {
    return request.mutation().write().extents().empty() && !request.mutation().has_set_file_lock();
  });
  ASSERT_EQ(requests.size(), 2);
  EXPECT_TRUE(requests[0].mutation().has_write());
}

TEST_F(LockManagerTest, WriteBackThatIsRefusedAfterTheExpiryBlocksPublication) {
  bool has_lost_write = false;
  answer = [&, serve = answer](const proto::Request& request) {
    has_lost_write |=
        request.mutation().write().writer().action() == proto::WriterUpdate::REPORT_LOSS;
    return has_lost_write && request.mutation().has_link() ? make_error(Error::kWriteLost)
                                                           : serve(request);
  };
  const auto evict = []() -> Task<void> { co_return; };
  std::unique_ptr<File> file =
      client->open_file({.id = kFile}, ExternalCache{.evict = evict, .is_writable = true});
  ASSERT_TRUE(set_lock({LockMode::kExclusive}));
  lease = 0;
  simulation.run_for(protocol::kDefaultLockLeasePeriod);
  ASSERT_FALSE(simulation.run_task(file->write_changes({}, 0, "old", "new")));
  ASSERT_TRUE(set_lock({}));
  file.reset();
  EXPECT_TRUE(simulation.run_task(client->create_link({}, kFile, kRootId, "published"))
                  .has_error(Error::kLockLost));
}

}  // namespace
}  // namespace tetherfs::client
