#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// Reads `file` in calls of `read_bytes`, as tail -f does, until it has `total_bytes`.
std::string follow_file(const FileDescriptor& file, std::size_t read_bytes,
                        std::size_t total_bytes) {
  std::string content;
  std::string buffer(read_bytes, '\0');
  while (content.size() < total_bytes) {
    const ssize_t byte_count = read(file.get(), buffer.data(), buffer.size());
    if (byte_count < 0) return fmt::format("read failed with errno {}", errno);
    content.append(buffer, 0, byte_count);
  }
  return content;
}

// Opens `path`, and returns whether the kernel then has any page of its first MiB.
bool has_cached_page(const fs::path& path) {
  void* mapping =
      mmap(nullptr, kMebibyte, PROT_READ, MAP_SHARED, open_cached_reader(path).get(), 0);
  std::vector<unsigned char> page_flags(kMebibyte / getpagesize());
  EXPECT_EQ(get_errno(mincore(mapping, kMebibyte, page_flags.data())), 0);
  munmap(mapping, kMebibyte);
  return std::ranges::count(page_flags, 1) > 0;
}

bool has_thread_waiting_for_page(pid_t process) {
  return std::ranges::any_of(fs::directory_iterator(fmt::format("/proc/{}/task", process)),
                             [](const fs::path& thread) {
                               const std::string function = read_text_file(thread / "wchan");
                               return function.find("folio") != std::string::npos ||
                                      function.find("_page") != std::string::npos;
                             });
}

class MountPageCacheTest : public MountTest {
 protected:
  // Writes lines on the mount `a`, while five readers and a caller of stat use `reader_mount`.
  void check_followers(const fs::path& reader_mount, int write_flags) const {
    std::vector<std::string> lines;
    std::string expected;
    for (int index = 0; index < 500; ++index) {
      expected += lines.emplace_back(fmt::format("{:x>{}}\n", index, index * 37 % 300));
    }
    // A writable descriptor that creates the file would register as its writer at once.
    ASSERT_EQ(try_open(a / "log", O_CREAT | O_RDONLY), 0);
    const FileDescriptor writer = open_file(a / "log", write_flags);
    const std::array readers{
        open_file(reader_mount / "log", O_RDONLY), open_file(reader_mount / "log", O_RDONLY),
        open_cached_reader(reader_mount / "log"), open_cached_reader(reader_mount / "log"),
        open_cached_reader(reader_mount / "log")};
    const std::jthread poller([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_EQ(try_stat(reader_mount / "log"), 0);
    });
    const std::jthread appender([&] {
      for (const std::string& line : lines) EXPECT_EQ(try_write(writer, line), 0);
    });
    run_concurrently(5, [&](int index) {
      const std::size_t read_bytes = index % 4 == 0 ? 16 : 65536;
      EXPECT_TRUE(
          compare_bytes(follow_file(readers[index], read_bytes, expected.size()), expected));
    });
  }

  // Requires that the file "f" starts with 'a'. A mapping on the mount `b` caches that byte.
  void check_read_bypasses_page_cache() const {
    void* probe =
        mmap(nullptr, 1, PROT_READ, MAP_SHARED, open_file(a / "f", O_RDWR | O_APPEND).get(), 0);
    if (probe == MAP_FAILED) GTEST_SKIP() << "the kernel cannot map a descriptor with direct I/O";
    munmap(probe, 1);
    const FileDescriptor reader = open_file(b / "f", O_RDONLY);
    void* mapping = mmap(nullptr, 1, PROT_READ, MAP_SHARED, reader.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    EXPECT_EQ(*static_cast<const char*>(mapping), 'a');
    ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY), "b"), 0);
    char byte = 0;
    EXPECT_EQ(pread(reader.get(), &byte, 1, 0), 1);
    EXPECT_EQ(byte, 'b');
    munmap(mapping, 1);
  }

  // Appends on the mount `a` while threads repeat `concurrent_call` on `b`, which has no cached
  // page. The kernel discards a GETATTR reply if such a call updates the inode during the request.
  void check_size_after_append(const std::function<void(int)>& concurrent_call) const {
    for (int round = 0; round < 30; ++round) {
      SCOPED_TRACE(fmt::format("round {}", round));
      const std::string name = std::to_string(round);
      write_text_file(a / name, "a");
      const FileDescriptor writer = open_file(b / name, O_WRONLY);
      const bool uses_seek = round % 2 == 1;
      const FileDescriptor file =
          uses_seek ? open_file(b / name, O_WRONLY) : open_cached_reader(b / name);
      const auto repeat_call = [&](const std::stop_token& stop) {
        while (!stop.stop_requested()) concurrent_call(writer.get());
      };
      const std::array callers{std::jthread(repeat_call), std::jthread(repeat_call)};
      const FileDescriptor appender = open_file(a / name, O_WRONLY | O_APPEND);
      ASSERT_EQ(try_write(appender, "b"), 0);
      if (uses_seek) {
        EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 2);
      } else {
        char byte = 0;
        EXPECT_EQ(pread(file.get(), &byte, 1, 1), 1);
      }
    }
  }
};

TEST_F(MountPageCacheTest, ReadAndSeekSeeARemoteAppendDuringConcurrentStats) {
  check_size_after_append([](int file) {
    struct stat status{};
    EXPECT_EQ(get_errno(fstat(file, &status)), 0);
  });
}

TEST_F(MountPageCacheTest, ReadAndSeekSeeARemoteAppendDuringConcurrentOverwrites) {
  check_size_after_append([](int file) { EXPECT_EQ(pwrite(file, "a", 1, 0), 1); });
}

TEST_F(MountPageCacheTest, SeekSeesARemoteTruncationDuringConcurrentCalls) {
  constexpr off_t kInitialSize = 200;
  write_text_file(a / "f", std::string(kInitialSize, 'x'));
  const FileDescriptor writer = open_file(a / "f", O_WRONLY);
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  // For an unlinked file, each fstat makes the kernel discard the concurrent GETATTR replies. Only
  // root can reach its inode.
  if (geteuid() == 0) fs::remove(b / "f");
  const auto repeat_stat = [&](const std::stop_token& stop) {
    struct stat status{};
    while (!stop.stop_requested()) EXPECT_EQ(get_errno(fstat(file.get(), &status)), 0);
  };
  const std::array callers{std::jthread(repeat_stat), std::jthread(repeat_stat)};
  for (off_t size = kInitialSize - 1; size >= 0; --size) {
    ASSERT_EQ(get_errno(ftruncate(writer.get(), size)), 0);
    ASSERT_EQ(lseek(file.get(), 0, SEEK_END), size);
  }
}

TEST_F(MountPageCacheTest, ExtendingTruncationDoesNotHideARemoteAppend) {
  // The kernel drops pages in ascending order, so a long prefix keeps the padded page for longer.
  const std::string prefix(kMebibyte + 1, 'x');
  for (int round = 0; round < 10; ++round) {
    const std::string name = std::to_string(round);
    write_text_file(b / name, prefix);
    const FileDescriptor writer = open_file(a / name, round % 2 == 0 ? O_WRONLY : O_RDWR);
    const FileDescriptor reader = open_cached_reader(a / name);
    ASSERT_TRUE(compare_bytes(read_content(reader), prefix));
    ASSERT_EQ(try_write(open_file(b / name, O_WRONLY | O_APPEND), "y"), 0);
    const FileDescriptor copy(memfd_create("copy", 0));
    run_concurrently(2, [&](int index) {
      auto offset = static_cast<off_t>(prefix.size());
      if (index == 0) ASSERT_EQ(get_errno(ftruncate(writer.get(), offset + 2)), 0);
      // Unlike read(2), this sends no GETATTR, from which the daemon would learn of the append.
      while (index == 1 && sendfile(copy.get(), reader.get(), &offset, 1) == 0) {
      }
    });
    EXPECT_EQ(read_content(copy), "y") << "round " << round;
  }
}

TEST_F(MountPageCacheTest, ExtendingTruncationKeepsAModifiedLastPageAndARemoteAppend) {
  write_text_file(a / "f", "..");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 2);
  mapping.store("a");
  ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_EQ(get_errno(ftruncate(file.get(), 4)), 0);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(read_content(b / "f"), std::string("a.b\0", 4));
}

class MountOtherPidNamespaceTest : public MountPageCacheTest {
 protected:
  MountOtherPidNamespaceTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountOtherPidNamespaceTest, FollowersReadExactlyTheAppendedBytes) {
  check_followers(b, O_WRONLY | O_APPEND);
}

TEST_F(MountOtherPidNamespaceTest, ReadsOfALargeFileBypassThePageCache) {
  write_text_file(a / "f", std::string(kMebibyte + 1, 'a'));
  check_read_bypasses_page_cache();
}

TEST_F(MountPageCacheTest, ReadsOfASmallFileBypassThePageCache) {
  write_text_file(a / "f", "a");
  check_read_bypasses_page_cache();
}

TEST_F(MountPageCacheTest, ReadsOfAFileWithAWriterBypassThePageCache) {
  write_text_file(a / "f", std::string(kMebibyte + 1, 'a'));
  const FileDescriptor writer = open_registered_writer(a / "f");
  check_read_bypasses_page_cache();
}

TEST_F(MountPageCacheTest, SequentialReadSeesARemoteAppendAfterAPrefetch) {
  constexpr off_t kReadBytes = 128 * kKibibyte;
  write_text_file(a / "f", std::string(2 * kReadBytes + 1, 'a'));
  const FileDescriptor reader = open_file(b / "f", O_RDONLY);
  std::string buffer(kReadBytes, '\0');
  for (const off_t offset : {off_t{0}, kReadBytes}) {
    ASSERT_EQ(pread(reader.get(), buffer.data(), kReadBytes, offset), kReadBytes);
  }
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  EXPECT_EQ(pread(reader.get(), buffer.data(), kReadBytes, 2 * kReadBytes), 2);
}

TEST_F(MountPageCacheTest, FollowersOnAnotherMountReadExactlyTheAppendedBytes) {
  check_followers(b, O_WRONLY | O_APPEND);
}

TEST_F(MountPageCacheTest, FollowersOnTheSameMountReadExactlyTheAppendedBytes) {
  check_followers(a, O_WRONLY | O_APPEND);
}

TEST_F(MountPageCacheTest, FollowersOnTheSameMountReadExactlyTheBufferedBytes) {
  check_followers(a, O_RDWR);
}

TEST_F(MountPageCacheTest, LocalGrowthDoesNotHideARemoteAppend) {
  for (const bool uses_fallocate : {false, true}) {
    write_text_file(a / "f", "first");
    const FileDescriptor reader = open_cached_reader(a / "f");
    const FileDescriptor writer = open_file(a / "f", O_WRONLY);
    ASSERT_EQ(read_content(reader), "first");
    ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY | O_APPEND), "second"), 0);
    ASSERT_EQ(get_errno(uses_fallocate ? fallocate(writer.get(), 0, 100'000, 1)
                                       : pwrite(writer.get(), "x", 1, 100'000)),
              0);
    std::string content(11, '\0');
    ASSERT_EQ(pread(reader.get(), content.data(), content.size(), 0), content.size());
    EXPECT_EQ(content, "firstsecond") << "uses_fallocate: " << uses_fallocate;
  }
}

TEST_F(MountPageCacheTest, ReaderSeesNoPaddingDuringATruncation) {
  write_text_file(a / "f", "ab");
  const auto read_repeatedly = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_THAT(read_content(a / "f"), testing::AnyOf("a", "ab"));
  };
  const FileDescriptor cached_reader = open_cached_reader(a / "f");
  const auto read_pages = [&] {
    ASSERT_THAT(read_content(cached_reader), testing::AnyOf("a", "ab"));
  };
  const std::array readers{std::jthread(read_repeatedly), std::jthread(read_repeatedly),
                           start_loop(read_pages), start_loop(read_pages)};
  for (int round = 0; round < 400; ++round) {
    const FileDescriptor writer = open_file((round < 100 ? a : b) / "f", O_WRONLY);
    ASSERT_EQ(get_errno(ftruncate(writer.get(), 1)), 0);
    ASSERT_EQ(pwrite(writer.get(), "b", 1, 1), 1);
  }
}

TEST_F(MountPageCacheTest, DaemonThatIsKilledDuringAnEvictionExitsAndReleasesItsCallers) {
  remount_a_with_preload("unanswered_read");
  write_text_file(b / "f", std::string(kMebibyte, 'a'));
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  ASSERT_EQ(get_errno(madvise(mapping.get_address(), 1, MADV_RANDOM)), 0);
  ASSERT_EQ(mapping.get_bytes(), "a");
  // This READ stays unanswered, and an open after a remote write must evict its page.
  ASSERT_EQ(posix_fadvise(file.get(), kMebibyte / 2, 1, POSIX_FADV_WILLNEED), 0);
  ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY | O_SYNC), "b"), 0);
  auto open_error = std::async(std::launch::async, [&] { return try_open(a / "f", O_RDONLY); });
  EXPECT_TRUE(wait_until([&] { return has_thread_waiting_for_page(mount_a->get_pid()); },
                         std::chrono::seconds(30)));
  EXPECT_EQ(open_error.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  mount_a->kill_daemon();
  EXPECT_THAT(open_error.get(), testing::AnyOf(ECONNABORTED, ENOTCONN));
}

TEST_F(MountPageCacheTest, LockGivesSendfileAndAppendFlagTheCurrentSize) {
  write_text_file(a / "f", "a");
  const FileDescriptor remote_writer = open_file(b / "f", O_WRONLY | O_APPEND);
  const FileDescriptor writer = open_file(a / "f", O_WRONLY);
  ASSERT_EQ(try_write(remote_writer, "b"), 0);
  ASSERT_EQ(get_errno(flock(writer.get(), LOCK_SH)), 0);
  char byte = 'c';
  const iovec part{&byte, 1};
  ASSERT_EQ(pwritev2(writer.get(), &part, 1, 0, RWF_APPEND | RWF_SYNC), 1);

  const FileDescriptor reader = open_file(a / "f", O_RDONLY);
  ASSERT_EQ(try_write(remote_writer, "d"), 0);
  ASSERT_EQ(get_errno(flock(reader.get(), LOCK_SH)), 0);
  EXPECT_EQ(sendfile(open_file(a / "copy", O_WRONLY | O_CREAT).get(), reader.get(), nullptr, 9), 4);
  EXPECT_EQ(read_content(a / "copy"), "abcd");
}

TEST_F(MountPageCacheTest, PagesSurviveChangesOfMetadataButNotOfData) {
  std::string content = make_random_bytes(5 * kMebibyte, 1);
  write_text_file(a / "f", content);
  ASSERT_TRUE(compare_bytes(read_content(open_cached_reader(b / "f")), content));
  // On an earlier kernel, this open drops the pages, which have no baseline.
  if (has_direct_mmap()) ASSERT_EQ(try_open(b / "f", O_RDWR), 0);
  EXPECT_TRUE(has_cached_page(b / "f"));
  fs::create_hard_link(a / "f", a / "link");
  fs::permissions(a / "f", fs::perms::owner_all);
  fs::rename(a / "f", a / "renamed");
  EXPECT_TRUE(has_cached_page(b / "renamed"));

  const auto modification_time = fs::last_write_time(a / "link");
  ASSERT_EQ(try_write(open_file(a / "link", O_WRONLY), std::string(kMebibyte, 'x')), 0);
  fs::last_write_time(a / "link", modification_time);
  EXPECT_TRUE(compare_bytes(read_content(open_cached_reader(b / "renamed")),
                            content.replace(0, kMebibyte, kMebibyte, 'x')));
}

// MPI-IO orders a read after a write in this way.
TEST_F(MountPageCacheTest, ReaderSeesARemoteOverwriteAfterItsOwnFsync) {
  write_text_file(a / "f", std::string(kMebibyte, 'a'));
  const FileDescriptor writer = open_file(a / "f", O_WRONLY);
  const std::array readers{open_cached_reader(b / "f"), open_file(b / "f", O_RDWR)};
  char expected_byte = 'a';
  for (const FileDescriptor& reader : readers) {
    ASSERT_EQ(follow_file(reader, 4096, kMebibyte / 2), std::string(kMebibyte / 2, expected_byte));
    const std::string content(kMebibyte, ++expected_byte);
    ASSERT_EQ(pwrite(writer.get(), content.data(), content.size(), 0), content.size());
    ASSERT_EQ(get_errno(fsync(writer.get())), 0);
    ASSERT_EQ(get_errno(fsync(reader.get())), 0);
    EXPECT_TRUE(
        compare_bytes(follow_file(reader, 4096, kMebibyte / 2), content.substr(kMebibyte / 2)));
  }
}

TEST_F(MountPageCacheTest, ReaderSeesARemoteOverwriteUnderALockOfAnotherFile) {
  write_text_file(a / "f", std::string(kMebibyte, 'a'));
  const FileDescriptor reader = open_file(b / "f", O_RDONLY);
  for (char byte = 'b'; byte < 'f'; ++byte) {
    const std::string content(kMebibyte, byte);
    ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY), content), 0);
    const FileDescriptor lock = open_file(b / "lock", O_RDONLY | O_CREAT);
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    EXPECT_TRUE(compare_bytes(read_content(reader), content));
  }
}

TEST_F(MountPageCacheTest, ReaderWithoutUpcallsSeesARemoteOverwriteAfterAPoll) {
  write_text_file(a / "f", std::string(kMebibyte, 'a'));
  const FileDescriptor reader = open_file(b / "f", O_RDONLY);
  const auto read_first_byte = [&] {
    char byte = 0;
    EXPECT_EQ(pread(reader.get(), &byte, 1, 0), 1);
    return byte;
  };
  ASSERT_EQ(read_first_byte(), 'a');
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY), "b"), 0);
  EXPECT_TRUE(wait_until([&] { return read_first_byte() == 'b'; }));
}

// Each link(2) holds the inode's lock on its mount while the other mount writes its pages back.
TEST_F(MountPageCacheTest, TwoMountsLinkAFileThatBothHaveModified) {
  write_text_file(a / "f", "..");
  const std::array mounts{a, b};
  run_concurrently(2, [&](int index) {
    const SharedMapping mapping(open_file(mounts.at(index) / "f", O_RDWR), 2);
    for (int round = 0; round < 10; ++round) {
      mapping.store(std::to_string(round), index);
      fs::create_hard_link(mounts.at(index) / "f",
                           mounts.at(index) / fmt::format("{}.{}", index, round));
    }
  });
  EXPECT_EQ(read_content(a / "f"), "99");
}

// Each close(2) of the reader writes the modified page back.
TEST_F(MountPageCacheTest, LinkFinishesDuringContinuousStoresAndWriteBacks) {
  write_text_file(a / "f", ".");
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 1);
  std::atomic<bool> is_linked = false;
  std::jthread linker;  // Outlives the loops, whose end would release it.
  const std::jthread storer = start_loop([&, count = 0]() mutable {
    mapping.store(std::to_string(++count % 10));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  });
  const auto read_file = [&] { EXPECT_EQ(read_content(a / "f").size(), 1); };
  const std::array readers{start_loop(read_file), start_loop(read_file)};
  linker = std::jthread([&] {
    for (int index = 0; index < 10; ++index)
      fs::create_hard_link(a / "f", a / std::to_string(index));
    is_linked = true;
  });
  EXPECT_TRUE(wait_until([&] { return is_linked.load(); }, std::chrono::seconds(20)));
}

TEST_F(MountPageCacheTest, PagesSurviveTheirOwnMsync) {
  write_text_file(a / "f", std::string(kMebibyte, 'a'));
  const SharedMapping mapping(open_file(a / "f", O_RDWR), kMebibyte);
  for (const char* text : {"b", "c"}) {
    mapping.store(text);
    ASSERT_EQ(mapping.sync(), 0);
    unsigned char page_flags = 0;
    ASSERT_EQ(get_errno(mincore(mapping.get_address(), 1, &page_flags)), 0);
    EXPECT_EQ(page_flags, 1);
  }
}

TEST_F(MountPageCacheTest, MsyncKeepsAnAdjacentByteFromAnotherMount) {
  write_text_file(a / "f", "....");
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 4);
  mapping.store("a");
  ASSERT_EQ(pwrite(open_file(b / "f", O_WRONLY).get(), "b", 1, 1), 1);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(read_content(b / "f"), "ab..");

  // The second write-back of the page must not repeat the first store.
  ASSERT_EQ(pwrite(open_file(b / "f", O_WRONLY).get(), "c", 1, 0), 1);
  mapping.store("d", 3);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(read_content(b / "f"), "cb.d");
}

TEST_F(MountPageCacheTest, InterleavedStoresFromTwoMountsAllSurvive) {
  constexpr std::size_t kFileBytes = 40'000;
  const std::string expected = make_random_bytes(kFileBytes, 1);
  write_text_file(a / "f", make_random_bytes(kFileBytes, 2));
  const std::array<SharedMapping, 2> mappings{
      {{open_file(a / "f", O_RDWR), kFileBytes}, {open_file(b / "f", O_RDWR), kFileBytes}}};
  for (std::size_t offset = 0; offset < kFileBytes; ++offset) {
    mappings[offset % 2].store(expected.substr(offset, 1), offset);
  }
  run_concurrently(2, [&](int index) { EXPECT_EQ(mappings[index].sync(), 0); });
  EXPECT_TRUE(compare_bytes(read_content(a / "f"), expected));
}

}  // namespace
}  // namespace tetherfs::cluster_test
