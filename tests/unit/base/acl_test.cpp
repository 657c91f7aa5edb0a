#include "base/acl.h"

#include <gtest/gtest.h>

namespace tetherfs {
namespace {

using enum AclTag;

TEST(AclTest, InvalidValueIsRefusedWithItsCause) {
  const std::string minimal = encode_acl({{kOwner}, {kOwningGroup}, {kOther}});
  ASSERT_TRUE(decode_acl(minimal));
  for (const Acl& acl : {Acl{{kOwner}, {kOther}}, Acl{{kOwningGroup}, {kOwner}, {kOther}},
                         Acl{{kOwner}, {kUser, 1}, {kOwningGroup}, {kOther}},
                         Acl{{kOwner}, {kOwningGroup}, {kMask}, {kMask}, {kOther}},
                         Acl{{kOwner, 0, 8}, {kOwningGroup}, {kOther}},
                         Acl{{kOwner}, {kUser, ~0U}, {kOwningGroup}, {kMask}, {kOther}}}) {
    EXPECT_TRUE(decode_acl(encode_acl(acl)).has_error(Error::kInvalidArgument));
  }
  EXPECT_TRUE(decode_acl(minimal + "x").has_error(Error::kInvalidArgument));
  EXPECT_TRUE(decode_acl("\x03" + minimal.substr(1)).has_error(Error::kUnsupported));
  Acl largest{{kOwner}, {kOwningGroup}, {kMask}, {kOther}};
  largest.insert(largest.begin() + 1, kMaxAclEntries - largest.size(), {kUser, 1});
  EXPECT_TRUE(decode_acl(encode_acl(largest)));
  largest.insert(largest.begin() + 1, {kUser, 1});
  EXPECT_TRUE(decode_acl(encode_acl(largest)).has_error(Error::kAclTooLarge));
}

TEST(AclTest, NamedUserOpensAFileOfRootToSquashedKeysUpToTheMask) {
  const std::string acl =
      encode_acl({{kOwner}, {kUser, 7, 6}, {kOwningGroup, 0, 7}, {kMask}, {kOther}});
  EXPECT_EQ(get_permissions_without_root({.mode = 0650}, acl), kAccessRead);
  EXPECT_EQ(get_permissions_without_root({.mode = 0650}, ""), 0);
}

TEST(AclTest, UnknownGroupsPermitOnlyWhatEveryMembershipPermits) {
  for (std::uint32_t bits = 0; bits < 16; ++bits) {
    const std::string acl = encode_acl(
        {{kOwner}, {kOwningGroup, 0, bits & 1}, {kGroup, 1, bits >> 1 & 1}, {kMask}, {kOther}});
    const Attributes object{.mode = S_IRGRP | (bits & S_IXGRP) | (bits >> 2 & 1)};
    bool is_always_permitted = true;
    for (std::uint32_t groups = 0; groups < 4; ++groups) {
      const auto get_membership = [&](std::uint32_t gid) {
        return (groups >> gid & 1) != 0 ? Membership::kMember : Membership::kNonMember;
      };
      is_always_permitted &= is_permitted_by_acl(7, get_membership, object, acl, kAccessExecute);
    }
    const auto get_unknown = [](std::uint32_t /*gid*/) { return Membership::kUnknown; };
    EXPECT_EQ(is_permitted_by_acl(7, get_unknown, object, acl, kAccessExecute), is_always_permitted)
        << bits;
  }
}

}  // namespace
}  // namespace tetherfs
