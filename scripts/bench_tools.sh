#!/usr/bin/env bash
# Usage: bench_tools.sh MOUNT REPOSITORY [SITE_PACKAGES]
# Times everyday tools in a new directory below MOUNT, on any file system, and checks their results.
# The tree is HEAD of the git REPOSITORY. SITE_PACKAGES is a directory with numpy, pandas and their
# dependencies, which is copied to the mount to time a warm import. Prints one JSON object of seconds.
set -euo pipefail
export LC_ALL=C

if (($# < 2 || $# > 3)); then
  echo "usage: $0 MOUNT REPOSITORY [SITE_PACKAGES]" >&2
  exit 2
fi
python=${PYTHON:-python3}
site_packages=${3:+$(realpath "$3")}
local_directory=$(mktemp --directory)
mount_directory=$(mktemp --directory "$(realpath "$1")/bench-tools-XXXXXXXX")
trap 'cd /; rm -rf "$local_directory" "$mount_directory"' EXIT
source_tree=$local_directory/tree
output=$local_directory/output
results=()

# Usage: time_command NAME COMMAND...
time_command() {
  local start=${EPOCHREALTIME/./} microseconds
  "${@:2}" >"$output"
  microseconds=$((${EPOCHREALTIME/./} - start))
  results+=("$(printf '"%s":%d.%06d' "$1" $((microseconds / 1000000)) $((microseconds % 1000000)))")
}

# Usage: expect_equal DESCRIPTION ACTUAL EXPECTED
expect_equal() {
  [[ $2 == "$3" ]] && return
  echo "$1: expected '$3', got '$2'" >&2
  exit 1
}

expect_source_tree() { diff --recursive --no-dereference --exclude=.git "$source_tree" "$1" >&2; }

git clone --quiet --bare --depth 1 "file://$(realpath "$2")" "$local_directory/repository"
git -C "$local_directory/repository" archive --prefix=tree/ HEAD >"$local_directory/tree.tar"
tar -C "$local_directory" -xf "$local_directory/tree.tar"
cd "$mount_directory"

time_command tar_x tar -xf "$local_directory/tree.tar"
time_command ls_lR ls -lRA tree
expect_equal "files in ls -lR" "$(grep -c '^-' "$output")" "$(find "$source_tree" -type f | wc -l)"
time_command du du --all tree
expect_equal "lines of du" "$(wc -l <"$output")" "$(find "$source_tree" | wc -l)"
time_command cp_a cp -a tree copy
time_command rsync_a rsync -a "$source_tree/" synchronized
time_command git_clone git clone --quiet "file://$local_directory/repository" clone
time_command git_status git -C clone status --porcelain
expect_equal "output of git status" "$(<"$output")" ""
for directory in tree copy synchronized clone; do expect_source_tree $directory; done
time_command rm_r rm -r copy
expect_equal "entries after rm -r" "$(echo ./*)" "./clone ./synchronized ./tree"

if [[ -n $site_packages ]]; then
  cp -a "$site_packages" packages
  import_command=(env "PYTHONPATH=$PWD/packages" "$python" -c
    'import numpy, pandas; print(numpy.__path__[0], pandas.__path__[0])')
  "${import_command[@]}" >"$output"
  time_command python_import "${import_command[@]}"
  expect_equal "imported packages" "$(<"$output")" "$PWD/packages/numpy $PWD/packages/pandas"
fi

(IFS=, && echo "{${results[*]}}")
