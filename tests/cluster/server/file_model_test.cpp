#include <algorithm>
#include <array>
#include <atomic>
#include <random>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

// Applies random operations to two Files of one client and to a string. The parameter is the seed.
class FileModelTest : public testing::TestWithParam<int> {
 protected:
  std::size_t draw_below(std::size_t limit) { return random() % limit; }
  // Short lengths are as likely as long ones.
  std::size_t draw_length() { return 1 + draw_below(1 + (max_offset >> (1 + draw_below(16)))); }

  void write_model(std::size_t offset, const std::string& data) {
    model.resize(std::max(model.size(), offset + data.size()));
    model.replace(offset, data.size(), data);
  }

  void apply_random_write(BlockingFile& file, std::size_t offset, std::size_t length) {
    const std::string data = make_random_bytes(length, random());
    const std::size_t kind = draw_below(20);
    if (kind == 0) {
      get_value(file.append(data));
      offset = model.size();
    } else if (kind == 1) {
      get_value(client->write(id, offset, data));
    } else {
      get_value(file.write(offset, data));
    }
    write_model(offset, data);
  }

  void apply_random_mutation(BlockingFile& file) {
    const std::size_t offset = draw_below(max_offset);
    const std::size_t length = draw_length();
    const std::size_t kind = draw_below(50);
    if (kind == 0) {
      get_value(client->set_attributes(id, {.size = offset}));
      model.resize(offset);
    } else if (kind == 1) {
      get_value(file.extend(offset));
      model.resize(std::max(model.size(), offset));
    } else if (kind == 2) {
      get_value(file.punch_hole(offset, length));
      if (offset < model.size()) {
        write_model(offset, std::string(std::min(length, model.size() - offset), '\0'));
      }
    } else {
      apply_random_write(file, offset, length);
    }
  }

  void check_sequential_reads(BlockingFile& file) {
    std::size_t offset = draw_below(model.size() + 1);
    const std::size_t length = draw_length();
    for (std::size_t count = draw_below(6); count > 0 && offset <= model.size(); --count) {
      ASSERT_TRUE(
          compare_bytes(get_value(file.read(offset, length)), model.substr(offset, length)));
      offset += length;
    }
    ASSERT_EQ(get_value(client->lookup(kRootId, "f")).size, model.size());
  }

  void check_from_another_client() {
    ASSERT_TRUE(compare_bytes(get_value(observer->read_file(kRootId, "f")).data, model));
    BlockingFile file = observer->open_file(get_value(observer->get_attributes(id)));
    std::string copy(model.size(), '\0');
    for (std::uint64_t end = 0; const auto begin = get_value(file.seek(end, SeekTarget::kData));) {
      end = get_value(file.seek(*begin, SeekTarget::kHole)).value_or(0);
      ASSERT_GT(end, *begin);
      copy.replace(*begin, end - *begin, get_value(file.read(*begin, end - *begin)));
    }
    ASSERT_TRUE(compare_bytes(copy, model));
  }

  const TestCluster cluster;
  const std::unique_ptr<BlockingClient> client = create_client(cluster);
  const std::unique_ptr<BlockingClient> observer = create_client(cluster);
  const Attributes attributes = get_value(client->create_file(kRootId, "f")).attributes;
  const ObjectId id = attributes.id;
  const std::size_t max_offset = GetParam() % 2 == 0 ? 3 * kMaxChunkBytes : 3 * kMaxInlineBytes;
  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  std::string model;
};

TEST_P(FileModelTest, MatchesAString) {
  std::array files{client->open_file(attributes), client->open_file(attributes)};
  for (int step = 1; step <= 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_mutation(files.at(draw_below(2)));
    check_sequential_reads(files.at(draw_below(2)));
    if (step % 100 == 0) {
      get_value(files[0].flush());
      check_from_another_client();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileModelTest, testing::Range(1, 5));

TEST(FileContentTest, ReadsAndSeeksAcrossPagesOfExtents) {
  constexpr std::size_t kExtentCount = 3000;
  constexpr std::size_t kStride = 1000;
  const TestCluster cluster;
  const auto client = create_client(cluster);
  const Attributes attributes = get_value(client->create_file(kRootId, "f")).attributes;
  BlockingFile file = client->open_file(attributes);
  std::string expected = make_random_bytes(kExtentCount * kStride, 1);
  get_value(file.write(0, expected));
  get_value(file.flush());
  for (std::size_t offset = 0; offset < expected.size(); offset += kStride) {
    get_value(file.write(offset, "x"));
    expected[offset] = 'x';
  }
  EXPECT_EQ(get_value(file.seek(0, SeekTarget::kHole)), expected.size());
  EXPECT_TRUE(compare_bytes(get_value(file.read(0, expected.size())), expected));
  EXPECT_TRUE(compare_bytes(get_value(client->read_file(kRootId, "f")).data, expected));
}

TEST(FileContentTest, UnbufferedWritesAndReadsOfSeveralChunksAreAtomic) {
  constexpr std::size_t kFileBytes = 2 * kMaxChunkBytes + 100;
  const TestCluster cluster;
  const ObjectId id = get_value(create_client(cluster)->create_file(kRootId, "f")).attributes.id;
  std::atomic<int> writer_count = 2;
  run_concurrently(4, [&](int index) {
    const auto client = create_client(cluster);
    for (int round = 0; index < 2 && round < 10; ++round) {
      EXPECT_TRUE(
          client->write(id, 0, std::string(kFileBytes, static_cast<char>(2 * round + index))));
    }
    if (index < 2) --writer_count;
    while (writer_count > 0) {
      const std::string data = get_value(client->read(id, 0, kFileBytes)).data;
      if (!data.empty()) ASSERT_TRUE(compare_bytes(data, std::string(kFileBytes, data[0])));
    }
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
