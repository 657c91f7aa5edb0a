// Mount b changes the file of a program that runs on mount a.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <fstream>
#include <list>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

bool wait_until_sleeping(const Process& process) {
  const fs::path wait_channel = fmt::format("/proc/{}/wchan", process.get_pid());
  return wait_until(
      [&] { return read_text_file(wait_channel).find("nanosleep") != std::string::npos; });
}

class MountRunningProgramTest : public MountNameTest {
 protected:
  void start_program() {
    fs::copy_file("/bin/sleep", b / "program");
    ASSERT_TRUE(wait_until_sleeping(program.emplace(Arguments{a / "program", "200"})));
    descriptor = open_file(a / "program", O_RDONLY);
  }

  void TearDown() override {
    program.reset();
    descriptor = {};
    MountNameTest::TearDown();
  }

  // Evicts the program's pages. Returns the first bytes of its mapping, or nothing for SIGBUS.
  [[nodiscard]] std::optional<std::string> fault_in_header() const {
    EXPECT_EQ(get_errno(flock(descriptor.get(), LOCK_SH)), 0);
    EXPECT_EQ(get_errno(flock(descriptor.get(), LOCK_UN)), 0);
    return read_header();
  }

  [[nodiscard]] std::optional<std::string> read_header() const {
    void* address = nullptr;
    std::ifstream(fmt::format("/proc/{}/maps", program->get_pid())) >> address;
    std::string bytes(kHeader.size(), '\0');
    const iovec local{bytes.data(), bytes.size()};
    const iovec remote{address, bytes.size()};
    if (process_vm_readv(program->get_pid(), &local, 1, &remote, 1, 0) < 0) return std::nullopt;
    return bytes;
  }

  static constexpr std::string_view kHeader = "\177ELF";
  std::optional<Process> program;
  FileDescriptor descriptor;
};

TEST_F(MountRunningProgramTest, OverwrittenProgramKeepsItsBytesWhileNewProcessesGetNewOnes) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  for (const std::size_t padding_bytes : {100'000, 0}) {
    write_text_file(b / "program", "#!/bin/sh\necho new\n" + std::string(padding_bytes, '\n'));
    EXPECT_EQ(fault_in_header(), kHeader);
    EXPECT_EQ(run_command({a / "program"}).output, "new\n");
    EXPECT_EQ(read_header(), kHeader);
  }
}

TEST_F(MountRunningProgramTest, FsyncDuringAnOverwrittenProgramLeavesNoOldPage) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  const FileDescriptor reader = open_cached_reader(a / "program");
  write_text_file(b / "program", std::string(fs::file_size("/bin/sleep"), 'n'));
  ASSERT_EQ(get_errno(fsync(descriptor.get())), 0);
  ASSERT_EQ(read_header(), kHeader);
  program.reset();
  // A writable open ends the program's state even before the RELEASE of its descriptor.
  const std::string link = fmt::format("/proc/self/fd/{}", descriptor.get());
  ASSERT_EQ(try_open(link, O_WRONLY), 0);
  EXPECT_EQ(read_content(reader).substr(0, 4), "nnnn");
}

TEST_F(MountRunningProgramTest, SeekToTheEndOfAnOverwrittenProgramGivesNoOldSize) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  const std::size_t program_size = fs::file_size("/bin/sleep");
  for (const std::size_t size : {program_size + 1, std::size_t{1}}) {
    write_text_file(b / "program", std::string(size, 'n'));
    EXPECT_EQ(get_errno(lseek(descriptor.get(), 0, SEEK_END)), ESTALE);
    struct stat status{};
    ASSERT_EQ(get_errno(fstat(descriptor.get(), &status)), 0);
    EXPECT_EQ(status.st_size, size);
    EXPECT_EQ(fault_in_header(), kHeader);
  }
  program.reset();
  EXPECT_TRUE(wait_until([&] { return lseek(descriptor.get(), 0, SEEK_END) == 1; }));
}

TEST_F(MountRunningProgramTest, ProgramBeyondTheMemoryForCopiesGetsNoNewBytes) {
  std::list<Process> large_programs;
  for (int index = 0; index < 4; ++index) {
    const std::string name = fmt::format("large-{}", index);
    fs::copy_file("/bin/sleep", b / name);
    // Together they leave less than the size of a fifth.
    fs::resize_file(b / name, (256 << 20) - 1024);
    ASSERT_TRUE(wait_until_sleeping(large_programs.emplace_back(Arguments{a / name, "200"})));
  }
  ASSERT_NO_FATAL_FAILURE(start_program());
  write_text_file(b / "program", "#!/bin/sh\necho new\n" + std::string(100'000, '\n'));
  EXPECT_EQ(fault_in_header(), std::nullopt);
}

TEST_F(MountRunningProgramTest, TruncatedProgramRunsToItsEnd) {
  fs::copy_file("/bin/bash", b / "program");
  const std::string script = R"(: > "$0" && stat -L /proc/$$/exe > /dev/null && printf '%q' "a b")";
  EXPECT_EQ(run_command({a / "program", "-c", script, b / "program"}).output, "a\\ b");
}

TEST_F(MountRunningProgramTest, OverwrittenProgramGetsNoNewBytesAfterATakeover) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  write_text_file(b / "program", "#!/bin/sh\necho new\n" + std::string(100'000, '\n'));
  mount_a->restart_daemon();
  EXPECT_EQ(fault_in_header(), std::nullopt);
  EXPECT_EQ(run_command({a / "program"}).output, "new\n");
  EXPECT_EQ(read_header(), std::nullopt);
}

TEST_F(MountRunningProgramTest, ProgramSurvivesChangesOfItsAttributesAndNames) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  fs::permissions(b / "program", fs::perms::owner_all);
  ASSERT_EQ(get_errno(utimensat(AT_FDCWD, (b / "program").c_str(), nullptr, 0)), 0);
  ASSERT_EQ(get_errno(setxattr((b / "program").c_str(), "user.key", "v", 1, 0)), 0);
  ASSERT_EQ(try_open(b / "program", O_RDWR), 0);
  create_directories({"directory"});
  fs::create_hard_link(b / "program", b / "directory/link");
  fs::rename(b / "program", b / "directory/moved");
  EXPECT_EQ(fault_in_header(), kHeader);
  fs::remove_all(b / "directory");
  EXPECT_EQ(fault_in_header(), kHeader);
}

TEST_F(MountRunningProgramTest, ProgramCanBeRewrittenAndRunDirectlyAfterItsExit) {
  for (int round = 0; round < 10; ++round) {
    for (const auto& [source, exit_status] : {std::pair("/bin/true", 0), {"/bin/false", 1}}) {
      fs::copy_file(source, (round % 2 == 0 ? a : b) / "program",
                    fs::copy_options::overwrite_existing);
      ASSERT_EQ(run_command({a / "program"}).exit_status, exit_status);
    }
  }
}

using KnownIssueRunningProgramTest = MountRunningProgramTest;

TEST_F(KnownIssueRunningProgramTest, SendfileOfAnEarlierDescriptorGivesTheOverwrittenBytes) {
  ASSERT_NO_FATAL_FAILURE(start_program());
  write_text_file(b / "program", std::string(fs::file_size("/bin/sleep"), 'n'));
  ASSERT_EQ(fault_in_header(), kHeader);
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  ASSERT_EQ(sendfile(output.get(), descriptor.get(), nullptr, kHeader.size()), kHeader.size());
  expect_known_issue(read_content(output) == kHeader,
                     "sendfile gives the bytes of the running program, and not those of its file");
}

}  // namespace
}  // namespace tetherfs::cluster_test
