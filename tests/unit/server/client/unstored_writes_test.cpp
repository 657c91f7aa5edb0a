// What one client may do with a file to which another has buffered or lost writes.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class UnstoredWritesTest : public testing::Test {
 protected:
  UnstoredWritesTest() {
    simulation_.run_for(5s);
    results_ =
        run_task(other_->create_directory({}, kRootId, "results", {.partition = 1})).value().id;
    open_new_file(kRootId);
  }

  void open_new_file(ObjectId directory) {
    attributes_ = run_task(writer_->create_file({}, directory, "out", {})).value().attributes;
    file_ = writer_->open_file(attributes_, std::nullopt);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  void disconnect_writer() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(writer_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  void lose_write_at_lock_expiry() {
    ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                           OnLockConflict::kFail)));
    ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
    disconnect_writer();
    simulation_.run_for(20s);
    expire_lock();
  }

  // The lease of the writer must have lapsed.
  void expire_lock() {
    ASSERT_FALSE(
        run_task(other_->test_lock({}, attributes_.id, {}, {LockMode::kExclusive})).value());
  }

  Result<void> reconnect_and_flush() {
    simulation_.get_network().heal_partitions();
    return run_task(file_->flush({}));
  }

  Result<void> publish_file() {
    return run_task(other_->rename({}, kRootId, "out", results_, "out", RenameMode::kReplace));
  }
  Result<void> publish_directory() {
    return run_task(other_->rename({}, kRootId, "results", kRootId, "done", RenameMode::kReplace));
  }
  Result<Attributes> truncate_file() {
    return run_task(other_->set_attributes({}, attributes_.id, {.size = 0}, Via::kHandle));
  }
  void write_rerun() {
    const auto file = other_->open_file(attributes_, std::nullopt);
    ASSERT_TRUE(run_task(file->write({}, 0, "rerun")) && run_task(file->flush({})));
  }
  FileContent read_stored_file(ObjectId file) {
    return run_task(other_->read({}, file, 0, 100, Via::kHandle)).value();
  }

  // Starts `publication` under a lock on "out" that expires before the writer is reconnected.
  template <typename T>
  void expect_fenced_publication(const std::function<Task<Result<T>>(Context)>& publication) {
    ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                           OnLockConflict::kFail)));
    ASSERT_TRUE(run_task(writer_->lookup({}, kRootId, "out")));
    disconnect_writer();
    runtime::TaskScope scope;
    scope.spawn(lock_and_heal());
    EXPECT_FALSE(run_task(publication({.timeout = std::nullopt})));
    EXPECT_TRUE(run_task(other_->lookup({}, kRootId, "done")).has_error(Error::kNotFound));
  }

  Task<void> lock_and_heal() {
    EXPECT_TRUE(co_await other_->set_lock({}, attributes_.id, {}, {LockMode::kExclusive},
                                          OnLockConflict::kWait));
    simulation_.get_network().heal_partitions();
  }

  Task<void> rerun_and_heal(runtime::Duration delay = 5s) {
    co_await runtime::sleep_for(cluster_.get_client_loop(), delay);
    EXPECT_TRUE(co_await other_->set_attributes({}, attributes_.id, {.size = 0}, Via::kHandle));
    EXPECT_TRUE(co_await other_->write({}, attributes_.id, 0, "rerun", Via::kHandle));
    simulation_.get_network().heal_partitions();
  }

  Task<void> write_repeatedly() {
    for (std::uint64_t offset = 0;; ++offset) {
      EXPECT_TRUE(co_await file_->write({}, offset, "x"));
      co_await runtime::sleep_for(writer_.get_process().get_loop(), 100us);
    }
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient writer_{cluster_};
  ObjectId results_{};
  Attributes attributes_;
  std::unique_ptr<File> file_;
  runtime::TaskScope scope_;
};

TEST_F(UnstoredWritesTest, LostWriteBlocksPublicationByEveryClientUntilTruncation) {
  lose_write_at_lock_expiry();
  ASSERT_TRUE(reconnect_and_flush().has_error(Error::kLockLost));
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    cluster_.stop_server(server);
    cluster_.restart_server(server);
  }
  EXPECT_FALSE(publish_file());
  EXPECT_TRUE(run_task(other_->create_link({}, attributes_.id, results_, "link"))
                  .has_error(Error::kWriteLost));
  ASSERT_TRUE(run_task(other_->create_file({}, results_, "old", {})));
  EXPECT_TRUE(run_task(other_->rename({}, results_, "old", kRootId, "out", RenameMode::kExchange))
                  .has_error(Error::kWriteLost));
  ASSERT_TRUE(truncate_file());
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, LossIsReportedBeforeTheFlushReturns) {
  lose_write_at_lock_expiry();
  ASSERT_TRUE(reconnect_and_flush().has_error(Error::kLockLost));
  disconnect_writer();
  // Discards the frames in flight.
  simulation_.get_network().reset_connections(writer_.get_process().get_address());
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(UnstoredWritesTest, WriteAfterAnUnlockRequestSurvivesTheExpiry) {
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kShared},
                                         OnLockConflict::kFail)));
  ASSERT_TRUE(run_task(file_->write({}, 0, "r")) && truncate_file());
  disconnect_writer();
  ASSERT_FALSE(run_task(
      writer_->set_lock({.timeout = 500ms}, attributes_.id, {}, {}, OnLockConflict::kFail)));
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  simulation_.run_for(20s);
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "result");
}

TEST_F(UnstoredWritesTest, BlockedRenameDoesNotOutlastTheLock) {
  expect_fenced_publication<void>([&](const Context& context) {
    return writer_->rename(context, kRootId, "out", kRootId, "done", RenameMode::kReplace);
  });
}

TEST_F(UnstoredWritesTest, BlockedLinkDoesNotOutlastTheLock) {
  expect_fenced_publication<Attributes>([&](const Context& context) {
    return writer_->create_link(context, attributes_.id, kRootId, "done");
  });
}

TEST_F(UnstoredWritesTest, RegistrationOutlastsTheTruncationOfAnotherClient) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "draft")) && truncate_file());
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
}

TEST_F(UnstoredWritesTest, FileWithALostWriteCanBeReplaced) {
  lose_write_at_lock_expiry();
  ASSERT_FALSE(reconnect_and_flush());
  ASSERT_TRUE(run_task(other_->create_file({}, kRootId, "new", {})));
  EXPECT_TRUE(run_task(other_->rename({}, kRootId, "new", kRootId, "out", RenameMode::kReplace)));
}

TEST_F(UnstoredWritesTest, LossThatIsReportedAfterATruncationDoesNotBlockTheRerun) {
  lose_write_at_lock_expiry();
  ASSERT_TRUE(truncate_file());
  ASSERT_FALSE(reconnect_and_flush());
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, RefusedCallsRevokeNoWriter) {
  ASSERT_TRUE(publish_file());
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  EXPECT_TRUE(publish_directory().has_error(Error::kFileAbandoned));
  EXPECT_TRUE(run_task(other_->create_link({}, attributes_.id, kRootId, "link"))
                  .has_error(Error::kFileAbandoned));
  EXPECT_TRUE(run_task(dynamic_cast<client::ExtendedClient&>(*other_).accept_file(
                           {.credentials = {.uid = 7, .gid = 7}}, attributes_.id))
                  .has_error(Error::kAccessDenied));
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_TRUE(publish_directory());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "result");
}

TEST_F(UnstoredWritesTest, RevokedWriterCommitsNothingAndBlocksPublication) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  const runtime::Duration start_time = simulation_.get_time();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  EXPECT_GT(simulation_.get_time() - start_time, 9s);
  ASSERT_TRUE(run_task(other_->open_file(attributes_, std::nullopt)->extend({}, 0)));
  EXPECT_TRUE(reconnect_and_flush().has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "");
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(UnstoredWritesTest, FlushedFileCanBePublishedAtOnceWithoutItsWriter) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")) && run_task(file_->flush({})));
  disconnect_writer();
  const runtime::Duration start_time = simulation_.get_time();
  EXPECT_TRUE(publish_file());
  EXPECT_LT(simulation_.get_time() - start_time, 1s);
}

TEST_F(UnstoredWritesTest, IdleWriterBlocksNothing) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "line")));
  simulation_.run_for(1500ms);
  disconnect_writer();
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "line");
}

TEST_F(UnstoredWritesTest, ReleaseDoesNotHideTheRevocationOfAnIdleWriter) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")));
  ASSERT_TRUE(run_task(file_->seek({}, 0, SeekTarget::kData)));  // Keeps the registration.
  disconnect_writer();
  ASSERT_TRUE(truncate_file());
  write_rerun();
  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  EXPECT_TRUE(run_task(file_->write({}, 1, "old")).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
}

TEST_F(UnstoredWritesTest, DrainReleasesTheRegistrationOfAnEmptyOutput) {
  const Attributes empty =
      run_task(writer_->create_file({}, results_, "empty", {.prepares_writes = true}))
          .value()
          .attributes;
  file_ = writer_->open_file(empty, std::nullopt);
  ASSERT_TRUE(run_task(writer_->drain_writes({}, empty.id)));
  disconnect_writer();
  EXPECT_TRUE(publish_directory());
}

TEST_F(UnstoredWritesTest, LossDoesNotMakeUnrelatedRenamesDependOnItsFile) {
  lose_write_at_lock_expiry();
  ASSERT_FALSE(reconnect_and_flush());
  ASSERT_TRUE(run_task(writer_->release_all_locks({})));
  simulation_.run_for(13s);  // The guard of the lapse ends.
  const auto count_rename_requests = [this](const char* source, const char* target) {
    const std::uint64_t request_count = writer_->get_counters().request_count;
    EXPECT_TRUE(
        run_task(writer_->rename({}, kRootId, source, kRootId, target, RenameMode::kReplace)));
    return writer_->get_counters().request_count - request_count;
  };
  // Two lookups of the source, one query in its own partition, and the rename.
  EXPECT_LE(count_rename_requests("results", "done"), 4);
}

TEST_F(UnstoredWritesTest, ManyLaterLossesDoNotLetAFailedJobPublishItsRerun) {
  const Attributes output = attributes_;
  lose_write_at_lock_expiry();
  ASSERT_FALSE(reconnect_and_flush());
  ASSERT_TRUE(run_task(writer_->release_all_locks({})));
  ASSERT_TRUE(truncate_file());
  for (const std::uint32_t server : cluster_.list_running_servers())
    dynamic_cast<simulation::SimulatedDisk&>(cluster_.get_disk(server))
        .set_subdirectories_full(true);
  const std::string data(kMaxInlineBytes + 1, 'x');
  for (int index = 0; index < 4200; ++index) {
    const auto created = run_task(writer_->create_file({}, results_, std::to_string(index), {}));
    ASSERT_TRUE(
        run_task(writer_->open_file(created.value().attributes, std::nullopt)->append({}, data))
            .has_error(Error::kNoSpace));
  }
  EXPECT_FALSE(run_task(writer_->create_link({}, output.id, kRootId, "done")));
}

TEST_F(UnstoredWritesTest, WriterThatIsCutOffAcceptsNoFirstWrite) {
  disconnect_writer();
  EXPECT_TRUE(run_task(file_->write({}, 0, "result")).has_error(Error::kUnavailable));
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "");
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, WriterAcceptsNoWriteOnceItMayHaveBeenRevoked) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "o")));
  disconnect_writer();
  simulation_.run_for(500ms);
  ASSERT_TRUE(run_task(file_->write({}, 1, "ne")));
  simulation_.run_for(5s);
  EXPECT_TRUE(run_task(file_->write({}, 3, " two")));
  simulation_.run_for(5s);
  EXPECT_TRUE(run_task(file_->write({}, 7, " three")).has_error(Error::kUnavailable));
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "one two");
}

TEST_F(UnstoredWritesTest, OnlyTheFirstRenameWaitsForAWriterThatHasLongBeenSilent) {
  const auto log = writer_->open_file(
      run_task(writer_->create_file({}, kRootId, "log", {})).value().attributes, std::nullopt);
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")) && run_task(log->write({}, 0, "line")));
  disconnect_writer();
  simulation_.run_for(14s);
  const runtime::Duration conflict_time = simulation_.get_time();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  const runtime::Duration start_time = simulation_.get_time();
  EXPECT_LT(start_time - conflict_time, 3s);
  EXPECT_TRUE(run_task(other_->rename({}, kRootId, "log", kRootId, "log.1", RenameMode::kReplace))
                  .has_error(Error::kFileAbandoned));
  EXPECT_TRUE(run_task(other_->create_link({}, attributes_.id, results_, "link"))
                  .has_error(Error::kFileAbandoned));
  EXPECT_LT(simulation_.get_time() - start_time, 1s);
}

TEST_F(UnstoredWritesTest, RenameWaitsForAWriterInAShortOutage) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  runtime::Timer timer(cluster_.get_client_loop());
  timer.start_after(7s, [this] { simulation_.get_network().heal_partitions(); });
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "result");
}

TEST_F(UnstoredWritesTest, RenameAfterAnOutageWaitsForARunningWriter) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  const auto servers = cluster_.list_running_servers();
  for (const std::uint32_t server : servers) cluster_.stop_server(server);
  simulation_.run_for(30s);
  for (const std::uint32_t server : servers) cluster_.restart_server(server);
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "result");
}

TEST_F(UnstoredWritesTest, WriteThatFullDisksRefuseBlocksPublicationByAnotherClient) {
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    dynamic_cast<simulation::SimulatedDisk&>(cluster_.get_disk(server))
        .set_subdirectories_full(true);
  }
  ASSERT_TRUE(run_task(file_->write({}, 0, std::string(2 * kMebibyte, 'x'))));
  ASSERT_TRUE(run_task(file_->flush({})).has_error(Error::kNoSpace));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(UnstoredWritesTest, AppendThatFullDisksRefuseBlocksPublication) {
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    dynamic_cast<simulation::SimulatedDisk&>(cluster_.get_disk(server))
        .set_subdirectories_full(true);
  }
  ASSERT_TRUE(run_task(file_->append({}, std::string(kMebibyte, 'x'))).has_error(Error::kNoSpace));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(UnstoredWritesTest, TruncationReleasesTheFileOfASilentWriter) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  ASSERT_TRUE(truncate_file());
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, RenameWaitsForTheBufferedWritesOfAnotherClient) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  ASSERT_TRUE(run_task(file_->write_changes({}, 0, "r", "R")));
  ASSERT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "Result");
}

TEST_F(UnstoredWritesTest, FileOfASteadyWriterCanBeRenamed) {
  scope_.spawn(write_repeatedly());
  simulation_.run_for(1500ms);
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, RepeatedLinksAndRenamesDoNotEachWaitASecondForASteadyWriter) {
  scope_.spawn(write_repeatedly());
  simulation_.run_for(1500ms);
  const runtime::MonotonicTime start_time = cluster_.get_client_loop().get_monotonic_time();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(publish_file());
    ASSERT_TRUE(run_task(other_->create_link({}, attributes_.id, kRootId, "out")));
    ASSERT_TRUE(run_task(other_->unlink({}, results_, "out")));
  }
  EXPECT_LT(cluster_.get_client_loop().get_monotonic_time() - start_time, 1s);
}

TEST_F(UnstoredWritesTest, RerunWithoutATruncationFollowsTheBufferedWritesOfTheFirstJob) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "stale data")));
  write_rerun();
  EXPECT_TRUE(run_task(file_->flush({})));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun data");
}

TEST_F(UnstoredWritesTest, RerunWithoutATruncationRevokesEveryFileOfASilentWriter) {
  const auto second_file = writer_->open_file(attributes_, std::nullopt);
  ASSERT_TRUE(run_task(second_file->write({}, 5, " one")) &&
              run_task(file_->write({}, 0, "stale")));
  disconnect_writer();
  write_rerun();
  EXPECT_TRUE(reconnect_and_flush().has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(second_file->write({}, 9, " two")).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(second_file->append({}, " two")).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(second_file->punch_hole({}, 0, 5)).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(second_file->read({}, 0, 5)).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
  EXPECT_EQ(run_task(writer_->open_file(attributes_, std::nullopt)->read({}, 0, 9)), "rerun");
}

TEST_F(UnstoredWritesTest, AbandonedWritesDoNotOverwriteAFileThatWasRestoredWithItsTime) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "saved")) && run_task(file_->flush({})));
  const Timestamp saved_time = read_stored_file(attributes_.id).attributes.modification_time;
  ASSERT_TRUE(run_task(file_->write({}, 0, "stale")));
  disconnect_writer();
  ASSERT_TRUE(truncate_file() &&
              run_task(other_->write({}, attributes_.id, 0, "saved", Via::kHandle)));
  ASSERT_TRUE(run_task(other_->set_attributes(
      {}, attributes_.id, {.modification_time = TimeChange{saved_time}}, Via::kHandle)));
  EXPECT_FALSE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "saved");
}

TEST_F(UnstoredWritesTest, UnbufferedWriteOfAnotherClientRevokesNothingButATruncationDoes) {
  const auto write_and_disconnect = [&](const std::string& data) {
    ASSERT_TRUE(run_task(file_->write({}, 0, data)));
    disconnect_writer();
  };
  ASSERT_TRUE(truncate_file());
  write_and_disconnect("one");
  ASSERT_TRUE(run_task(other_->write({}, attributes_.id, 3, " two", Via::kHandle)));
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "one two");
  write_and_disconnect("stale");
  ASSERT_TRUE(truncate_file());
  EXPECT_FALSE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "");
}

TEST_F(UnstoredWritesTest, UnseenEarlierTruncationDoesNotDiscardAWriteInALongOutage) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "draft")) && run_task(file_->flush({})));
  ASSERT_TRUE(truncate_file() && run_task(file_->write({}, 0, "result")));
  disconnect_writer();
  simulation_.run_for(1min);
  EXPECT_TRUE(reconnect_and_flush());
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "result");
}

TEST_F(UnstoredWritesTest, WriteThatWaitsForItsRegistrationDuringARerunFails) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")) && run_task(file_->flush({})));
  disconnect_writer();
  scope_.spawn(rerun_and_heal());
  EXPECT_TRUE(run_task(file_->write({}, 5, "stale")).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
}

TEST_F(UnstoredWritesTest, WrongClockDoesNotLetAnAbandonedWriteOverwriteTheRerun) {
  cluster_.step_wall_clock(2, 50s);
  ASSERT_TRUE(run_task(writer_->lookup({}, results_, "absent")).has_error(Error::kNotFound));
  ASSERT_TRUE(run_task(file_->write({}, 0, "stale")));
  disconnect_writer();
  ASSERT_TRUE(truncate_file() &&
              run_task(other_->write({}, attributes_.id, 0, "rerun", Via::kHandle)));
  EXPECT_FALSE(reconnect_and_flush());
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
}

TEST_F(UnstoredWritesTest, WriteAfterAnotherClientHasRewrittenTheFileIsRegistered) {
  ASSERT_TRUE(truncate_file() &&
              run_task(other_->write({}, attributes_.id, 0, "header", Via::kHandle)));
  ASSERT_TRUE(run_task(file_->write({}, 6, "result")));
  disconnect_writer();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
}

TEST_F(UnstoredWritesTest, WriteUnderAnExpiredLockDoesNotBlockTheRerun) {
  lose_write_at_lock_expiry();
  ASSERT_TRUE(truncate_file());
  simulation_.run_for(50ms);
  ASSERT_TRUE(run_task(file_->write({}, 0, "stale")).has_error(Error::kUnavailable));
  ASSERT_FALSE(reconnect_and_flush());
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, LockNeedsARenewalAfterAPauseThatOnlyTheWallClockShows) {
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                         OnLockConflict::kFail)));
  writer_.get_process().get_clock().set_wall_offset(20s);
  EXPECT_TRUE(run_task(file_->read({.timeout = 100ms}, 0, 1)).has_error(Error::kUnavailable));
  EXPECT_TRUE(run_task(file_->read({}, 0, 1)));
}

TEST_F(UnstoredWritesTest, BufferedWriteDoesNotKeepTheTimeOfARepairedClock) {
  cluster_.step_wall_clock(2, 24h);
  ASSERT_TRUE(run_task(writer_->lookup({}, results_, "absent")).has_error(Error::kNotFound));
  cluster_.step_wall_clock(2, 0h);
  simulation_.run_for(20s);
  ASSERT_TRUE(run_task(writer_->lookup({}, kRootId, "absent")).has_error(Error::kNotFound));
  ASSERT_TRUE(run_task(file_->write({}, 0, "result")));
  const Attributes buffered =
      run_task(writer_->get_attributes({}, attributes_.id, Via::kHandle)).value();
  ASSERT_TRUE(run_task(file_->flush({})));
  EXPECT_LT(buffered.change_time, read_stored_file(attributes_.id).attributes.change_time + 1s);
}

TEST_F(UnstoredWritesTest, DowngradeThatTimesOutHasAnUnknownOutcome) {
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                         OnLockConflict::kFail)));
  disconnect_writer();
  EXPECT_TRUE(run_task(writer_->set_lock({.timeout = 1s}, attributes_.id, {},
                                         {.mode = LockMode::kShared}, OnLockConflict::kFail))
                  .has_error(Error::kOutcomeUnknown));
}

TEST_F(UnstoredWritesTest, FileReadsItsOwnBufferedBytesWithoutACommit) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "stored")) && run_task(file_->flush({})));
  ASSERT_TRUE(run_task(file_->write({}, 1, "T")) && run_task(file_->write({}, 7, "end")));
  EXPECT_EQ(run_task(file_->read({}, 0, 100)), std::string("sTored\0end", 10));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "stored");
}

TEST_F(UnstoredWritesTest, BufferedBytesThatWereReadAreStoredBeforeLaterOutputs) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")) && run_task(file_->read({}, 0, 5)));
  const Attributes output =
      run_task(writer_->create_file({}, results_, "output", {})).value().attributes;
  ASSERT_TRUE(run_task(file_->flush({})));
  EXPECT_LE(read_stored_file(attributes_.id).attributes.modification_time,
            output.modification_time);

  const auto output_file = writer_->open_file(output, std::nullopt);
  ASSERT_TRUE(run_task(file_->write({}, 0, "later")) && run_task(file_->read({}, 0, 5)));
  ASSERT_TRUE(run_task(output_file->write({}, 0, "later")) && run_task(output_file->flush({})));
  ASSERT_TRUE(run_task(file_->flush({})));
  EXPECT_LE(read_stored_file(attributes_.id).attributes.modification_time,
            read_stored_file(output.id).attributes.modification_time);
}

TEST_F(UnstoredWritesTest, CommitsOfTwoFilesThatWereReadBackDoNotWaitForEachOther) {
  const std::unique_ptr<File> first = std::move(file_);
  open_new_file(results_);
  const runtime::Duration start_time = simulation_.get_time();
  for (std::uint64_t offset = 0; offset < 16 * kMebibyte; offset += kMebibyte) {
    for (File* file : {first.get(), file_.get()}) {
      ASSERT_TRUE(run_task(file->write({}, offset, std::string(kMebibyte, 'x'))));
      ASSERT_TRUE(run_task(file->read({}, offset, 1)));
      simulation_.run_for(200us);
    }
  }
  ASSERT_TRUE(run_task(first->flush({})) && run_task(file_->flush({})));
  EXPECT_LT(simulation_.get_time() - start_time, 1500ms);
}

TEST(BufferedInputTest, UnavailableInputDelaysOnlyOneCreationInAnotherPartition) {
  SimulatedCluster cluster{1, {}, /*server_count=*/3, {.replica_count = 1}};
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  const auto client = cluster.create_client();
  const auto inputs =
      simulation.run_task(client->create_directory({}, kRootId, "inputs", {.partition = 1}));
  const auto input =
      client->open_file(simulation.run_task(client->create_file({}, inputs.value().id, "input", {}))
                            .value()
                            .attributes,
                        std::nullopt);
  ASSERT_TRUE(simulation.run_task(input->write({}, 0, "input")));
  ASSERT_TRUE(simulation.run_task(input->read({}, 0, 5)));
  cluster.stop_server(2);
  EXPECT_TRUE(simulation.run_task(client->create_file({.timeout = 3s}, kRootId, "first", {})));
  EXPECT_TRUE(simulation.run_task(client->create_file({.timeout = 500ms}, kRootId, "second", {})));
  EXPECT_TRUE(simulation.run_task(input->flush({.timeout = 1s})).has_error(Error::kUnavailable));
}

TEST(LockOutageTest, WriterThatWaitsForALockInAnotherPartitionIsNotRevoked) {
  SimulatedCluster cluster{1, {}, /*server_count=*/3, {.replica_count = 1}};
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  const auto client = cluster.create_client();
  const auto other = cluster.create_client();
  const ObjectId locks =
      simulation.run_task(client->create_directory({}, kRootId, "locks", {.partition = 1}))
          .value()
          .id;
  const auto create_file = [&](ObjectId directory) {
    return simulation.run_task(client->create_file({}, directory, "file", {})).value().attributes;
  };
  ASSERT_TRUE(simulation.run_task(
      client->set_lock({}, create_file(locks).id, {}, {LockMode::kShared}, OnLockConflict::kFail)));
  const Attributes output = create_file(kRootId);
  const auto file = client->open_file(output, std::nullopt);
  cluster.stop_server(2);
  while (simulation.run_task(file->write({.timeout = 1s}, 0, "output"))) simulation.run_for(100ms);
  EXPECT_FALSE(
      simulation.run_task(other->open_file(output, std::nullopt)->extend({.timeout = 90s}, 0)));
  cluster.restart_server(2);
  EXPECT_TRUE(simulation.run_task(file->flush({.timeout = 1min})));
}

// Each of these ends by expecting the wrong result of a known issue in docs/known-issues.md.
using KnownIssueUnstoredWritesTest = UnstoredWritesTest;

TEST_F(UnstoredWritesTest, AnotherClientCannotPublishADirectoryWithALostWrite) {
  ASSERT_TRUE(publish_file());
  lose_write_at_lock_expiry();
  ASSERT_FALSE(reconnect_and_flush());
  EXPECT_FALSE(publish_directory());
}

TEST_F(UnstoredWritesTest, FailedJobCannotPublishADirectoryWithTheOutputOfItsRerun) {
  const auto rename_directory = [this](const std::string& name) {
    return run_task(writer_->rename({}, kRootId, name, kRootId, name + "2", RenameMode::kReplace));
  };
  const ObjectId nested = run_task(other_->create_directory({}, results_, "nested", {})).value().id;
  ASSERT_TRUE(run_task(other_->create_directory({}, kRootId, "result", {})));
  open_new_file(nested);
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")));
  disconnect_writer();
  ASSERT_TRUE(truncate_file());
  ASSERT_TRUE(reconnect_and_flush().has_error(Error::kWriterRevoked));
  simulation_.run_for(11s);  // The guard of the lapse ends.
  EXPECT_TRUE(rename_directory("results").has_error(Error::kWriterRevoked));
  EXPECT_TRUE(rename_directory("result"));
  write_rerun();
  ASSERT_TRUE(run_task(other_->rename({}, nested, "out", nested, "done", RenameMode::kReplace)));
  EXPECT_TRUE(rename_directory("results"));
}

TEST_F(UnstoredWritesTest, FailedJobIsRefusedOnlyAboveTheLinksOfItsFileAndUntilItAcceptsIt) {
  const auto rename_directory = [this](const std::string& name) {
    return run_task(writer_->rename({}, kRootId, name, kRootId, name + "2", RenameMode::kReplace));
  };
  const ObjectId nested = run_task(other_->create_directory({}, results_, "nested", {})).value().id;
  ASSERT_TRUE(run_task(other_->create_link({}, attributes_.id, nested, "link")));
  ASSERT_TRUE(run_task(other_->create_directory({}, kRootId, "unrelated", {})));
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")));
  disconnect_writer();
  ASSERT_TRUE(truncate_file());
  ASSERT_TRUE(reconnect_and_flush().has_error(Error::kWriterRevoked));
  simulation_.run_for(11s);  // The guard of the lapse ends.
  EXPECT_TRUE(rename_directory("unrelated"));
  EXPECT_TRUE(rename_directory("results").has_error(Error::kWriterRevoked));
  ASSERT_TRUE(run_task(writer_->accept_file({}, attributes_.id)));
  EXPECT_TRUE(rename_directory("results"));
}

TEST_F(KnownIssueUnstoredWritesTest, OutputOfAnotherClientIsOlderThanBufferedBytesThatWereRead) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "input")) && run_task(file_->read({}, 0, 5)));
  const auto output = run_task(other_->create_file({}, kRootId, "output", {}));
  ASSERT_TRUE(output && run_task(file_->flush({})));
  EXPECT_LT(output->attributes.modification_time,
            read_stored_file(attributes_.id).attributes.modification_time);
}

TEST_F(UnstoredWritesTest, IdleLibraryFileDoesNotChangeItsRerunAfterAnOutage) {
  ASSERT_TRUE(run_task(file_->write({}, 0, "first")) && run_task(file_->flush({})));
  disconnect_writer();
  simulation_.run_for(20s);
  ASSERT_TRUE(truncate_file());
  write_rerun();
  ASSERT_TRUE(publish_file());
  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(run_task(writer_->get_attributes({}, attributes_.id, Via::kHandle)));
  EXPECT_TRUE(run_task(file_->write({}, 1, "old")).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
}

TEST_F(UnstoredWritesTest, FirstWriteThatFollowsAnUnseenTruncationSurvivesAnOutage) {
  disconnect_writer();
  ASSERT_TRUE(truncate_file());
  simulation_.run_for(10ms);
  runtime::Timer outage(cluster_.get_client_loop());
  outage.start_after(5s, [this] { simulation_.get_network().heal_partitions(); });
  EXPECT_TRUE(run_task(file_->write({}, 0, "later")));
}

TEST_F(KnownIssueUnstoredWritesTest, FirstWriteThatWaitsBrieflyChangesTheRerun) {
  disconnect_writer();
  scope_.spawn(rerun_and_heal(/*delay=*/500ms));
  ASSERT_TRUE(run_task(file_->write({}, 0, "stale")) && run_task(file_->flush({})));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "stale");
}

TEST_F(UnstoredWritesTest, FirstWriteThatWaitsThroughARerunFails) {
  disconnect_writer();
  scope_.spawn(rerun_and_heal());
  EXPECT_TRUE(run_task(file_->write({}, 0, "stale")).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_stored_file(attributes_.id).data, "rerun");
}

TEST_F(UnstoredWritesTest, ClosedCacheLeavesNoFence) {
  ASSERT_TRUE(run_task(file_->append({}, "first")));
  run_task(writer_->close_cache());
  disconnect_writer();
  EXPECT_TRUE(
      run_task(other_->set_attributes({.timeout = 1s}, attributes_.id, {.size = 0}, Via::kHandle)));
}

TEST_F(UnstoredWritesTest, WriteThatAnExpiredLockRefusesBlocksPublication) {
  ASSERT_TRUE(truncate_file());
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                         OnLockConflict::kFail)));
  ASSERT_TRUE(run_task(file_->append({}, "first")));
  disconnect_writer();
  simulation_.run_for(20s);
  expire_lock();
  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(run_task(file_->write({}, 5, "second")).has_error(Error::kLockLost));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
  ASSERT_TRUE(run_task(writer_->release_all_locks({})));
  EXPECT_TRUE(run_task(file_->write({}, 5, "second")) && run_task(file_->flush({})));
}

TEST_F(UnstoredWritesTest, WriteThatAnExpiredLockRefusesAfterAChangeOfTheModeBlocksPublication) {
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                         OnLockConflict::kFail)));
  ASSERT_TRUE(run_task(file_->append({}, "earlier")) && truncate_file());
  ASSERT_TRUE(run_task(file_->append({}, "first")));
  ASSERT_TRUE(
      run_task(writer_->set_attributes({}, attributes_.id, {.mode = 0600}, Via::kDescriptor)));
  disconnect_writer();
  simulation_.run_for(20s);
  expire_lock();
  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(run_task(file_->write({}, 5, "second")).has_error(Error::kLockLost));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(UnstoredWritesTest, WriteThatAnExpiredLockRefusesDoesNotBlockALaterRerun) {
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {.mode = LockMode::kExclusive},
                                         OnLockConflict::kFail)));
  ASSERT_TRUE(run_task(file_->append({}, "first")));
  disconnect_writer();
  simulation_.run_for(20s);
  expire_lock();
  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(truncate_file());
  ASSERT_TRUE(run_task(file_->append({}, "second")).has_error(Error::kLockLost));
  ASSERT_TRUE(run_task(writer_->release_all_locks({})));
  EXPECT_FALSE(run_task(writer_->create_link({}, attributes_.id, kRootId, "link")));
  EXPECT_TRUE(publish_file());
}

TEST_F(UnstoredWritesTest, ExpiredLockFencesEveryMutationUntilItsUnlock) {
  lose_write_at_lock_expiry();
  ASSERT_TRUE(reconnect_and_flush().has_error(Error::kLockLost));
  EXPECT_TRUE(run_task(writer_->create_file({}, results_, "done", {})).has_error(Error::kLockLost));
  ASSERT_TRUE(run_task(writer_->set_lock({}, attributes_.id, {}, {}, OnLockConflict::kFail)));
  EXPECT_TRUE(run_task(writer_->create_file({}, results_, "done", {})));
}

}  // namespace
}  // namespace tetherfs::server
