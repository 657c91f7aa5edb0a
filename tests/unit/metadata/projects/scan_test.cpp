// What a scan reports to fsck about the trash and about ACLs.
#include <set>

#include <gmock/gmock.h>

#include "base/namespace_limits.h"
#include "metadata/operations/queries.h"
#include "metadata/trash/trash_requests.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {
namespace {

using testing::ElementsAre;

class ScanDefectTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kProject = 1;
  static constexpr std::uint64_t kLastObject = 3;

  ScanDefectTest() {
    proto::SetTrashPoliciesCommand command;
    command.add_policies()->set_project(kProject);
    command.mutable_policies(0)->set_retention_seconds(1);
    state_.trash.set_policies(command);
    for (std::uint64_t id = 1; id <= kLastObject; ++id) {
      object_.id = ObjectId{id};
      object_.is_trashed = true;
      proto::TrashRecord record;
      record.set_directory(to_underlying(kRootId));
      record.set_name("name");
      state_.trash.add_entry(object_, {kProject, {}, object_.id}, record);
      state_.objects.put(object_);
    }
    EXPECT_THAT(list_defects(), testing::IsEmpty());
  }

  std::set<std::uint64_t> list_defects() {
    std::set<std::uint64_t> objects;
    proto::ScanRequest request;
    do {
      proto::ScanReply page;
      scan_partition(request, state_, /*max_cell_count=*/1, page);
      objects.insert(page.trash_mismatches().begin(), page.trash_mismatches().end());
      objects.insert(page.invalid_acls().begin(), page.invalid_acls().end());
      request.set_cursor(page.next_cursor());
    } while (!request.cursor().empty());
    return objects;
  }

  static proto::FileSystemParameters make_parameters() {
    proto::FileSystemParameters parameters;
    parameters.set_object_number_bits(kDefaultObjectNumberBits);
    return parameters;
  }

  MapRowStore store_;
  EntryHistory history_{{}};
  PartitionState state_{kRootPartition, store_, make_parameters(), history_};
  Object object_;
};

TEST_F(ScanDefectTest, EntryWithoutItsIndexCell) {
  store_.erase(kTrashRow, make_trash_index_column({kProject, {}, object_.id}));
  EXPECT_THAT(list_defects(), ElementsAre(kLastObject));
}

TEST_F(ScanDefectTest, IndexCellOfAFreedObject) {
  state_.trims.delete_object(object_.id, /*index=*/1);
  EXPECT_THAT(list_defects(), ElementsAre(kLastObject));
}

TEST_F(ScanDefectTest, RecordThatDeniesItsEntry) {
  object_.is_trashed = object_.has_trash_entries = false;
  state_.objects.put(object_);
  EXPECT_THAT(list_defects(), ElementsAre(kLastObject));
}

TEST_F(ScanDefectTest, TrashedObjectWithoutAnEntry) {
  object_.id = ObjectId{kLastObject + 1};
  state_.objects.put(object_);
  EXPECT_THAT(list_defects(), ElementsAre(kLastObject + 1));
}

TEST_F(ScanDefectTest, PurgeNeedsTheProjectOfTheEntryInItsScopeAndLeavesNoDefect) {
  proto::PurgeTrashRequest request;
  *request.add_keys() = encode(TrashKey{kProject, {}, object_.id});
  proto::Credentials caller;
  for (const std::uint64_t project : {object_.project, kProject}) {
    caller.add_projects(project);
    Execution execution(state_, caller, proto::Plan::default_instance());
    EXPECT_EQ(apply_purge_trash(request, {execution, state_, {}, 0}).has_value(),
              project == kProject);
    EXPECT_EQ(state_.trash.has_entries(object_.id), project != kProject);
  }
  EXPECT_THAT(list_defects(), testing::IsEmpty());
}

TEST_F(ScanDefectTest, MalformedAcl) {
  object_.set_acls("malformed", "");
  state_.objects.put(object_);
  EXPECT_THAT(list_defects(), ElementsAre(kLastObject));
}

}  // namespace
}  // namespace tetherfs::metadata
