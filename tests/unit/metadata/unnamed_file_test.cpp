// A file that is created without a name is an orphan until its first link.
#include <array>

#include <gmock/gmock.h>

#include "metadata/state/tables.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

class UnnamedFileTest : public WriterTest {
 protected:
  UnnamedFileTest() { file_ = create(make_unnamed_create()); }

  proto::Request make_unnamed_create(FileNaming naming = FileNaming::kUnnamed) {
    proto::Request request = make_create(a_, "", "content");
    request.mutable_mutation()->mutable_create()->set_naming(to_underlying(naming));
    return request;
  }

  Reply link_file(ObjectId directory) {
    return send(add_host(make_link(file_, directory, "output")));
  }

  bool is_collected() { return get_attributes(file_, Via::kDescriptor).has_error(Error::kStale); }

  void report_as_open(runtime::Duration duration) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_report_open()->add_objects(to_underlying(file_));
    for (runtime::Duration elapsed{}; elapsed < duration; elapsed += kOrphanGrace / 2) {
      ASSERT_TRUE(send(request));
      run_for(kOrphanGrace / 2);
    }
  }

  int count_queue_mismatches() {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_scan();
    return send(request).value().scan().orphan_queue_mismatches_size();
  }
};

TEST_F(UnnamedFileTest, CreationLeavesTheDirectoryUnchanged) {
  const Attributes directory = get_attributes(a_).value();
  const ObjectId file = create(make_unnamed_create());
  EXPECT_EQ(get_attributes(a_).value(), directory);
  EXPECT_TRUE(get_attributes(file).has_error(Error::kStale));
  EXPECT_EQ(get_attributes(file, Via::kDescriptor).value().link_count, 0);
}

TEST_F(UnnamedFileTest, IsCollectedWithItsRegistrationUnlessItIsReported) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(3 * kOrphanGrace);
  EXPECT_TRUE(is_collected());
  EXPECT_EQ(get_store().count_cells(kWriterIndexRow), 0);
  EXPECT_TRUE(link_file(a_).has_error(Error::kStale));
}

TEST_F(UnnamedFileTest, LinkEndsTheCollectionOfARequeuedFileAfterAFailover) {
  report_as_open(5 * kOrphanGrace);
  fail_over();
  EXPECT_EQ(count_queue_mismatches(), 0);
  ASSERT_EQ(link_file(b_).value().mutation().attributes().link_count(), 1);
  run_for(5 * kOrphanGrace);
  EXPECT_EQ(resolve_path(file_).value(), "/b/output");
}

TEST_F(UnnamedFileTest, IsKeptWhileItsPartitionLacksTheDecisionOfALink) {
  is_held_ = is_decision;
  ASSERT_TRUE(link_file(b_));
  run_for(5 * kOrphanGrace);
  release_requests();
  run_for(5 * kOrphanGrace);
  EXPECT_EQ(resolve_path(file_).value(), "/b/output");
}

TEST_F(UnnamedFileTest, IsNotStaleAsADirectoryOperandAfterItsLinkHasReturned) {
  is_held_ = is_decision;
  ASSERT_TRUE(link_file(b_));
  proto::Request page = make_listing(file_, 0, /*max_entries=*/1);
  page.mutable_query()->mutable_read_directory()->set_ignores_version(true);
  const std::array calls{&start(page), &start(make_lookup(file_, "name")),
                         &start(make_create(file_, "name")),
                         &start(make_rename(b_, "output", file_, "name"))};
  run_for(std::chrono::milliseconds(10));
  release_requests();
  for (const Call* call : calls) EXPECT_EQ(wait_for(*call).error(), Error::kNotDirectory);
}

TEST_F(UnnamedFileTest, RemovalStartsAWholeGracePeriodAndIsFinal) {
  ASSERT_TRUE(link_file(a_));
  run_for(kOrphanGrace * 3 / 2);
  ASSERT_TRUE(send(make_remove(a_, "output")));
  EXPECT_TRUE(link_file(a_).has_error(Error::kStale));
  run_for(kOrphanGrace);
  EXPECT_FALSE(is_collected());
}

TEST_F(UnnamedFileTest, NeverNamedFileCannotBeLinked) {
  file_ = create(make_unnamed_create(FileNaming::kNeverNamed));
  EXPECT_TRUE(link_file(a_).has_error(Error::kStale));
  EXPECT_FALSE(is_collected());
}

TEST_F(UnnamedFileTest, LinkFailsAfterAnAbandonedOrLostWrite) {
  abandon_file();
  for (const ObjectId directory : {a_, b_})
    EXPECT_TRUE(link_file(directory).has_error(Error::kFileAbandoned));
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  for (const ObjectId directory : {a_, b_})
    EXPECT_TRUE(link_file(directory).has_error(Error::kWriteLost));
}

TEST_F(UnnamedFileTest, CreationNeedsWritePermissionAndValidArguments) {
  proto::Request request = make_unnamed_create();
  request.mutable_mutation()->mutable_create()->set_name("name");
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));
  request = make_unnamed_create();
  request.mutable_mutation()->mutable_create()->set_type(to_underlying(ObjectType::kSymlink));
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));
  request = make_unnamed_create();
  request.mutable_mutation()->mutable_create()->set_naming(256);
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));

  caller_.set_uid(1000);
  caller_.set_gid(1000);
  request = make_unnamed_create();
  caller_.Clear();
  ASSERT_TRUE(send(make_chmod(a_, 0755)));
  EXPECT_TRUE(send(request).has_error(Error::kAccessDenied));
}

TEST_F(UnnamedFileTest, ScanFindsAMissingQueueItem) {
  std::string item_column;
  get_store().scan_row(kOrphanRow, {}, [&](std::string_view column, std::string_view /*value*/) {
    item_column = column;
    return false;
  });
  get_store().erase(kOrphanRow, item_column);
  EXPECT_EQ(count_queue_mismatches(), 1);
}

}  // namespace
}  // namespace tetherfs::metadata
