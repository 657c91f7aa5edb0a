#include <fcntl.h>

#include <deque>

#include <gtest/gtest.h>

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/directory.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/mappings.h"
#include "simulation/kernel/reads.h"
#include "simulation/kernel/write_back.h"
#include "simulation/kernel/writes.h"
#include "simulation/runtime/process.h"

// Each test repeats, on the model, the test of tests/kernel_contract with the same name.
namespace tetherfs::simulation::kernel {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPageSize = 8;
constexpr std::uint64_t kInitialSize = 12;

class KernelModelTest : public testing::Test {
 protected:
  void TearDown() override {
    process.crash();
    connection.disconnect();
  }

  Thread& create_thread() {
    return threads.emplace_back(process.get_loop(), simulation.get_random(), options,
                                static_cast<std::int32_t>(threads.size() + 1),
                                Thread::Owner::kApplication);
  }

  Reply execute_request(const Request& request) {
    if (request.new_size) content.resize(*request.new_size);
    if (request.opcode == Opcode::kWrite) {
      content.resize(std::max(content.size(), request.offset + request.length));
      content.replace(request.offset, request.length, request.data);
    }
    return {.node = 2,
            .size = content.size(),
            .data = content.substr(std::min(request.offset, content.size()), request.length),
            .keeps_pages = true};
  }

  void receive_request(const Request& request, const ReplyHandler& on_reply) {
    requests.push_back(request);
    auto send_reply = [=, this] { on_reply(execute_request(request)); };
    if (request.opcode != held_opcode) return process.get_loop().post(send_reply);
    held_opcode.reset();
    send_held_reply = send_reply;
  }

  template <typename T>
  static Task<void> store_result(Task<T> call, std::optional<T>& result) {
    result.emplace(co_await call);
  }

  // Runs `call` until its next request with `opcode`, which waits for finish_held_call.
  template <typename T>
  void start_held_call(Opcode opcode, Task<T> call, std::optional<T>& result) {
    held_opcode = opcode;
    calls.spawn(store_result(std::move(call), result));
    simulation.run_for(1ms);
    ASSERT_FALSE(result.has_value());
  }

  void finish_held_call() {
    send_held_reply();
    simulation.run_for(1ms);
  }

  void discard_replies() { inode.attribute_version = connection.advance_attribute_version(); }
  std::uint64_t get_stat_size() {
    return *simulation.run_task(get_attributes(create_thread(), inode, nullptr));
  }
  std::string read_bytes(std::uint64_t offset, std::uint64_t length) {
    return simulation.run_task(read_file(create_thread(), *file, offset, length))->data;
  }
  void store_byte(std::uint64_t offset) {
    ASSERT_TRUE(simulation.run_task(store_bytes(create_thread(), mapping, offset, "b")));
  }

  Simulation simulation;
  Process process{simulation, "kernel"};
  const KernelOptions options{.page_size = kPageSize};
  std::string content = std::string(kInitialSize, 'a');
  std::vector<Request> requests;
  std::optional<Opcode> held_opcode;
  Connection connection{options, "kernel",
                        std::bind_front(&KernelModelTest::receive_request, this)};
  std::function<void()> send_held_reply;
  std::deque<Thread> threads;
  Directory directory{connection};
  std::shared_ptr<File> file =
      *simulation.run_task(directory.open_name(create_thread(), "f", O_RDWR));
  Inode& inode = *file->inode;
  const Mapping mapping = *simulation.run_task(map_file(create_thread(), *file));
  runtime::TaskScope calls;
};

TEST_F(KernelModelTest, InvalidationGivesGetattrReplyToStatButNotToInode) {
  std::optional<Result<std::uint64_t>> size;
  start_held_call(Opcode::kGetAttributes, get_attributes(create_thread(), inode, nullptr), size);
  content = "b";
  discard_replies();
  finish_held_call();
  EXPECT_EQ(**size, 1);
  EXPECT_EQ(inode.size, kInitialSize);
}

TEST_F(KernelModelTest, SetattrLinkAndCreateRepliesInstallSizeDespiteInvalidation) {
  for (const Opcode opcode : {Opcode::kSetAttributes, Opcode::kLink}) {
    std::optional<Result<void>> status;
    start_held_call(opcode,
                    opcode == Opcode::kLink ? directory.link_name(create_thread(), "f", "g")
                                            : change_permissions(create_thread(), inode, 0600),
                    status);
    content.pop_back();
    discard_replies();
    finish_held_call();
    EXPECT_EQ(inode.size, content.size());
  }
}

TEST_F(KernelModelTest, GetattrReplyIsDiscardedDuringTruncationAllocationAndCachedExtension) {
  for (const Opcode opcode : {Opcode::kSetAttributes, Opcode::kAllocate, Opcode::kWrite}) {
    const std::uint64_t size = inode.size;
    Thread& thread = create_thread();
    std::optional<Result<void>> status;
    start_held_call(opcode,
                    opcode == Opcode::kSetAttributes ? truncate_file(thread, inode, nullptr, 10)
                    : opcode == Opcode::kAllocate    ? allocate_range(thread, *file, 0, 0, 1)
                                                     : write_file(thread, *file, 20, "b", {}),
                    status);
    content = "b";
    EXPECT_EQ(get_stat_size(), 1);
    EXPECT_EQ(inode.size, size);
    finish_held_call();
  }
}

TEST_F(KernelModelTest, GrowthByGetattrExposesPadding) {
  ASSERT_EQ(read_bytes(kPageSize, 1), "a");
  content += 'a';
  EXPECT_EQ(read_bytes(kInitialSize, 1), std::string(1, '\0'));
}

TEST_F(KernelModelTest, ShortReadLowersSize) {
  content = "b";
  EXPECT_EQ(read_bytes(0, 2), "b");
  EXPECT_EQ(inode.size, 1);
}

TEST_F(KernelModelTest, ShortReadGivesPaddingIfInodeWasInvalidated) {
  std::optional<Result<ReadResult>> result;
  start_held_call(Opcode::kRead, read_file(create_thread(), *file, 0, 2), result);
  content = "b";
  discard_replies();
  finish_held_call();
  EXPECT_EQ((*result)->data, std::string("b\0", 2));
}

TEST_F(KernelModelTest, ShrinkingZeroesReferencedLastPage) {
  ASSERT_EQ(read_bytes(0, 2), "aa");
  const PagePointer reference = inode.find_page(0);
  content = "a";
  ASSERT_EQ(get_stat_size(), 1);
  EXPECT_EQ(reference->bytes.substr(0, 2), std::string("a\0", 2));
}

TEST_F(KernelModelTest, DontNeedSkipsReferencedAndMappedPages) {
  const auto is_evictable = [this] {
    simulation.run_task(advise_dont_need(create_thread(), inode, kPageSize, kPageSize));
    return !inode.find_page(1);
  };
  ASSERT_EQ(read_bytes(kPageSize, 1), "a");
  PagePointer reference = inode.find_page(1);
  EXPECT_FALSE(is_evictable());
  reference = nullptr;
  EXPECT_TRUE(is_evictable());
  EXPECT_EQ(*simulation.run_task(load_bytes(create_thread(), mapping, kPageSize, 1)), "a");
  EXPECT_FALSE(is_evictable());
}

TEST_F(KernelModelTest, StoreToCachedPageSendsNoUpcallAndWriteBackEndsAtSize) {
  ASSERT_EQ(read_bytes(0, kInitialSize).size(), kInitialSize);
  requests.clear();
  store_byte(kInitialSize - 1);
  store_byte(kInitialSize);
  EXPECT_TRUE(requests.empty());
  simulation.run_task(write_and_wait(create_thread(), inode));
  EXPECT_EQ(content, std::string(kInitialSize - 1, 'a') + 'b');
}

TEST_F(KernelModelTest, TruncationBlocksEvictionOfModifiedPage) {
  std::optional<Result<void>> status;
  start_held_call(Opcode::kSetAttributes,
                  truncate_file(create_thread(), inode, nullptr, kInitialSize), status);
  store_byte(0);
  calls.spawn(notify_invalidation(create_thread(), inode, 0, 0));
  simulation.run_for(1s);
  EXPECT_EQ(calls.get_task_count(), 2);
  finish_held_call();
  EXPECT_EQ(calls.get_task_count(), 0);
  EXPECT_EQ(content[0], 'b');
}

TEST_F(KernelModelTest, SmallerSizeInReplyDiscardsModifiedPages) {
  store_byte(kPageSize);
  for (const std::uint64_t size : {kPageSize, kInitialSize}) {
    content.assign(size, 'a');
    ASSERT_EQ(get_stat_size(), size);
  }
  EXPECT_EQ(read_bytes(kPageSize, 1), "a");
}

}  // namespace
}  // namespace tetherfs::simulation::kernel
