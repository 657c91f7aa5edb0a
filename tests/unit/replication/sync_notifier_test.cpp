#include "replication/log/sync_notifier.h"

#include <chrono>
#include <vector>

#include <gmock/gmock.h>

#include "simulation/runtime/process.h"

namespace tetherfs::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SyncNotifierTest : public testing::Test {
 protected:
  void complete_write(int number) {
    notifier.post([this, number] { completed_numbers.push_back(number); });
    simulation.run_for(std::chrono::seconds(1));
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "server:1", {}};
  SyncNotifier notifier{process.get_loop()};
  std::vector<int> completed_numbers;
};

TEST_F(SyncNotifierTest, CompletionWaitsUntilItIsExpedited) {
  notifier.expect_completion(/*is_urgent=*/false);
  complete_write(1);
  EXPECT_THAT(completed_numbers, IsEmpty());
  notifier.expedite_completions();
  EXPECT_THAT(completed_numbers, ElementsAre(1));
}

TEST_F(SyncNotifierTest, UrgentCompletionFollowsEarlierOnes) {
  notifier.expect_completion(/*is_urgent=*/false);
  complete_write(1);
  notifier.expect_completion(/*is_urgent=*/true);
  notifier.expect_completion(/*is_urgent=*/false);
  complete_write(2);
  complete_write(3);
  EXPECT_THAT(completed_numbers, ElementsAre(1, 2));
}

TEST_F(SyncNotifierTest, WriteThatIsExpeditedBeforeItsSyncWakesTheLoop) {
  notifier.expect_completion(/*is_urgent=*/false);
  notifier.expedite_completions();
  notifier.expect_completion(/*is_urgent=*/false);
  complete_write(1);
  complete_write(2);
  EXPECT_THAT(completed_numbers, ElementsAre(1));
}

}  // namespace
}  // namespace tetherfs::replication
