#include "kernel_contract/contract_fixture.h"

#include <array>
#include <system_error>

#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::kernel_contract {

bool is_blocked(const PendingCall& call) {
  return call.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout;
}

bool wait_for_call(const PendingCall& call) {
  return call.wait_for(cluster_test::kDefaultTimeout) == std::future_status::ready;
}

// splice(2) puts the cached page itself into the pipe.
PageReference::PageReference(int file, off_t offset, std::size_t length) : length_(length) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  read_end_ = runtime::FileDescriptor(ends[0]);
  const runtime::FileDescriptor write_end(ends[1]);
  EXPECT_EQ(splice(file, &offset, write_end.get(), nullptr, length, 0), length);
}

std::string PageReference::take_bytes() {
  std::string bytes(length_, '?');
  EXPECT_EQ(read(read_end_.get(), bytes.data(), length_), length_);
  return bytes;
}

void KernelContractTest::SetUp() {
  if (geteuid() != 0) GTEST_SKIP() << "mount(2) requires root";
  if (const auto error = cluster_test::find_fuse_error()) GTEST_SKIP() << *error;
  daemon.emplace(requests_direct_mmap, connection_type);
  daemon->set_content(std::string(initial_size, 'a'));
  file = open_file(O_RDWR);
}

void KernelContractTest::TearDown() {
  if (daemon) daemon->abort_connection();
  calls_.clear();
  for (const std::span<char> mapping : mappings_) munmap(mapping.data(), mapping.size());
}

int KernelContractTest::open_file(int flags, std::uint32_t open_flags) {
  daemon->set_open_flags(open_flags);
  const int descriptor = open(get_path().c_str(), flags | O_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "open");
  descriptors_.emplace_back(descriptor);
  return descriptor;
}

char* KernelContractTest::map_file() {
  const std::size_t length = 4 * page_size;
  void* address = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return mappings_.emplace_back(static_cast<char*>(address), length).data();
}

PendingCall KernelContractTest::start_call(std::function<long()> call) {
  return calls_.emplace_back(std::async(std::launch::async, [call = std::move(call)] {
    const long result = call();
    return result < 0 ? -errno : result;
  }));
}

std::pair<PendingCall, Upcall> KernelContractTest::start_held_call(fuse_opcode opcode,
                                                                   std::function<long()> call) {
  daemon->hold_next_upcall(opcode);
  const PendingCall pending_call = start_call(std::move(call));
  return {pending_call, daemon->take_held_upcall()};
}

long KernelContractTest::get_kernel_size() const {
  struct statx status{};
  if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return -1;
  return static_cast<long>(status.stx_size);
}

long KernelContractTest::get_stat_size() const {
  struct stat status{};
  return fstat(file, &status) == 0 ? status.st_size : -1;
}

std::string KernelContractTest::read_bytes(off_t offset, std::size_t length) const {
  std::string bytes(length, '?');
  const ssize_t count = pread(file, bytes.data(), length, offset);
  if (count < 0) throw std::system_error(errno, std::generic_category(), "pread");
  bytes.resize(count);
  return bytes;
}

bool KernelContractTest::probe_cached_page(long index) const {
  const std::size_t read_count = daemon->list_upcalls(FUSE_READ).size();
  EXPECT_EQ(read_bytes(index * page_size, 1).size(), 1);
  return daemon->list_upcalls(FUSE_READ).size() == read_count;
}

}  // namespace tetherfs::kernel_contract
