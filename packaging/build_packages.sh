#!/usr/bin/env bash
# Usage: build_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes the Debian packages and the relocatable archive of a finished build.
set -euo pipefail
umask 022

packaging_directory=$(realpath "$(dirname "$0")")
build_directory=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
version=$("$build_directory/tetherfs" --version | cut -d ' ' -f 2)
work_directory=$(mktemp -d "$output_directory/work.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT

build_debian_packages() {
  mkdir "$work_directory/source"
  cp -r "$packaging_directory"/{debian,../bindings/python} "$work_directory/source"
  cat > "$work_directory/source/debian/changelog" <<END
tetherfs ($version) unstable; urgency=medium

  * See /usr/share/doc/tetherfs/CHANGELOG.md.

 -- $(sed -n 's/^Maintainer: //p' "$packaging_directory/debian/control")  $(date -R)
END
  if ! (cd "$work_directory/source" && TETHERFS_BUILD_DIRECTORY=$build_directory MAKEFLAGS='' \
    dpkg-buildpackage --build=binary --no-sign) > "$work_directory/log" 2>&1; then
    cat "$work_directory/log" >&2
    return 1
  fi
}

# Includes every shared library, with the C library and its loader, so a host needs only a kernel.
build_archive() {
  local name root library
  name=tetherfs-$version-linux-$(uname -m)
  root=$work_directory/$name
  cmake --install "$build_directory" --prefix "$root" --component program --strip > /dev/null
  mkdir -p "$root/lib" "$root/libexec" "$root/sbin"
  mv "$root/bin/tetherfs" "$root/libexec"
  install "$packaging_directory/archive/launcher.sh" "$root/bin/tetherfs"
  ln -s ../bin/tetherfs "$root/sbin/mount.tetherfs"
  while read -r library; do
    case $library in
      */ld-linux*) install "$library" "$root/lib/tetherfs" ;;
      *) install -m 644 "$library" "$root/lib" ;;
    esac
    copy_license "$library" "$root/share/doc/tetherfs/licenses"
  done < <(ldd "$root/libexec/tetherfs" | grep -o '/[^ ]*')
  tar -C "$work_directory" --owner=0 --group=0 -czf "$work_directory/$name.tar.gz" "$name"
}

# Copies the copyright file of the Debian package that has the library $1 into the directory $2.
copy_license() {
  local package
  package=$(dpkg-query --search "*/$(basename "$(realpath "$1")")" | sed -n '1s/:.*//p')
  if [[ -f /usr/share/doc/$package/copyright ]]; then
    install -D -m 644 "/usr/share/doc/$package/copyright" "$2/$package"
  fi
}

build_debian_packages
build_archive
rm -f "$output_directory"/{{tetherfs,libtetherfs-dev,libtetherfs0,python3-tetherfs}_*.deb,tetherfs-*.tar.gz}
for file in "$work_directory"/*.{deb,tar.gz}; do
  mv "$file" "$output_directory"
  echo "$2/$(basename "$file")"
done
