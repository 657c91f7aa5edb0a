#include "client/locks/cycle_prober.h"

#include <gtest/gtest.h>

namespace tetherfs::client {
namespace {

// The owner with the token 1 has the wait with the greater id.
class CycleProberTest : public testing::Test {
 protected:
  // Passes the probes of one poll of `wait` to the owner `holder_token`.
  void deliver_probes(CycleProber::Wait& wait, std::uint64_t holder_token) {
    proto::TestFileLockRequest request;
    wait.set_probes(request);
    proto::RenewLeaseReply reply;
    *reply.mutable_probes() = request.probes();
    for (proto::CycleProbe& probe : *reply.mutable_probes()) probe.set_holder_token(holder_token);
    prober_.handle_probes(reply);
  }

  void run_round(CycleProber::Wait& second_wait) {
    deliver_probes(first_wait_, 2);
    deliver_probes(second_wait, 1);
  }

  CycleProber prober_;
  CycleProber::Wait first_wait_{prober_, /*id=*/100, /*token=*/1, ObjectId{1}};
};

TEST_F(CycleProberTest, SecondRoundConfirmsACycleForOneWait) {
  CycleProber::Wait second_wait(prober_, /*id=*/1, /*token=*/2, ObjectId{2});
  run_round(second_wait);
  EXPECT_FALSE(first_wait_.is_deadlocked());
  run_round(second_wait);
  EXPECT_TRUE(first_wait_.is_deadlocked());
  run_round(second_wait);
  EXPECT_FALSE(second_wait.is_deadlocked());
}

TEST_F(CycleProberTest, WaitsThatEndBetweenTheRoundsFormNoCycle) {
  for (std::uint64_t id = 1; id < 5; ++id) {
    CycleProber::Wait second_wait(prober_, id, /*token=*/2, ObjectId{2});
    run_round(second_wait);
  }
  EXPECT_FALSE(first_wait_.is_deadlocked());
}

TEST_F(CycleProberTest, ProbeThatStartedBeforeTheFirstReturnConfirmsNothing) {
  CycleProber::Wait second_wait(prober_, /*id=*/1, /*token=*/2, ObjectId{2});
  deliver_probes(first_wait_, 2);
  proto::TestFileLockRequest delayed_poll;
  second_wait.set_probes(delayed_poll);
  deliver_probes(first_wait_, 2);
  proto::RenewLeaseReply reply;
  *reply.add_probes() = delayed_poll.probes(1);
  reply.mutable_probes(0)->set_holder_token(1);
  prober_.handle_probes(reply);
  deliver_probes(second_wait, 1);
  EXPECT_FALSE(first_wait_.is_deadlocked());
}

TEST_F(CycleProberTest, CycleOnOneFileIsLeftToItsLeader) {
  CycleProber::Wait second_wait(prober_, /*id=*/1, /*token=*/2, ObjectId{1});
  for (int round = 0; round < 3; ++round) run_round(second_wait);
  EXPECT_FALSE(first_wait_.is_deadlocked());
}

}  // namespace
}  // namespace tetherfs::client
