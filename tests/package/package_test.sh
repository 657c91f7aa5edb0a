#!/usr/bin/env bash
# Usage: package_test.sh BUILD_DIRECTORY
# Builds the packages and uses their content. It installs nothing on the host.
set -euo pipefail

test_directory=$(realpath "$(dirname "$0")")
build_directory=$(realpath "$1")
work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  "$build_directory/tetherfs" cluster stop "$work_directory/cluster" > /dev/null 2>&1 || true
  rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'echo "$0:$LINENO: failed: $BASH_COMMAND" >&2' ERR
set -o errtrace

check_debian_package() {
  [[ $(dpkg-deb --field packages/tetherfs*.deb Depends) == *fuse3*libc6*librocksdb* ]]
  [[ $(readlink root/sbin/mount.tetherfs) == /usr/bin/tetherfs ]]
  grep -q '^ExecStart=/usr/bin/tetherfs server' root/lib/systemd/system/tetherfs-server@.service
  promtool check config root/usr/share/tetherfs/monitoring/prometheus.yml
  grep -q '^u tetherfs' root/usr/lib/sysusers.d/tetherfs.conf
}

# The data directory of a server may be a network mount, such as an iSCSI volume.
check_unit_order() {
  grep -q remote-fs root/lib/systemd/system/tetherfs-server@.service && return 1
  printf '%s\n' 'client.toml /shared\040data tetherfs _netdev 0 0' \
    '/dev/sdb /var/lib/tetherfs/server-1/data ext4 _netdev 0 0' > fstab
  LIBMOUNT_FSTAB=$PWD/fstab root/lib/systemd/system-generators/tetherfs-generator.sh units
  [[ $(grep Before units/tetherfs-server@.service.d/mounts.conf) == 'Before=shared\x20data.mount' ]]
}

# Prints the completions of the last argument.
complete_words() {
  bash -c 'source root/usr/share/bash-completion/completions/tetherfs
    COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)); _tetherfs_complete; echo "${COMPREPLY[*]}"' - "$@"
}

# Checks the command with the words "$@" and its descendants against their --help.
check_command_documents() {
  local help option subcommand
  help=$(root/usr/bin/tetherfs "${@:2}" --help)
  grep -qx "   $*" manual.txt
  while read -r option; do
    grep -q -e "$option" manual.txt
    [[ " $(complete_words "$@" --) " == *" $option "* ]]
  done < <(sed -n 's/^  \(-.,\)\?\(--[a-z0-9-]*\).*/\2/p' <<< "$help" | grep -vx -e --help)
  while read -r subcommand; do
    [[ " $(complete_words "$@" '') " == *" $subcommand "* ]]
    check_command_documents "$@" "$subcommand"
  done < <(sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<< "$help")
}

check_documents() {
  zcat root/usr/share/man/man1/tetherfs.1.gz | groff -man -ww -Tascii -P-cbou > manual.txt 2> warnings
  zcat root/usr/share/man/man8/mount.tetherfs.8.gz | groff -man -ww -Tascii -P-cbou > mount.txt 2>> warnings
  diff /dev/null warnings
  grep -q 'subdir=PATH' mount.txt
  check_command_documents tetherfs
  [[ $(complete_words tetherfs cluster start directory --ser) == --servers ]]
}

# The servers execute themselves again, which must go through the archive's loader too.
check_archive() {
  mkdir 'moved archive'
  tar -C 'moved archive' --strip-components=1 -xf packages/tetherfs-*.tar.gz
  ln -s 'moved archive/bin/tetherfs' tetherfs
  ./tetherfs cluster start cluster --servers 1 --cores 1
  grep -o '/.*\.so.*' "/proc/$(< cluster/server-1/pid)/maps" | sort -u > libraries
  grep -q 'moved archive/lib/libc.so' libraries
  diff /dev/null <(grep -v 'moved archive/lib/' libraries)
  [[ $(env -i 'moved archive/sbin/mount.tetherfs' a b -o wrong 2>&1) == *'option wrong: unknown'* ]]
}

check_library() {
  cmake -S "$test_directory/consumer" -B consumer -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
    -DCMAKE_PREFIX_PATH="$work_directory/root/usr" --log-level=WARNING
  cmake --build consumer
  consumer/consumer cluster/client.toml
  [[ $(root/usr/bin/tetherfs fs cat --config cluster/client.toml /result) == 42 ]]
}

# Prints the code blocks of the language $1 in the installed document $2.
extract_examples() {
  sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{//!p}" "root/usr/share/doc/tetherfs/docs/$2"
}

check_c_and_python_examples() {
  local -x LD_LIBRARY_PATH PYTHONPATH=$work_directory/root/usr/lib/python3/dist-packages
  LD_LIBRARY_PATH=$(dirname "$(find "$work_directory/root" -name libtetherfs.so)")
  extract_examples c c-api.md |
    gcc -std=c99 -pedantic -Wall -Werror -x c - -I root/usr/include -L "$LD_LIBRARY_PATH" -ltetherfs -o example
  (cd cluster && ../example)
  [[ $(root/usr/bin/tetherfs fs cat --config cluster/client.toml /answer) == 42 ]]
  extract_examples python python.md | (cd cluster && /usr/bin/python3) > python_output
  grep -q '^/runs/42/counts.tsv BRCA1' python_output
  grep -q "'/runs/42/counts.csv.gz'" python_output
}

"$test_directory/../../packaging/build_packages.sh" "$build_directory" packages
for package in packages/*.deb; do dpkg-deb --extract "$package" root; done
check_debian_package
check_unit_order
check_documents
check_archive
check_library
check_c_and_python_examples
