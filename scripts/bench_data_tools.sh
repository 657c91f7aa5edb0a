#!/usr/bin/env bash
# Usage: bench_data_tools.sh MOUNT [OTHER_MOUNT]
# Times programs that read and write large files in a new directory below MOUNT, on any file system,
# and compares their results with those on the local disk. The inputs are first written through
# OTHER_MOUNT, a second mount of the same directory. A program that is not installed is skipped.
# Prints one JSON object of seconds.
set -euo pipefail
export LC_ALL=C

if (($# < 1 || $# > 2)); then
  echo "usage: $0 MOUNT [OTHER_MOUNT]" >&2
  exit 2
fi
local_directory=$(mktemp --directory)
mount_directory=$(mktemp --directory "$(realpath "$1")/bench-data-XXXXXXXX")
other_directory=$(realpath "${2:-$1}")/${mount_directory##*/}
trap 'cd /; rm -rf "$local_directory" "$mount_directory"' EXIT
results=()

# Usage: time_command NAME DIRECTORY COMMAND. Sets checksum to that of the command's output.
time_command() {
  local start=${EPOCHREALTIME/./} microseconds
  checksum=$(cd "$2" && bash -euo pipefail -c "$3" | cksum)
  microseconds=$((${EPOCHREALTIME/./} - start))
  results+=("$(printf '"%s":%d.%03d' "$1" $((microseconds / 1000000)) $((microseconds / 1000 % 1000)))")
}

# Usage: compare_command NAME COMMAND
compare_command() {
  command -v "${2%% *}" >/dev/null || return 0
  time_command "$1_local" "$local_directory" "$2"
  local expected_checksum=$checksum
  time_command "$1" "$mount_directory" "$2"
  [[ $checksum == "$expected_checksum" ]] && return
  echo "$1: expected the checksum '$expected_checksum', got '$checksum'" >&2
  exit 1
}

# Usage: copy_input SOURCE NAME [MODIFICATION_TIME]
copy_input() {
  ln "$1" "$2"
  cp "$1" "$other_directory/$2"
  touch --date "${3:-now}" "$other_directory/$2"
}

cd "$local_directory"
awk 'BEGIN {
  print "@SQ\tSN:chr1\tLN:100000000"
  for (i = 0; i < 400000; i++)
    printf "read%d\t0\tchr1\t%d\t60\t32M\t*\t0\t0\tACGTTGCAACGTTGCAACGTTGCAACGTTGCA\t%032d\n",
      i, 1 + i * 7919 % 99999000, rand() * 1e9
}' >reads.sam
awk 'BEGIN {
  print "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO"
  for (i = 1; i <= 400000; i++) printf "chr1\t%d\t.\tA\tC\t%d\t.\t.\n", 100 * i, rand() * 99
}' >variants.vcf
echo 'int main() {}' >main.cpp

for age in old new; do
  time=now
  [[ $age == new ]] || time='1 hour ago'
  for program in awk sed; do copy_input reads.sam "$program-$age" "$time"; done
  sleep 1
  compare_command "awk_$age" "awk '{ sum += \$4 } END { print sum }' awk-$age"
  compare_command "sed_$age" "sed -n '/^read1234/p' sed-$age"
done
head -n 20000 reads.sam >first-lines
copy_input first-lines lines
compare_command while_read "while read -r line; do echo \"\$line\"; done <lines"
compare_command static_link "g++ -static -o program $PWD/main.cpp -Wl,--whole-archive -lstdc++ \
  -Wl,--no-whole-archive -Wl,--allow-multiple-definition; cat program"
for program in sort gzip samtools; do copy_input reads.sam "$program.sam"; done
copy_input variants.vcf input.vcf
compare_command sort "sort -S 8M -T . -k 4,4n -o sorted sort.sam; cat sorted"
compare_command gzip "gzip -1 <gzip.sam >reads.gz; gzip -dc reads.gz"
compare_command samtools "samtools sort --no-PG -m 16M -o reads.bam samtools.sam 2>/dev/null
  samtools index reads.bam; samtools view reads.bam chr1:5000000-6000000"
compare_command bcftools "bcftools view --no-version -Ob -o variants.bcf input.vcf
  bcftools index variants.bcf; bcftools view -H variants.bcf chr1:5000000-6000000"
compare_command sqlite_load "sqlite3 rows.db 'create table t(key, value);
  insert into t select value * 7919 % 200003, hex(zeroblob(40)) from generate_series(1, 200000);
  create index by_key on t(key)'"
compare_command sqlite_query "sqlite3 rows.db \
  'select sum(length(value)) from t indexed by by_key where key < 20000'"

(IFS=, && echo "{${results[*]}}")
