#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <thread>

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::IsEmpty;

// The parameter is the size of the data: inline, or several chunks.
class MountFileTest : public MountTest, public testing::WithParamInterface<std::size_t> {
 protected:
  using MountTest::MountTest;

  // Returns an open file that holds `first`, which may still be buffered.
  [[nodiscard]] FileDescriptor create_open_file(const fs::path& path, int mode = O_WRONLY) const {
    FileDescriptor file = open_file(path, mode | O_CREAT | O_TRUNC | O_CLOEXEC);
    EXPECT_EQ(try_write(file, first), 0);
    return file;
  }

  const std::string first = make_random_bytes(GetParam(), 1);
  const std::string second = make_random_bytes(GetParam(), 2);
};

class MountOrphanFileTest : public MountFileTest {
 protected:
  MountOrphanFileTest() : MountFileTest({"--orphan-grace-seconds", "3"}) {}
};

const auto kAllSizes = testing::Values(5000, 2 * kMaxChunkBytes + 5000);
INSTANTIATE_TEST_SUITE_P(Sizes, MountFileTest, kAllSizes);
INSTANTIATE_TEST_SUITE_P(Sizes, MountOrphanFileTest, kAllSizes);

TEST_P(MountFileTest, ReopenSeesAppendsOverwritesAndTruncation) {
  for (const bool is_cached : {false, true}) {
    const auto open_reader = [&] { return open_file(b / "f", is_cached ? O_RDONLY : O_RDWR); };
    write_text_file(a / "f", first);
    const FileDescriptor old_reader = open_reader();
    EXPECT_TRUE(compare_bytes(read_content(old_reader), first));
    EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), second), 0);
    EXPECT_TRUE(compare_bytes(read_content(open_reader()), first + second));
    EXPECT_EQ(try_write(open_file(a / "f", O_RDWR), second), 0);
    EXPECT_TRUE(compare_bytes(read_content(open_reader()), second + second));
    write_text_file(a / "f", first);
    EXPECT_TRUE(compare_bytes(read_content(open_reader()), first));
  }
}

TEST_P(MountFileTest, OpenReaderSeesTheWritesOfItsOwnMountAndTheGrowthOfAnother) {
  for (const bool is_cached : {false, true}) {
    const FileDescriptor writer = create_open_file(a / "f");
    const FileDescriptor reader =
        is_cached ? open_cached_reader(a / "f") : open_file(a / "f", O_RDONLY);
    const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
    EXPECT_TRUE(compare_bytes(read_content(reader), first));
    ASSERT_EQ(lseek(writer.get(), 0, SEEK_SET), 0);
    EXPECT_EQ(try_write(writer, second), 0);
    EXPECT_TRUE(compare_bytes(read_content(reader), second));
    EXPECT_EQ(try_write(appender, "local"), 0);
    EXPECT_TRUE(compare_bytes(read_content(reader), second + "local"));
    EXPECT_EQ(try_write(open_file(b / "f", O_WRONLY | O_APPEND), "remote"), 0);
    EXPECT_TRUE(compare_bytes(read_content(reader), second + "localremote"));
  }
}

TEST_P(MountFileTest, OutputIsCompleteWhenMarkerAppears) {
  const std::jthread writer([&] {
    write_text_file(a / "out", first);
    write_text_file(a / "done", "");
  });
  ASSERT_TRUE(wait_until([&] { return try_stat(b / "done") == 0; }));
  EXPECT_THAT(list_names(b), Contains("out"));
  EXPECT_TRUE(compare_bytes(read_content(b / "out"), first));
}

TEST_P(MountFileTest, RenameBeforeClosePublishesWrittenBytes) {
  fs::create_directories(a / "staging/nested");
  const FileDescriptor file = create_open_file(a / "staging/nested/temporary");
  EXPECT_EQ(try_rename(a / "staging/nested/temporary", a / "staging/nested/f"), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "staging/nested/f"), first));
  EXPECT_EQ(try_write(file, second), 0);
  EXPECT_EQ(try_rename(a / "staging", a / "final"), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "final/nested/f"), first + second));
}

TEST_P(MountFileTest, ReaderKeepsItsVersionWhileTheNameIsReplaced) {
  write_text_file(a / "f", first);
  std::atomic<bool> is_finished = false;
  run_concurrently(3, [&](int index) {
    for (int round = 0; index == 0 && round < 10; ++round) {
      const FileDescriptor file = open_file(a / "temporary", O_WRONLY | O_CREAT);
      EXPECT_EQ(try_write(file, round % 2 == 0 ? second : first), 0);
      EXPECT_EQ(try_rename(a / "temporary", a / "f"), 0);
    }
    if (index == 0) is_finished = true;
    while (!is_finished) {
      const std::string content = read_content(b / "f");
      ASSERT_TRUE(content == first || content == second) << content.size();
    }
  });
}

TEST_P(MountFileTest, WritesContinueAfterARestartOfAllServers) {
  const FileDescriptor file = create_open_file(a / "f");
  for (const int server : {1, 2, 3}) cluster->kill_server(server);
  cluster->start();
  EXPECT_EQ(try_write(file, second), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), first + second));
}

TEST_P(MountOrphanFileTest, UnlinkedFileKeepsItsDataBeyondTheGracePeriod) {
  fs::create_directory(a / "d");
  const FileDescriptor writer = create_open_file(a / "d/f");
  const FileDescriptor reader = open_file(b / "d/f", O_RDONLY);
  fs::remove_all(b / "d");
  // O_PATH causes no OPEN, so this later orphan shows when the collector has run.
  write_text_file(a / "unopened", "");
  const FileDescriptor unopened = open_file(b / "unopened", O_PATH);
  fs::remove(a / "unopened");
  struct stat values{};
  ASSERT_TRUE(wait_until([&] { return get_errno(fstat(unopened.get(), &values)) == ESTALE; }));
  EXPECT_EQ(try_write(writer, second), 0);
  EXPECT_EQ(get_errno(fsync(writer.get())), 0);
  EXPECT_TRUE(compare_bytes(read_content(reader), first + second));
  EXPECT_THAT(list_names(b), IsEmpty());
}

TEST_P(MountFileTest, AppendsInTurnKeepTheirOrder) {
  const FileDescriptor file_a = open_file(a / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor file_b = open_file(b / "log", O_WRONLY | O_APPEND);
  std::string expected;
  for (int index = 0; index < 10; ++index) {
    const std::string line = fmt::format("{:{}}\n", index, GetParam() / 50);
    ASSERT_EQ(try_write(index % 2 == 0 ? file_a : file_b, line), 0);
    expected += line;
  }
  EXPECT_TRUE(compare_bytes(read_content(a / "log"), expected));
}

TEST_P(MountFileTest, AppendedLinesStayWhole) {
  constexpr int kThreadCount = 4;
  constexpr int kLineCount = 30;
  const auto make_line = [](int thread, int index) {
    return fmt::format("{} {:{}}", thread, index, GetParam() / 50);
  };
  run_concurrently(kThreadCount, [&](int thread) {
    const FileDescriptor file = open_file((thread % 2 == 0 ? a : b) / "log",
                                          (thread < 2 ? O_WRONLY : O_RDWR) | O_CREAT | O_APPEND);
    for (int index = 0; index < kLineCount; ++index) {
      ASSERT_EQ(try_write(file, make_line(thread, index) + '\n'), 0);
    }
  });
  std::vector<std::string> lines = absl::StrSplit(read_content(b / "log"), '\n', absl::SkipEmpty());
  std::ranges::sort(lines);
  ASSERT_EQ(lines.size(), kThreadCount * kLineCount);
  for (int index = 0; index < kThreadCount * kLineCount; ++index) {
    ASSERT_TRUE(compare_bytes(lines[index], make_line(index / kLineCount, index % kLineCount)));
  }
}

TEST_P(MountFileTest, LinesStayWholeIfFcntlSetsAppend) {
  constexpr int kLineCount = 30;
  const std::size_t line_bytes = GetParam() / 50 + 4096;
  std::atomic<std::size_t> written_bytes = 0;
  run_concurrently(2, [&](int thread) {
    const FileDescriptor file = open_file((thread == 0 ? a : b) / "log", O_RDWR | O_CREAT);
    ASSERT_EQ(get_errno(fcntl(file.get(), F_SETFL, O_APPEND)), 0);
    for (int index = 0; index < kLineCount; ++index) {
      const int error = try_write(file, std::string(line_bytes, thread == 0 ? 'a' : 'b'));
      ASSERT_TRUE(error == 0 || (error == EOPNOTSUPP && !has_direct_mmap())) << error;
      if (error == 0) written_bytes += line_bytes;
    }
  });
  const std::string content = read_content(a / "log");
  ASSERT_EQ(content.size(), written_bytes);
  for (std::size_t offset = 0; offset < content.size(); offset += line_bytes) {
    ASSERT_TRUE(compare_bytes(content.substr(offset, line_bytes),
                              std::string(line_bytes, content[offset])));
  }
}

TEST_P(MountFileTest, MappedStoresAreVisibleAfterMsyncRenameAndMunmap) {
  std::optional<FileDescriptor> file = create_open_file(a / "temporary", O_RDWR);
  std::optional<SharedMapping> mapping(std::in_place, *file, GetParam());
  mapping->store(second);
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "temporary"), second));
  file.reset();
  mapping->store(first);
  EXPECT_EQ(try_rename(a / "temporary", a / "f"), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), first));
  mapping->store(second);
  mapping.reset();
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), second));
}

TEST_P(MountFileTest, ModifiedPagesDoNotOverwriteALaterWrite) {
  const SharedMapping mapping(create_open_file(a / "f", O_RDWR), GetParam());
  mapping.store(second);
  EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY), "later"), 0);
  EXPECT_EQ(mapping.sync(), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), "later" + second.substr(5)));
}

TEST_F(MountTest, ConcurrentStoresToAPageDoNotOverwriteAWrite) {
  write_text_file(a / "f", std::string(100, ' '));
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 100);
  const std::jthread storer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) mapping.store("x");
  });
  const FileDescriptor write_only_file = open_file(a / "f", O_WRONLY);
  for (int round = 0; round < 1000; ++round) {
    const FileDescriptor& writer = round % 2 == 0 ? write_only_file : file;
    const std::string expected = fmt::format("{:10}", round);
    ASSERT_EQ(pwrite(writer.get(), expected.data(), expected.size(), 90), expected.size());
    ASSERT_EQ(read_content(file).substr(90), expected);
  }
}

TEST_F(MountTest, ConcurrentStoresAndStatsDoNotOverwriteAnAppend) {
  std::string expected = "x";
  write_text_file(a / "f", expected);
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  const std::jthread storer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) mapping.store("x");
  });
  // A stat that finds a new size makes the kernel write the modified page back, up to that size.
  const std::jthread poller([&](const std::stop_token& stop) {
    for (struct stat attributes{}; !stop.stop_requested();) fstat(file.get(), &attributes);
  });
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  for (int round = 0; round < 400; ++round) {
    const std::string line = fmt::format("{:9}\n", round);
    ASSERT_EQ(try_write(appender, line), 0);
    expected += line;
    ASSERT_TRUE(compare_bytes(read_content(file), expected)) << "round " << round;
  }
}

TEST_P(MountFileTest, SynchronousWritesAreVisibleBeforeClose) {
  for (const int flag : {O_SYNC, O_DSYNC, O_DIRECT}) {
    const FileDescriptor file = create_open_file(a / "f", O_RDWR | flag);
    EXPECT_TRUE(compare_bytes(read_content(open_file(b / "f", O_RDONLY | flag)), first)) << flag;
  }
}

TEST_P(MountFileTest, ModificationTimeDoesNotChangeAfterStatOrUtimes) {
  std::optional<FileDescriptor> file = create_open_file(a / "f");
  const auto time = fs::last_write_time(a / "f");
  EXPECT_EQ(get_errno(fsync(file->get())), 0);
  EXPECT_EQ(fs::last_write_time(b / "f"), time);
  EXPECT_EQ(try_write(*file, second), 0);
  const std::array<timespec, 2> times{{{5, 0}, {7, 0}}};
  EXPECT_EQ(get_errno(futimens(file->get(), times.data())), 0);
  file.reset();
  EXPECT_EQ(get_stat(b / "f").st_mtime, 7);
}

TEST_P(MountFileTest, TerminatedDaemonStoresBufferedAndMappedWrites) {
  const FileDescriptor written = create_open_file(b / "written");
  const SharedMapping mapping(create_open_file(b / "mapped", O_RDWR), GetParam());
  mapping.store(second);
  kill(mount_b->get_pid(), SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !is_process_running(mount_b->get_pid()); }));
  EXPECT_TRUE(compare_bytes(read_content(a / "written"), first));
  EXPECT_TRUE(compare_bytes(read_content(a / "mapped"), second));
}

}  // namespace
}  // namespace tetherfs::cluster_test
