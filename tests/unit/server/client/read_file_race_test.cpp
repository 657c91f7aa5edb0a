// Client::read_file of a file that is in another partition than its name.
#include <optional>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

Task<void> read_once(const RemoteClient& reader, std::optional<Result<FileContent>>& content,
                     Context context = {}) {
  content = co_await reader->read_file(context, kRootId, "current");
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

  // Each reader is paused at another point of its first read.
  for (runtime::Duration delay{}; delay < 5ms; delay += 50us) {
    RemoteClient reader(cluster);
    std::optional<Result<FileContent>> content;
    runtime::TaskScope scope;
    scope.spawn(read_once(reader, content));
    simulation.run_for(delay);
    reader.get_process().pause();
    ASSERT_TRUE(simulation.run_task(
        writer->rename({}, kRootId, "staging", kRootId, "current", RenameMode::kExchange)));
    write_file("staging", "partial.");
    reader.get_process().resume();
    simulation.run_for(100ms);
    EXPECT_EQ(content.value().value().data, "complete");
    write_file("staging", "complete");
  }
}

// The reader is paused after each of its messages, so every file has lost the name when it is read.
// The first 200 replaced files are rewritten. `modification_time` is set after each write.
std::optional<Result<FileContent>> read_slowly(std::optional<Timestamp> modification_time) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto writer = cluster.create_client();
  const auto run_call = [&](auto task) { return simulation.run_task(std::move(task)); };
  const ObjectId scratch =
      run_call(writer->create_directory({}, kRootId, "scratch", {.partition = 1})).value().id;
  const auto write_file = [&](ObjectId file, const std::string& data) {
    EXPECT_TRUE(run_call(writer->write({}, file, 0, data, Via::kHandle)));
    if (!modification_time) return;
    EXPECT_TRUE(run_call(writer->set_attributes(
        {}, file, {.modification_time = TimeChange{modification_time}}, Via::kHandle)));
  };
  const auto publish_version = [&](int version) {
    const auto created = run_call(writer->create_file({}, scratch, std::to_string(version), {}));
    const ObjectId file = created.value().attributes.id;
    write_file(file, "complete");
    EXPECT_TRUE(
        run_call(writer->create_link({}, file, kRootId, "staging")) &&
        run_call(writer->rename({}, kRootId, "staging", kRootId, "current", RenameMode::kReplace)));
    return file;
  };
  ObjectId file = publish_version(0);
  RemoteClient reader(cluster);
  std::optional<Result<FileContent>> content;
  runtime::TaskScope scope;
  scope.spawn(read_once(reader, content));
  for (int version = 1; version < 2000 && !content; ++version) {
    reader.get_process().pause();
    const ObjectId replaced_file = std::exchange(file, publish_version(version));
    if (version < 200) {
      write_file(replaced_file, "partial.");
      EXPECT_TRUE(run_call(writer->unlink({}, scratch, std::to_string(version - 1))));
    }
    reader.get_process().resume();
    simulation.run_for(100us);
  }
  return content;
}

TEST(ReadFileRaceTest, SlowReaderGetsTheFirstReplacedFileThatIsUnmodified) {
  EXPECT_EQ(read_slowly(std::nullopt).value().value().data, "complete");
}

TEST(ReadFileRaceTest, SlowReaderGetsNoRewrittenFileWithAnOldTime) {
  EXPECT_EQ(read_slowly(Timestamp(1s)).value().value().data, "complete");
}

TEST(ReadFileRaceTest, SlowReaderSucceedsIfEveryFileHasAFutureTime) {
  EXPECT_EQ(read_slowly(Timestamp(std::chrono::years(200))).value().value().data, "complete");
}

// Each replaced file loses its last name: at the rename, or at an unlink after an exchange.
TEST(ReadFileRaceTest, SlowReaderSucceedsWhileTemporaryFilesAreRenamedOverTheName) {
  for (const RenameMode mode : {RenameMode::kReplace, RenameMode::kExchange}) {
    SimulatedCluster cluster;
    simulation::Simulation& simulation = cluster.get_simulation();
    const auto writer = cluster.create_client();
    const auto run_call = [&](auto task) { return simulation.run_task(std::move(task)); };
    const ObjectId scratch =
        run_call(writer->create_directory({}, kRootId, "scratch", {.partition = 1})).value().id;
    const auto publish_file = [&](RenameMode rename_mode) {
      const ObjectId file =
          run_call(writer->create_file({}, scratch, "temporary", {})).value().attributes.id;
      EXPECT_TRUE(
          run_call(writer->write({}, file, 0, "complete", Via::kHandle)) &&
          run_call(writer->rename({}, scratch, "temporary", kRootId, "current", rename_mode)));
      if (rename_mode == RenameMode::kReplace) return;
      EXPECT_TRUE(run_call(writer->unlink({}, scratch, "temporary")));
    };
    publish_file(RenameMode::kReplace);
    RemoteClient reader(cluster);
    std::optional<Result<FileContent>> content;
    runtime::TaskScope scope;
    scope.spawn(read_once(reader, content));
    int rename_count = 0;
    for (; rename_count < 2000 && !content; ++rename_count) {
      reader.get_process().pause();
      publish_file(mode);
      reader.get_process().resume();
      simulation.run_for(100us);
    }
    EXPECT_GT(rename_count, 32) << "the reader has not lost 16 races of two requests each";
    EXPECT_EQ(content.value().value().data, "complete");
  }
}

// Each version but the last loses the name and gets `replaced_mode` before it is read.
Result<FileContent> read_during_mode_changes(const Context& context, std::uint32_t published_mode,
                                             std::uint32_t replaced_mode,
                                             bool squashes_root = false) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  if (squashes_root) {
    simulation.get_network().set_principal("client:1",
                                           {.role = runtime::Role::kClient, .squashes_root = true});
  }
  const auto writer = cluster.create_client();
  const auto run_call = [&](auto task) { return simulation.run_task(std::move(task)); };
  const ObjectId scratch =
      run_call(writer->create_directory({}, kRootId, "scratch", {.partition = 1})).value().id;
  const auto publish_version = [&](int version, RenameMode mode) {
    const std::string name = std::to_string(version);
    const auto created = run_call(writer->create_file({}, scratch, name, {.mode = published_mode}));
    EXPECT_TRUE(run_call(writer->rename({}, scratch, name, kRootId, "current", mode)));
    return created.value().attributes.id;
  };
  ObjectId file = publish_version(0, RenameMode::kReplace);
  RemoteClient reader(cluster);
  std::optional<Result<FileContent>> content;
  runtime::TaskScope scope;
  scope.spawn(read_once(reader, content, context));
  for (int version = 1; version < 200 && !content; ++version) {
    reader.get_process().pause();
    const ObjectId replaced_file =
        std::exchange(file, publish_version(version, RenameMode::kExchange));
    EXPECT_TRUE(
        run_call(writer->set_xattr({}, replaced_file, "user.archived", "1", {}, Via::kHandle)));
    EXPECT_TRUE(
        run_call(writer->set_attributes({}, replaced_file, {.mode = replaced_mode}, Via::kHandle)));
    reader.get_process().resume();
    simulation.run_for(100us);
  }
  return content.value();
}

TEST(ReadFileRaceTest, SlowReaderGetsThePublishedAttributesOfAReplacedFile) {
  EXPECT_EQ(read_during_mode_changes({}, 0640, 0444).value().attributes.mode, 0640);
}

TEST(ReadFileRaceTest, SlowReaderIsNotDeniedByTheModeOfAReplacedFile) {
  const Context context{.credentials = {.uid = 4321, .gid = 4321}};
  EXPECT_EQ(read_during_mode_changes(context, 0644, 0600).value().attributes.mode, 0644);
  EXPECT_EQ(read_during_mode_changes(context, 0604, 0600).value().attributes.mode, 0604);
}

TEST(ReadFileRaceTest, RootSquashedReaderIsJudgedByThePublishedMode) {
  const Context context{.credentials = {.uid = 4321, .gid = 4321}};
  EXPECT_TRUE(read_during_mode_changes(context, 0644, 0600, /*squashes_root=*/true));
  EXPECT_TRUE(read_during_mode_changes({}, 0600, 0644, /*squashes_root=*/true)
                  .has_error(Error::kAccessDenied));
}

TEST(ReadFileRaceTest, SlowReaderIsDeniedByThePublishedMode) {
  const Context context{.credentials = {.uid = 4321, .gid = 4321}};
  for (const std::uint32_t replaced_mode : {0600U, 0644U}) {
    EXPECT_TRUE(
        read_during_mode_changes(context, 0600, replaced_mode).has_error(Error::kAccessDenied));
  }
}

}  // namespace
}  // namespace tetherfs::server
