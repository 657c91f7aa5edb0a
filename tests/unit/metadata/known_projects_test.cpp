#include <gtest/gtest.h>

#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using KnownProjectsTest = PartitionTest;

// The fixture has no control group, so no leader learns whether the project exists.
TEST_F(KnownProjectsTest, ProjectKeyReachesOnlyLinkedFilesBeforeTheFirstReport) {
  const ObjectId linked_file = create(make_create(kRootId, "linked"));
  const ObjectId orphan = create(make_create(kRootId, "orphan"));
  ASSERT_TRUE(send(make_remove(kRootId, "orphan")));
  const auto is_answered = [&](proto::Request request) {
    request.mutable_key_scope()->add_projects(0);
    const Call& pending = start(std::move(request));
    run_for(std::chrono::seconds(2));
    return pending.has_value();
  };
  const auto make_read = [&](ObjectId file) {
    proto::Request request = make_query(file);
    proto::ReadRequest& read = *request.mutable_query()->mutable_read();
    read.set_object(to_underlying(file));
    read.set_via_descriptor(true);
    read.set_length(1);
    return request;
  };
  EXPECT_TRUE(is_answered(make_read(linked_file)));
  EXPECT_FALSE(is_answered(make_read(orphan)));
  EXPECT_TRUE(is_answered(make_chmod(linked_file, 0600)));
  EXPECT_FALSE(is_answered(make_chmod(orphan, 0600)));
}

}  // namespace
}  // namespace tetherfs::metadata
