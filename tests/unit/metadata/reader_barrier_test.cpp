#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

class ReaderBarrierTest : public WriterTest {
 protected:
  void register_old_kernel() {
    Update update = make_update(Update::REGISTER);
    update.mutable_host()->set_has_asynchronous_unmap(true);
    ASSERT_TRUE(send(make_write(update)));
  }

  proto::Request make_read_only_open(std::uint64_t skipped_session = 0) {
    proto::Request request = make_open(skipped_session);
    request.mutable_flush_writers()->mutable_barrier()->set_purpose(Barrier::UNMAPPED_PAGES);
    return request;
  }
};

TEST_F(ReaderBarrierTest, WaitsForTheBufferOfAnotherMount) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& open = start(make_read_only_open());
  const proto::WriterCallback callback = receive_callback();
  EXPECT_FALSE(callback.includes_pages());
  EXPECT_TRUE(is_waiting(open));
  finish_callback(callback);
  EXPECT_TRUE(wait_for(open));
}

TEST_F(ReaderBarrierTest, DoesNotWaitForItsOwnMount) {
  register_old_kernel();
  EXPECT_FALSE(is_waiting(start(make_read_only_open(kSession))));
}

TEST_F(ReaderBarrierTest, WaitsForThePagesOfAnOldKernel) {
  register_old_kernel();
  const Call& open = start(make_read_only_open());
  const proto::WriterCallback callback = receive_callback();
  EXPECT_TRUE(callback.includes_pages());
  EXPECT_TRUE(is_waiting(open));
  finish_callback(callback);
  EXPECT_TRUE(wait_for(open));
}

TEST_F(ReaderBarrierTest, CallsALiveWriterBackForEachReaderBesideASilentOne) {
  ASSERT_TRUE(send_update(Update::REGISTER, "", kOtherSession));
  ASSERT_TRUE(send(make_read_only_open()));
  ASSERT_TRUE(send_update(Update::REGISTER));
  for (int count = 0; count < 2; ++count) {
    const Call& open = start(make_read_only_open());
    ASSERT_TRUE(is_waiting(open));
    finish_callback(receive_callback());
    EXPECT_TRUE(wait_for(open));
  }
}

TEST_F(ReaderBarrierTest, CallsALiveWriterBackForEachReaderBesideAStalledOne) {
  ASSERT_TRUE(send_update(Update::REGISTER, "", kOtherSession));
  for (int second = 0; second < 65; ++second) {
    start(make_poll(kOtherSession));
    start(make_read_only_open());
    run_for(std::chrono::seconds(1));
  }
  ASSERT_FALSE(is_waiting(start(make_read_only_open())));
  ASSERT_TRUE(send_update(Update::REGISTER));
  for (int count = 0; count < 2; ++count) {
    const Call& open = start(make_read_only_open());
    ASSERT_TRUE(is_waiting(open));
    finish_callback(receive_callback());
    EXPECT_FALSE(is_waiting(open));
  }
}

TEST_F(ReaderBarrierTest, StopsWaitingForASilentWriterAndDoesNotRevokeIt) {
  register_old_kernel();
  EXPECT_TRUE(send(make_read_only_open()));
  run_for(std::chrono::seconds(5));
  EXPECT_FALSE(is_waiting(start(make_read_only_open())));
  EXPECT_TRUE(send_update(Update::KEEP, "data"));
}

}  // namespace
}  // namespace tetherfs::metadata
