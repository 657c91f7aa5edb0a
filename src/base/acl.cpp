#include "base/acl.h"

#include <endian.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/ids.h"
#include "base/planted_bug.h"

namespace tetherfs {
namespace {

constexpr std::size_t kHeaderBytes = sizeof(posix_acl_xattr_header);
constexpr std::size_t kEntryBytes = sizeof(posix_acl_xattr_entry);
constexpr std::size_t kRequiredEntryCount = 3;
constexpr std::uint32_t kUndefinedId = ~std::uint32_t{0};
constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool is_named(AclTag tag) { return tag == AclTag::kUser || tag == AclTag::kGroup; }

std::size_t count_entries(std::string_view value) {
  return value.size() < kHeaderBytes ? 0 : (value.size() - kHeaderBytes) / kEntryBytes;
}

// An unknown tag becomes 0.
AclEntry read_entry(std::string_view value, std::size_t index) {
  posix_acl_xattr_entry entry{};
  std::memcpy(&entry, &value[kHeaderBytes + index * kEntryBytes], kEntryBytes);
  const unsigned number = le16toh(entry.e_tag);
  const bool is_known = std::has_single_bit(number) && number <= to_underlying(AclTag::kOther);
  const auto tag = static_cast<AclTag>(is_known ? number : 0);
  return {tag, is_named(tag) ? le32toh(entry.e_id) : 0, le16toh(entry.e_perm)};
}

Acl read_entries(std::string_view value) {
  Acl acl(count_entries(value));
  for (std::size_t index = 0; index < acl.size(); ++index) acl[index] = read_entry(value, index);
  return acl;
}

bool is_acl_valid(const Acl& acl) {
  const auto count_tag = [&](AclTag tag) { return std::ranges::count(acl, tag, &AclEntry::tag); };
  const auto is_entry_valid = [](const AclEntry& entry) {
    return entry.tag != AclTag{} && entry.id != kUndefinedId && entry.permissions <= S_IRWXO;
  };
  return std::ranges::all_of(acl, is_entry_valid) &&
         std::ranges::is_sorted(acl, {}, &AclEntry::tag) && count_tag(AclTag::kOwner) == 1 &&
         count_tag(AclTag::kOwningGroup) == 1 && count_tag(AclTag::kOther) == 1 &&
         count_tag(AclTag::kMask) == (acl.size() > kRequiredEntryCount ? 1 : 0);
}

}  // namespace

std::string encode_acl(const Acl& acl) {
  std::string value(kHeaderBytes + acl.size() * kEntryBytes, '\0');
  const posix_acl_xattr_header header{htole32(POSIX_ACL_XATTR_VERSION)};
  std::memcpy(value.data(), &header, kHeaderBytes);
  for (std::size_t index = 0; index < acl.size(); ++index) {
    const auto& [tag, id, permissions] = acl[index];
    const posix_acl_xattr_entry entry{htole16(to_underlying(tag)),
                                      htole16(std::min<std::uint32_t>(permissions, UINT16_MAX)),
                                      htole32(is_named(tag) ? id : kUndefinedId)};
    std::memcpy(&value[kHeaderBytes + index * kEntryBytes], &entry, kEntryBytes);
  }
  return value;
}

Result<Acl> decode_acl(std::string_view value) {
  if (value.empty()) return {};
  if (value.size() < kHeaderBytes) return Error::kInvalidArgument;
  posix_acl_xattr_header header{};
  std::memcpy(&header, value.data(), kHeaderBytes);
  if (le32toh(header.a_version) != POSIX_ACL_XATTR_VERSION) return Error::kUnsupported;
  if ((value.size() - kHeaderBytes) % kEntryBytes != 0) return Error::kInvalidArgument;
  if (count_entries(value) > kMaxAclEntries) return Error::kAclTooLarge;
  Acl acl = read_entries(value);
  if (!acl.empty() && !is_acl_valid(acl)) return Error::kInvalidArgument;
  return acl;
}

bool is_permitted_by_acl(std::uint32_t uid,
                         absl::FunctionRef<Membership(std::uint32_t gid)> get_membership,
                         const Attributes& object, std::string_view access_acl,
                         std::uint32_t access_mask) {
  const auto covers_access = [&](std::uint32_t granted) { return (access_mask & ~granted) == 0; };
  const std::uint32_t mask =
      is_planted(PlantedBug::kAclMaskIgnored) ? S_IRWXO : object.mode >> kGroupShift;
  bool may_match_denying_group = false;
  for (std::size_t index = 0; index < count_entries(access_acl); ++index) {
    const auto [tag, id, permissions] = read_entry(access_acl, index);
    if (tag == AclTag::kUser && id == uid) return covers_access(permissions & mask);
    if (tag != AclTag::kOwningGroup && tag != AclTag::kGroup) continue;
    const Membership membership = get_membership(tag == AclTag::kGroup ? id : object.gid);
    if (!covers_access(permissions & mask)) {
      may_match_denying_group |= membership != Membership::kNonMember;
    } else if (membership == Membership::kMember) {
      return true;
    }
  }
  return !may_match_denying_group && covers_access(object.mode);
}

std::uint32_t get_permissions_without_root(const Attributes& object, std::string_view access_acl) {
  if (object.uid != 0) return S_IRWXO;
  std::uint32_t group_class = access_acl.empty() && object.gid != 0 ? S_IRWXO : 0;
  for (const auto& [tag, id, permissions] : read_entries(access_acl)) {
    if ((tag == AclTag::kOwningGroup ? object.gid : id) != 0) group_class |= permissions;
  }
  return (object.mode | (group_class & object.mode >> kGroupShift)) & S_IRWXO;
}

std::uint32_t get_acl_mode(std::string_view acl) {
  if (count_entries(acl) < kRequiredEntryCount) return 0;  // Only in a corrupt record.
  // The entry before that of others is the mask or, without one, that of the owning group.
  const std::size_t last_index = count_entries(acl) - 1;
  return read_entry(acl, 0).permissions << kOwnerShift |
         read_entry(acl, last_index - 1).permissions << kGroupShift |
         read_entry(acl, last_index).permissions;
}

bool is_extended_acl(std::string_view acl) { return count_entries(acl) > kRequiredEntryCount; }

std::string apply_mode_to_acl(std::string_view access_acl, std::uint32_t mode) {
  Acl acl = read_entries(access_acl);
  const AclTag group_class_tag = is_extended_acl(access_acl) ? AclTag::kMask : AclTag::kOwningGroup;
  for (AclEntry& entry : acl) {
    if (entry.tag == AclTag::kOwner) entry.permissions = mode >> kOwnerShift & S_IRWXO;
    if (entry.tag == group_class_tag) entry.permissions = mode >> kGroupShift & S_IRWXO;
    if (entry.tag == AclTag::kOther) entry.permissions = mode & S_IRWXO;
  }
  return encode_acl(acl);
}

Result<std::string> get_acl_value(std::string_view name, const Attributes& object,
                                  std::string_view access_acl, std::string_view default_acl) {
  if (object.type == ObjectType::kSymlink) return Error::kUnsupported;
  if (name == kAccessAclName && !access_acl.empty())
    return apply_mode_to_acl(access_acl, object.mode);
  if (name == kDefaultAclName && !default_acl.empty()) return std::string(default_acl);
  return Error::kNoAttribute;
}

}  // namespace tetherfs
