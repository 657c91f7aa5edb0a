#include "cli/import/attribute_copy.h"

#include <sys/stat.h>

#include <algorithm>

#include <fmt/core.h>

#include "base/acl.h"
#include "base/escape.h"
#include "base/namespace_limits.h"

namespace tetherfs::cli {
namespace {

// Returns the attributes of `target` afterwards.
Attributes copy_xattrs(const ImportState& state, BlockingClient& client,
                       const std::map<std::string, std::string>& xattrs, Attributes target,
                       bool is_new) {
  for (const auto& [name, value] : xattrs) {
    if (is_acl_name(name)) continue;
    const auto is_stored = [&] {
      const Result<std::string> stored = client.get_xattr(target.id, name);
      if (stored.has_error(Error::kNoAttribute) || stored.has_error(Error::kAccessDenied))
        return false;
      return require_success("read an extended attribute", stored) == value;
    };
    if (!is_new && is_stored()) continue;
    target = make_writable(state, client, target);
    const std::string action = "keep the extended attribute " + escape_name(name);
    const Result<void> status = client.set_xattr(target.id, name, value);
    // A RequestError would end the import. If the cluster is full, the next creation does that.
    if (status.has_error(Error::kNoSpace)) {
      throw std::runtime_error(
          fmt::format("cannot {}: the entry would exceed {} attributes or {} bytes of them, or the "
                      "cluster is full",
                      action, kMaxXattrsPerObject, kMaxXattrBytesPerObject));
    }
    require_success(action, status);
    if (!is_stored()) throw std::runtime_error(fmt::format("cannot {}: it differs", action));
  }
  return target;
}

// Also removes an ACL that only the target has. Leaves the mode, and with it the mask.
void copy_acl(const ImportState& state, BlockingClient& client,
              const std::map<std::string, std::string>& xattrs, const Attributes& target,
              const std::string& name) {
  const bool is_access_acl = name == kAccessAclName;
  const bool has_acl = is_access_acl ? target.has_access_acl : target.has_default_acl;
  const auto source = xattrs.find(name);
  if (source == xattrs.end()) {
    if (has_acl && std::ranges::count(state.options.ignored_xattr_names, name) == 0) {
      require_success("remove an inherited ACL", client.remove_xattr(target.id, name));
    }
    return;
  }
  const std::string value =
      is_access_acl ? apply_mode_to_acl(source->second, target.mode) : source->second;
  if (has_acl && require_success("read an ACL", client.get_xattr(target.id, name)) == value) return;
  const Result<void> status = client.set_xattr(target.id, name, value);
  if (status.has_error(Error::kUnsupported)) {
    throw std::runtime_error(fmt::format(
        "cannot keep the ACL {0} without tetherfs configure --acls on; --ignore-xattr {0} drops it",
        name));
  }
  require_success("keep the ACL " + name, status);
}

AttributeChanges list_changes(const ImportOptions& options, const Attributes& source,
                              const Attributes& target) {
  AttributeChanges changes;
  std::uint32_t mode = source.mode;
  if (!options.should_ignore_owners) {
    if (target.uid != source.uid) changes.uid = source.uid;
    if (target.gid != source.gid) changes.gid = source.gid;
  } else if (source.type != ObjectType::kDirectory) {
    // The program would otherwise run with the rights of the importing user.
    if (target.uid != source.uid) mode &= ~S_ISUID;
    if (target.gid != source.gid) mode &= ~S_ISGID;
  }
  if (source.type != ObjectType::kSymlink && target.mode != mode) changes.mode = mode;
  if (target.access_time != source.access_time) changes.access_time = {source.access_time};
  if (target.modification_time != source.modification_time) {
    changes.modification_time = {source.modification_time};
  }
  return changes;
}

}  // namespace

Attributes make_writable(const ImportState& state, BlockingClient& client,
                         const Attributes& target) {
  const std::uint32_t bits = target.type == ObjectType::kDirectory ? S_IRWXU : S_IRUSR | S_IWUSR;
  const std::uint32_t uid = state.credentials.uid;
  if (uid == 0 || uid != target.uid || (target.mode & bits) == bits) return target;
  // The same request of a killed import would undo the final mode.
  state.wait_for_late_requests();
  return require_success("make the target writable",
                         client.set_attributes(target.id, {.mode = target.mode | bits}));
}

void copy_attributes(const ImportState& state, BlockingClient& client, const Attributes& source,
                     const std::map<std::string, std::string>& xattrs, Attributes target,
                     bool is_new) {
  // A change of the owner clears the setuid and setgid bits, which a second request then sets.
  constexpr int kMaxRequestCount = 2;
  target = copy_xattrs(state, client, xattrs, target, is_new);
  for (const std::string_view name : {kAccessAclName, kDefaultAclName}) {
    copy_acl(state, client, xattrs, target, std::string(name));
  }
  for (int request_count = 0;; ++request_count) {
    const AttributeChanges changes = list_changes(state.options, source, target);
    if (changes == AttributeChanges{}) return;
    if (request_count == kMaxRequestCount) {
      throw std::runtime_error(
          changes.mode
              ? fmt::format("cannot keep the mode {:o}: it became {:o}", source.mode, target.mode)
              : "cannot keep the owner or the times: the servers report other values");
    }
    const Result<Attributes> result = client.set_attributes(target.id, changes);
    if (result.has_error(Error::kNotPermitted) && (changes.uid || changes.gid)) {
      throw std::runtime_error(
          fmt::format("cannot keep the owner {}:{}; run as root, or give --ignore-owners",
                      source.uid, source.gid));
    }
    target = require_success("set the attributes", result);
  }
}

}  // namespace tetherfs::cli
