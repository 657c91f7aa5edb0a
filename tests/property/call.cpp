#include "property/call.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "base/escape.h"
#include "base/ids.h"

namespace tetherfs::property_test {

bool follows_last_symlink(CallKind kind) {
  constexpr std::array kKinds = {CallKind::kList,   CallKind::kRead,     CallKind::kWrite,
                                 CallKind::kAppend, CallKind::kTruncate, CallKind::kChmod};
  return std::ranges::count(kKinds, kind) > 0;
}

std::string get_name(CallKind kind) {
  constexpr std::array kNames = {"mkdir",  "create",   "symlink",  "link",      "rename",
                                 "unlink", "rmdir",    "stat",     "list",      "readlink",
                                 "read",   "write",    "append",   "truncate",  "chmod",
                                 "chown",  "setxattr", "getxattr", "listxattr", "removexattr"};
  return kNames.at(to_underlying(kind));
}

std::string format_call(const Call& call) {
  std::string text =
      fmt::format("user {}: {}('{}'", call.user.uid, get_name(call.kind), escape_name(call.path));
  if (!call.target.empty()) text += fmt::format(", '{}'", escape_name(call.target));
  if (!call.data.empty()) text += fmt::format(", {} bytes", call.data.size());
  if (call.mode != 0) text += fmt::format(", {:#o}", call.mode);
  if (call.offset != 0) text += fmt::format(", offset {}", call.offset);
  if (call.uid != Call::kUnchangedId) text += fmt::format(", uid {}", call.uid);
  if (call.gid != Call::kUnchangedId) text += fmt::format(", gid {}", call.gid);
  return text + ")";
}

}  // namespace tetherfs::property_test
