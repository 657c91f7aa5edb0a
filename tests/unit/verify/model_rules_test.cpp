#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "verify/model/rules.h"

namespace tetherfs::verify {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::UnorderedElementsAre;

class ModelRulesTest : public testing::Test {
 protected:
  ModelRulesTest() { set_mode(kRootId, 0777); }

  // Returns the errors of a call that must fail, and none if it succeeded.
  std::vector<Error> run_call(const Call& call, const Credentials& user = {}) {
    Step step{.tree = tree_, .user = user, .new_id = ObjectId{++last_id_}};
    reply_.reset();
    while (!reply_ && !step.errors.must_fail()) reply_ = execute_step(step, call);
    if (reply_) return {};
    return {step.errors.get_errors().begin(), step.errors.get_errors().end()};
  }

  template <typename T = Attributes>
  T get_reply(const Call& call, const Credentials& user = {}) {
    EXPECT_THAT(run_call(call, user), IsEmpty());
    return std::get<T>(reply_.value());
  }

  ObjectId create_file(ObjectId directory, const std::string& name, std::uint32_t mode = 0644) {
    return get_reply<CreateResult>(calls::CreateFile{directory, name, {.mode = mode}}, owner_)
        .attributes.id;
  }

  ObjectId create_directory(ObjectId directory, const std::string& name,
                            std::uint32_t mode = 0755) {
    return get_reply(calls::CreateDirectory{directory, name, {.mode = mode}}, owner_).id;
  }

  void set_mode(ObjectId object, std::uint32_t mode) {
    get_reply(calls::SetAttributes{object, {.mode = mode}});
  }

  Attributes get_attributes(ObjectId object) {
    return get_reply(calls::GetAttributes{object, Via::kDescriptor});
  }

  const Credentials owner_{.uid = 10, .gid = 10};
  const Credentials group_member_{.uid = 11, .gid = 11, .supplementary_groups = {10}};
  const Credentials other_user_{.uid = 12, .gid = 12};
  Tree tree_{0, 0};

 private:
  std::uint64_t last_id_ = 1;
  StepReply reply_;
};

TEST_F(ModelRulesTest, CountsLinksAndEntries) {
  const ObjectId directory = create_directory(kRootId, "d");
  const ObjectId file = create_file(directory, "f");
  EXPECT_EQ(get_reply(calls::CreateLink{file, kRootId, "g"}).link_count, 2);
  EXPECT_EQ(get_attributes(kRootId).link_count, 3);
  EXPECT_EQ(get_attributes(kRootId).size, 2);
  EXPECT_THAT(tree_.get_paths(*tree_.find_object(file)), UnorderedElementsAre("/d/f", "/g"));
  EXPECT_THAT(run_call(calls::CreateLink{directory, kRootId, "e"}),
              ElementsAre(Error::kNotPermitted));
}

TEST_F(ModelRulesTest, RemovesOnlyTheRightTypeAndOnlyEmptyDirectories) {
  create_file(create_directory(kRootId, "full"), "f");
  create_directory(kRootId, "empty");
  create_file(kRootId, "file");
  EXPECT_THAT(run_call(calls::Unlink{kRootId, "empty"}), ElementsAre(Error::kIsDirectory));
  EXPECT_THAT(run_call(calls::RemoveDirectory{kRootId, "file"}), ElementsAre(Error::kNotDirectory));
  EXPECT_THAT(run_call(calls::RemoveDirectory{kRootId, "full"}), ElementsAre(Error::kNotEmpty));
  EXPECT_THAT(run_call(calls::Rename{kRootId, "empty", kRootId, "full"}),
              ElementsAre(Error::kNotEmpty));
  EXPECT_THAT(run_call(calls::Rename{kRootId, "file", kRootId, "empty"}),
              ElementsAre(Error::kIsDirectory));
  EXPECT_THAT(run_call(calls::Rename{kRootId, "empty", kRootId, "file"}),
              ElementsAre(Error::kNotDirectory));
  EXPECT_THAT(run_call(calls::Rename{kRootId, "full", kRootId, "empty"}), IsEmpty());
}

TEST_F(ModelRulesTest, OrphanIsUsableOnlyThroughADescriptor) {
  const ObjectId file = create_file(kRootId, "f");
  EXPECT_THAT(run_call(calls::Unlink{kRootId, "f"}), IsEmpty());
  EXPECT_EQ(get_reply(calls::Write{file, 2, "x", Via::kDescriptor}).link_count, 0);
  EXPECT_EQ(get_reply<FileContent>(calls::Read{file, 1, 9, Via::kDescriptor}).data,
            std::string("\0x", 2));
  for (const Call& call : {Call(calls::GetAttributes{file}), Call(calls::ResolvePath{file}),
                           Call(calls::CreateLink{file, kRootId, "g"})}) {
    EXPECT_THAT(run_call(call), ElementsAre(Error::kStale));
  }
}

TEST_F(ModelRulesTest, RenameOfTwoNamesOfOneObjectChangesNothing) {
  get_reply(calls::CreateLink{create_file(kRootId, "a"), kRootId, "b"});
  const std::uint64_t hash = tree_.get_hash();
  EXPECT_THAT(run_call(calls::Rename{kRootId, "a", kRootId, "b"}), IsEmpty());
  EXPECT_THAT(run_call(calls::Rename{kRootId, "a", kRootId, "b", RenameMode::kNoReplace}),
              ElementsAre(Error::kExists));
  EXPECT_EQ(tree_.get_hash(), hash);
}

TEST_F(ModelRulesTest, RefusesCycleInEitherDirectionOfAnExchange) {
  const ObjectId outer = create_directory(kRootId, "outer");
  create_directory(outer, "inner");
  EXPECT_THAT(run_call(calls::Rename{kRootId, "outer", outer, "inner", RenameMode::kExchange}),
              ElementsAre(Error::kInvalidArgument));
  EXPECT_THAT(run_call(calls::Rename{outer, "inner", kRootId, "outer", RenameMode::kExchange}),
              ElementsAre(Error::kInvalidArgument));
}

TEST_F(ModelRulesTest, MovingADirectoryToAnotherParentNeedsWriteAccessToIt) {
  create_directory(kRootId, "moved");
  const ObjectId target = create_directory(kRootId, "target", 0777);
  EXPECT_THAT(run_call(calls::Rename{kRootId, "moved", target, "x"}, other_user_),
              ElementsAre(Error::kAccessDenied));
  EXPECT_THAT(run_call(calls::Rename{kRootId, "moved", kRootId, "x"}, other_user_), IsEmpty());
}

TEST_F(ModelRulesTest, AppliesExactlyOneClassOfPermissionBits) {
  const ObjectId file = create_file(kRootId, "f", 0042);
  EXPECT_THAT(run_call(calls::CheckAccess{file, kAccessRead}, owner_),
              ElementsAre(Error::kAccessDenied));
  EXPECT_THAT(run_call(calls::CheckAccess{file, kAccessRead}, group_member_), IsEmpty());
  EXPECT_THAT(run_call(calls::Write{file, 0, "x"}, group_member_),
              ElementsAre(Error::kAccessDenied));
  EXPECT_THAT(run_call(calls::Write{file, 0, "x", Via::kDescriptor}, group_member_), IsEmpty());
  EXPECT_THAT(run_call(calls::CheckAccess{file, kAccessRead | kAccessWrite}), IsEmpty());
  EXPECT_THAT(run_call(calls::CheckAccess{file, kAccessExecute}),
              ElementsAre(Error::kAccessDenied));
}

TEST_F(ModelRulesTest, StickyDirectoryProtectsEntriesOfOtherUsers) {
  set_mode(kRootId, 01777);
  create_file(kRootId, "f");
  EXPECT_THAT(run_call(calls::Unlink{kRootId, "f"}, other_user_),
              ElementsAre(Error::kNotPermitted));
  EXPECT_THAT(run_call(calls::Unlink{kRootId, "f"}, owner_), IsEmpty());
}

TEST_F(ModelRulesTest, SetgidDirectoryPassesOnItsGroup) {
  set_mode(kRootId, 02777);
  const Attributes directory = get_attributes(create_directory(kRootId, "d"));
  EXPECT_EQ(directory.gid, 0);
  EXPECT_EQ(directory.mode, 02755);
  EXPECT_EQ(get_attributes(create_file(kRootId, "f", 02755)).mode, 0755);
}

TEST_F(ModelRulesTest, WriteTruncateAndChownClearPrivilegeBits) {
  const ObjectId file = create_file(kRootId, "f", 06755);
  EXPECT_EQ(get_reply(calls::Write{file, {}, "x"}).mode, 06755);
  EXPECT_EQ(get_reply(calls::Write{file, {}, "x"}, owner_).mode, 0755);
  set_mode(file, 06644);
  EXPECT_EQ(get_reply(calls::SetAttributes{file, {.size = 0}}, owner_).mode, 02644);
  set_mode(file, 06755);
  EXPECT_EQ(get_reply(calls::SetAttributes{file, {.uid = 5}}).mode, 0755);
}

TEST_F(ModelRulesTest, OnlyTheOwnerChangesModeAndOnlyTheSuperuserTheOwner) {
  const ObjectId file = create_file(kRootId, "f", 0666);
  const auto is_refused = ElementsAre(Error::kNotPermitted);
  EXPECT_THAT(run_call(calls::SetAttributes{file, {.mode = 0}}, other_user_), is_refused);
  EXPECT_THAT(run_call(calls::SetAttributes{file, {.uid = 12}}, owner_), is_refused);
  EXPECT_THAT(run_call(calls::SetAttributes{file, {.gid = 12}}, owner_), is_refused);
  const AttributeChanges touch{.access_time = TimeChange{}, .modification_time = TimeChange{}};
  EXPECT_THAT(run_call(calls::SetAttributes{file, touch}, other_user_), IsEmpty());
}

TEST_F(ModelRulesTest, ReportsEveryApplicableError) {
  const ObjectId directory = create_directory(kRootId, "d");
  create_file(directory, "f");
  const CreateOptions too_large{.content = std::string(kMaxInlineBytes + 1, 'x')};
  EXPECT_THAT(run_call(calls::CreateFile{directory, "f", too_large}, other_user_),
              UnorderedElementsAre(Error::kFileTooLarge, Error::kAccessDenied, Error::kExists));
  EXPECT_THAT(run_call(calls::Lookup{directory, std::string(kMaxNameBytes + 1, 'x')}),
              IsSupersetOf({Error::kNameTooLong}));
}

TEST_F(ModelRulesTest, WalksDotComponentsAndFollowsNoSymlink) {
  const ObjectId directory = create_directory(kRootId, "d");
  const ObjectId symlink = get_reply(calls::CreateSymlink{directory, "s", "/d"}).id;
  EXPECT_EQ(get_reply(calls::LookupPath{"/../d/./../d//s"}).id, symlink);
  EXPECT_THAT(run_call(calls::LookupPath{"/d/s/"}), ElementsAre(Error::kNotDirectory));
  EXPECT_THAT(run_call(calls::ReadFile{directory, "s"}), ElementsAre(Error::kInvalidArgument));
  EXPECT_EQ(get_reply<std::string>(calls::ReadSymlink{symlink}), "/d");
}

TEST_F(ModelRulesTest, FileGrowsUpToTheMaximumSize) {
  const ObjectId file = create_file(kRootId, "f");
  EXPECT_EQ(get_reply(calls::Write{file, kMaxFileBytes - 1, "x"}).size, kMaxFileBytes);
  const auto is_too_large = ElementsAre(Error::kFileTooLarge);
  EXPECT_THAT(run_call(calls::Append{file, "x"}), is_too_large);
  EXPECT_THAT(run_call(calls::Extend{file, kMaxFileBytes + 1}), is_too_large);
  EXPECT_THAT(run_call(calls::ReadFile{kRootId, "f"}), is_too_large);
}

TEST_F(ModelRulesTest, SpecialFileHasNoContentAndADeviceNeedsTheSuperuser) {
  const calls::CreateSpecialFile call{
      kRootId, "d", {.type = ObjectType::kBlockDevice, .device = 7}};
  EXPECT_THAT(run_call(call, owner_), ElementsAre(Error::kNotPermitted));
  const Attributes device = get_reply(call);
  EXPECT_EQ(device.device, 7);
  EXPECT_THAT(run_call(calls::Write{device.id, 0, "x"}), ElementsAre(Error::kInvalidArgument));
  EXPECT_THAT(run_call(calls::SetXattr{device.id, "user.a", "x"}),
              ElementsAre(Error::kNotPermitted));
}

TEST_F(ModelRulesTest, XattrsFollowConditionsAndPermissions) {
  const ObjectId file = create_file(kRootId, "f");
  const calls::SetXattr create{file, "user.a", "x", XattrCondition::kMustBeAbsent,
                               Via::kDescriptor};
  const calls::SetXattr remove{file, "user.a", std::nullopt, XattrCondition::kMustExist};
  EXPECT_THAT(run_call(remove), ElementsAre(Error::kNoAttribute));
  EXPECT_THAT(run_call(create, other_user_), ElementsAre(Error::kAccessDenied));
  EXPECT_THAT(run_call(create), IsEmpty());
  EXPECT_THAT(run_call(create), ElementsAre(Error::kExists));
  EXPECT_EQ(get_reply<std::string>(calls::GetXattr{file, "user.a"}, other_user_), "x");
  EXPECT_THAT(run_call(calls::SetXattr{file, "security.a", "x"}), ElementsAre(Error::kUnsupported));
  EXPECT_THAT(run_call(remove), IsEmpty());
  EXPECT_THAT(get_reply<std::vector<std::string>>(calls::ListXattrs{file}), IsEmpty());
}

TEST_F(ModelRulesTest, HashDependsOnTheStateAloneAndUndoRestoresIt) {
  const ObjectId file = create_file(kRootId, "a");
  const std::size_t change_count = tree_.get_change_count();
  const std::uint64_t hash = tree_.get_hash();
  run_call(calls::Rename{kRootId, "a", kRootId, "b"});
  EXPECT_NE(tree_.get_hash(), hash);
  run_call(calls::Rename{kRootId, "b", kRootId, "a"});
  EXPECT_EQ(tree_.get_hash(), hash);

  run_call(calls::Write{file, 0, "x"});
  run_call(calls::Rename{kRootId, "a", create_directory(kRootId, "d"), "c"});
  tree_.undo_to(change_count);
  EXPECT_EQ(tree_.get_hash(), hash);
  EXPECT_EQ(get_reply(calls::Lookup{kRootId, "a"}).size, 0);
  EXPECT_EQ(get_attributes(kRootId).link_count, 2);
}

}  // namespace
}  // namespace tetherfs::verify
