#include "cluster/known_issues/known_issue.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

void expect_known_issue(bool is_observed, std::string_view description) {
  ASSERT_TRUE(is_observed) << "the known issue did not occur: " << description;
  fmt::print("expected failure: {}\n", description);
}

void expect_known_issue_in_any_round(
    std::string_view description, const std::function<bool(const std::string& name)>& run_trigger) {
  int round_count = 0;
  const bool is_observed = wait_until([&] { return run_trigger(std::to_string(++round_count)); });
  expect_known_issue(is_observed, fmt::format("{} (after {} rounds)", description, round_count));
}

}  // namespace tetherfs::cluster_test
