#include "base/probe.h"

#include <gtest/gtest.h>

namespace tetherfs {

namespace {

void run_branch(bool is_first) {
  if (is_first) {
    hit_probe<"test.first_branch">();
  } else {
    hit_probe<"test.second_branch">();
  }
}

TEST(ProbeTest, ListsAProbeThatWasNeverHit) {
  run_branch(true);
  EXPECT_EQ(Probe::get_hit_counts().at("test.second_branch"), 0);
}

TEST(ProbeTest, CallsWithEqualNamesShareACounter) {
  const std::uint64_t initial_count = Probe::get_hit_counts().at("test.first_branch");
  run_branch(true);
  hit_probe<"test.first_branch">();
  EXPECT_EQ(Probe::get_hit_counts().at("test.first_branch"), initial_count + 2);
}

}  // namespace

}  // namespace tetherfs
