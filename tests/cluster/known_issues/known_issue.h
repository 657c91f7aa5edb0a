#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace tetherfs::cluster_test {

// Expected failures, for the known issues in docs/known-issues.md. A test in a suite whose name
// starts with KnownIssue asserts its set-up as usual, and ends with one of these calls.
// `is_observed` is true only if the product gave the exact wrong result that `description` names.

// For a deterministic trigger. Fails the test unless `is_observed`, so that a fix also replaces the
// test and removes the entry in that page.
void expect_known_issue(bool is_observed, std::string_view description);

// For a trigger that a timer of the product or the scheduler can defeat. Repeats `run_trigger` with
// a new `name` for its files until it returns `is_observed`. Fails the test after kDefaultTimeout.
void expect_known_issue_in_any_round(
    std::string_view description, const std::function<bool(const std::string& name)>& run_trigger);

}  // namespace tetherfs::cluster_test
