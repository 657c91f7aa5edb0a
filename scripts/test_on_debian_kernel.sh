#!/usr/bin/env bash
# Usage: test_on_debian_kernel.sh BUILD_DIRECTORY [GTEST_FILTER]
# Boots Debian's own kernel under software emulation, once without and once with full preemption,
# and runs the kernel contract tests and those cluster tests that match GTEST_FILTER, by default the
# main data tests of the mount. The guest has no network, and reads this machine's files through a
# read-only share. The kernel package is unpacked in BUILD_DIRECTORY, and is not installed.
#
# PREEMPTION_MODES lists the values of the kernel's preempt= parameter. For each, GUEST_COUNT guests
# with CPU_COUNT processors share the tests. The default uses all of this machine's cores.
#
# A guest has MEMORY_GIB of memory, of which it touches a few. The kernel limits a mount's modified
# pages to 0.2% of that, so a small guest hides the faults of large write-backs.
set -euo pipefail

if (($# < 1 || $# > 2)); then
  echo "usage: $0 BUILD_DIRECTORY [GTEST_FILTER]" >&2
  exit 2
fi
build_directory=$(realpath "$1")
main_tests=$(grep -v '^#' "$(dirname "$0")/../tests/cluster/main_mount_tests.txt" | paste -sd:)
# Under emulation, these take long enough to approach the timeout of a mount's watchdog.
slow_tests=MountMappedStoreTest.StoreKeepsAnAppendThatOverlapsTheOpen
slow_tests+=:MountMappedStoreTest.EvictingManyFilesStartsFewThreads
slow_tests+=:MountMappedStoreTest.OpenDoesNotCommitEachModifiedPage
slow_tests+=:MountWriteBackTest.StoreOverwritesAVisibleWriteThatHasNotReturned
slow_tests+=":Sizes/MountFileTest.*/1"
filter=${2:-$main_tests-$slow_tests}
cache_directory=$build_directory/debian-kernel
timeout_seconds=2400
# With norandmaps, QEMU translates the code of a program once instead of once per process. Without
# tsc=reliable, each clock_gettime(2) reads an emulated device.
kernel_parameters="console=ttyS0 panic=-1 mitigations=off norandmaps tsc=reliable no_timer_check"
# The guest's own calibration fails on a loaded machine.
kernel_parameters+=" tsc_early_khz=$(awk '/^bogomips/ { print int($3 * 500); exit }' /proc/cpuinfo)"
# QEMU emulates this instruction so slowly that AES-GCM is five times as fast without it.
cpu_model=max,pclmulqdq=off
memory_gib=${MEMORY_GIB:-64}
cpu_count=${CPU_COUNT:-4}
guest_count=${GUEST_COUNT:-$((($(nproc) + cpu_count - 1) / cpu_count))}

# Sets kernel_directory.
unpack_kernel() {
  local package
  # A mirror drops the kernel package that an old index names.
  ((EUID != 0)) || apt-get --quiet update
  package=$(apt-cache depends linux-image-amd64 | awk '$1 == "Depends:" { print $2; exit }')
  if [[ -z $package ]]; then
    echo "apt knows no package linux-image-amd64: run apt-get update on Debian for amd64" >&2
    exit 1
  fi
  kernel_directory=$cache_directory/$package
  [[ ! -d $kernel_directory ]] || return 0
  (cd "$work_directory" && apt-get download --quiet "$package")
  dpkg-deb --fsys-tarfile "$work_directory/$package"_*.deb |
    tar --extract --one-top-level="$work_directory/kernel" --wildcards './boot/vmlinuz-*' \
      '*/kernel/fs/fuse/*' '*/kernel/fs/9p/*' '*/kernel/fs/netfs/*' '*/kernel/fs/fscache/*' \
      '*/kernel/net/9p/*' '*/kernel/drivers/virtio/*'
  mv "$work_directory/kernel" "$kernel_directory"
}

create_initramfs() {
  local root=$work_directory/root module
  # In the order of their dependencies.
  local modules=(virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci
    netfs fscache 9pnet 9pnet_virtio 9p fuse)
  mkdir -p "$root/host"
  cp /bin/busybox "$root"
  for module in "${modules[@]}"; do
    find "$kernel_directory" -name "$module.ko" -exec cp {} "$root" \;
  done
  cat >"$root/init" <<EOF
#!/busybox sh
for module in ${modules[*]}; do /busybox insmod /\$module.ko; done
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount -t fusectl fusectl /host/sys/fs/fuse/connections
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mount -t tmpfs tmpfs /host/run
/busybox ln -s /proc/self/fd /host/dev/fd
/busybox ip link set lo up
/busybox cp /busybox /run_tests.sh /host/run
exec /busybox switch_root /host /bin/bash /run/run_tests.sh
EOF
  cat >"$root/run_tests.sh" <<EOF
export PATH=/usr/sbin:/usr/bin:/sbin:/bin TMPDIR=/run/tmp GTEST_COLOR=no
export GTEST_TOTAL_SHARDS=$guest_count TETHERFS_TEST_EMULATED=1
mkdir -m 1777 /run/tmp
ulimit -n 65536
uname -a
status=0
${build_directory@Q}/kernel_contract_test || status=1
${build_directory@Q}/cluster_test --gtest_filter=${filter@Q} || status=1
echo "guest exit status \$status"
/run/busybox poweroff -f
EOF
  chmod +x "$root/init"
  (cd "$root" && find . | cpio --quiet --create --format=newc) >"$work_directory/initramfs"
}

# Usage: run_guest MODE INDEX. The kernel passes unknown parameters to init as its environment.
run_guest() {
  timeout --foreground "$timeout_seconds" qemu-system-x86_64 -accel tcg,thread=multi -cpu "$cpu_model" \
    -object "memory-backend-ram,id=memory,size=${memory_gib}G,reserve=off" \
    -machine memory-backend=memory -m "${memory_gib}G" \
    -smp "$cpu_count" -nic none -display none -monitor none -serial stdio -no-reboot \
    -kernel "$kernel_directory"/boot/vmlinuz-* -initrd "$work_directory/initramfs" \
    -append "$kernel_parameters preempt=$1 GTEST_SHARD_INDEX=$2" \
    -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
    </dev/null | tee "$cache_directory/preempt-$1-$2.log" |
    grep --line-buffered -E '^\[ +(OK|FAILED|SKIPPED) +\] .* ms\)'
}

# Usage: run_guests MODE. Fails unless every guest reports that all its tests passed.
run_guests() {
  local index
  rm -f "$cache_directory/preempt-$1"-*.log
  for ((index = 0; index < guest_count; ++index)); do run_guest "$1" "$index" & done
  wait
  (($(cat "$cache_directory/preempt-$1"-*.log | grep -c '^guest exit status 0') == guest_count))
}

mkdir -p "$cache_directory"
work_directory=$(mktemp -d "$cache_directory/work.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
unpack_kernel
create_initramfs
status=0
for mode in ${PREEMPTION_MODES:-voluntary full}; do
  if run_guests "$mode"; then
    echo "preempt=$mode: passed"
  else
    grep --no-filename --after-context=12 -E ': Failure|Kernel panic' "$cache_directory/preempt-$mode"-*.log >&2 || true
    # A test that dies of a signal prints no failure.
    grep --files-without-match '^guest exit status 0' "$cache_directory/preempt-$mode"-*.log |
      xargs --no-run-if-empty tail --lines=8 | cut --characters=-200 >&2 || true
    echo "preempt=$mode: failed, see $cache_directory/preempt-$mode-*.log" >&2
    status=1
  fi
done
exit "$status"
