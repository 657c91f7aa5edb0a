#!/usr/bin/env bash
# Usage: check_planted_bugs.sh RELEASE_BINARY PLANTED_BINARY
# Fails if RELEASE_BINARY has the variable that enables planted bugs. PLANTED_BINARY, built with
# TETHERFS_PLANTED_BUGS, must have it, so that a renamed variable cannot make the check vacuous.
set -euo pipefail

symbol=tetherfs::planted_bug
release_symbols=$(nm --demangle "$1")
planted_symbols=$(nm --demangle "$2")

if ! grep --quiet --fixed-strings "$symbol" <<<"$planted_symbols"; then
  echo "$2: expected the symbol $symbol in a build with planted bugs" >&2
  exit 1
fi
if grep --quiet --fixed-strings "$symbol" <<<"$release_symbols"; then
  echo "$1: a release build must not have the symbol $symbol" >&2
  exit 1
fi
