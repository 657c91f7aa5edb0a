// The registration that covers a mount's modified pages, and the commits that its descriptors cost.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The mount has one descriptor of "out", whose only page starts as "empty".
class PageWriterTest : public testing::Test {
 protected:
  explicit PageWriterTest(const ServerOptions& options = {}) : cluster_(1, options) {
    simulation_.run_for(5s);
    file_ =
        run_task(other_->create_file({}, kRootId, "out", {.content = page_})).value().attributes;
    descriptor_ = open_descriptor(file_);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  std::unique_ptr<client::ExtendedFile> open_descriptor(const Attributes& file) {
    const auto write_back = [this] { return write_back_page(); };
    const auto record_change = [this](std::optional<std::uint64_t> previous_version,
                                      const Attributes& /*file*/) {
      previous_versions_.push_back(previous_version);
    };
    return mount_->open_descriptor(
        run_task(mount_->wait_for_writers({}, file)).value(),
        {.is_writable = true,
         .cache = {.evict = write_back, .is_writable = true, .write_back = write_back},
         .on_change = record_change});
  }

  Task<void> write_back_page() {
    const std::string baseline = std::exchange(baseline_, page_);
    co_await descriptor_->write_back({.timeout = std::nullopt}, 0, baseline, page_);
  }

  void modify_page() {
    ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
    page_ = "store";
  }

  void disconnect_mount() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  void reconnect_mount() {
    simulation_.get_network().heal_partitions();
    simulation_.run_for(10s);
  }

  Result<void> publish_file() {
    return run_task(other_->rename({}, kRootId, "out", kRootId, "done", RenameMode::kReplace));
  }

  void revoke_mount() {
    ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->extend({}, /*size=*/0)));
  }

  std::uint64_t count_requests(const std::function<void()>& calls) {
    const std::uint64_t request_count = mount_->get_counters().request_count;
    calls();
    return mount_->get_counters().request_count - request_count;
  }

  void rerun_job() {
    ASSERT_TRUE(run_task(other_->set_attributes({}, file_.id, {.size = 0}, Via::kHandle)));
    ASSERT_TRUE(run_task(other_->write({}, file_.id, 0, "rerun", Via::kHandle)));
  }

  void accept_file() {
    ASSERT_TRUE(run_task(dynamic_cast<client::ExtendedClient&>(*other_).accept_file({}, file_.id)));
  }

  FileContent read_file(ObjectId file) {
    return run_task(other_->read({}, file, 0, 100, Via::kHandle)).value();
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  Attributes file_;
  std::string page_ = "empty";
  std::string baseline_ = page_;
  std::vector<std::optional<std::uint64_t>> previous_versions_;
  std::unique_ptr<client::ExtendedFile> descriptor_;
};

TEST_F(PageWriterTest, RenameByAnotherClientWritesBackThePages) {
  modify_page();
  simulation_.run_for(1min);
  ASSERT_TRUE(publish_file());
  EXPECT_EQ(read_file(file_.id).data, "store");
  EXPECT_THAT(previous_versions_, testing::ElementsAre(file_.content_version));
}

TEST_F(PageWriterTest, RegistrationLastsFromTheFirstFillToTheLastDescriptor) {
  EXPECT_FALSE(read_file(file_.id).attributes.has_writers);
  modify_page();
  run_task(write_back_page());
  ASSERT_TRUE(run_task(descriptor_->flush({})));
  EXPECT_TRUE(read_file(file_.id).attributes.has_writers);
  descriptor_.reset();
  simulation_.run_for(100ms);
  EXPECT_FALSE(read_file(file_.id).attributes.has_writers);
}

TEST_F(PageWriterTest, ReaderFillsPagesOfASealedFileThatIsOpenForWriting) {
  ASSERT_TRUE(run_task(other_->seal_tree({}, file_.id, nullptr)));
  const auto reader = mount_->open_descriptor(file_, {});
  EXPECT_TRUE(run_task(reader->prepare_page_fill({})));
  EXPECT_TRUE(run_task(descriptor_->prepare_page_fill({})).has_error(Error::kSealed));
}

TEST_F(PageWriterTest, LockOfAnotherFileDropsTheExtentsOfASequentialReader) {
  constexpr std::uint32_t kReadBytes = 100'000;
  ASSERT_TRUE(run_task(other_->write({}, file_.id, 0, std::string(1'000'000, 'x'), Via::kHandle)));
  for (const std::uint64_t offset : {0U, kReadBytes})
    ASSERT_TRUE(run_task(descriptor_->read({}, offset, kReadBytes)));
  constexpr std::uint64_t kNextOffset = 2ULL * kReadBytes;
  ASSERT_TRUE(run_task(other_->write({}, file_.id, kNextOffset, "new", Via::kHandle)));

  const ObjectId lock = run_task(other_->create_file({}, kRootId, "lock", {}))->attributes.id;
  ASSERT_TRUE(run_task(mount_->set_lock({}, lock, {}, {LockMode::kShared}, OnLockConflict::kFail)));
  EXPECT_EQ(run_task(descriptor_->read({}, kNextOffset, 3)).value(), "new");
}

TEST_F(PageWriterTest, SilentMountWithPagesBlocksPublicationUntilItReturns) {
  modify_page();
  disconnect_mount();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  page_ = "later";
  reconnect_mount();
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_file(file_.id).data, "later");
}

TEST_F(PageWriterTest, RevokedMountWithPagesBlocksPublication) {
  modify_page();
  disconnect_mount();
  revoke_mount();
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  reconnect_mount();
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
  EXPECT_TRUE(run_task(descriptor_->flush({})).has_error(Error::kWriterRevoked));
}

TEST_F(PageWriterTest, RevokedMountWithCleanPagesRemovesItsMark) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  revoke_mount();
  ASSERT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  reconnect_mount();
  EXPECT_TRUE(publish_file());
  EXPECT_TRUE(run_task(descriptor_->prepare_page_fill({})).has_error(Error::kWriterRevoked));
}

TEST_F(PageWriterTest, StoresOfARevokedMountDoNotOverwriteTheRerun) {
  modify_page();
  disconnect_mount();
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.step_wall_clock(server, 30s);
  rerun_job();
  reconnect_mount();
  page_ = "later";
  run_task(write_back_page());
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(descriptor_->prepare_truncation({})).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(file_.id).data, "rerun");
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(PageWriterTest, FailedWriteOfARevokedMountThatHadLostNothingBlocksPublication) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  revoke_mount();
  reconnect_mount();
  ASSERT_TRUE(run_task(descriptor_->append({}, "rest")).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

// Each ends by expecting the wrong result of a known issue.
using KnownIssuePageWriterTest = PageWriterTest;

TEST_F(KnownIssuePageWriterTest, RerunIsPublishedWithoutTheLaterStoreOfARevokedMapper) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  rerun_job();
  page_ = "later";
  ASSERT_TRUE(publish_file());
  reconnect_mount();
  ASSERT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(file_.id).data, "rerun");
}

TEST_F(KnownIssuePageWriterTest, StoreDuringAnOutageBlocksTheCompleteRerun) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  simulation_.run_for(10s);
  page_ = "store";
  rerun_job();
  reconnect_mount();
  ASSERT_EQ(read_file(file_.id).data, "rerun");
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(PageWriterTest, RefillOfARevokedMappingRegistersAgain) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  revoke_mount();
  reconnect_mount();
  ASSERT_TRUE(run_task(mount_->open_descriptor(file_, {})->prepare_page_fill({})));
  page_ = "store";
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(PageWriterTest, WriteBackThroughADescriptorWithAnOldErrorIsStored) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  for (const std::uint32_t server : cluster_.list_running_servers())
    dynamic_cast<simulation::SimulatedDisk&>(cluster_.get_disk(server))
        .set_subdirectories_full(true);
  const std::string data(kMaxInlineBytes + 1, 'x');
  ASSERT_TRUE(run_task(descriptor_->write_conditionally({}, page_.size(), data,
                                                        {.expected_size = page_.size()}))
                  .has_error(Error::kNoSpace));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
  const auto later_descriptor = open_descriptor(file_);
  modify_page();
  run_task(write_back_page());
  EXPECT_TRUE(run_task(later_descriptor->commit_writes({})));
  EXPECT_EQ(read_file(file_.id).data, "store");
}

// The parameter names a call that is committed without a registration. The descriptor has no fence,
// as if it were older than feature version 6.
class UnbufferedChangeTest : public PageWriterTest,
                             public testing::WithParamInterface<std::string_view> {
 protected:
  // A mount has the cluster map before it opens a file.
  void SetUp() override {
    ASSERT_TRUE(run_task(mount_->get_attributes({}, file_.id, Via::kHandle)));
  }

  Task<void> change_file() {
    const Context context{.timeout = std::nullopt};
    if (GetParam() == "append") status_ = co_await descriptor_->append(context, "old");
    if (GetParam() == "extend") status_ = co_await descriptor_->extend(context, 30);
    if (GetParam() == "punch_hole") status_ = co_await descriptor_->punch_hole(context, 0, 3);
    if (GetParam() != "truncate") co_return;
    const auto file =
        co_await mount_->set_attributes(context, file_.id, {.size = 2}, Via::kDescriptor);
    status_ = file ? Result<void>() : file.error();
  }

  Result<void> status_ = Error::kOutcomeUnknown;
};
INSTANTIATE_TEST_SUITE_P(Calls, UnbufferedChangeTest,
                         testing::Values("append", "extend", "punch_hole", "truncate"));

TEST_P(UnbufferedChangeTest, CallThatAnOutageHasBlockedDoesNotChangeTheRerun) {
  disconnect_mount();
  runtime::TaskScope scope;
  scope.spawn(change_file());
  rerun_job();
  simulation_.run_for(4s);
  reconnect_mount();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(file_.id).data, "rerun");
}

TEST_P(UnbufferedChangeTest, CallFollowsAnUnseenTruncation) {
  rerun_job();
  run_task(change_file());
  EXPECT_TRUE(status_);
  EXPECT_NE(read_file(file_.id).data, "rerun");
}

TEST_F(PageWriterTest, LostStoreThatFollowsATruncationBlocksPublication) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  disconnect_mount();
  rerun_job();
  page_ = "later";
  reconnect_mount();
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(PageWriterTest, WriteBackThatPrecedesTheRevocationDoesNotBlockTheRerun) {
  modify_page();
  disconnect_mount();
  runtime::TaskScope scope;
  scope.spawn(write_back_page());
  rerun_job();
  reconnect_mount();
  EXPECT_EQ(read_file(file_.id).data, "rerun");
  EXPECT_TRUE(publish_file());
}

TEST_F(PageWriterTest, StoreThatPrecedesTheExpiryDoesNotBlockTheRerun) {
  modify_page();
  disconnect_mount();
  rerun_job();
  reconnect_mount();
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(file_.id).data, "rerun");
  EXPECT_TRUE(publish_file());
}

TEST_F(PageWriterTest, ReturningWriterDoesNotMarkAnAcceptedFile) {
  modify_page();
  ASSERT_TRUE(run_task(descriptor_->write({}, 5, "buffered")));
  disconnect_mount();
  accept_file();
  page_ = "later";
  reconnect_mount();
  page_ = "again";
  run_task(write_back_page());
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(publish_file());
}

TEST_F(PageWriterTest, CloseThatOutlastsAnOutageDoesNotMarkAnAcceptedFile) {
  ASSERT_TRUE(run_task(descriptor_->write({}, 5, "buffered")));
  disconnect_mount();
  ASSERT_FALSE(run_task(descriptor_->commit_writes({.timeout = 1s})));
  accept_file();
  simulation_.run_for(20min);
  reconnect_mount();
  EXPECT_FALSE(run_task(descriptor_->commit_writes({})));
  EXPECT_TRUE(publish_file());
}

TEST_F(PageWriterTest, ReturningWriterDoesNotMarkAPublishedRerun) {
  modify_page();
  disconnect_mount();
  simulation_.run_for(20s);
  page_ = "later";
  rerun_job();
  ASSERT_TRUE(publish_file());
  reconnect_mount();
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(run_task(other_->create_link({}, file_.id, kRootId, "link")));
}

TEST_F(PageWriterTest, AcceptanceDoesNotCoverALaterRevocation) {
  modify_page();
  accept_file();
  page_ = "later";
  disconnect_mount();
  revoke_mount();
  reconnect_mount();
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

TEST_F(PageWriterTest, OutageOfUnderTenSecondsRevokesAtNoPhaseOfThePoll) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  for (int round = 10; round < 41; ++round) {
    simulation_.run_for((round - 10) * 100ms);
    page_ = "run" + std::to_string(round);
    disconnect_mount();
    runtime::Timer timer(cluster_.get_client_loop());
    timer.start_after(9900ms, [this] { simulation_.get_network().heal_partitions(); });
    ASSERT_TRUE(run_task(other_->create_link({}, file_.id, kRootId, page_))) << round;
    ASSERT_EQ(read_file(file_.id).data, page_);
  }
}

// A descriptor of the previous release has no fence, and its inherited registration is unconfirmed.
TEST_F(PageWriterTest, ReleaseOfAnUnconfirmedRegistrationRevokesNothingAfterATruncation) {
  ASSERT_TRUE(run_task(descriptor_->prepare_page_fill({})));
  ASSERT_TRUE(run_task(mount_->release_fences({})));
  rerun_job();
  const auto plain_descriptor = mount_->open_descriptor(file_, {});
  mount_.get_process().pause();
  simulation_.run_for(20s);
  descriptor_.reset();
  mount_.get_process().resume();
  simulation_.run_for(5s);
  EXPECT_FALSE(plain_descriptor->is_revoked());
}

TEST_F(PageWriterTest, OutageWithoutAConflictLosesNoStore) {
  modify_page();
  disconnect_mount();
  simulation_.run_for(1min);
  reconnect_mount();
  ASSERT_TRUE(publish_file());
  EXPECT_EQ(read_file(file_.id).data, "store");
}

TEST_F(PageWriterTest, LaterOpenOnARevokedMountGetsAUsableDescriptor) {
  modify_page();
  disconnect_mount();
  rerun_job();
  simulation_.get_network().heal_partitions();
  const auto later = open_descriptor(read_file(file_.id).attributes);
  EXPECT_TRUE(run_task(later->write({}, 5, " again")) && run_task(later->commit_writes({})));
  EXPECT_EQ(read_file(file_.id).data, "rerun again");
  EXPECT_TRUE(publish_file());
}

TEST_F(PageWriterTest, ConcurrentWritesAndConnectionResetsLeaveNoRegistration) {
  const auto expect_success = [](Task<Result<void>> call) -> Task<void> {
    EXPECT_TRUE(co_await call);
  };
  for (std::uint32_t round = 0; round < 60; ++round) {
    ASSERT_TRUE(run_task(descriptor_->write({}, 0, "first")));
    runtime::TaskScope scope;
    scope.spawn(expect_success(descriptor_->flush({})));
    for (int count = 0; count < 50; ++count)
      scope.spawn(expect_success(descriptor_->write_changes({}, 0, "first", "STORE")));
    for (std::uint32_t count = 0; count < round * 10; ++count) {
      simulation_.get_network().reset_connections(mount_.get_process().get_address());
      simulation_.run_for(100us);
    }
    simulation_.run_for(3s);
    ASSERT_EQ(scope.get_task_count(), 0);
    ASSERT_EQ(read_file(file_.id).data, "STORE") << round;
    ASSERT_FALSE(read_file(file_.id).attributes.has_writers) << round;
  }
}

TEST_F(PageWriterTest, PublicationWaitsForThreeRequests) {
  ASSERT_TRUE(run_task(mount_->prepare_writable_open({}, file_, {})));
  simulation_.run_for(100ms);
  // The first round also starts the poll.
  std::uint64_t request_count = 0;
  for (int round = 0; round < 2; ++round) {
    simulation_.run_for(100ms);  // The fence of the previous round is released in the background.
    request_count = mount_->get_counters().request_count;
    const auto created =
        run_task(mount_->create_file({}, kRootId, "new", {.prepares_writes = true}));
    const auto output = mount_->open_descriptor(created.value().attributes, {.is_writable = true});
    // A shell closes the descriptor once before it writes to its duplicate.
    ASSERT_TRUE(run_task(output->commit_writes({})));
    ASSERT_TRUE(run_task(output->write({}, 0, "result")) && run_task(output->flush({})));
    ASSERT_TRUE(run_task(output->commit_writes({})));
    ASSERT_TRUE(
        run_task(mount_->rename({}, kRootId, "new", kRootId, "done", RenameMode::kReplace)));
  }
  EXPECT_EQ(mount_->get_counters().request_count - request_count, 3);
}

TEST_F(PageWriterTest, RepeatedSyncsKeepTheRegistrationUntilTheClose) {
  const auto sync_records = [this] {
    for (int count = 0; count < 10; ++count) {
      ASSERT_TRUE(run_task(descriptor_->write({}, 0, "one")) && run_task(descriptor_->flush({})));
      ASSERT_TRUE(run_task(descriptor_->write_synchronously({}, 3, "two")));
    }
  };
  sync_records();
  EXPECT_EQ(count_requests(sync_records), 20);
  ASSERT_TRUE(run_task(descriptor_->commit_writes({})));
  disconnect_mount();
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_file(file_.id).data, "onetwo");
}

TEST_F(PageWriterTest, TruncationAtAnOpenRegistersTheWriter) {
  ASSERT_TRUE(run_task(mount_->lookup({}, kRootId, "out")));
  ASSERT_TRUE(run_task(mount_->set_attributes({}, file_.id, {.size = 0}, Via::kDescriptor)));
  disconnect_mount();
  EXPECT_TRUE(run_task(descriptor_->write({.timeout = 1ms}, 0, "result")));
}

TEST_F(PageWriterTest, CreationsOfEmptyFilesStopRegistering) {
  int registered_count = 0;
  for (int index = 0; index < 10; ++index) {
    const auto created = run_task(
        mount_->create_file({}, kRootId, std::to_string(index), {.prepares_writes = true}));
    registered_count += created.value().attributes.has_writers ? 1 : 0;
    mount_->open_descriptor(created->attributes, {.is_writable = true}).reset();
    simulation_.run_for(100ms);
    EXPECT_FALSE(read_file(created->attributes.id).attributes.has_writers);
  }
  EXPECT_EQ(registered_count, 2);
}

TEST_F(PageWriterTest, CancelledCreationLeavesNoRegistration) {
  ASSERT_TRUE(run_task(mount_->lookup({}, kRootId, "out")));
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    simulation_.get_network().block_direction(SimulatedCluster::get_address(server),
                                              mount_.get_process().get_address());
  }
  ASSERT_TRUE(
      run_task(mount_->create_file({.timeout = 300ms}, kRootId, "new", {.prepares_writes = true}))
          .has_error(Error::kOutcomeUnknown));
  ASSERT_TRUE(run_task(other_->lookup({}, kRootId, "new")).value().has_writers);
  reconnect_mount();
  EXPECT_FALSE(run_task(other_->lookup({}, kRootId, "new")).value().has_writers);
}

}  // namespace
}  // namespace tetherfs::server
