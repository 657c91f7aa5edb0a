#!/usr/bin/env bash
# Usage: check_skipped_tests.sh JUNIT_FILE
# Fails if CTest has skipped a test that no pattern of tests/expected_skips.txt matches.
set -euo pipefail

skipped_tests=$(sed -n 's/.*<testcase name="\([^"]*\)".*status="notrun".*/\1/p' "$1")
patterns=$(grep -v '^#' "$(dirname "$0")/../tests/expected_skips.txt")
if grep -vE -e '^$' -e "$patterns" <<< "$skipped_tests" >&2; then
  echo "$0: the tests above were skipped unexpectedly" >&2
  exit 1
fi
