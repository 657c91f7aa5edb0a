#!/usr/bin/env bash
# Rewrites journal/README.md from the titles of the entries.
set -euo pipefail
cd "$(dirname "$0")/../journal"

{
  cat <<'END'
# Journal

Each entry records one design decision: the problem, the options with their numbers, and the choice.
An entry describes the code at its time. [docs/](../docs) describes the current product, and
[bugs/](bugs) has one entry per bug. `scripts/write_journal_index.sh` writes this list.

END
  for entry in [[:lower:]]*.md; do
    echo "- [$(sed -n '1s/^# //p' "$entry")]($entry)"
  done
} > README.md
