#include "metadata/operations/acls.h"

#include "base/acl.h"
#include "metadata/operations/permissions.h"

namespace tetherfs::metadata {

Result<void> change_acl(const proto::SetXattrRequest& request, const Execution& execution,
                        Object& object) {
  const proto::Credentials& caller = execution.get_caller();
  const Result<Acl> entries = decode_acl(request.value());
  const bool is_removal = entries && entries->empty();
  const bool is_default = request.name() == kDefaultAclName;
  if (object.type == ObjectType::kSymlink) return Error::kUnsupported;
  if (is_default && !object.is_directory())
    return is_removal ? Result<void>() : Error::kAccessDenied;
  if (!is_owner_or_root(caller, object)) return Error::kNotPermitted;
  if (!entries) return entries.error();
  const std::string acl = is_removal ? "" : encode_acl(*entries);
  const bool is_stored = is_default ? !acl.empty() : is_extended_acl(acl);
  if (is_stored && execution.get_plan().is_out_of_space()) return Error::kNoSpace;
  if (is_default) {
    object.set_acls(object.access_acl, acl);
    return {};
  }
  object.set_acls(is_stored ? acl : "", object.default_acl);
  if (acl.empty()) return {};
  object.mode = (object.mode & ~std::uint32_t{ACCESSPERMS}) | get_acl_mode(acl);
  if (!may_keep_setgid(caller, object)) object.mode &= ~std::uint32_t{S_ISGID};
  return {};
}

void inherit_acl(const std::string& default_acl, std::uint32_t umasked_bits, Object& object) {
  if (object.type == ObjectType::kSymlink || is_planted(PlantedBug::kDefaultAclIgnored)) return;
  object.mode |= umasked_bits & ACCESSPERMS;
  object.mode &= get_acl_mode(default_acl) | ~std::uint32_t{ACCESSPERMS};
  object.set_acls(is_extended_acl(default_acl) ? default_acl : "",
                  object.is_directory() ? default_acl : "");
}

bool are_acls_valid(const Object& object) {
  return (!object.has_access_acl ||
          (decode_acl(object.access_acl) && is_extended_acl(object.access_acl))) &&
         (!object.has_default_acl ||
          (object.is_directory() && !decode_acl(object.default_acl).value_or(Acl()).empty()));
}

}  // namespace tetherfs::metadata
