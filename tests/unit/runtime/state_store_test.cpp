#include "runtime/state/state_store.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <random>
#include <thread>

#include <gtest/gtest.h>

#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

using Record = StateStore::Record;

constexpr StateStore::RecordType kType = 7;
constexpr std::size_t kRecordsPerTransaction = 5;

class StateStoreTest : public testing::Test {
 protected:
  [[nodiscard]] FileDescriptor duplicate_file() const { return FileDescriptor(dup(file.get())); }

  [[nodiscard]] std::vector<std::uint64_t> recover_keys() const {
    StateStore store(duplicate_file());
    std::vector<std::uint64_t> keys;
    for (const Record& record : store.take_records(kType)) keys.push_back(record.get_key());
    return keys;
  }

  FileDescriptor file = create_memory_file("state");
};

// Replaces all records with those of the next key, until the process is killed.
[[noreturn]] void run_transactions(FileDescriptor file, int started_pipe) {
  StateStore store(std::move(file));
  std::vector<Record> records = store.take_records(kType);
  std::uint64_t key = records.empty() ? 0 : records.front().get_key();
  records.resize(kRecordsPerTransaction);
  for (std::mt19937_64 random(key);; close(std::exchange(started_pipe, -1))) {
    ++key;
    for (Record& record : records) {
      record = store.add_record(kType, key, random() % (1U << (random() % 14)));
      std::ranges::fill(record.get_bytes(), static_cast<char>(key));
    }
    store.commit();
  }
}

TEST_F(StateStoreTest, RecoversOnlyCommittedChanges) {
  {
    StateStore store(duplicate_file());
    const Record second = store.add_record(kType, 2, 10);
    Record first = store.add_record(kType, 1, 10);
    Record removed = store.add_record(kType, 3, 10);
    store.commit();
    removed = {};
    store.commit();
    first = store.add_record(kType, 4, 10);
  }
  EXPECT_EQ(recover_keys(), (std::vector<std::uint64_t>{1, 2}));
  // A commit of the next store must not complete the transaction that was rolled back.
  StateStore(duplicate_file()).commit();
  EXPECT_EQ(recover_keys(), (std::vector<std::uint64_t>{1, 2}));
}

TEST_F(StateStoreTest, KillLeavesOneWholeTransaction) {
  for (int round = 0; round < 100; ++round) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const pid_t child = fork();
    if (child == 0) run_transactions(duplicate_file(), ends[1]);
    close(ends[1]);
    char byte = 0;
    EXPECT_EQ(read(FileDescriptor(ends[0]).get(), &byte, 1), 0);
    std::this_thread::sleep_for(std::chrono::microseconds(round));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    StateStore store(duplicate_file());
    const std::vector<Record> records = store.take_records(kType);
    ASSERT_EQ(records.size(), kRecordsPerTransaction);
    for (const Record& record : records) {
      ASSERT_EQ(record.get_key(), records.front().get_key());
      ASSERT_EQ(std::ranges::count(record.get_bytes(), static_cast<char>(record.get_key())),
                std::ssize(record.get_bytes()));
    }
  }
}

TEST_F(StateStoreTest, ReleasesUnusedMemoryAndKeepsRecords) {
  constexpr std::size_t kRecordBytes = 4096;
  {
    StateStore store(duplicate_file());
    std::vector<Record> records(10'000);
    for (std::size_t index = 0; index < records.size(); ++index) {
      records[index] = store.add_record(kType, index, kRecordBytes);
      std::ranges::fill(records[index].get_bytes(), 'x');
    }
    const Record kept = std::move(records[5000]);
    records.clear();
    store.commit();
    store.release_unused_memory();
    store.release_unused_memory();

    struct stat status{};
    ASSERT_EQ(fstat(file.get(), &status), 0);
    EXPECT_LT(status.st_blocks * 512, 10 << 20);
    EXPECT_EQ(std::ranges::count(kept.get_bytes(), 'x'), kRecordBytes);
    const Record large = store.add_record(kType, 1, 40 << 20);
    store.commit();
  }
  EXPECT_EQ(recover_keys(), (std::vector<std::uint64_t>{1, 5000}));
}

TEST_F(StateStoreTest, EachStoreHasHigherNumbers) {
  const std::uint64_t first_number = StateStore(duplicate_file()).get_first_number();
  EXPECT_GE(StateStore(duplicate_file()).get_first_number(), first_number + (1ULL << 40));
}

TEST_F(StateStoreTest, RejectsAnotherFormat) {
  ASSERT_EQ(ftruncate(file.get(), 1 << 20), 0);
  EXPECT_THROW(StateStore{duplicate_file()}, SetupError);
}

}  // namespace
}  // namespace tetherfs::runtime
