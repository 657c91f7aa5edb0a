#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <system_error>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"
#include "storage/store/rocksdb_store.h"

namespace tetherfs::cluster_test {
namespace {

// A store of 24 MiB. Its free space is `capacity_bytes_` minus the size of its files.
class StoreCompactionSpaceTest : public testing::Test {
 protected:
  static constexpr int kValueCount = 768;
  static constexpr int kValuesPerTable = 256;
  static constexpr std::uint64_t kValueBytes = 32 * kKibibyte;
  static constexpr std::uint64_t kCancellationThresholdBytes = 8 * kMebibyte;

  void SetUp() override {
    storage::RocksDbOptions options;
    options.measure_free_bytes = [this] {
      const std::uint64_t capacity_bytes = capacity_bytes_;
      const std::uint64_t free_bytes =
          capacity_bytes - std::min(capacity_bytes, measure_store_bytes());
      if (free_bytes < kCancellationThresholdBytes) is_canceled_ = true;
      return free_bytes;
    };
    // The store calls this between compactions.
    options.reserve_bytes = [this](std::uint64_t table_bytes) {
      table_bytes_ = table_bytes;
      if (is_canceled_.exchange(false)) ++cancellation_count_;
    };
    store_ = storage::open_rocksdb_store(directory_.get_path(), options);
    for (int index = 0; index < kValueCount; ++index) {
      store_->write({{storage::Mutation::Type::kPut, make_key(index),
                      make_random_bytes(kValueBytes, index)}});
      if ((index + 1) % kValuesPerTable == 0) store_->sync();
    }
    ASSERT_TRUE(wait_until([&] { return table_bytes_ >= kValueCount * kValueBytes; }));
  }

  static std::string make_key(int index) {
    return fmt::format("{:0{}}", index, storage::kKeyPrefixBytes);
  }

  std::uint64_t measure_store_bytes() const {
    std::uint64_t total_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      std::error_code error;  // The store removes files concurrently.
      const std::uint64_t file_bytes = entry.file_size(error);
      if (!error) total_bytes += file_bytes;
    }
    return total_bytes;
  }

  void erase_values(int stride) {
    for (int index = 0; index < kValueCount; index += stride)
      store_->write({{storage::Mutation::Type::kErase, make_key(index), ""}});
    store_->sync();
  }

  void set_free_bytes(std::uint64_t free_bytes) {
    capacity_bytes_ = measure_store_bytes() + free_bytes;
  }

  bool is_space_reclaimed() const { return table_bytes_ < kValueCount * kValueBytes * 9 / 10; }

  void expect_half_of_the_values() const {
    ASSERT_TRUE(wait_until([&] { return table_bytes_ < kValueCount * kValueBytes * 6 / 10; }));
    for (int index = 0; index < kValueCount; index += 2) {
      EXPECT_FALSE(store_->get(make_key(index)));
      EXPECT_TRUE(store_->get(make_key(index + 1)) == make_random_bytes(kValueBytes, index + 1));
    }
  }

  TemporaryDirectory directory_;
  std::atomic<std::uint64_t> capacity_bytes_ = 1024 * kMebibyte;
  std::atomic<std::uint64_t> table_bytes_ = 0;
  std::atomic<bool> is_canceled_ = false;
  std::atomic<int> cancellation_count_ = 0;
  std::shared_ptr<storage::KeyValueStore> store_;
};

TEST_F(StoreCompactionSpaceTest, ErasingAllValuesReclaimsSpace) {
  erase_values(/*stride=*/1);
  set_free_bytes(12 * kMebibyte);
  EXPECT_TRUE(wait_until([&] { return is_space_reclaimed(); }));
}

TEST_F(StoreCompactionSpaceTest, ErasingHalfOfTheValuesReclaimsSpace) {
  erase_values(/*stride=*/2);
  set_free_bytes(12 * kMebibyte);
  expect_half_of_the_values();
}

TEST_F(StoreCompactionSpaceTest, StepIsCanceledIfItsSpaceIsTaken) {
  erase_values(/*stride=*/2);
  // The input of a step fits, but its last writes lack their margin for other stores.
  set_free_bytes(8 * kMebibyte + 512 * kKibibyte);
  ASSERT_TRUE(wait_until([&] { return cancellation_count_ >= 2; }));
  EXPECT_FALSE(is_space_reclaimed());

  erase_values(/*stride=*/2);  // The store still accepts writes.
  set_free_bytes(12 * kMebibyte);
  expect_half_of_the_values();
}

TEST_F(StoreCompactionSpaceTest, StepsKeepTheNewestValuesAndRangeErasures) {
  constexpr int kFirstErasedIndex = 100;
  constexpr int kEndErasedIndex = 200;
  for (const char* value : {"older", "newest"}) {
    for (int index = 0; index < kValueCount; index += 2)
      store_->write({{storage::Mutation::Type::kPut, make_key(index), value}});
    store_->sync();
  }
  store_->write({{storage::Mutation::Type::kEraseRange, make_key(kFirstErasedIndex),
                  make_key(kEndErasedIndex)}});
  store_->sync();
  set_free_bytes(12 * kMebibyte);
  ASSERT_TRUE(wait_until([&] { return table_bytes_ < kValueCount * kValueBytes / 2; }));
  for (int index = 0; index < kValueCount; ++index) {
    std::optional<std::string> expected;
    if (index < kFirstErasedIndex || index >= kEndErasedIndex)
      expected = index % 2 == 0 ? "newest" : make_random_bytes(kValueBytes, index);
    EXPECT_TRUE(store_->get(make_key(index)) == expected) << index;
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
