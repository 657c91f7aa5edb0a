// Client::read_file of a file that is in another partition than its name.
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
#include "unit/server/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

Task<void> read_once(const RemoteClient& reader, int& read_count) {
  const auto content = co_await reader->read_file({}, kRootId, "current");
  EXPECT_EQ(content ? content->data : get_message(content.error()), "complete");
  ++read_count;
}

TEST(ReadFileRaceTest, ReturnsNoBytesThatWereWrittenUnderAnotherName) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto writer = cluster.create_client();
  const auto scratch =
      simulation.run_task(writer->create_directory({}, kRootId, "scratch", {.partition = 1}));
  ASSERT_TRUE(scratch);
  const auto write_file = [&](const std::string& name, const std::string& data) {
    const ObjectId file = simulation.run_task(writer->lookup({}, kRootId, name)).value().id;
    ASSERT_TRUE(simulation.run_task(writer->write({}, file, 0, data, Via::kHandle)));
  };
  for (const std::string name : {"current", "staging"}) {
    ASSERT_TRUE(simulation.run_task(writer->create_file({}, scratch->id, name, {})));
    ASSERT_TRUE(simulation.run_task(
        writer->rename({}, scratch->id, name, kRootId, name, RenameMode::kReplace)));
    write_file(name, "complete");
  }

  int read_count = 0;
  // Each reader is paused at another point of its first read.
  for (runtime::Duration delay{}; delay < 5ms; delay += 50us) {
    RemoteClient reader(cluster);
    runtime::TaskScope scope;
    scope.spawn(read_once(reader, read_count));
    simulation.run_for(delay);
    reader.get_process().pause();
    ASSERT_TRUE(simulation.run_task(
        writer->rename({}, kRootId, "staging", kRootId, "current", RenameMode::kExchange)));
    write_file("staging", "partial.");
    reader.get_process().resume();
    simulation.run_for(100ms);
    write_file("staging", "complete");
  }
  EXPECT_EQ(read_count, 100);
}

// The reader is paused after each of its messages, so every file has lost the name when it is read.
TEST(ReadFileRaceTest, SlowReaderGetsTheFirstReplacedFileThatIsUnmodified) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto writer = cluster.create_client();
  const auto run_call = [&](auto task) { return simulation.run_task(std::move(task)); };
  const ObjectId scratch =
      run_call(writer->create_directory({}, kRootId, "scratch", {.partition = 1})).value().id;
  const auto publish_version = [&](int version) {
    const ObjectId file = run_call(writer->create_file({}, scratch, std::to_string(version), {}))
                              .value()
                              .attributes.id;
    EXPECT_TRUE(
        run_call(writer->write({}, file, 0, "complete", Via::kHandle)) &&
        run_call(writer->create_link({}, file, kRootId, "staging")) &&
        run_call(writer->rename({}, kRootId, "staging", kRootId, "current", RenameMode::kReplace)));
    return file;
  };
  ObjectId file = publish_version(0);
  RemoteClient reader(cluster);
  int read_count = 0;
  runtime::TaskScope scope;
  scope.spawn(read_once(reader, read_count));
  for (int version = 1; version < 2000 && read_count == 0; ++version) {
    reader.get_process().pause();
    const ObjectId replaced_file = std::exchange(file, publish_version(version));
    if (version < 200) {
      ASSERT_TRUE(run_call(writer->write({}, replaced_file, 0, "partial.", Via::kHandle)));
      ASSERT_TRUE(run_call(writer->unlink({}, scratch, std::to_string(version - 1))));
    }
    reader.get_process().resume();
    simulation.run_for(100us);
  }
  EXPECT_EQ(read_count, 1);
}

}  // namespace
}  // namespace tetherfs::server
