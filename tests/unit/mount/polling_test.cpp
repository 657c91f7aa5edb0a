#include <gtest/gtest.h>

#include "mount/device/busy_poller.h"
#include "mount/device/load_meter.h"
#include "simulation/runtime/process.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

class LoadMeterTest : public testing::Test {
 protected:
  void run_calls(runtime::Duration cost, runtime::Duration interval) {
    for (int index = 0; index < 1000; ++index) {
      meter_.update(now_ += interval, work_time_ += cost);
      meter_.record_upcall();
    }
  }

  LoadMeter meter_;
  runtime::MonotonicTime now_;
  runtime::Duration work_time_{};
};

TEST_F(LoadMeterTest, DistinguishesOccasionalSustainedAndSaturatingCalls) {
  run_calls(1ms, 13ms);
  EXPECT_FALSE(meter_.is_sustained());
  run_calls(50us, 100us);
  EXPECT_TRUE(meter_.is_sustained());
  EXPECT_FALSE(meter_.is_saturated());
  run_calls(150us, 100us);
  EXPECT_TRUE(meter_.is_saturated());
}

TEST_F(LoadMeterTest, FrequentCheapUpcallsAreSustained) {
  run_calls(10us, 500us);
  EXPECT_FALSE(meter_.is_sustained());
  run_calls(10us, 70us);
  EXPECT_TRUE(meter_.is_sustained());
}

TEST_F(LoadMeterTest, FirstCallAfterAPauseIsNotSustained) {
  run_calls(100us, 100us);
  meter_.update(now_ + 1s, work_time_);
  EXPECT_FALSE(meter_.is_sustained());
}

class BusyPollerTest : public testing::Test {
 protected:
  // Returns how many of 160 replies start a poll, if the next upcall follows each after `delay`.
  int count_polls(runtime::Duration delay) {
    int poll_count = 0;
    for (int index = 0; index < 160; ++index) {
      poller_.record_reply();
      poll_count += poller_.has_poll() ? 1 : 0;
      simulation_.run_for(delay);
      poller_.record_upcall();
    }
    return poll_count;
  }

  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "host:1"};
  BusyPoller poller_{process_.get_loop()};
};

TEST_F(BusyPollerTest, PollsOnlyWhileItIsEnabledAndPollsFindUpcalls) {
  EXPECT_EQ(count_polls(10us), 0);
  poller_.set_enabled(true);
  EXPECT_GT(count_polls(10us), 140);
  EXPECT_LT(count_polls(1ms), 20);
  EXPECT_GT(count_polls(10us), 140);
}

}  // namespace
}  // namespace tetherfs::mount
