// Changes through a descriptor of the mount or a library File that meet the truncation of a rerun.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The mount has an idle descriptor of "job/out", and no registration.
class WriterFenceTest : public testing::Test {
 protected:
  WriterFenceTest() {
    simulation_.run_for(5s);
    directory_ = run_task(other_->create_directory({}, kRootId, "job", {})).value().id;
    file_ = run_task(other_->create_file({}, directory_, "out", {.content = "first"}))
                .value()
                .attributes;
    descriptor_ = open_descriptor();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  // The kernel's retry has no `resolution_time`.
  Task<std::unique_ptr<client::ExtendedFile>> open_file() {
    client::WritableOpen open;
    if (!open_status_.has_error(Error::kStale))
      open.resolution_time = mount_.get_process().get_loop().get_monotonic_time();
    const auto file = co_await mount_->prepare_writable_open(context_, file_, open);
    open_status_ = file ? Result<void>() : file.error();
    co_return file ? mount_->open_descriptor(*file, {.is_writable = true}) : nullptr;
  }
  std::unique_ptr<client::ExtendedFile> open_descriptor() { return run_task(open_file()); }

  Task<void> reopen_descriptor() { descriptor_ = co_await open_file(); }

  template <typename T>
  Task<void> record_status(Task<Result<T>> call) {
    const Result<T> result = co_await call;
    status_ = result ? Result<void>() : result.error();
  }

  void disconnect_mount() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  // The guard of the lapse ends, so only a fence can refuse a later call.
  void reconnect_mount() {
    simulation_.get_network().heal_partitions();
    simulation_.run_for(13s);
  }

  Task<void> rerun_job() {
    EXPECT_TRUE(co_await other_->set_attributes(context_, file_.id, {.size = 0}, Via::kHandle));
    EXPECT_TRUE(co_await other_->write(context_, file_.id, 0, "rerun", Via::kHandle));
  }

  runtime::Duration measure_rerun() {
    const runtime::Duration start_time = simulation_.get_time();
    run_task(rerun_job());
    return simulation_.get_time() - start_time;
  }

  template <typename ClientPointer>
  Result<void> publish_file(const ClientPointer& client) {
    return run_task(client->rename({}, directory_, "out", kRootId, "done", RenameMode::kReplace));
  }

  std::string read_file() {
    return run_task(other_->read({}, file_.id, 0, 100, Via::kHandle)).value().data;
  }

  Task<void> truncate_by_name(std::uint64_t size, bool has_retry = true) {
    std::optional<runtime::MonotonicTime> resolution_time;
    if (has_retry) resolution_time = mount_.get_process().get_loop().get_monotonic_time();
    const auto prepared = co_await mount_->prepare_truncation(context_, file_.id, resolution_time);
    if (!prepared) {
      status_ = prepared;
      co_return;
    }
    co_await record_status(
        mount_->set_attributes(context_, file_.id, {.size = size}, Via::kHandle));
  }

  Task<void> change_file(std::string_view call) {
    if (call == "write") status_ = co_await descriptor_->write(context_, 1, "old");
    if (call == "append") status_ = co_await descriptor_->append(context_, "old");
    if (call == "write_at_end")
      status_ = co_await descriptor_->write_conditionally(context_, 5, "old", {.expected_size = 5});
    if (call == "extend") status_ = co_await descriptor_->extend(context_, 30);
    if (call == "punch_hole") status_ = co_await descriptor_->punch_hole(context_, 0, 3);
    if (call == "truncate_by_name") co_await truncate_by_name(2, /*has_retry=*/false);
    if (call != "truncate" && call != "truncate_to_zero") co_return;
    const AttributeChanges changes{.size = call == "truncate" ? 2 : 0};
    const auto file =
        co_await mount_->set_attributes(context_, file_.id, changes, Via::kDescriptor);
    status_ = file ? Result<void>() : file.error();
  }

  const Context context_{.timeout = std::nullopt};
  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  ObjectId directory_{};
  Attributes file_;
  Result<void> open_status_;
  Result<void> status_ = Error::kOutcomeUnknown;
  std::unique_ptr<client::ExtendedFile> descriptor_;
  runtime::TaskScope scope_;
};

class FencedChangeTest : public WriterFenceTest,
                         public testing::WithParamInterface<std::string_view> {};
INSTANTIATE_TEST_SUITE_P(Calls, FencedChangeTest,
                         testing::Values("write", "append", "write_at_end", "extend", "punch_hole",
                                         "truncate", "truncate_to_zero", "truncate_by_name"));

TEST_P(FencedChangeTest, CallThatBeginsAfterALongOutageDoesNotChangeTheRerun) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  ASSERT_TRUE(run_task(mount_->get_attributes({}, file_.id, Via::kHandle)));
  run_task(change_file(GetParam()));
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun");
  EXPECT_TRUE(publish_file(other_));
}

TEST_P(FencedChangeTest, CallThatWaitsForAnUnrelatedLockDoesNotChangeTheRerun) {
  const ObjectId lock =
      run_task(other_->create_file({}, kRootId, "lock", {})).value().attributes.id;
  ASSERT_TRUE(run_task(mount_->set_lock({}, lock, {}, {LockMode::kShared}, OnLockConflict::kFail)));
  disconnect_mount();
  simulation_.run_for(17s);
  scope_.spawn(change_file(GetParam()));
  run_task(rerun_job());
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun");
}

TEST_P(FencedChangeTest, CallThatAShortOutageHasBlockedPrecedesTheRerun) {
  disconnect_mount();
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(4s);
  scope_.spawn(rerun_job());
  simulation_.run_for(2s);
  reconnect_mount();
  EXPECT_TRUE(status_);
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})));
  EXPECT_EQ(read_file(), "rerun");
}

TEST_P(FencedChangeTest, CallThatFollowsALostAcknowledgementPrecedesTheRerun) {
  // The callback still arrives, in the reply to the pending poll.
  disconnect_mount();
  scope_.spawn(rerun_job());
  simulation_.run_for(200ms);
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(6s);
  reconnect_mount();
  EXPECT_TRUE(status_);
  if (GetParam() != "truncate_to_zero") {
    EXPECT_EQ(read_file(), "rerun");
  }
}

TEST_P(FencedChangeTest, CallThatFollowsADelayedAcknowledgementPrecedesTheRerun) {
  disconnect_mount();
  scope_.spawn(rerun_job());
  simulation_.run_for(200ms);
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(500ms);
  reconnect_mount();
  EXPECT_TRUE(status_);
  if (GetParam() != "truncate_to_zero") {
    EXPECT_EQ(read_file(), "rerun");
  }
}

TEST_P(FencedChangeTest, CallThatFollowsATruncationSurvivesAnOutage) {
  EXPECT_LT(measure_rerun(), 1s);
  disconnect_mount();
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(1min);
  reconnect_mount();
  EXPECT_TRUE(status_);
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})));
  EXPECT_NE(read_file(), "rerun");
}

// The library File has written, and is idle.
class FencedLibraryChangeTest : public FencedChangeTest {
 protected:
  FencedLibraryChangeTest() {
    descriptor_.reset();
    simulation_.run_for(1s);
    descriptor_.reset(
        &dynamic_cast<client::ExtendedFile&>(*mount_->open_file(file_, std::nullopt).release()));
    EXPECT_TRUE(run_task(descriptor_->write({}, 0, "first")) && run_task(descriptor_->flush({})));
  }
};
INSTANTIATE_TEST_SUITE_P(Calls, FencedLibraryChangeTest,
                         testing::Values("write", "append", "extend", "punch_hole", "truncate"));

TEST_P(FencedLibraryChangeTest, CallThatBeginsAfterALongOutageDoesNotChangeTheRerun) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  ASSERT_TRUE(run_task(mount_->get_attributes({}, file_.id, Via::kHandle)));
  run_task(change_file(GetParam()));
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun");
  EXPECT_FALSE(publish_file(mount_));
  EXPECT_TRUE(publish_file(other_));
}

TEST_P(FencedLibraryChangeTest, CallThatAShortOutageHasBlockedPrecedesTheRerun) {
  disconnect_mount();
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(500ms);
  scope_.spawn(rerun_job());
  simulation_.run_for(500ms);
  reconnect_mount();
  EXPECT_TRUE(status_);
  EXPECT_EQ(read_file(), "rerun");
}

TEST_P(FencedLibraryChangeTest, CallThatFollowsATruncationSurvivesAnOutage) {
  EXPECT_LT(measure_rerun(), 1s);
  disconnect_mount();
  scope_.spawn(change_file(GetParam()));
  simulation_.run_for(1min);
  reconnect_mount();
  EXPECT_TRUE(status_);
}

TEST_P(FencedLibraryChangeTest, ClosedFileDelaysNoTruncation) {
  run_task(change_file(GetParam()));
  ASSERT_TRUE(run_task(descriptor_->flush({})));
  run_task(descriptor_->release_fence());
  disconnect_mount();
  EXPECT_LT(measure_rerun(), 1s);
}

TEST_F(WriterFenceTest, MountLearnsThatItsIdleDescriptorWasRevoked) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  EXPECT_TRUE(run_task(mount_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace))
                  .has_error(Error::kWriterRevoked));
}

TEST_F(WriterFenceTest, MountLearnsThatItsClosedDescriptorWasRevoked) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  descriptor_.reset();
  simulation_.run_for(10s);
  EXPECT_TRUE(run_task(mount_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace))
                  .has_error(Error::kWriterRevoked));
}

TEST_F(WriterFenceTest, JobThatIsRevokedAfterTheTruncationDoesNotPublishTheRerun) {
  const auto write_back = []() -> Task<void> { co_return; };
  const auto mapped = mount_->open_descriptor(
      file_, {.is_writable = true, .cache = {.evict = write_back, .is_writable = true}});
  ASSERT_TRUE(run_task(mapped->prepare_page_fill({})));
  run_task(rerun_job());
  disconnect_mount();
  ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->extend({}, /*size=*/0)));
  reconnect_mount();
  ASSERT_TRUE(run_task(mapped->flush({})).has_error(Error::kWriterRevoked));
  EXPECT_FALSE(publish_file(mount_));
  EXPECT_TRUE(publish_file(other_));
}

TEST_F(WriterFenceTest, SlowHolderDoesNotStarveATruncation) {
  const auto append_repeatedly = [](client::ExtendedFile& file) -> Task<void> {
    while (true) EXPECT_TRUE(co_await file.append({}, "line"));
  };
  const auto delay_mount = [](auto& test) -> Task<void> {
    while (true) {
      test.disconnect_mount();
      co_await runtime::sleep_for(test.cluster_.get_client_loop(), 400ms);
      test.simulation_.get_network().heal_partitions();
      co_await runtime::sleep_for(test.cluster_.get_client_loop(), 5ms);
    }
  };
  scope_.spawn(append_repeatedly(*descriptor_));
  scope_.spawn(delay_mount(*this));
  EXPECT_LT(measure_rerun(), 30s);
}

TEST_F(WriterFenceTest, FenceOfASilentMountDelaysNoOpenOrRenameAndRefusesNoSeal) {
  disconnect_mount();
  const runtime::Duration start_time = simulation_.get_time();
  ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->append({}, "more")));
  ASSERT_TRUE(run_task(other_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace)));
  EXPECT_LT(simulation_.get_time() - start_time, 10s);
  EXPECT_TRUE(run_task(other_->seal_tree({}, directory_, nullptr)));
}

TEST_F(WriterFenceTest, FenceEndsWithTheLastDescriptor) {
  auto second_descriptor = open_descriptor();
  descriptor_.reset();
  simulation_.run_for(1s);
  second_descriptor.reset();
  simulation_.run_for(1s);
  disconnect_mount();
  EXPECT_LT(measure_rerun(), 1s);
}

TEST_F(WriterFenceTest, UnmountEndsTheFenceOfAnOpenFile) {
  ASSERT_TRUE(run_task(mount_->release_fences({})));
  disconnect_mount();
  EXPECT_LT(measure_rerun(), 1s);
}

TEST_F(WriterFenceTest, FenceSurvivesARestartOfAllServers) {
  disconnect_mount();
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    cluster_.stop_server(server);
    cluster_.restart_server(server);
  }
  run_task(rerun_job());
  reconnect_mount();
  run_task(change_file("append"));
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
}

TEST_F(WriterFenceTest, CreationCarriesTheFence) {
  file_ = run_task(mount_->create_file({}, directory_, "new", {.prepares_writes = true}))
              .value()
              .attributes;
  descriptor_ = mount_->open_descriptor(file_, {.is_writable = true});
  simulation_.run_for(5s);
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  run_task(change_file("write"));
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
}

TEST_F(WriterFenceTest, LaterOpenRevokesOnlyTheEarlierDescriptor) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  const auto later_descriptor = open_descriptor();
  EXPECT_TRUE(run_task(later_descriptor->append({}, " again")));
  run_task(change_file("append"));
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun again");
}

TEST_F(WriterFenceTest, OpenThatWaitsThroughAPublishedRerunIsStale) {
  descriptor_.reset();
  simulation_.run_for(1s);
  disconnect_mount();
  scope_.spawn(reopen_descriptor());
  run_task(rerun_job());
  ASSERT_TRUE(publish_file(other_));
  simulation_.run_for(4s);
  reconnect_mount();
  EXPECT_TRUE(open_status_.has_error(Error::kStale));
}

TEST_F(WriterFenceTest, OpenThatWaitsThroughTheRenameOfItsDirectoryIsStaleOnce) {
  descriptor_.reset();
  simulation_.run_for(1s);
  disconnect_mount();
  scope_.spawn(reopen_descriptor());
  run_task(rerun_job());
  ASSERT_TRUE(run_task(other_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace)));
  simulation_.run_for(4s);
  reconnect_mount();
  EXPECT_TRUE(open_status_.has_error(Error::kStale));

  // The kernel repeats an open only once.
  disconnect_mount();
  scope_.spawn(reopen_descriptor());
  simulation_.run_for(4s);
  reconnect_mount();
  EXPECT_TRUE(open_status_);
}

TEST_F(WriterFenceTest, OpenWhoseLookupHasPrecededALapseIsStale) {
  const runtime::MonotonicTime lookup_time = mount_.get_process().get_loop().get_monotonic_time();
  run_task(rerun_job());
  disconnect_mount();
  simulation_.run_for(20s);
  simulation_.get_network().heal_partitions();
  const Attributes file = run_task(mount_->get_attributes({}, file_.id, Via::kHandle)).value();
  descriptor_.reset();
  simulation_.run_for(1s);
  EXPECT_TRUE(run_task(mount_->prepare_writable_open({}, file, {.resolution_time = lookup_time}))
                  .has_error(Error::kStale));
}

TEST_F(WriterFenceTest, TruncationByNameThatWaitsForItsFenceDoesNotEmptyTheRerun) {
  descriptor_.reset();
  simulation_.run_for(1s);
  disconnect_mount();
  scope_.spawn(truncate_by_name(0));
  run_task(rerun_job());
  simulation_.run_for(4s);
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kStale));
  EXPECT_EQ(read_file(), "rerun");
}

TEST_F(WriterFenceTest, TruncationByNameThatWaitsForADeadHolderDoesNotEmptyTheRerun) {
  descriptor_.reset();
  simulation::Process process(simulation_, "crashed:1");
  const auto crashed =
      client::create_client(process.get_loop(), process.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  const auto crashed_file = crashed->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(crashed_file->append({}, "earlier run")));
  process.pause();
  scope_.spawn(truncate_by_name(0));
  simulation_.run_for(2s);
  disconnect_mount();
  simulation_.run_for(3s);
  run_task(rerun_job());
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun");
}

class CancelledTruncationTest : public FencedChangeTest {};
INSTANTIATE_TEST_SUITE_P(Calls, CancelledTruncationTest, testing::Values("write", "append"));

TEST_P(CancelledTruncationTest, FailedWriteOfTheRevokedJobBlocksPublication) {
  simulation::Process process(simulation_, "slow:1");
  const auto slow_client =
      client::create_client(process.get_loop(), process.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  const auto slow_file = slow_client->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(slow_file->append({}, " line")));
  disconnect_mount();
  simulation_.run_for(20s);
  process.pause();
  ASSERT_FALSE(
      run_task(other_->set_attributes({.timeout = 4s}, file_.id, {.size = 0}, Via::kHandle)));
  simulation_.run_for(3s);
  process.resume();
  reconnect_mount();
  run_task(change_file(GetParam()));
  ASSERT_TRUE(status_.has_error(Error::kWriterRevoked));
  ASSERT_EQ(read_file(), "first line");
  EXPECT_TRUE(publish_file(other_).has_error(Error::kWriteLost));
}

TEST_F(WriterFenceTest, CrossedTruncationsWithPageFillsRevokeNobody) {
  auto& other = dynamic_cast<client::ExtendedClient&>(*other_);
  const auto write_back = []() -> Task<void> { co_return; };
  const client::DescriptorOptions options{.is_writable = true,
                                          .cache = {.evict = write_back, .is_writable = true}};
  ASSERT_TRUE(run_task(other.prepare_writable_open({}, file_, {})));
  const auto other_mapping = other.open_descriptor(file_, options);
  const auto mapping = mount_->open_descriptor(file_, options);
  const auto expect_success = [](auto call) -> Task<void> { EXPECT_TRUE(co_await call); };
  for (client::ExtendedClient* client : {&other, mount_.operator->()}) {
    scope_.spawn(
        expect_success(client->set_attributes(context_, file_.id, {.size = 0}, Via::kDescriptor)));
  }
  simulation_.run_for(1us);
  for (client::ExtendedFile* file : {other_mapping.get(), mapping.get()})
    scope_.spawn(expect_success(file->prepare_page_fill(context_)));
  simulation_.run_for(10s);
  EXPECT_EQ(scope_.get_task_count(), 0);
  scope_.cancel_all();
}

// The rerun's client maps the file, and delays its callbacks. Those block each publication and each
// truncation to zero by `mount_`, and the first change of a library File.
class OverlappingChangeTest : public WriterFenceTest {
 protected:
  OverlappingChangeTest() {
    run_task(open_mapping());
    EXPECT_TRUE(run_task(mapping_->prepare_page_fill({})));
  }

  // The fence would be released if the event loop continued between the two calls.
  Task<void> open_mapping() {
    const auto write_back = [this] { return write_back_pages(); };
    auto& other = dynamic_cast<client::ExtendedClient&>(*other_);
    EXPECT_TRUE(co_await other.prepare_writable_open({}, file_, {}));
    mapping_ = other.open_descriptor(
        file_, {.is_writable = true, .cache = {.evict = write_back, .is_writable = true}});
  }

  void TearDown() override { scope_.cancel_all(); }

  Task<void> write_back_pages() {
    while (is_write_back_blocked_) co_await runtime::sleep_for(cluster_.get_client_loop(), 10ms);
  }

  void delay_callbacks() {
    is_write_back_blocked_ = true;
    dynamic_cast<client::ExtendedClient&>(*other_).set_pending_changes(true);
  }

  // The timeout precedes the end of the delay, so a truncation is never applied.
  Task<void> run_blocked_call(client::ExtendedClient& client, std::string_view call) {
    const Context context{.timeout = 2s};
    if (call == "link") {
      EXPECT_FALSE(co_await client.create_link(context, file_.id, kRootId, "link"));
    } else if (call == "rename_directory") {
      EXPECT_FALSE(
          co_await client.rename(context, kRootId, "job", kRootId, "done", RenameMode::kReplace));
    } else {
      EXPECT_FALSE(
          co_await client.set_attributes(context, file_.id, {.size = 0}, Via::kDescriptor));
    }
  }

  void start_task(Task<void> task) {
    scope_.spawn(std::move(task));
    simulation_.run_for(100ms);
  }

  void set_chunk_stores_paused(bool is_paused) {
    for (const std::uint32_t server : cluster_.list_running_servers())
      cluster_.set_chunk_executors_paused(server, is_paused);
  }

  // Starts the rerun while the change that sets `status_` is blocked, and then ends all delays.
  void run_overlapping_rerun() {
    ASSERT_EQ(scope_.get_task_count(), 2);
    scope_.spawn(rerun_job());
    simulation_.run_for(3s);
    is_write_back_blocked_ = false;
    set_chunk_stores_paused(false);
    simulation_.run_for(20s);
    ASSERT_EQ(scope_.get_task_count(), 0);
    ASSERT_TRUE(status_);
  }

  bool is_write_back_blocked_ = false;
  std::unique_ptr<client::ExtendedFile> mapping_;
};

TEST_F(OverlappingChangeTest, BlockedAppendBeforeOwnTruncationPrecedesTheRerun) {
  delay_callbacks();
  set_chunk_stores_paused(true);
  start_task(record_status(descriptor_->append(context_, std::string(kMaxChunkBytes, 'x'))));
  start_task(run_blocked_call(*mount_.operator->(), "truncate_to_zero"));
  run_overlapping_rerun();
  EXPECT_EQ(read_file(), "rerun");
}

using KnownIssueOverlappingChangeTest = OverlappingChangeTest;

// journal/bugs/publication-shortens-fence-callback.md
TEST_F(KnownIssueOverlappingChangeTest, WriteBehindOwnTruncationOfAMountFollowsTheRerun) {
  delay_callbacks();
  start_task(run_blocked_call(*mount_.operator->(), "truncate_to_zero"));
  start_task(change_file("write"));
  run_overlapping_rerun();
  ASSERT_TRUE(run_task(descriptor_->commit_writes({})));
  EXPECT_EQ(read_file(), "roldn") << "the known issue is fixed: replace this test";
}

// The library client has written and closed the file. The parameter is its blocked call.
class OverlappingLibraryChangeTest : public OverlappingChangeTest,
                                     public testing::WithParamInterface<std::string_view> {
 protected:
  OverlappingLibraryChangeTest() {
    descriptor_.reset();
    EXPECT_TRUE(run_task(output_->write({}, 0, "first")) && run_task(output_->flush({})));
    run_task(dynamic_cast<client::ExtendedFile&>(*output_).release_fence());
  }

  std::unique_ptr<Client> library_ = cluster_.create_client();
  client::ExtendedClient& extended_library_ = dynamic_cast<client::ExtendedClient&>(*library_);
  std::unique_ptr<File> output_ = library_->open_file(file_, std::nullopt);
};
INSTANTIATE_TEST_SUITE_P(Calls, OverlappingLibraryChangeTest,
                         testing::Values("link", "rename_directory", "truncate_to_zero"));

TEST_P(OverlappingLibraryChangeTest, BlockedWritePrecedesTheRerun) {
  delay_callbacks();
  start_task(run_blocked_call(extended_library_, GetParam()));
  output_ = library_->open_file(file_, std::nullopt);
  start_task(record_status(output_->write(context_, 1, "old")));
  run_overlapping_rerun();
  ASSERT_TRUE(run_task(output_->flush({})));
  EXPECT_EQ(read_file(), "rerun");
}

TEST_P(OverlappingLibraryChangeTest, CallbackAwaitsTheWriteButNotTheBlockedCall) {
  delay_callbacks();
  start_task(run_blocked_call(extended_library_, GetParam()));
  scope_.spawn(record_status(output_->write(context_, 1, "old")));
  run_task(rerun_job());
  EXPECT_TRUE(status_);
  EXPECT_EQ(scope_.get_task_count(), 1);
  EXPECT_EQ(read_file(), "rerun");
}

// The parameter is the first change of a library File.
class FirstLibraryChangeTest : public OverlappingChangeTest,
                               public testing::WithParamInterface<std::string_view> {
 protected:
  FirstLibraryChangeTest() {
    descriptor_.reset();
    file_ = run_task(library_->get_attributes({}, file_.id, Via::kHandle)).value();
  }

  void open_output() {
    output_.reset(
        &dynamic_cast<client::ExtendedFile&>(*library_->open_file(file_, std::nullopt).release()));
  }

  // As the C API does.
  Task<void> open_output_with_fence() {
    EXPECT_TRUE(co_await library_->prepare_writable_open({}, file_, {}));
    open_output();
    output_->keep_fence({});
  }

  Task<Result<void>> change_output() {
    const Context context{.timeout = kChangeTimeout};
    if (GetParam() == "write") co_return co_await output_->write(context, 1, "old");
    if (GetParam() == "append") co_return co_await output_->append(context, "old");
    if (GetParam() == "extend") co_return co_await output_->extend(context, 30);
    if (const auto status = co_await output_->prepare_truncation(context); !status)
      co_return status;
    const auto file =
        co_await library_->set_attributes(context, file_.id, {.size = 2}, Via::kDescriptor);
    co_return file ? Result<void>() : file.error();
  }

  // A mount's kernel blocks write-backs until its truncation returns. Returns the rerun's duration.
  runtime::Duration measure_rerun_during_change() {
    is_write_back_blocked_ = true;
    start_task(record_status(change_output()));
    const runtime::Duration duration = measure_rerun();
    is_write_back_blocked_ = false;
    simulation_.run_for(1s);
    return duration;
  }

  static constexpr std::chrono::seconds kChangeTimeout{30};
  simulation::Process process_{simulation_, "library:1"};
  std::unique_ptr<client::ExtendedClient> library_ =
      client::create_client(process_.get_loop(), process_.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  std::unique_ptr<client::ExtendedFile> output_;
};
using KnownIssueFirstLibraryChangeTest = FirstLibraryChangeTest;
INSTANTIATE_TEST_SUITE_P(Calls, FirstLibraryChangeTest,
                         testing::Values("write", "append", "extend", "truncate"));
INSTANTIATE_TEST_SUITE_P(Calls, KnownIssueFirstLibraryChangeTest,
                         testing::Values("write", "append", "extend"));

TEST_P(FirstLibraryChangeTest, FailsIfAnOutageBlocksItThroughTheRerun) {
  run_task(open_output_with_fence());
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    simulation_.get_network().block_direction(process_.get_address(),
                                              SimulatedCluster::get_address(server));
  }
  start_task(record_status(change_output()));
  run_task(rerun_job());
  simulation_.get_network().heal_partitions();
  simulation_.run_for(kChangeTimeout);
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), "rerun");
}

// The delays cover both orders of the two requests after the outage.
TEST_P(FirstLibraryChangeTest, SurvivesAnOutageBesideATruncationOfItsOwnClient) {
  const auto truncate_file = [](Client& client, ObjectId file) -> Task<void> {
    EXPECT_TRUE(co_await client.set_attributes({.timeout = kChangeTimeout}, file, {.size = 0},
                                               Via::kHandle));
  };
  for (int round = 0; round < 10; ++round) {
    open_output();
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(process_.get_address(),
                                                SimulatedCluster::get_address(server));
    }
    start_task(truncate_file(*library_, file_.id));
    simulation_.run_for(round * 70ms);
    start_task(record_status(change_output()));
    simulation_.run_for(4s);
    simulation_.get_network().heal_partitions();
    simulation_.run_for(kChangeTimeout);
    EXPECT_TRUE(status_) << "in round " << round;
    output_.reset();
    simulation_.run_for(5s);
    file_ = run_task(library_->get_attributes({}, file_.id, Via::kHandle)).value();
  }
}

// journal/bugs/first-library-change-deadlocks.md
TEST_P(KnownIssueFirstLibraryChangeTest, DeadlocksWithATruncationThatBlocksWriteBacks) {
  run_task(open_output_with_fence());
  EXPECT_GT(measure_rerun_during_change(), kChangeTimeout - 1s)
      << "the known issue is fixed: replace this test";
  EXPECT_TRUE(status_.has_error(Error::kUnavailable));
  EXPECT_EQ(read_file(), "rerun");
}

TEST_F(WriterFenceTest, RevokedJobPublishesTheFileOnlyAfterItsOwnTruncation) {
  disconnect_mount();
  run_task(rerun_job());
  reconnect_mount();
  EXPECT_TRUE(publish_file(mount_).has_error(Error::kWriterRevoked));
  EXPECT_FALSE(run_task(mount_->create_link({}, file_.id, kRootId, "link")));
  EXPECT_FALSE(run_task(mount_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace)));
  descriptor_ = open_descriptor();
  run_task(change_file("truncate_to_zero"));
  ASSERT_TRUE(status_);
  EXPECT_TRUE(publish_file(mount_));
}

TEST_F(WriterFenceTest, RevokedJobThatStillRunsDoesNotPublishASecondRerun) {
  disconnect_mount();
  run_task(rerun_job());
  ASSERT_TRUE(run_task(other_->create_link({}, file_.id, kRootId, "link")));
  reconnect_mount();
  run_task(change_file("append"));
  ASSERT_TRUE(status_.has_error(Error::kWriterRevoked));
  run_task(rerun_job());
  EXPECT_TRUE(publish_file(mount_).has_error(Error::kWriterRevoked));
}

TEST_F(WriterFenceTest, LateReplyDoesNotConfirmARevokedRegistration) {
  const auto write_back = []() -> Task<void> { co_return; };
  const auto mapped = mount_->open_descriptor(
      file_, {.is_writable = true, .cache = {.evict = write_back, .is_writable = true}});
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    simulation_.get_network().block_direction(SimulatedCluster::get_address(server),
                                              mount_.get_process().get_address());
  }
  scope_.spawn(record_status(mapped->prepare_page_fill(context_)));
  simulation_.run_for(300ms);
  disconnect_mount();
  ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->extend({}, /*size=*/0)));
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  scope_.cancel_all();
}

TEST_F(WriterFenceTest, BlockedAttributeChangeDoesNotReachTheRerun) {
  disconnect_mount();
  scope_.spawn(
      record_status(mount_->set_attributes(context_, file_.id, {.mode = 0}, Via::kDescriptor)));
  run_task(rerun_job());
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(run_task(other_->get_attributes({}, file_.id, Via::kHandle)).value().mode, file_.mode);
  EXPECT_TRUE(run_task(mount_->set_attributes({}, file_.id, {.mode = 0}, Via::kDescriptor)));
}

TEST_F(WriterFenceTest, AttributeChangeOfACancelledCallIsNotSentAgain) {
  run_task(change_file("write"));
  disconnect_mount();
  scope_.spawn(
      record_status(mount_->set_attributes(context_, file_.id, {.mode = 0666}, Via::kDescriptor)));
  simulation_.run_for(1s);
  scope_.cancel_all();
  simulation_.run_for(5s);
  ASSERT_TRUE(run_task(other_->set_attributes({}, file_.id, {.mode = 0600}, Via::kHandle)));
  reconnect_mount();
  EXPECT_EQ(read_file(), "foldt");
  EXPECT_EQ(run_task(other_->get_attributes({}, file_.id, Via::kHandle)).value().mode, 0600);
}

}  // namespace
}  // namespace tetherfs::server
