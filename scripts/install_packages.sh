#!/usr/bin/env bash
# Usage: install_packages.sh build|profile|package|test
# Installs those Debian 12 packages for building, and for packaging or testing, that are missing.
set -euo pipefail

packages=(
  clang-19 lld-19 ccache cmake ninja-build pkgconf protobuf-compiler fuse3
  libabsl-dev libasio-dev libcli11-dev libexpected-dev libfmt-dev libfuse3-dev libjemalloc-dev
  libprotobuf-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev
  libisal-dev libsystemd-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
)
packaging_packages=(build-essential debhelper python3-pip python3-setuptools python3-wheel)
case "${1:-}" in
  build) ;;
  profile) packages+=(libclang-rt-19-dev llvm-19) ;;
  package) packages+=("${packaging_packages[@]}") ;;
  test)
    packages+=(
      binutils clang-format-19 clang-tidy-22 libclang-rt-19-dev libgmock-dev libgtest-dev llvm-19
      acl attr bwa gcc git librapidcheck-dev rsync samtools snakemake shellcheck spin sqlite3
      btrfs-progs e2fsprogs iproute2 netbase xfsprogs busybox-static cpio qemu-system-x86
      flake8 mypy python3-fsspec python3-pandas python3-pytest xz-utils
      "${packaging_packages[@]}" groff-base curl prometheus
    )
    ;;
  *)
    echo "usage: $0 build|profile|package|test" >&2
    exit 2
    ;;
esac

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>&1) != installed ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)
apt_get=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes)
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"

# The tests start their own Prometheus. The service of the new package would listen on every interface.
if [[ " ${missing_packages[*]} " == *" prometheus "* && -d /run/systemd/system ]]; then
  "${as_root[@]}" systemctl disable --now prometheus
fi
