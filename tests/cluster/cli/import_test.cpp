// `tetherfs fs import`. Each result is read through a mount, with the system calls that read the
// source.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <ctime>
#include <deque>
#include <future>
#include <map>
#include <set>
#include <thread>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/content_limits.h"
#include "base/escape.h"
#include "base/namespace_limits.h"
#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/cluster_proxy.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"
#include "runtime/file_descriptor.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using runtime::FileDescriptor;
using testing::AllOf;
using testing::Field;
using testing::HasSubstr;

constexpr off_t kGibibyte = 1024 * kMebibyte;

struct stat read_status(const fs::path& path) {
  struct stat status{};
  EXPECT_EQ(lstat(path.c_str(), &status), 0) << path;
  return status;
}

void write_at_offset(const fs::path& path, off_t offset, const std::string& data) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0644));
  ASSERT_EQ(pwrite(file.get(), data.data(), data.size(), offset), data.size());
}

void set_times(const fs::path& path, timespec access_time, timespec modification_time) {
  const std::array times{access_time, modification_time};
  ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), 0);
}

void set_xattr(const fs::path& path, const char* name, const std::string& value) {
  ASSERT_EQ(lsetxattr(path.c_str(), name, value.data(), value.size(), /*flags=*/0), 0) << path;
}

// Returns each range that is not a hole, with a hash of its bytes.
std::string describe_content(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOATIME));
  std::string text;
  for (off_t begin = 0, end = 0; (begin = lseek(file.get(), end, SEEK_DATA)) >= 0;) {
    end = lseek(file.get(), begin, SEEK_HOLE);
    std::string data(end - begin, '\0');
    EXPECT_EQ(pread(file.get(), data.data(), data.size(), begin), data.size());
    text += fmt::format(" {}-{}:{:x}", begin, end, std::hash<std::string>{}(data));
  }
  return text;
}

std::string describe_xattrs(const fs::path& path) {
  std::array<char, 4096> buffer{};
  const ssize_t list_bytes = llistxattr(path.c_str(), buffer.data(), buffer.size());
  const std::set<std::string> names =
      absl::StrSplit(std::string(buffer.data(), list_bytes), absl::ByChar('\0'), absl::SkipEmpty());
  std::string text;
  for (const std::string& name : names) {
    const ssize_t length = lgetxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size());
    text += fmt::format(" {}={}", name, escape_name(std::string(buffer.data(), length)));
  }
  return text;
}

// Returns a description of each entry, by its escaped path from `root`.
std::map<std::string, std::string> describe_tree(const fs::path& root) {
  std::set<fs::path> paths(fs::recursive_directory_iterator(root), {});
  paths.insert(root);
  std::map<ino_t, std::string> first_names;
  std::map<std::string, std::string> descriptions;
  for (const fs::path& path : paths) {
    const struct stat status = read_status(path);
    const std::string name = escape_name(path.lexically_relative(root).string());
    std::string text = fmt::format(
        "{:o} {}:{} device {} modified {}.{} same as {}{}", status.st_mode, status.st_uid,
        status.st_gid, status.st_rdev, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
        first_names.emplace(status.st_ino, name).first->second, describe_xattrs(path));
    if (S_ISLNK(status.st_mode)) text += " -> " + escape_name(fs::read_symlink(path).string());
    if (S_ISREG(status.st_mode)) {
      text += fmt::format(" accessed {}.{} size {}{}", status.st_atim.tv_sec,
                          status.st_atim.tv_nsec, status.st_size, describe_content(path));
    }
    descriptions[name] = text;
  }
  return descriptions;
}

CommandMatcher has_summary(const std::string& text) {
  return AllOf(has_exit_status(0), Field("output", &CommandResult::output, HasSubstr(text)));
}

class ImportTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "the source has files of other users";
    MountTest::SetUp();
    if (IsSkipped()) return;
    source = cluster->get_scratch_directory() / "source";
    target = a / "imports/tree";
    fs::create_directory(source);
  }

  [[nodiscard]] Arguments make_import_command(const Arguments& options = {}) const {
    Arguments command = make_tetherfs_command(
        {"fs", "import", "--config", cluster->get_client_config(), source, "/imports/tree"});
    command.insert(command.end(), options.begin(), options.end());
    return command;
  }

  [[nodiscard]] CommandResult run_import(const Arguments& options = {}) const {
    return run_command(make_import_command(options));
  }

  void expect_equal_trees() const {
    EXPECT_THAT(describe_tree(target), testing::ContainerEq(describe_tree(source)));
  }

  // Lets `import` run in short steps, and leaves it stopped once a temporary file in `subdirectory`
  // of `target` has data. Returns that file.
  [[nodiscard]] fs::path pause_at_partial_file(const Process& import,
                                               const fs::path& subdirectory = {}) const {
    fs::path partial_file;
    EXPECT_TRUE(wait_until([&] {
      kill(import.get_pid(), SIGCONT);
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      kill(import.get_pid(), SIGSTOP);
      std::error_code error;
      for (const fs::path& path : fs::directory_iterator(target / subdirectory, error)) {
        if (path.filename().string().starts_with(".tetherfs-import-") &&
            fs::file_size(path, error) > 0 && !error) {
          partial_file = path;
        }
      }
      return !partial_file.empty();
    }));
    return partial_file;
  }

  // Each of its ranges takes one request, so the copy is slow without being large.
  void write_fragmented_file(const fs::path& path) const {
    for (off_t index = 0; index < 1500; ++index) {
      write_at_offset(source / path, index * 8192, make_random_bytes(4096, index));
    }
  }

  // Leaves a partial copy of the new file "large", and returns its path.
  [[nodiscard]] fs::path interrupt_import() const {
    write_fragmented_file("large");
    Process import(make_import_command());
    fs::path partial_file = pause_at_partial_file(import);
    kill(import.get_pid(), SIGKILL);
    EXPECT_THAT(import.wait_for_exit(), has_exit_status(128 + SIGKILL));
    EXPECT_FALSE(fs::exists(target / "large"));
    return partial_file;
  }

  fs::path source;
  fs::path target;
};

TEST_F(ImportTest, KeepsEveryKindOfEntryAndAttribute) {
  for (const std::string& name :
       {std::string("-rf"), std::string("new\nline"), std::string("\xff\xfe"), std::string(" a "),
        std::string("back\\slash*"), std::string("é"), std::string(kMaxNameBytes, 'n'),
        ".tetherfs-import-" + std::string(48, '0')}) {
    fs::create_directories(source / "names" / name);
    write_text_file(source / "names" / name / name, make_random_bytes(50'000, name.size()));
  }
  for (const std::size_t size : {0UL, 1UL, kMaxInlineBytes, kMaxInlineBytes + 1, 9 * kMebibyte}) {
    write_text_file(source / fmt::format("size-{}", size), make_random_bytes(size, size));
  }
  write_at_offset(source / "sparse", 100 * kGibibyte, make_random_bytes(8192, 1));
  fs::resize_file(source / "sparse", 200 * kGibibyte);
  write_at_offset(source / "small-sparse", 8192, "x");
  write_text_file(source / "hole", "");
  fs::resize_file(source / "hole", 100);
  fs::create_symlink("../\xff missing", source / "dangling");
  fs::create_symlink("names", source / "to-directory");
  ASSERT_EQ(mkfifo((source / "fifo").c_str(), 0640), 0);
  ASSERT_EQ(mknod((source / "socket").c_str(), S_IFSOCK | 0755, 0), 0);
  fs::create_directory(source / "links");
  for (const char* name : {"size-1", "sparse", "dangling", "fifo"}) {
    fs::create_hard_link(source / name, source / "links" / name);
  }
  for (const char* name : {"size-1", "sparse", "links", "."}) {
    set_xattr(source / name, "user.binary", std::string("\0\1", 2));
    set_xattr(source / name, "user.empty", "");
  }
  for (const char* name : {"size-1", "size-32769", "dangling", "links", "fifo"}) {
    ASSERT_EQ(lchown((source / name).c_str(), 1001, 4'000'000'000), 0);
    set_times(source / name, {5, 6}, {-86400, 123'456'789});
  }
  for (const auto& [name, mode] : std::map<std::string, int>{
           {"size-1", 06755}, {"size-32769", 04711}, {"size-0", 0}, {"links", 03555}}) {
    fs::permissions(source / name, static_cast<fs::perms>(mode));
  }

  EXPECT_THAT(run_import(), has_summary("35 entries created, 0 already present, 0 failed"));
  expect_equal_trees();
  const timespec change_time = read_status(target / "size-1").st_ctim;
  EXPECT_THAT(run_import(),
              has_summary("0 entries created, 35 already present, 0 failed; 0.0 MiB"));
  EXPECT_THAT(run_import({"--compare-content"}), has_summary("0 entries created, 35 already"));
  EXPECT_EQ(read_status(target / "size-1").st_ctim.tv_nsec, change_time.tv_nsec);
  expect_equal_trees();
}

TEST_F(ImportTest, ImportsATreeThatIsDeeperThanPathMax) {
  const std::string script = R"(cd "$0" && name=$(printf %0200d 0) && for _ in {1..30}; do
    mkdir -p $name && cd $name; done && )";
  ASSERT_THAT(run_command({"bash", "-c", script + "echo deep > file", source}), has_output(""));
  EXPECT_THAT(run_import({"--jobs", "1"}), has_summary("32 entries created"));
  EXPECT_THAT(run_command({"bash", "-c", script + "cat file", target}), has_output("deep\n"));
  EXPECT_THAT(run_command({"rm", "-r", source}), has_output(""));
}

TEST_F(ImportTest, ContinuesThroughAServerKill) {
  write_fragmented_file("large");
  for (int index = 0; index < 1000; ++index) {
    const fs::path directory = source / std::to_string(index % 10);
    fs::create_directory(directory);
    write_text_file(directory / std::to_string(index), make_random_bytes(40L * index, index));
  }
  Process import(make_import_command());
  std::ignore = pause_at_partial_file(import);
  cluster->kill_server(1);
  kill(import.get_pid(), SIGCONT);
  EXPECT_THAT(import.wait_for_exit(), has_summary("1012 entries created"));
  expect_equal_trees();
}

TEST_F(ImportTest, ResumesAPartialFileAndRepairsIt) {
  const fs::path partial_file = interrupt_import();
  const ino_t inode = read_status(partial_file).st_ino;
  write_at_offset(partial_file, 0, "wrong");
  EXPECT_THAT(run_import(), has_summary("1 entries created, 1 already present"));
  EXPECT_EQ(read_status(target / "large").st_ino, inode);
  expect_equal_trees();
}

TEST_F(ImportTest, RemovesThePartialFileOfASourceThatHasChanged) {
  std::ignore = interrupt_import();
  write_text_file(source / "large", make_random_bytes(kMebibyte, 2));
  EXPECT_THAT(run_import(), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportTest, DoesNotPublishASourceThatChangesWhileItIsRead) {
  write_fragmented_file("large");
  Process import(make_import_command());
  std::ignore = pause_at_partial_file(import);
  write_at_offset(source / "large", 0, "changed");
  kill(import.get_pid(), SIGCONT);
  EXPECT_THAT(import.wait_for_exit(), has_failure(1, "large: the source changed while it was"));
  EXPECT_FALSE(fs::exists(target / "large"));
}

TEST_F(ImportTest, ReplacesADifferentEntryOnlyWithOverwrite) {
  for (const char* name : {"same-time", "edited", "type", "linked"}) {
    write_text_file(source / name, "old");
  }
  write_at_offset(source / "sparse", kMebibyte, "x");
  ASSERT_THAT(run_import(), has_exit_status(0));
  const struct stat status = read_status(source / "same-time");
  write_text_file(source / "same-time", "new");
  set_times(source / "same-time", status.st_atim, status.st_mtim);
  write_text_file(target / "edited", "own");
  write_at_offset(target / "sparse", 5, "in a hole");
  fs::remove(source / "type");
  fs::create_directory(source / "type");
  fs::remove(source / "linked");
  fs::create_hard_link(source / "same-time", source / "linked");

  const CommandResult result = run_import();
  for (const std::string name : {"same-time", "edited", "sparse", "linked"}) {
    EXPECT_THAT(result, has_failure(1, name + ": the target exists and differs; --overwrite"));
  }
  EXPECT_THAT(result, has_failure(1, "type: the target is not a directory"));
  EXPECT_EQ(read_text_file(target / "edited"), "own");
  EXPECT_THAT(run_import({"--overwrite"}), has_summary("5 entries created"));
  expect_equal_trees();
}

TEST_F(ImportTest, DoesNotLinkANameToTheCopyOfAnotherVersion) {
  // With one job, the import visits the entries of a listing in reverse order.
  for (const char* name : {"1", "2", "3"}) fs::create_directory(source / name);
  const std::vector<fs::path> directories(fs::directory_iterator(source), {});
  write_text_file(directories[2] / "file", "old");
  write_fragmented_file(directories[1].filename() / "large");
  fs::create_hard_link(directories[2] / "file", directories[0] / "file");
  Process import(make_import_command({"--jobs", "1"}));
  std::ignore = pause_at_partial_file(import, directories[1].filename());
  ASSERT_EQ(read_text_file(target / directories[2].filename() / "file"), "old");
  // By its inode number, this is the same as a new file that reuses the number.
  write_at_offset(directories[0] / "file", 0, "new");
  kill(import.get_pid(), SIGCONT);
  EXPECT_THAT(import.wait_for_exit(), has_failure(1, "file: the source changed after another"));
  EXPECT_FALSE(fs::exists(target / directories[0].filename() / "file"));
  EXPECT_THAT(run_import({"--overwrite"}), has_exit_status(0));
  EXPECT_EQ(read_text_file(target / directories[0].filename() / "file"), "new");
}

TEST_F(ImportTest, SeparatesNamesThatTheSourceNoLongerLinks) {
  write_text_file(source / "public", "data");
  fs::create_hard_link(source / "public", source / "private");
  ASSERT_THAT(run_import(), has_exit_status(0));
  fs::remove(source / "private");
  fs::copy_file(source / "public", source / "private");
  fs::permissions(source / "private", fs::perms::owner_read);
  for (const char* name : {"public", "private"}) {
    fs::create_hard_link(source / name, source.parent_path() / name);
  }
  EXPECT_THAT(run_import(), has_failure(1, "the target exists and differs"));
  EXPECT_THAT(run_import({"--overwrite"}), has_exit_status(0));
  expect_equal_trees();
}

class ImportSplitLinkTest : public ImportTest {
 protected:
  // Imports two linked names, and replaces them by separate files with the same size and times.
  void import_and_split_link() {
    const auto replace_file = [&](const char* name, const std::string& content) {
      fs::remove(source / name);
      write_text_file(source / name, content);
      set_times(source / name, {.tv_sec = 1, .tv_nsec = 0}, {.tv_sec = 1, .tv_nsec = 0});
    };
    fs::create_directory(source / "directory");
    replace_file("first", "old");
    fs::create_hard_link(source / "first", source / "directory/second");
    ASSERT_THAT(run_import(), has_exit_status(0));
    // The kernel's coarse clock can lag behind the servers' clock.
    const time_t import_time = read_status(target / "first").st_ctim.tv_sec;
    while (time(nullptr) <= import_time) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    replace_file("first", "one");
    replace_file("directory/second", "two");
  }
};

TEST_F(ImportSplitLinkTest, ReplacesTheContentOfEveryName) {
  ASSERT_NO_FATAL_FAILURE(import_and_split_link());
  EXPECT_THAT(run_import({"--overwrite", "--jobs", "1"}), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportSplitLinkTest, SecondNameIsReplacedAfterAnImportThatDidNotReachIt) {
  ASSERT_NO_FATAL_FAILURE(import_and_split_link());
  const std::string old_content = describe_content(target / "directory/second");
  // A file cannot replace the directory, so this import fails before the second name.
  fs::rename(source / "directory", source.parent_path() / "omitted");
  write_text_file(source / "directory", "");
  ASSERT_THAT(run_import({"--overwrite"}), has_exit_status(1));
  ASSERT_EQ(describe_content(target / "first"), describe_content(source / "first"));
  ASSERT_EQ(describe_content(target / "directory/second"), old_content);
  fs::remove(source / "directory");
  fs::rename(source.parent_path() / "omitted", source / "directory");
  EXPECT_THAT(run_import({"--overwrite"}), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportSplitLinkTest, SecondNameIsReplacedAfterADirectoryHasReplacedTheFirst) {
  ASSERT_NO_FATAL_FAILURE(import_and_split_link());
  fs::remove(source / "first");
  fs::create_directory(source / "first");
  fs::rename(source / "directory", source.parent_path() / "omitted");
  write_text_file(source / "directory", "");
  ASSERT_THAT(run_import({"--overwrite"}), has_exit_status(1));
  fs::remove(source / "directory");
  fs::rename(source.parent_path() / "omitted", source / "directory");
  EXPECT_THAT(run_import({"--overwrite"}), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportTest, RemovesAPartialFileOfAnEarlierReleaseOnlyIfItIsOfTheSameSource) {
  write_text_file(source / "file", "complete");
  const struct stat status = read_status(source / "file");
  const std::string version = fmt::format("file/{}/8/{}{:09}", status.st_ino, status.st_ctim.tv_sec,
                                          status.st_ctim.tv_nsec);
  const XXH128_hash_t hash = XXH3_128bits(version.data(), version.size());
  const fs::path running_import_file = target / (".tetherfs-import-" + std::string(32, 'a'));
  fs::create_directories(target);
  write_text_file(target / fmt::format(".tetherfs-import-{:016x}{:016x}", hash.high64, hash.low64),
                  "partial");
  write_text_file(running_import_file, "partial");
  EXPECT_THAT(run_import(), has_exit_status(0));
  EXPECT_TRUE(fs::remove(running_import_file));
  EXPECT_THAT(run_import(), has_exit_status(0));  // Restores the directory's times.
  expect_equal_trees();
}

TEST_F(ImportTest, NameIsNeverAbsentWhileADirectoryReplacesItsFile) {
  std::set<std::string> names;
  for (int index = 0; index < 100; ++index) names.insert(std::to_string(index));
  for (const std::string& name : names) write_text_file(source / name, "old");
  ASSERT_THAT(run_import(), has_exit_status(0));
  for (const std::string& name : names) {
    fs::remove(source / name);
    fs::create_directory(source / name);
  }
  auto import =
      std::async(std::launch::async, [&] { return run_import({"--overwrite", "--jobs", "8"}); });
  std::set<std::string> absent_names;
  while (import.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    for (const std::string& name : names) {
      if (!fs::exists(target / name)) absent_names.insert(name);
    }
  }
  EXPECT_THAT(import.get(), has_exit_status(0));
  EXPECT_THAT(absent_names, testing::IsEmpty());
  expect_equal_trees();
}

TEST_F(ImportTest, KeepsTheTemporaryFileOfAnotherSource) {
  write_fragmented_file("large");
  Process import(make_import_command());
  std::ignore = pause_at_partial_file(import);
  const fs::path other_source = source.parent_path() / "other";
  fs::create_directory(other_source);
  EXPECT_THAT(run_tetherfs({"fs", "import", "--config", cluster->get_client_config(), other_source,
                            "/imports/tree"}),
              has_exit_status(0));
  kill(import.get_pid(), SIGCONT);
  EXPECT_THAT(import.wait_for_exit(), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportTest, RemovesThePartialFileOfASourceThatHasVanished) {
  std::ignore = interrupt_import();
  fs::remove(source / "large");
  EXPECT_THAT(run_import(), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportTest, RemovesThePartialFileOfAnEarlierSnapshot) {
  std::ignore = interrupt_import();
  fs::rename(source, source.parent_path() / "snapshot");
  fs::create_directory(source);
  write_text_file(source / "large", "new");
  EXPECT_THAT(run_import(), has_exit_status(0));
  expect_equal_trees();
}

TEST_F(ImportTest, ConcurrentImportsCreateTheirCommonAncestors) {
  std::string parent;
  for (int depth = 0; depth < 50; ++depth) parent += "/level";
  std::deque<Process> imports;
  for (int index = 0; index < 6; ++index) {
    imports.emplace_back(
        make_tetherfs_command({"fs", "import", "--config", cluster->get_client_config(), source,
                               fmt::format("{}/{}", parent, index / 2)}));
  }
  for (Process& import : imports) EXPECT_THAT(import.wait_for_exit(), has_exit_status(0));
}

TEST_F(ImportTest, LimitOfExtendedAttributesFailsOnlyItsEntry) {
  // With one job, the import visits the entries of a listing in reverse order.
  for (const char* name : {"1", "2"}) write_text_file(source / name, "data");
  const std::vector<fs::path> paths(fs::directory_iterator(source), {});
  ASSERT_THAT(run_import(), has_exit_status(0));
  // A local file system may not store that many, so the target has them.
  for (std::size_t index = 0; index < kMaxXattrsPerObject; ++index) {
    set_xattr(target / paths[1].filename(), fmt::format("user.{}", index).c_str(), "");
  }
  set_xattr(paths[1], "user.extra", "");
  fs::remove(target / paths[0].filename());
  EXPECT_THAT(run_import({"--jobs", "1"}), has_failure(1, "would exceed 250 attributes"));
  EXPECT_TRUE(fs::exists(target / paths[0].filename()));
}

TEST_F(ImportTest, OutageEndsTheImportOfManyLargeFilesAfterOneTimeout) {
  // Were each of the 2,048 pending parts to wait for its own timeout, that would take 320 s.
  for (int file_index = 0; file_index < 128; ++file_index) {
    for (off_t index = 0; index < 100; ++index) {
      write_at_offset(source / std::to_string(file_index), index * off_t{kMaxChunkBytes}, "x");
    }
  }
  Process import(make_import_command({"--timeout-seconds", "5"}));
  ASSERT_TRUE(wait_until([&] {
    return fs::exists(target) && std::distance(fs::directory_iterator(target), {}) >= 128;
  }));
  for (const int server : {1, 2}) cluster->kill_server(server);
  EXPECT_THAT(import.wait_for_exit(), has_failure(4, "which the same command resumes"));
  cluster->start();
}

TEST_F(ImportTest, CompareContentFindsAChangeThatKeptTheSizeAndTime) {
  write_text_file(source / "file", make_random_bytes(5 * kMebibyte, 1));
  ASSERT_THAT(run_import(), has_exit_status(0));
  const struct stat status = read_status(target / "file");
  write_at_offset(target / "file", (5 * kMebibyte) - 3, "bad");
  set_times(target / "file", status.st_atim, status.st_mtim);
  EXPECT_THAT(run_import({"--compare-content"}), has_failure(1, "file: the target exists and"));
}

TEST_F(ImportTest, FailsOnWhatItCannotKeepAndImportsTheRest) {
  for (const char* name : {"good", "future", "labelled"}) write_text_file(source / name, name);
  set_times(source / "future", {}, {10'000'000'000, 0});
  set_xattr(source / "labelled", "security.label", "x");
  const CommandResult result = run_import();
  EXPECT_THAT(result,
              has_failure(1, "labelled: cannot keep the extended attribute security.label"));
  if (read_status(source / "future").st_mtim.tv_sec == 10'000'000'000) {
    EXPECT_THAT(result, has_failure(1, "future: cannot keep the timestamp 10000000000"));
  }
  EXPECT_EQ(read_text_file(target / "good"), "good");
  EXPECT_FALSE(fs::exists(target / "labelled"));
  fs::remove(source / "future");
  EXPECT_THAT(run_import({"--ignore-xattr", "security.label"}), has_summary("1 entries created"));
}

TEST_F(ImportTest, UnprivilegedUserKeepsForeignFilesOnlyWithIgnoreOwners) {
  fs::create_directory(source / "sealed");
  write_text_file(source / "sealed/program", make_random_bytes(50'000, 1));
  set_xattr(source / "sealed/program", "user.version", "1");
  fs::permissions(source / "sealed/program", static_cast<fs::perms>(04555));
  fs::permissions(source / "sealed", static_cast<fs::perms>(0555));
  fs::permissions(a, fs::perms::all);
  // The capability lets the user read the key and the binary. The servers see only the ids.
  const auto run_as_user = [&](const Arguments& options) {
    Arguments command = make_import_command(options);
    command.insert(command.begin(), {"setpriv", "--reuid=1001", "--regid=1001", "--clear-groups",
                                     "--inh-caps=+dac_override", "--ambient-caps=+dac_override"});
    return run_command(command);
  };
  EXPECT_THAT(run_as_user({}), has_failure(1, "program: cannot keep the owner 0:0; run as root"));
  EXPECT_THAT(run_as_user({"--ignore-owners"}), has_exit_status(0));
  EXPECT_EQ(read_status(target / "sealed/program").st_mode, S_IFREG | 0555);
  write_text_file(source / "sealed/later", "x");
  EXPECT_THAT(run_as_user({"--ignore-owners"}), has_summary("1 entries created"));
  EXPECT_EQ(read_status(target / "sealed").st_mode, S_IFDIR | 0555);
}

TEST_F(ImportTest, ErrorNamesTheUnusableArgument) {
  const auto run_with_paths = [&](const fs::path& directory, const std::string& path) {
    return run_tetherfs(
        {"fs", "import", "--config", cluster->get_client_config(), directory, path});
  };
  write_text_file(a / "file", "x");
  EXPECT_THAT(run_with_paths(source / "missing", "/t"), has_failure(1, "missing: No such file"));
  EXPECT_THAT(run_with_paths(source, "/file"), has_failure(1, "PATH /file: not a directory"));
  EXPECT_THAT(run_with_paths(source, "/a/../b"), has_failure(1, "expected a path without"));
  EXPECT_THAT(run_with_paths(a, "/copy"), has_failure(1, "copy: cannot import the target"));
  EXPECT_THAT(run_import({"--jobs", "0"}), has_failure(2, "--jobs"));
}

TEST_F(ImportTest, OutageEndsTheImportWithStatus4AndItResumes) {
  write_fragmented_file("large");
  Process import(make_import_command({"--timeout-seconds", "2"}));
  std::ignore = pause_at_partial_file(import);
  for (const int server : {1, 2}) cluster->kill_server(server);
  kill(import.get_pid(), SIGCONT);
  EXPECT_THAT(import.wait_for_exit(), has_failure(4, "which the same command resumes"));
  cluster->start();
  EXPECT_THAT(run_import(), has_exit_status(0));
  expect_equal_trees();
}

// Holds the first transmissions of an import's write for `delays`, and repeats the import during
// the last. Returns whether the file then has the modification time of its source.
bool keeps_time_after_late_write(const std::vector<std::chrono::milliseconds>& delays) {
  const TestCluster cluster(1);
  std::atomic<std::size_t> write_count = 0;
  ClusterProxy proxy(cluster);
  cluster.start();
  const fs::path source = cluster.get_scratch_directory() / "source";
  fs::create_directory(source);
  write_at_offset(source / "sparse", kMebibyte, "x");
  set_times(source / "sparse", {}, {1000, 0});
  proxy.delay_frames([&](const ClusterProxy::Frame& frame) {
    const bool is_delayed =
        frame.envelope.request().mutation().has_write() && write_count < delays.size();
    return is_delayed ? delays[write_count++] : std::chrono::milliseconds();
  });
  const Arguments command = make_tetherfs_command(
      {"fs", "import", "--config", cluster.get_client_config(), source, "/copy"});
  Process import(command);
  for (std::size_t count = 1; count < delays.size(); ++count) {
    EXPECT_TRUE(wait_until([&] { return write_count >= count; }));
    // A running import would replace the silent connection.
    kill(import.get_pid(), SIGSTOP);
    std::this_thread::sleep_for(delays[count - 1] + std::chrono::milliseconds(500));
    kill(import.get_pid(), SIGCONT);
  }
  EXPECT_TRUE(wait_until([&] { return write_count == delays.size(); }));
  const auto delivery_time = std::chrono::steady_clock::now() + delays.back();
  // The proxy would drop the write with its connection, so the process is killed only afterwards.
  kill(import.get_pid(), SIGSTOP);
  EXPECT_THAT(run_command(command), has_exit_status(0));
  std::this_thread::sleep_until(delivery_time + std::chrono::milliseconds(500));
  kill(import.get_pid(), SIGKILL);
  EXPECT_THAT(import.wait_for_exit(), has_exit_status(128 + SIGKILL));
  const Attributes file =
      get_value(BlockingClient(cluster.get_client_config()).lookup_path("/copy/sparse"));
  return file.modification_time == Timestamp(std::chrono::seconds(1000));
}

TEST(RepeatedImportTest, LateWriteOfAKilledImportChangesNoTime) {
  EXPECT_TRUE(keeps_time_after_late_write({std::chrono::milliseconds(1500)}));
}

TEST(RepeatedImportTest, LateCreationOfAKilledImportLeavesNoTemporaryFile) {
  constexpr std::chrono::milliseconds kDelay{1500};
  const TestCluster cluster(1);
  std::atomic<bool> has_creation = false;
  ClusterProxy proxy(cluster);
  cluster.start();
  const fs::path source = cluster.get_scratch_directory() / "source";
  fs::create_directory(source);
  write_at_offset(source / "sparse", kMebibyte, "x");
  set_times(source, {}, {1000, 0});
  proxy.delay_frames([&](const ClusterProxy::Frame& frame) {
    const bool is_delayed =
        frame.envelope.request().mutation().create().name().starts_with(".tetherfs-import-") &&
        !has_creation.exchange(true);
    return is_delayed ? kDelay : std::chrono::milliseconds();
  });
  const Arguments command = make_tetherfs_command(
      {"fs", "import", "--config", cluster.get_client_config(), source, "/copy"});
  Process import(command);
  EXPECT_TRUE(wait_until([&] { return has_creation.load(); }));
  const auto delivery_time = std::chrono::steady_clock::now() + kDelay;
  // The proxy would drop the request with its connection, so the process is killed only afterwards.
  kill(import.get_pid(), SIGSTOP);
  EXPECT_THAT(run_command(command), has_exit_status(0));
  std::this_thread::sleep_until(delivery_time + std::chrono::milliseconds(500));
  kill(import.get_pid(), SIGKILL);
  EXPECT_THAT(import.wait_for_exit(), has_exit_status(128 + SIGKILL));
  const Attributes directory =
      get_value(BlockingClient(cluster.get_client_config()).lookup_path("/copy"));
  EXPECT_EQ(directory.modification_time, Timestamp(std::chrono::seconds(1000)));
}

// Concurrent uploads share a slow link, so that all of them would time out.
TEST(SlowImportTest, StartsNoSecondUploadBeforeTheFirstHasFinished) {
  const TestCluster cluster(1);
  std::set<std::uint64_t> checksums;
  ClusterProxy proxy(cluster);
  cluster.start();
  const fs::path source = cluster.get_scratch_directory() / "source";
  fs::create_directory(source);
  for (char name = 'a'; name < 'i'; ++name)
    write_text_file(source / std::string(1, name), std::string(kMebibyte, name));
  proxy.discard_frames([&](const ClusterProxy::Frame& frame) {
    const proto::Request& request = frame.envelope.request();
    if (request.has_write_chunk()) checksums.insert(request.write_chunk().checksum());
    return request.has_write_chunk();
  });
  EXPECT_THAT(run_tetherfs({"fs", "import", "--timeout-seconds", "10", "--config",
                            cluster.get_client_config(), source, "/copy"}),
              has_exit_status(4));
  proxy.heal();
  EXPECT_EQ(checksums.size(), 1);
}

// The refusal of the first transmission lengthens the lifetime of the second by its latency.
TEST(KnownIssueImportTest, LateWriteChangesATimeAfterASlowRefusal) {
  using std::chrono::seconds;
  expect_known_issue_in_any_round("the modification time changes", [](const std::string&) {
    return !keeps_time_after_late_write({seconds(8), seconds(8)});
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
