// Operations are linearizable on every server, and a rename is atomic.
#include <atomic>
#include <random>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "cluster/support/fault_fixture.h"

namespace tetherfs::cluster_test {
namespace {

// The progress of a single writer whose changes are numbered from 1.
struct WriterProgress {
  std::atomic<std::uint64_t> started = 0;
  std::atomic<std::uint64_t> acknowledged = 0;
};

TEST_P(FaultTest, EveryServerSeesEachAcknowledgedChange) {
  const TestCluster& cluster = start_cluster();
  const auto setup = create_client(cluster);
  const ObjectId staging = create_top_directory(*setup, "staging", 3);
  std::vector<ObjectId> outputs;
  for (std::uint32_t partition = 0; partition < kPartitionCount; partition += 2) {
    outputs.push_back(create_top_directory(*setup, std::to_string(partition), partition));
    get_value(setup->create_file(outputs.back(), "current", {.content = "0"}));
  }

  // Change n replaces the file in outputs[n % outputs.size()] by one that contains n.
  WriterProgress writer;
  ConcurrentLoad load(cluster);
  load.add_worker([&](BlockingClient& client, std::uint64_t) {
    const std::uint64_t change = writer.started + 1;
    get_value(client.create_file(staging, "temp", {.content = std::to_string(change)}));
    writer.started = change;
    get_value(client.rename(staging, "temp", outputs[change % outputs.size()], "current"));
    writer.acknowledged = change;
  });
  load.add_worker_per_server([&](BlockingClient& client, std::uint64_t) {
    const std::uint64_t minimum = writer.acknowledged;
    const std::uint64_t seen =
        std::stoull(get_value(client.read_file(outputs[minimum % outputs.size()], "current")).data);
    ASSERT_GE(seen, minimum);
    ASSERT_LE(seen, writer.started);
  });
  inject_faults(load);
}

// An object that rename n moves to the name "n" in directory n modulo the directory count.
class MovingObject {
 public:
  MovingObject(BlockingClient& client, ObjectType type, std::uint32_t directory_count) {
    for (std::uint32_t index = 0; index < directory_count; ++index) {
      directories_.push_back(create_top_directory(
          client, fmt::format("{}-{}", fmt::underlying(type), index), 3 * index));
    }
    id_ = type == ObjectType::kFile
              ? get_value(client.create_file(get_directory(0), "0")).attributes.id
              : get_value(client.create_directory(get_directory(0), "0")).id;
  }

  void move_to_next_name(BlockingClient& client, std::uint64_t position) {
    mover_.started = position + 1;
    get_value(client.rename(get_directory(position), std::to_string(position),
                            get_directory(position + 1), std::to_string(position + 1)));
    mover_.acknowledged = position + 1;
  }

  // The object only moves forward, so a forward search must find it, and never at an earlier name
  // afterwards.
  void expect_exactly_one_name(BlockingClient& client, std::uint64_t /*step_index*/) {
    std::uint64_t position = mover_.acknowledged;
    while (!is_at_position(client, position)) {
      ASSERT_LE(++position, mover_.started) << "the object has neither name";
    }
    ASSERT_FALSE(is_at_position(client, position - 1)) << "the object has both names";
  }

 private:
  [[nodiscard]] ObjectId get_directory(std::uint64_t position) const {
    return directories_[position % directories_.size()];
  }

  bool is_at_position(BlockingClient& client, std::uint64_t position) const {
    const Result<DirectoryEntry> entry =
        client.lookup_entry(get_directory(position), std::to_string(position));
    if (entry.has_error(Error::kNotFound)) return false;
    EXPECT_EQ(get_value(entry).id, id_);
    return true;
  }

  std::vector<ObjectId> directories_;
  ObjectId id_{};
  WriterProgress mover_;
};

TEST_P(FaultTest, NoObserverSeesBothNamesOrNeither) {
  const TestCluster& cluster = start_cluster();
  const auto setup = create_client(cluster);
  MovingObject file(*setup, ObjectType::kFile, kPartitionCount);
  MovingObject directory(*setup, ObjectType::kDirectory, kPartitionCount);

  ConcurrentLoad load(cluster);
  for (MovingObject* object : {&file, &directory}) {
    load.add_worker(std::bind_front(&MovingObject::move_to_next_name, object));
    load.add_worker_per_server(std::bind_front(&MovingObject::expect_exactly_one_name, object));
  }
  inject_faults(load);
}

// Directories that are moved below each other at random. Directory i is always named "i".
class MovingDirectories {
 public:
  MovingDirectories(BlockingClient& client, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      handles_.push_back(
          client.get_handle(create_top_directory(client, std::to_string(index), index)));
    }
  }

  void move_random_directory(BlockingClient& client, std::mt19937& random) {
    const std::size_t source = random() % handles_.size();
    const std::size_t target = random() % handles_.size();
    const std::string name = std::to_string(source);
    const Result<void> result =
        client.rename(get_value(client.get_parent(handles_[source].id)), name,
                      target == source ? kRootId : handles_[target].id, name);
    if (result.has_error(Error::kInvalidArgument)) {
      ++refused_count_;
    } else if (!result.has_error(Error::kNotFound)) {  // Another worker moved it first.
      get_value(result);
      ++moved_count_;
    }
  }

  void expect_acyclic_paths(BlockingClient& client, std::uint64_t /*step_index*/) const {
    const std::vector<Result<std::string>> paths = client.resolve_paths(handles_);
    for (std::size_t index = 0; index < paths.size(); ++index) {
      const std::string path = get_value(paths[index]);
      const std::vector<std::string> names = absl::StrSplit(path, '/');
      ASSERT_EQ(std::set(names.begin(), names.end()).size(), names.size()) << path;
      ASSERT_EQ(names.back(), std::to_string(index));
    }
  }

  void expect_all_reachable(BlockingClient& client) const {
    EXPECT_GT(moved_count_, 0);
    EXPECT_GT(refused_count_, 0);
    for (const Handle& handle : handles_) {
      const std::string path = get_value(client.resolve_paths({handle}).front());
      EXPECT_EQ(get_value(client.lookup_path(path)).id, handle.id);
    }
  }

 private:
  std::vector<Handle> handles_;
  std::atomic<int> moved_count_ = 0;
  std::atomic<int> refused_count_ = 0;
};

TEST_P(FaultTest, CrossingDirectoryMovesNeverFormACycle) {
  const TestCluster& cluster = start_cluster();
  const auto setup = create_client(cluster);
  MovingDirectories directories(*setup, kPartitionCount);

  ConcurrentLoad load(cluster);
  for (unsigned seed = 0; seed < 6; ++seed) {
    load.add_worker(
        [&, random = std::mt19937(seed)](BlockingClient& client, std::uint64_t) mutable {
          directories.move_random_directory(client, random);
        });
  }
  load.add_worker_per_server(
      std::bind_front(&MovingDirectories::expect_acyclic_paths, &directories));
  inject_faults(load);
  directories.expect_all_reachable(*setup);
}

}  // namespace
}  // namespace tetherfs::cluster_test
