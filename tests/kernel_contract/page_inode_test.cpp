// The page connection, and a mount whose descriptors pass through to it.
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "kernel_contract/contract_fixture.h"

namespace tetherfs::kernel_contract {
namespace {

using namespace std::chrono_literals;
using runtime::FileDescriptor;

constexpr std::uint32_t kPassthrough = 1 << 7;  // FOPEN_PASSTHROUGH

// `daemon` is the page connection and `file` its descriptor. `reader` passes through to that.
class PageInodeContractTest : public KernelContractTest {
 protected:
  PageInodeContractTest() { connection_type = ConnectionType::kPages; }

  void SetUp() override {
    KernelContractTest::SetUp();
    if (IsSkipped()) return;
    mount.emplace(/*requests_direct_mmap=*/true, ConnectionType::kPassthroughMount);
    if (!mount->set_backing_file(file)) GTEST_SKIP() << "the kernel lacks FUSE passthrough";
    reader = open_mounted_file(O_RDONLY, kPassthrough);
    ASSERT_TRUE(reader.is_open());
  }

  void TearDown() override {
    if (mount) mount->abort_connection();
    KernelContractTest::TearDown();
  }

  [[nodiscard]] FileDescriptor open_mounted_file(int flags, std::uint32_t open_flags) {
    mount->set_open_flags(open_flags);
    return FileDescriptor(open((mount->get_path() / "file").c_str(), flags | O_CLOEXEC));
  }

  // Returns the number of GETATTRs that a read of one byte sends to the page connection.
  [[nodiscard]] std::size_t count_lease_checks() const {
    const std::size_t initial_count = daemon->list_upcalls(FUSE_GETATTR).size();
    char byte = 0;
    EXPECT_EQ(pread(reader.get(), &byte, 1, 0), 1);
    return daemon->list_upcalls(FUSE_GETATTR).size() - initial_count;
  }

  void refresh_attributes() const {
    struct statx status{};
    EXPECT_EQ(statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status), 0);
  }

  // Call it on a thread of its own.
  [[nodiscard]] long write_without_fsetid(const std::string& bytes, off_t offset) const {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
    syscall(SYS_capget, &header, sets.data());
    sets[0].effective &= ~(1U << CAP_FSETID);
    syscall(SYS_capset, &header, sets.data());
    return pwrite(file, bytes.data(), bytes.size(), offset);
  }

  std::optional<ScriptedDaemon> mount;
  FileDescriptor reader;
};

TEST_F(PageInodeContractTest, NoReplyChangesTheSize) {
  for (const long size : {initial_size + 10, 10L}) {
    daemon->set_content(std::string(size, 'b'));
    daemon->invalidate_inode(0, 0);
    refresh_attributes();
    EXPECT_EQ(read_bytes(0, 2 * page_size).size(), initial_size);
    EXPECT_EQ(get_kernel_size(), initial_size);
  }
}

TEST_F(PageInodeContractTest, ReadSendsAGetattrOnlyWithoutATimeout) {
  EXPECT_EQ(count_lease_checks(), 1);
  EXPECT_EQ(count_lease_checks(), 1);
  daemon->set_attribute_timeout(1h);
  EXPECT_EQ(count_lease_checks(), 1);
  EXPECT_EQ(count_lease_checks(), 0);
  EXPECT_TRUE(mount->list_upcalls(FUSE_READ).empty());
}

TEST_F(PageInodeContractTest, TimeoutEndsByItself) {
  daemon->set_attribute_timeout(1s);
  EXPECT_EQ(count_lease_checks(), 1);
  std::this_thread::sleep_for(1s + 20ms);
  EXPECT_EQ(count_lease_checks(), 1);
}

TEST_F(PageInodeContractTest, ForcedStatxEndsTheTimeout) {
  daemon->set_attribute_timeout(1h);
  EXPECT_EQ(count_lease_checks(), 1);
  daemon->set_attribute_timeout(0s);
  daemon->invalidate_inode(-1, 0);
  refresh_attributes();
  EXPECT_EQ(count_lease_checks(), 1);
}

TEST_F(PageInodeContractTest, InvalidationDiscardsTheTimeoutOfAnEarlierGetattr) {
  char byte = 0;
  const auto [call, upcall] =
      start_held_call(FUSE_GETATTR, [&] { return pread(reader.get(), &byte, 1, 0); });
  daemon->invalidate_inode(-1, 0);
  daemon->set_attribute_timeout(1h);
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), 1);
  EXPECT_EQ(count_lease_checks(), 1);
}

TEST_F(PageInodeContractTest, WriteGoesThroughTheReferencedPageBeforeTheSizeGrows) {
  PageReference reference(reader.get(), page_size, 4);
  ASSERT_EQ(start_call([&] { return write_without_fsetid("bb", page_size); }).get(), 2);
  const auto [call, upcall] =
      start_held_call(FUSE_WRITE, [&] { return write_without_fsetid("cc", initial_size); });
  EXPECT_EQ(upcall.get_arguments<fuse_write_in>().write_flags & FUSE_WRITE_CACHE, 0);
  EXPECT_EQ(get_kernel_size(), initial_size);
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), 2);
  EXPECT_EQ(reference.take_bytes(), "bbaa");
  EXPECT_TRUE(probe_cached_page(1));
  EXPECT_EQ(read_bytes(initial_size - 1, 10), "acc");
  EXPECT_EQ(fdatasync(file), 0);
  EXPECT_EQ(daemon->list_upcalls(FUSE_WRITE).size(), 2);
}

TEST_F(PageInodeContractTest, FallocateRaisesTheSizeAndKeepsThePages) {
  ASSERT_EQ(read_bytes(0, 1), "a");
  ASSERT_EQ(fallocate(file, 0, 4 * page_size - 1, 1), 0);
  EXPECT_EQ(get_kernel_size(), 4 * page_size);
  EXPECT_TRUE(probe_cached_page(0));
}

TEST_F(PageInodeContractTest, TruncationLowersTheSizeBeforeItWaitsForARead) {
  char byte = 0;
  const auto [read, upcall] =
      start_held_call(FUSE_READ, [&] { return pread(reader.get(), &byte, 1, page_size); });
  const PendingCall truncation = start_call([this] { return ftruncate(file, 10); });
  EXPECT_TRUE(cluster_test::wait_until([this] { return get_kernel_size() == 10; }));
  EXPECT_TRUE(is_blocked(truncation));
  daemon->send_reply(upcall);
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_EQ(read.get(), 0);
}

TEST_F(PageInodeContractTest, DirectWriterBypassesThePagesAndSharesThemInAMapping) {
  ASSERT_EQ(read_bytes(0, 1), "a");
  FileDescriptor writer = open_mounted_file(O_RDWR, kPassthrough | FOPEN_DIRECT_IO);
  ASSERT_EQ(pwrite(writer.get(), "b", 1, 0), 1);
  EXPECT_EQ(mount->get_content(), "b");
  auto* const mapping =
      static_cast<char*>(mmap(nullptr, page_size, PROT_WRITE, MAP_SHARED, writer.get(), 0));
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_TRUE(probe_cached_page(0));
  writer = {};
  mapping[1] = 'c';
  EXPECT_EQ(read_bytes(0, 2), "ac");
  EXPECT_TRUE(daemon->list_upcalls(FUSE_RELEASE).empty());
  munmap(mapping, page_size);
  EXPECT_TRUE(
      cluster_test::wait_until([this] { return !daemon->list_upcalls(FUSE_RELEASE).empty(); }));
  EXPECT_EQ(daemon->get_content().substr(0, 2), "ac");
}

TEST_F(PageInodeContractTest, DescriptorWithoutPassthroughCannotOpenBesideOneWithIt) {
  EXPECT_FALSE(open_mounted_file(O_WRONLY, FOPEN_DIRECT_IO).is_open());
  EXPECT_FALSE(open_mounted_file(O_RDONLY, FOPEN_KEEP_CACHE).is_open());
}

TEST_F(PageInodeContractTest, ResendRepeatsAnUnansweredUpcall) {
  char byte = 0;
  const auto [call, upcall] =
      start_held_call(FUSE_READ, [&] { return pread(reader.get(), &byte, 1, 0); });
  daemon->request_resend();
  EXPECT_EQ(call.get(), 1);
  EXPECT_EQ(daemon->list_upcalls(FUSE_READ).back().header.unique,
            upcall.header.unique | std::uint64_t{1} << 63);
}

}  // namespace
}  // namespace tetherfs::kernel_contract
