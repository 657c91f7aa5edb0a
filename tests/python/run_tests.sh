#!/usr/bin/env bash
# Usage: run_tests.sh BUILD_DIRECTORY PYTHON [PYTEST_ARGUMENT...]
# Tests bindings/python. The argument fsspec_suite.py selects fsspec's abstract test suite, which
# needs a newer fsspec than that of Debian 12.
set -euo pipefail

build_directory=$(realpath "$1")
cd "$(dirname "$0")"
export TETHERFS_BINARY=$build_directory/tetherfs LD_LIBRARY_PATH=$build_directory/src
export PYTHONPATH=$PWD/../../bindings/python PYTHONDONTWRITEBYTECODE=1
exec "$2" -m pytest -p no:cacheprovider --quiet "${@:3}"
