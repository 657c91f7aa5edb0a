#!/usr/bin/env bash
# Usage: bench_tools.sh MOUNT REPOSITORY [SITE_PACKAGES]
#        bench_tools.sh --programs small|large MOUNT [OTHER_MOUNT]
# Times programs in a new directory below MOUNT, on any file system, and checks their results.
# Prints one JSON object of seconds.
#
# The first form times everyday tools on HEAD of the git REPOSITORY. SITE_PACKAGES is a directory
# with numpy, pandas and their dependencies, which is copied to the mount to time a warm import.
#
# The second form times the programs of a pipeline, also on the local disk. Their inputs are written
# through OTHER_MOUNT, a second mount of the same directory. It skips a program that is not
# installed, or whose result's name does not match the regular expression in PROGRAM_FILTER.
# micromamba first downloads its packages from conda-forge.
#
# With BENCH_USER, root creates the inputs, and the timed programs run as that user.
set -euo pipefail
export LC_ALL=C

input_size=
if [[ ${1:-} == --programs && ${2:-} =~ ^(small|large)$ && ($# == 3 || $# == 4) ]]; then
  input_size=$2
  shift 2
elif [[ ${1:-} == --* ]] || (($# < 2 || $# > 3)); then
  echo "usage: $0 MOUNT REPOSITORY [SITE_PACKAGES]" >&2
  echo "       $0 --programs small|large MOUNT [OTHER_MOUNT]" >&2
  exit 2
fi
local_directory=$(mktemp --directory)
mount_directory=$(mktemp --directory "$(realpath "$1")/bench-tools-XXXXXXXX")
trap 'cd /; rm -rf "$local_directory" "$mount_directory"' EXIT
source_tree=$local_directory/tree
output=$local_directory/output
results=()
user_command=()
if [[ -v BENCH_USER ]]; then
  user_command=(setpriv --reuid "$BENCH_USER" --regid "$(id --group "$BENCH_USER")" --init-groups)
  chmod a+rwx "$local_directory" "$mount_directory"
  export HOME=$local_directory
  git config --global safe.directory '*'
fi

# Usage: time_command NAME COMMAND...
time_command() {
  local start=${EPOCHREALTIME/./} microseconds
  "${user_command[@]}" "${@:2}" >"$output"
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

# Usage: time_everyday_tools REPOSITORY [SITE_PACKAGES]
time_everyday_tools() {
  local python=${PYTHON:-python3} site_packages
  site_packages=${2:+$(realpath "$2")}
  git clone --quiet --bare --depth 1 "file://$(realpath "$1")" "$local_directory/repository"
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
}

# Usage: is_selected NAME PROGRAM
is_selected() { [[ $1 =~ ${PROGRAM_FILTER:-.} ]] && command -v "$2" >/dev/null; }

# Usage: time_checksum NAME DIRECTORY COMMAND. Leaves the checksum of COMMAND's output in $output.
time_checksum() { time_command "$1" env --chdir "$2" bash -euo pipefail -c "{ $3; } | cksum"; }

# Usage: compare_command NAME COMMAND [INPUT]. COMMAND finds a new copy of the local file INPUT as
# "input", a second after it was closed. Its modification time is INPUT_TIME, if that is set.
compare_command() {
  is_selected "$1" "${2%% *}" || return 0
  if (($# == 3)); then
    rm -f input "$other_directory/input"
    ln "$3" input
    cp "$3" "$other_directory/input"
    [[ -z ${INPUT_TIME:-} ]] || touch --date "$INPUT_TIME" "$other_directory/input"
    sleep 1
  fi
  time_checksum "$1_local" "$local_directory" "$2"
  local expected_checksum
  expected_checksum=$(<"$output")
  time_checksum "$1" "$mount_directory" "$2"
  expect_equal "checksum of $1" "$(<"$output")" "$expected_checksum"
}

# Usage: generate_inputs RECORD_COUNT
generate_inputs() {
  awk -v count="$1" 'BEGIN {
    print "@SQ\tSN:chr1\tLN:100000000"
    for (i = 0; i < count; i++)
      printf "read%d\t0\tchr1\t%d\t60\t32M\t*\t0\t0\tACGTTGCAACGTTGCAACGTTGCAACGTTGCA\t%032d\n",
        i, 1 + i * 7919 % 99999000, rand() * 1e9
  }' >reads.sam
  awk -v count="$1" 'BEGIN {
    print "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO"
    for (i = 1; i <= count; i++) printf "chr1\t%d\t.\tA\tC\t%d\t.\t.\n", 100 * i, rand() * 99
  }' >variants.vcf
  head -n $(($1 / 20)) reads.sam >lines
  mkdir source && split -l 1000 reads.sam source/part-
  tar -cf parts.tar --transform s/^source/parts/ source
  echo 'int main() {}' >main.cpp
}

# Usage: time_data_programs RECORD_COUNT
time_data_programs() {
  local awk_command="awk '{ sum += \$4 } END { print sum }' input"
  local sed_command="sed -n '/^read1234/p' input"
  INPUT_TIME='1 hour ago' compare_command awk_old "$awk_command" reads.sam
  compare_command awk_new "$awk_command" reads.sam
  INPUT_TIME='1 hour ago' compare_command sed_old "$sed_command" reads.sam
  compare_command sed_new "$sed_command" reads.sam
  compare_command awk_write "awk '{ print }' $PWD/reads.sam >written; wc -c <written"
  compare_command awk_append "awk '{ print }' $PWD/reads.sam >>appended; wc -c <appended"
  compare_command while_read "while read -r line; do echo \"\$line\"; done <input" lines
  compare_command static_link "g++ -static -o program $PWD/main.cpp -Wl,--whole-archive -lstdc++ \
    -Wl,--no-whole-archive -Wl,--allow-multiple-definition; cat program"
  compare_command sort "sort -S 8M -T . -k 4,4n -o sorted input; cat sorted" reads.sam
  compare_command gzip "gzip -1 <input >reads.gz; gzip -dc reads.gz" reads.sam
  compare_command tar "tar -xf input; tar -cf copy.tar --sort=name parts; tar -xOf copy.tar" parts.tar
  compare_command git "git init --quiet repository; tar -xf input -C repository; cd repository
    git add .; git -c user.name=test -c user.email=test@example.invalid commit --quiet -m parts
    git gc --quiet; git grep -c read HEAD" parts.tar
  compare_command samtools "samtools sort --no-PG -m 16M -o reads.bam input 2>/dev/null
    samtools index reads.bam; samtools view reads.bam chr1:100000-1100000" reads.sam
  compare_command bcftools "bcftools view --no-version -Ob -o variants.bcf input
    bcftools index variants.bcf; bcftools view -H variants.bcf chr1:100000-1100000" variants.vcf
  compare_command sqlite "sqlite3 rows.db 'create table t(key, value);
    insert into t select value * 7919 % 200003, hex(zeroblob(40)) from generate_series(1, $1 / 2);
    create index by_key on t(key)'"
  [[ ! -e rows.db ]] || compare_command sqlite_query "sqlite3 rows.db \
    'select sum(length(value)) from t indexed by by_key where key < 20000'"
}

# Usage: time_snakemake JOB_COUNT
time_snakemake() {
  cat >Snakefile <<EOF
rule merge:
    input: expand("samples/{index}", index=range($1))
    output: "merged"
    shell: "cat {input} > {output}"

rule generate_sample:
    output: "samples/{index}"
    shell: "seq {wildcards.index} 20000 > {output}"
EOF
  compare_command snakemake "snakemake --snakefile $PWD/Snakefile --cores 4 &>/dev/null; cat merged"
}

# Usage: time_micromamba PACKAGE. Without --always-copy, the local environment would be hard links.
time_micromamba() {
  is_selected micromamba micromamba || return 0
  local create_command="micromamba create --quiet --yes --no-rc --root-prefix $PWD/mamba \
    --channel conda-forge --always-copy $1"
  HOME=$PWD "${user_command[@]}" bash -c "$create_command --prefix $PWD/downloaded" >/dev/null
  HOME=$PWD compare_command micromamba "$create_command --offline --prefix \$PWD/environment \
    >/dev/null; cat environment/include/zlib.h"
}

if [[ -z $input_size ]]; then
  time_everyday_tools "${@:2}"
else
  other_directory=$(realpath "${2:-$1}")/${mount_directory##*/}
  record_count=400000 job_count=100 package="python zlib"
  [[ $input_size == large ]] || record_count=4000 job_count=5 package=zlib
  cd "$local_directory"
  generate_inputs "$record_count"
  time_data_programs "$record_count"
  time_snakemake "$job_count"
  time_micromamba "$package"
fi

(IFS=, && echo "{${results[*]}}")
