#!/bin/bash
# Fails if docs/guarantees.md names a test or a test suite that does not exist.
set -euo pipefail
cd "$(dirname "$0")/.."

defined_names=$(find tests -name '*_test.cpp' -exec cat {} + | tr -d ' \n' |
  grep -oP 'TEST(_F|_P)?\(\K\w+,\w+' | tr , '\n' | sort -u)
missing_names=$(grep -oP '\x60\K([A-Z]+[a-z]+){2,}(?=\x60)' docs/guarantees.md | sort -u |
  comm -23 - <(echo "$defined_names"))
if [[ -n $missing_names ]]; then
  printf 'docs/guarantees.md names tests that do not exist:\n%s\n' "$missing_names" >&2
  exit 1
fi
