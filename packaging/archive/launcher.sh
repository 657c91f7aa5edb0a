#!/bin/sh
# Runs tetherfs with the archive's own dynamic loader and libraries. The program acts as the mount
# helper if the name of this script, or of a link to it, starts with "mount.".
# mount(8) runs its helpers without a PATH.
script=$(PATH=/usr/bin:/bin:$PATH readlink -f -- "$0") || exit
root=${script%/*/*}
case ${0##*/} in
  mount.*) program_name=$0 ;;
  *) program_name=$script ;;
esac
# The loader is named tetherfs, because that becomes the name of the process.
exec "$root/lib/tetherfs" --library-path "$root/lib" --argv0 "$program_name" \
  "$root/libexec/tetherfs" "$@"
