#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <optional>

#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using MountLmdbTest = MountTest;

int lock_first_byte(const FileDescriptor& file, short type) {
  struct flock lock{.l_type = type, .l_len = 1};
  return get_errno(fcntl(file.get(), F_OFD_SETLK, &lock));
}

// Makes the system calls of mdb_env_open, with locks that also conflict inside one process.
class Environment {
 public:
  Environment(const std::filesystem::path& directory, int access_mode)
      : lock_file_(open_file(directory / "lock.mdb", O_CREAT | O_RDWR)) {
    const auto open_data = [&] {
      data_file_.emplace(open((directory / "data.mdb").c_str(), O_CREAT | access_mode, 0644));
      return get_errno(data_file_->get());
    };
    if (access_mode == O_RDONLY) error_ = open_data();
    const bool is_first_user = lock_first_byte(lock_file_, F_WRLCK) == 0;
    if (is_first_user) {
      EXPECT_EQ(get_errno(ftruncate(lock_file_.get(), 8192)), 0);
      SharedMapping(lock_file_, 4).store("\xDE\xC0\xEF\xBE");
    } else if (error_ == 0) {
      error_ = lock_first_byte(lock_file_, F_RDLCK);
    }
    if (error_ == 0 && access_mode == O_RDWR) error_ = open_data();
    if (error_ == 0 && is_first_user) error_ = lock_first_byte(lock_file_, F_RDLCK);
  }

  [[nodiscard]] int get_error() const { return error_; }

 private:
  FileDescriptor lock_file_;
  std::optional<FileDescriptor> data_file_;
  int error_ = 0;
};

TEST_F(MountLmdbTest, WriterExcludesOtherMountsUntilItCloses) {
  {
    const Environment writer(a, O_RDWR);
    ASSERT_EQ(writer.get_error(), 0);
    EXPECT_EQ(Environment(a, O_RDWR).get_error(), 0);
    EXPECT_EQ(Environment(a, O_RDONLY).get_error(), 0);
    EXPECT_EQ(Environment(b, O_RDWR).get_error(), EAGAIN);
    EXPECT_EQ(Environment(b, O_RDONLY).get_error(), EAGAIN);
  }
  EXPECT_TRUE(wait_until([&] { return Environment(b, O_RDWR).get_error() == 0; }));
}

TEST_F(MountLmdbTest, ReaderExcludesOtherMounts) {
  const Environment reader(a, O_RDONLY);
  ASSERT_EQ(reader.get_error(), 0);
  EXPECT_EQ(Environment(b, O_RDONLY).get_error(), EAGAIN);
  EXPECT_EQ(Environment(b, O_RDWR).get_error(), EAGAIN);
  EXPECT_EQ(Environment(a, O_RDWR).get_error(), 0);
}

TEST_F(MountLmdbTest, UserThatConflictedWithAnotherMountNeverSharesItsLockFile) {
  std::optional<Environment> writer(std::in_place, a, O_RDWR);
  ASSERT_EQ(writer->get_error(), 0);
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_RDWR);
  ASSERT_EQ(lock_first_byte(lock_file, F_WRLCK), EAGAIN);
  writer.reset();
  EXPECT_EQ(lock_first_byte(lock_file, F_RDLCK), EAGAIN);
  ASSERT_TRUE(wait_until([&] { return lock_first_byte(lock_file, F_WRLCK) == 0; }));
  EXPECT_EQ(lock_first_byte(lock_file, F_RDLCK), 0);
}

TEST_F(MountLmdbTest, OpenerOfAnEmptyLockFileThatConflictedNeverSharesIt) {
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_CREAT | O_RDWR);
  std::optional<Environment> writer(std::in_place, a, O_RDWR);
  ASSERT_EQ(writer->get_error(), 0);
  ASSERT_EQ(lock_first_byte(lock_file, F_WRLCK), EAGAIN);
  writer.reset();
  EXPECT_EQ(lock_first_byte(lock_file, F_RDLCK), EAGAIN);
}

TEST_F(MountLmdbTest, SharedLockNeedsAnInitializerOnItsMount) {
  ASSERT_EQ(Environment(a, O_RDWR).get_error(), 0);
  EXPECT_EQ(lock_first_byte(open_file(b / "lock.mdb", O_RDWR), F_RDLCK), EAGAIN);
}

TEST_F(MountLmdbTest, UserOfADeletedLockFileExcludesThoseOfItsSuccessor) {
  std::optional<Environment> writer(std::in_place, a, O_RDWR);
  ASSERT_EQ(writer->get_error(), 0);
  ASSERT_TRUE(std::filesystem::remove(b / "lock.mdb"));
  EXPECT_EQ(Environment(b, O_RDWR).get_error(), EAGAIN);
  EXPECT_EQ(Environment(a, O_RDWR).get_error(), EAGAIN);
  writer.reset();
  EXPECT_TRUE(wait_until([&] { return Environment(b, O_RDWR).get_error() == 0; }));
}

TEST_F(MountLmdbTest, OpenerWhoseLockFileIsDeletedIsRefused) {
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_CREAT | O_RDWR);
  ASSERT_TRUE(std::filesystem::remove(a / "lock.mdb"));
  ASSERT_EQ(lock_first_byte(lock_file, F_WRLCK), 0);
  ASSERT_EQ(try_write(lock_file, "\xDE\xC0\xEF\xBE"), 0);
  EXPECT_EQ(lock_first_byte(lock_file, F_RDLCK), EAGAIN);
}

// A read-only user opens the data file before the lock file.
TEST_F(MountLmdbTest, ExclusiveLockRefreshesTheDataFile) {
  ASSERT_EQ(Environment(a, O_RDWR).get_error(), 0);
  write_text_file(a / "data.mdb", "old");
  const SharedMapping mapping(open_file(b / "data.mdb", O_RDWR), 3);
  const std::string_view content = mapping.get_bytes();
  ASSERT_EQ(content, "old");
  ASSERT_EQ(try_write(open_file(a / "data.mdb", O_WRONLY), "new"), 0);
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_RDWR);
  ASSERT_TRUE(wait_until([&] { return lock_first_byte(lock_file, F_WRLCK) == 0; }));
  EXPECT_EQ(content, "new");
}

TEST_F(MountLmdbTest, FlockDoesNotConflictWithAnOpenDatabase) {
  const Environment writer(a, O_RDWR);
  ASSERT_EQ(writer.get_error(), 0);
  for (const char* name : {"data.mdb", "lock.mdb"}) {
    const FileDescriptor file = open_file(a / name, O_RDONLY);
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX | LOCK_NB)), 0) << name;
    EXPECT_EQ(Environment(a, O_RDWR).get_error(), 0) << name;
  }
}

TEST_F(MountLmdbTest, LockfOfTheWholeDataFileDoesNotConflictWithAnOpenDatabase) {
  const Environment writer(a, O_RDWR);
  ASSERT_EQ(writer.get_error(), 0);
  const FileDescriptor file = open_file(a / "data.mdb", O_RDWR);
  EXPECT_EQ(get_errno(lockf(file.get(), F_TLOCK, 0)), 0);
  EXPECT_EQ(get_errno(lockf(open_file(b / "data.mdb", O_RDWR).get(), F_TLOCK, 0)), EAGAIN);
}

TEST_F(MountLmdbTest, LockFileWithOtherContentIsShared) {
  const FileDescriptor data = open_file(a / "f", O_CREAT | O_RDWR);
  const FileDescriptor lock_file = open_file(a / "f-lock", O_CREAT | O_RDWR);
  ASSERT_EQ(lock_first_byte(lock_file, F_RDLCK), 0);
  EXPECT_EQ(lock_first_byte(open_file(b / "f-lock", O_RDWR), F_RDLCK), 0);
}

// The mount b opens a database whose data file it has cached, while the mount a commits.
class MountLmdbOpenerTest : public MountTest {
 protected:
  [[nodiscard]] FileDescriptor open_cached_data_file() const {
    write_text_file(a / "data.mdb", "old");
    FileDescriptor data_file = open_cached_reader(b / "data.mdb");
    EXPECT_EQ(read_content(data_file), "old");  // Stands for the pages of an earlier user.
    return data_file;
  }

  void commit_remotely() const {
    const Environment writer(a, O_RDWR);
    ASSERT_EQ(writer.get_error(), 0);
    ASSERT_EQ(try_write(open_file(a / "data.mdb", O_WRONLY | O_SYNC), "new"), 0);
  }

  // LMDB copies the last transaction id from the data file to the lock file under this lock.
  static std::string read_as_first_user(const FileDescriptor& lock_file,
                                        const FileDescriptor& data_file) {
    EXPECT_TRUE(wait_until([&] { return lock_first_byte(lock_file, F_WRLCK) == 0; }));
    void* address = mmap(nullptr, 3, PROT_READ, MAP_SHARED, data_file.get(), 0);
    EXPECT_NE(address, MAP_FAILED);
    if (address == MAP_FAILED) return "";
    std::string content(static_cast<const char*>(address), 3);
    munmap(address, 3);
    return content;
  }
};

TEST_F(MountLmdbOpenerTest, OpenerOfAnEmptyLockFileSeesARemoteCommit) {
  const FileDescriptor data_file = open_cached_data_file();
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_CREAT | O_RDWR);
  commit_remotely();
  EXPECT_EQ(read_as_first_user(lock_file, data_file), "new");
}

TEST_F(MountLmdbOpenerTest, OpenerSeesARemoteCommitIfTheLockFileIsThenDeleted) {
  const FileDescriptor data_file = open_cached_data_file();
  commit_remotely();
  ASSERT_TRUE(std::filesystem::remove(a / "lock.mdb"));
  const FileDescriptor lock_file = open_file(b / "lock.mdb", O_CREAT | O_RDWR);
  EXPECT_EQ(read_as_first_user(lock_file, data_file), "new");
}

}  // namespace
}  // namespace tetherfs::cluster_test
