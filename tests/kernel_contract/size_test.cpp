#include "kernel_contract/contract_fixture.h"

// Which replies change the kernel's size of a file, and which calls hold the inode lock.
namespace tetherfs::kernel_contract {
namespace {

TEST_F(KernelContractTest, GetattrReplyInstallsLargerAndSmallerSizes) {
  for (const long size : {3 * page_size, 10L}) {
    daemon->set_content(std::string(size, 'b'));
    EXPECT_NE(get_kernel_size(), size);
    EXPECT_EQ(get_stat_size(), size);
    EXPECT_EQ(get_kernel_size(), size);
  }
}

TEST_F(KernelContractTest, InvalidationGivesGetattrReplyToStatButNotToInode) {
  ASSERT_EQ(read_bytes(0, 1), "a");
  const auto [call, upcall] = start_held_call(FUSE_GETATTR, [this] { return get_stat_size(); });
  daemon->set_content("b");
  daemon->invalidate_inode(-1, 0);
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), 1);
  EXPECT_EQ(get_kernel_size(), initial_size);
  EXPECT_TRUE(probe_cached_page(0));
}

TEST_F(KernelContractTest, LookupReplyInstallsSizeUnlessInodeWasInvalidated) {
  for (const bool is_invalidated : {true, false}) {
    const auto [call, upcall] =
        start_held_call(FUSE_LOOKUP, [this] { return open_file(O_PATH) >= 0 ? 0 : -1; });
    daemon->set_content("b");
    if (is_invalidated) daemon->invalidate_inode(-1, 0);
    daemon->send_reply(upcall);
    ASSERT_EQ(call.get(), 0);
    EXPECT_EQ(get_kernel_size(), is_invalidated ? initial_size : 1);
  }
}

TEST_F(KernelContractTest, InstalledReplySupersedesEarlierGetattr) {
  const auto [call, upcall] = start_held_call(FUSE_GETATTR, [this] { return get_stat_size(); });
  ASSERT_EQ(get_stat_size(), initial_size);
  daemon->set_content("b");
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), 1);
  EXPECT_EQ(get_kernel_size(), initial_size);
}

TEST_F(KernelContractTest, SetattrLinkAndCreateRepliesInstallSizeDespiteInvalidation) {
  const std::vector<std::pair<fuse_opcode, std::function<long()>>> calls = {
      {FUSE_SETATTR, [this] { return fchmod(file, 0600); }},
      {FUSE_LINK, [this] { return link(get_path().c_str(), get_path("absent-link").c_str()); }},
      {FUSE_CREATE,
       [this] { return close(open(get_path("absent").c_str(), O_CREAT | O_RDWR, 0600)); }}};
  long size = initial_size;
  for (const auto& [opcode, function] : calls) {
    const auto [call, upcall] = start_held_call(opcode, function);
    daemon->set_content(std::string(--size, 'b'));
    daemon->invalidate_inode(-1, 0);
    daemon->send_reply(upcall);
    ASSERT_EQ(call.get(), 0) << "opcode " << opcode;
    EXPECT_EQ(get_kernel_size(), size) << "opcode " << opcode;
  }
}

TEST_F(KernelContractTest, GetattrReplyIsDiscardedDuringTruncationAllocationAndCachedExtension) {
  const std::vector<std::pair<fuse_opcode, std::function<long()>>> calls = {
      {FUSE_SETATTR, [this] { return ftruncate(file, 10); }},
      {FUSE_FALLOCATE, [this] { return fallocate(file, 0, 0, 1); }},
      {FUSE_WRITE, [this] { return pwrite(file, "b", 1, 2 * page_size); }}};
  for (const auto& [opcode, function] : calls) {
    const auto [call, upcall] = start_held_call(opcode, function);
    daemon->set_content("b");
    EXPECT_EQ(get_stat_size(), 1);
    EXPECT_EQ(get_kernel_size(), initial_size) << "opcode " << opcode;
    daemon->send_error(upcall, EIO);
    EXPECT_EQ(call.get(), -EIO);
  }
}

TEST_F(KernelContractTest, GetattrReplyIsInstalledDuringChownAndDirectWrite) {
  const int direct_file = open_file(O_WRONLY, FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE);
  const std::vector<std::pair<fuse_opcode, std::function<long()>>> calls = {
      {FUSE_SETATTR, [this] { return fchownat(file, "", -1, -1, AT_EMPTY_PATH); }},
      {FUSE_WRITE, [&] { return pwrite(direct_file, "b", 1, 3 * page_size); }}};
  long size = initial_size;
  for (const auto& [opcode, function] : calls) {
    const auto [call, upcall] = start_held_call(opcode, function);
    daemon->set_content(std::string(++size, 'b'));
    EXPECT_EQ(get_stat_size(), size);
    EXPECT_EQ(get_kernel_size(), size) << "opcode " << opcode;
    daemon->send_error(upcall, EIO);
    EXPECT_EQ(call.get(), -EIO);
  }
}

TEST_F(KernelContractTest, FailedStoreRaisesSizeAndChangesNoPage) {
  char* bytes = map_file();
  bytes[initial_size] = 'b';
  daemon->set_content(std::string(3 * page_size, 'c'));
  for (const long size : {initial_size + 1, 3 * page_size}) {
    daemon->store_unreadable_byte(size - 1);
    EXPECT_EQ(get_kernel_size(), size);
  }
  daemon->store_unreadable_byte(0);
  EXPECT_EQ(get_kernel_size(), 3 * page_size);
  EXPECT_EQ(read_bytes(0, 1), "a");
  EXPECT_EQ(read_bytes(initial_size - 1, 2), "ab");
  EXPECT_EQ(read_bytes(3 * page_size - 2, 2), "cc");
}

TEST_F(KernelContractTest, FailedStoreRaisesUnstableSizeAndSupersedesGetattr) {
  const auto [stat_call, getattr] =
      start_held_call(FUSE_GETATTR, [this] { return get_stat_size(); });
  const auto [call, upcall] =
      start_held_call(FUSE_FALLOCATE, [this] { return fallocate(file, 0, 0, 1); });
  daemon->store_unreadable_byte(initial_size);
  daemon->send_error(upcall, EIO);
  call.wait();
  daemon->send_reply(getattr);
  EXPECT_EQ(stat_call.get(), initial_size);
  EXPECT_EQ(get_kernel_size(), initial_size + 1);
}

TEST_F(KernelContractTest, FailedStoreRaisesSizeBeforeItWaitsForHeldRead) {
  const auto [call, upcall] =
      start_held_call(FUSE_READ, [this] { return std::ssize(read_bytes(page_size, 1)); });
  const PendingCall store = start_call([this] {
    daemon->store_unreadable_byte(initial_size);
    return 0;
  });
  EXPECT_TRUE(cluster_test::wait_until([this] { return get_kernel_size() == initial_size + 1; }));
  EXPECT_TRUE(is_blocked(store));
  daemon->send_reply(upcall);
  EXPECT_TRUE(wait_for_call(store));
}

TEST_F(KernelContractTest, ChownWithoutIdsSendsSetattrWithoutChanges) {
  const int path_file = open_file(O_PATH);
  ASSERT_EQ(fchownat(path_file, "", -1, -1, AT_EMPTY_PATH), 0);
  const std::vector<Upcall> upcalls = daemon->list_upcalls(FUSE_SETATTR);
  ASSERT_EQ(upcalls.size(), 1);
  EXPECT_EQ(upcalls[0].get_arguments<fuse_setattr_in>().valid & ~FATTR_KILL_SUIDGID, 0);
  EXPECT_EQ(upcalls[0].header.pid, gettid());
}

TEST_F(KernelContractTest, ChownWaitsForCallsThatHoldInodeLock) {
  const int direct_file = open_file(O_WRONLY, FOPEN_DIRECT_IO);
  const std::vector<std::pair<fuse_opcode, std::function<long()>>> calls = {
      {FUSE_SETATTR, [this] { return fchmod(file, 0600); }},
      {FUSE_LINK, [this] { return link(get_path().c_str(), get_path("absent").c_str()); }},
      {FUSE_RENAME, [this] { return rename(get_path().c_str(), get_path("absent").c_str()); }},
      {FUSE_GETATTR, [this] { return lseek(file, 0, SEEK_END); }},
      {FUSE_FSYNC, [this] { return fsync(file); }},
      {FUSE_FALLOCATE, [this] { return fallocate(file, 0, 0, 1); }},
      {FUSE_WRITE, [&] { return pwrite(direct_file, "b", 1, 0); }}};
  for (const auto& [opcode, function] : calls) {
    const auto [call, upcall] = start_held_call(opcode, function);
    const PendingCall chown_call =
        start_call([this] { return fchownat(file, "", -1, -1, AT_EMPTY_PATH); });
    EXPECT_TRUE(is_blocked(chown_call)) << "opcode " << opcode;
    daemon->send_error(upcall, EIO);
    EXPECT_EQ(call.get(), -EIO);
    EXPECT_EQ(chown_call.get(), 0);
  }
}

TEST_F(KernelContractTest, OpenAndFlushUpcallsDoNotHoldInodeLock) {
  const auto open_and_close = [this] { return close(open(get_path().c_str(), O_RDWR)); };
  for (const fuse_opcode opcode : {FUSE_OPEN, FUSE_FLUSH}) {
    const auto [call, upcall] = start_held_call(opcode, open_and_close);
    EXPECT_TRUE(wait_for_call(start_call([this] { return fchown(file, -1, -1); })));
    daemon->send_reply(upcall);
    EXPECT_EQ(call.get(), 0);
  }
}

TEST_F(KernelContractTest, SeekToEndReturnsSizeOfInodeIfReplyIsDiscarded) {
  const auto [call, upcall] =
      start_held_call(FUSE_GETATTR, [this] { return lseek(file, 0, SEEK_END); });
  EXPECT_NE(upcall.get_arguments<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH, 0);
  daemon->set_content("b");
  daemon->invalidate_inode(-1, 0);
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), initial_size);
}

TEST_F(KernelContractTest, StaleOperandIsRetriedExactlyOnce) {
  daemon->hold_next_upcall(FUSE_OPEN);
  const auto [call, upcall] =
      start_held_call(FUSE_OPEN, [this] { return open(get_path().c_str(), O_RDONLY); });
  const std::size_t lookup_count = daemon->list_upcalls(FUSE_LOOKUP).size();
  daemon->send_error(upcall, ESTALE);
  daemon->send_error(daemon->take_held_upcall(), ESTALE);
  EXPECT_EQ(call.get(), -ESTALE);
  EXPECT_EQ(daemon->list_upcalls(FUSE_LOOKUP).size(), lookup_count + 1);
}

}  // namespace
}  // namespace tetherfs::kernel_contract
