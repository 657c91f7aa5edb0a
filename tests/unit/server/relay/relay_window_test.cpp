#include "server/relay/relay_window.h"

#include <vector>

#include <gmock/gmock.h>

#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "simulation/runtime/process.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using Queue = RelayWindow::Queue;
using testing::ElementsAre;

class RelayWindowTest : public testing::Test {
 protected:
  RelayWindowTest() {
    for (std::size_t count = 0; count < window_.get_size(); ++count) start_request(0);
    admitted_ages_.clear();
  }

  void start_request(int age_seconds, Queue queue = Queue::kMutations) {
    tasks_.spawn(hold_slot(age_seconds, queue));
  }

  Task<void> hold_slot(int age_seconds, Queue queue) {
    RelayWindow::Slot slot(window_);
    const runtime::MonotonicTime now = loop_.get_monotonic_time();
    if (!co_await slot.wait_for_admission(queue, now - age_seconds * 1s, now + 1s)) co_return;
    admitted_ages_.push_back(age_seconds);
    co_await runtime::sleep_for(loop_, 1h);
  }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, "server:1"};
  runtime::EventLoop& loop_ = process_.get_loop();
  RelayWindow window_{loop_, 60};
  std::vector<int> admitted_ages_;
  runtime::TaskScope tasks_;
};

TEST_F(RelayWindowTest, RenewalFreesEarlierSlotsForTheOldestOfEachQueueInTurn) {
  for (const int age : {5, 7, 6}) start_request(age);
  for (const int age : {1, 2}) start_request(age, Queue::kQueries);
  simulation_.run_for(10ms);
  EXPECT_THAT(admitted_ages_, ElementsAre());
  window_.record_renewal(window_.get_last_number(), 1ms);
  simulation_.run_for(10ms);
  EXPECT_THAT(admitted_ages_, ElementsAre(2, 7, 1, 6, 5));
}

TEST_F(RelayWindowTest, RequestLeavesTheQueueAtItsDeadline) {
  start_request(1);
  simulation_.run_for(2s);
  window_.record_renewal(window_.get_last_number(), 1ms);
  simulation_.run_for(10ms);
  EXPECT_THAT(admitted_ages_, ElementsAre());
}

TEST_F(RelayWindowTest, SizeFollowsTheDelayAboveTheShortestRoundTrip) {
  EXPECT_EQ(window_.get_size(), 16);
  window_.record_renewal(0, 100ms);
  EXPECT_EQ(window_.get_size(), 17);
  window_.record_renewal(0, 119ms);
  EXPECT_EQ(window_.get_size(), 17);  // It is not full.
  for (const std::size_t expected_size : {8, 4, 2, 2}) {
    window_.record_renewal(0, 121ms);
    EXPECT_EQ(window_.get_size(), expected_size);
  }
}

}  // namespace
}  // namespace tetherfs::server
