#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "storage/store/rocksdb_store.h"

namespace tetherfs::storage {
namespace {

class RocksDbFullDiskTest : public testing::Test {
 protected:
  // The mount is private to this thread and to those that it starts.
  void SetUp() override {
    if (::unshare(CLONE_NEWNS) != 0 ||
        ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
        ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=16m") != 0) {
      GTEST_SKIP() << "this process cannot mount a tmpfs";
    }
  }

  void TearDown() override {
    if (!IsSkipped()) ::umount2(disk.c_str(), MNT_DETACH);
  }

  const std::filesystem::path disk = "/dev/shm";
};

TEST_F(RocksDbFullDiskTest, OpensAndSyncsWithOnlyTheSpaceThatItRequests) {
  std::ofstream(disk / "filler") << std::string(16 * kMebibyte, 'x');
  RocksDbOptions options;
  options.release_reserved_space = [&] {
    std::filesystem::resize_file(disk / "filler",
                                 std::filesystem::file_size(disk / "filler") - 4 * kKibibyte);
    return true;
  };
  const std::string key(kKeyPrefixBytes, 'k');
  for (const std::string value : {"first", "second"}) {
    const auto store = open_rocksdb_store(disk / "store", options);
    store->write({{Mutation::Type::kPut, key, value}});
    store->sync();
    EXPECT_EQ(store->get(key), value);
  }
}

TEST_F(RocksDbFullDiskTest, SyncContinuesOnceThereIsSpace) {
  int call_count = 0;
  RocksDbOptions options;
  options.release_reserved_space = [&] {
    if (++call_count == 3) std::filesystem::remove(disk / "filler");
    return call_count < 100;
  };
  std::mt19937 random(1);
  std::string value(kMebibyte, '\0');
  for (char& byte : value) byte = static_cast<char>(random());
  const std::string key(kKeyPrefixBytes, 'k');
  {
    const auto store = open_rocksdb_store(disk / "store", options);
    std::ofstream(disk / "filler") << std::string(16 * kMebibyte, 'x');
    store->write({{Mutation::Type::kPut, key, value}});
    store->sync();
    EXPECT_EQ(call_count, 3);
    store->write({{Mutation::Type::kPut, key + "2", "second"}});
    store->sync();
  }
  const auto store = open_rocksdb_store(disk / "store", options);
  EXPECT_TRUE(store->get(key) == value);
  EXPECT_EQ(store->get(key + "2"), "second");
}

}  // namespace
}  // namespace tetherfs::storage
