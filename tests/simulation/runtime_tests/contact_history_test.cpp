#include "simulation/contact_history.h"

#include <gtest/gtest.h>

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;
using runtime::Duration;

constexpr runtime::MonotonicTime kStartTime{};
// The renewal interval is then 100 ms, and the timeout of a renewal 300 ms.
constexpr Duration kLockLease = 1500ms;

class ContactHistoryTest : public testing::Test {
 protected:
  // Every 100 ms, each answered at once.
  void record_queries(Duration first_time, Duration last_time) {
    for (Duration time = first_time; time <= last_time; time += 100ms)
      history.record_answered_query(kStartTime + time, kStartTime + time);
  }

  [[nodiscard]] Duration get_max_gap() const {
    return history.get_max_renewal_gap(kStartTime + 5s);
  }

  ContactHistory history{kStartTime, kLockLease};
};

TEST_F(ContactHistoryTest, PauseWithoutFrameFaultCountsExactly) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  EXPECT_EQ(get_max_gap(), 1400ms);
}

TEST_F(ContactHistoryTest, LostRenewalAfterPauseExtendsGapByItsTimeout) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  history.record_renewal_delay(kStartTime + 2400ms, Duration::max());
  EXPECT_EQ(get_max_gap(), 1700ms);
}

TEST_F(ContactHistoryTest, QueryJustBeforeDelayedRenewalIsNoContact) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  history.record_renewal_delay(kStartTime + 2460ms, 100ms);
  EXPECT_EQ(get_max_gap(), 1600ms);
}

TEST_F(ContactHistoryTest, ShortDelayOrLostResponseDoesNotDiscardAnEarlierQuery) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  history.record_renewal_delay(kStartTime + 2410ms, 50ms);
  history.record_response_delay(kStartTime + 2420ms, Duration::max());
  EXPECT_EQ(get_max_gap(), 1400ms);
}

TEST_F(ContactHistoryTest, LostResponseBeforePauseExtendsGap) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  history.record_response_delay(kStartTime + 810ms, Duration::max());
  EXPECT_EQ(get_max_gap(), 1600ms);
}

TEST_F(ContactHistoryTest, LostRenewalAtAnotherTimeDoesNotExtendGap) {
  record_queries(0ms, 1000ms);
  record_queries(2400ms, 5000ms);
  history.record_renewal_delay(kStartTime + 500ms, Duration::max());
  history.record_renewal_delay(kStartTime + 2600ms, Duration::max());
  EXPECT_EQ(get_max_gap(), 1400ms);
}

}  // namespace
}  // namespace tetherfs::simulation
