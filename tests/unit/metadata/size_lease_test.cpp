#include "metadata/leases/size_leases.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class SizeLeaseTest : public WriterTest {
 protected:
  static constexpr std::uint64_t kHolder = 201;
  static constexpr std::uint64_t kOtherHolder = 202;

  static proto::Request add_lease(proto::Request request, std::uint64_t client = kHolder) {
    request.mutable_size_lease()->set_client(client);
    request.mutable_size_lease()->set_number(1);
    return request;
  }

  proto::Request make_lease_request(std::uint64_t client = kHolder) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_update_size_lease()->set_file(to_underlying(file_));
    return add_lease(request, client);
  }

  void release_lease(std::uint64_t client = kHolder) {
    proto::Request request = make_lease_request(client);
    request.mutable_update_size_lease()->set_is_release(true);
    ASSERT_TRUE(send(request));
  }

  proto::Request make_append() {
    proto::Request request = make_write({}, "data");
    request.mutable_mutation()->mutable_write()->clear_writer();
    return request;
  }
};

TEST_F(SizeLeaseTest, AppendWaitsForEveryRelease) {
  ASSERT_TRUE(send(make_lease_request()));
  ASSERT_TRUE(send(make_lease_request(kOtherHolder)));
  const Call& append = start(make_append());
  release_lease();
  EXPECT_TRUE(is_waiting(append));
  release_lease(kOtherHolder);
  EXPECT_FALSE(is_waiting(append));
}

TEST_F(SizeLeaseTest, LeaseOfADeadHolderExpires) {
  const Reply reply = send(make_lease_request());
  const Call& append = start(make_append());
  EXPECT_TRUE(is_waiting(append, std::chrono::microseconds(reply->size_lease_microseconds())));
  EXPECT_FALSE(is_waiting(append, 1s));
}

TEST_F(SizeLeaseTest, NeitherAnOverwriteNorTheHolderWaits) {
  ASSERT_TRUE(send(make_lease_request()));
  proto::Request append = make_append();
  append.mutable_size_lease()->set_client(kHolder);
  EXPECT_FALSE(is_waiting(start(append)));
  proto::Request overwrite = make_append();
  overwrite.mutable_mutation()->mutable_write()->set_appends(false);
  EXPECT_FALSE(is_waiting(start(overwrite)));
}

TEST_F(SizeLeaseTest, NewLeaseWaitsForAnEarlierAppendButARetryDoesNot) {
  ASSERT_TRUE(send(make_lease_request()));
  const Call& append = start(make_append());
  ASSERT_TRUE(is_waiting(append));
  const Call& lease = start(make_lease_request(kOtherHolder));
  EXPECT_TRUE(is_waiting(lease));
  EXPECT_FALSE(is_waiting(start(make_lease_request())));
  release_lease();
  EXPECT_FALSE(is_waiting(append));
  EXPECT_FALSE(is_waiting(lease));
}

TEST_F(SizeLeaseTest, LeaseOfATruncationStartsAfterItsBarrier) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& truncation = start(add_lease(make_truncation()));
  const proto::WriterCallback callback = receive_callback();
  EXPECT_FALSE(is_waiting(start(make_write(make_update(Update::KEEP), "buffered"))));
  finish_callback(callback);
  ASSERT_TRUE(wait_for(truncation));
  const Call& append = start(make_append());
  EXPECT_TRUE(is_waiting(append));
  release_lease();
  EXPECT_FALSE(is_waiting(append));
}

TEST_F(SizeLeaseTest, RepeatedTruncationDoesNotWaitForItsOwnLease) {
  ASSERT_TRUE(send(add_lease(make_truncation())));
  const Call& other = start(add_lease(make_truncation(), kOtherHolder));
  ASSERT_TRUE(is_waiting(other));
  const Call& repetition = start(add_lease(make_truncation()));
  EXPECT_FALSE(is_waiting(other));
  release_lease(kOtherHolder);
  EXPECT_FALSE(is_waiting(repetition));
}

TEST_F(SizeLeaseTest, RetryOfAnAppliedTruncationDoesNotWaitForALaterLease) {
  const proto::Request truncation = add_lease(make_truncation(1));
  ASSERT_TRUE(send(truncation));
  const Call& later_truncation = start(add_lease(make_truncation(), kOtherHolder));
  ASSERT_TRUE(is_waiting(later_truncation));
  EXPECT_FALSE(is_waiting(start(truncation)));
  release_lease();
  EXPECT_FALSE(is_waiting(later_truncation));
}

TEST_F(SizeLeaseTest, LeadershipTransferWaitsForTheRelease) {
  Partition& partition = *partitions_[to_underlying(get_partition(file_))];
  ASSERT_TRUE(send(make_lease_request()));
  const runtime::MonotonicTime cache_lease_deadline =
      process_.get_loop().get_monotonic_time() + 500ms;
  EXPECT_GT(partition.end_leases(), cache_lease_deadline);
  EXPECT_TRUE(is_waiting(start(make_lease_request(kOtherHolder))));
  release_lease();
  EXPECT_LE(partition.end_leases(), cache_lease_deadline);
}

TEST_F(SizeLeaseTest, LeadershipTransferWaitsAtMostOneSecond) {
  Partition& partition = *partitions_[to_underlying(get_partition(file_))];
  ASSERT_TRUE(send(make_lease_request()));
  const runtime::MonotonicTime deadline = process_.get_loop().get_monotonic_time() + 1s;
  for (int tick = 0; tick < 20; ++tick) {
    EXPECT_LE(partition.end_leases(), deadline);
    run_for(100ms);
  }
}

}  // namespace
}  // namespace tetherfs::metadata
