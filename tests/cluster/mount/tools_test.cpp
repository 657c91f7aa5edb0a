#include <filesystem>
#include <string>

#include <gtest/gtest.h>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {
namespace {

// Unmodified tools write through mount $A and read through mount $B. $TREE is a local directory
// with hard links, symbolic links, and empty, large, sparse and read-only files.
class MountToolsTest : public MountTest {
 protected:
  void run_script(const std::string& script) {
    const std::string prologue = R"(
      mkdir -p "$TREE/deep/er" "$TREE/empty"
      cd "$TREE"
      for index in $(seq 60); do seq $((index * index * 5)) >"deep/file $index"; done
      head -c 9000000 /dev/urandom >large
      truncate -s 20M sparse && echo end >>sparse
      touch zero && chmod 400 zero
      ln large deep/er/link && ln -s ../large deep/symlink
      touch -d '2001-02-03 04:05:06.789' 'deep/file 1'
      describe() { (cd "$1" && find . -mindepth 1 -printf '%p %y %m %n %l %T@\n' | sort); }
      cd "$A"
    )";
    const CommandResult result =
        run_command({"env", "A=" + a.string(), "B=" + b.string(),
                     "TREE=" + (cluster->get_scratch_directory() / "tree").string(), "bash",
                     "-euxo", "pipefail", "-c", prologue + script});
    EXPECT_EQ(result.exit_status, 0) << result;
    const CommandResult fsck = run_tetherfs({"fsck", "--config", cluster->get_admin_config()});
    EXPECT_EQ(fsck.exit_status, 0) << fsck;
  }
};

TEST_F(MountToolsTest, GitClonesRepacksAndVerifies) {
  run_script(R"sh(
    export HOME=$A GIT_CONFIG_NOSYSTEM=1
    git config --global user.name test
    git config --global user.email test@example.invalid
    git -C "$TREE" init -q
    git -C "$TREE" add .
    git -C "$TREE" commit -qm first
    git clone -q "file://$TREE" "$A/first"
    git -C "$B/first" fsck --strict --full
    git clone -q "$B/first" "$B/second"
    echo change >>"$A/second/large"
    git -C "$A/second" commit -qam second
    git -C "$B/second" gc -q --prune=now
    git -C "$A/second" fsck --strict --full
    test -z "$(git -C "$B/second" status --porcelain)"
  )sh");
}

TEST_F(MountToolsTest, ToolBenchmarkPassesItsChecks) {
  run_script("benchmark=" + std::string(kExamplesDirectory) + R"sh(/../scripts/bench_tools.sh
    export HOME=$A GIT_CONFIG_NOSYSTEM=1
    git -C "$TREE" init && git -C "$TREE" add deep/file*
    git -C "$TREE" -c user.name=test -c user.email=test@example.invalid commit --message files
    "$benchmark" "$A" "$TREE" | grep '"rm_r":'
  )sh");
}

TEST_F(MountToolsTest, TarKeepsContentAndAttributes) {
  run_script(R"sh(
    mkfifo "$TREE/fifo"
    tar -C "$TREE" --format=pax --sparse -cf "$A/archive.tar" .
    mkdir "$B/copy"
    tar -C "$B/copy" -xpf "$B/archive.tar"
    tar -C "$A/copy" --compare -f "$A/archive.tar"
    diff <(describe "$TREE") <(describe "$A/copy")
    test "$(du -k "$A/copy/sparse" | cut -f1)" -lt 1000
    rm -rf "$B/copy"
    test ! -e "$A/copy"
  )sh");
}

TEST_F(MountToolsTest, RsyncKeepsHardLinksAndFindsNothingToRepeat) {
  run_script(R"sh(
    mkfifo "$TREE/fifo"
    rsync -aH "$TREE/" "$A/copy"
    test "$B/copy/large" -ef "$B/copy/deep/er/link"
    test -z "$(rsync -aH --checksum --itemize-changes --dry-run "$TREE/" "$B/copy")"
    dd if=/dev/urandom of="$TREE/large" bs=1000 seek=4000 count=300 conv=notrunc
    rsync -aH --checksum --inplace --no-whole-file "$TREE/" "$B/copy"
    cmp "$TREE/large" "$A/copy/deep/er/link"
  )sh");
}

TEST_F(MountToolsTest, ParallelBuildRunsAndRebuildsOnlyWhatChanged) {
  run_script(R"sh(
    for index in $(seq 12); do
      echo "extern int sum; static int term = sum += $index;" >"part$index.cpp"
    done
    echo 'int sum; int main() { return sum; }' >main.cpp
    printf '%b\n' 'CXX = clang++-19' 'program: $(patsubst %.cpp,%.o,$(wildcard *.cpp))' \
      '\t$(CXX) -fuse-ld=lld -o $@ $^' >Makefile
    unset MAKEFLAGS
    make -C "$A" -j8
    make -C "$B" --question
    test "$("$B/program" || echo $?)" = 78
    sed -i 's/+= 12/+= 13/' "$B/part12.cpp"
    test "$(make -C "$A" -j8 | grep -c -e ' -c ')" = 1
    test "$("$B/program" || echo $?)" = 79
  )sh");
}

}  // namespace
}  // namespace tetherfs::cluster_test
