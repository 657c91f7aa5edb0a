#include "verify/operation_traits.h"

#include "base/whiteout.h"

namespace tetherfs::verify {
namespace {

template <typename... Alternatives>
bool holds_any(const Call& call) {
  return (std::holds_alternative<Alternatives>(call) || ...);
}

}  // namespace

bool is_create(const Call& call) {
  if (const auto* rename = std::get_if<calls::Rename>(&call)) return leaves_whiteout(rename->mode);
  return holds_any<calls::CreateFile, calls::CreateDirectory, calls::CreateSymlink,
                   calls::CreateSpecialFile>(call);
}

bool is_mutation(const Call& call) {
  return is_create(call) ||
         holds_any<calls::CreateLink, calls::Unlink, calls::RemoveDirectory, calls::Rename,
                   calls::SetAttributes, calls::Write, calls::Append, calls::PunchHole,
                   calls::Extend, calls::SetXattr, calls::SetLock>(call);
}

bool reports_change(const Operation& operation) {
  if (!operation.result || !is_mutation(operation.call)) return false;
  const auto* create_result = std::get_if<CreateResult>(&*operation.result);
  return !create_result || create_result->created;
}

bool is_revoked_change(const Operation& operation) {
  return operation.result.has_error(Error::kWriterRevoked) &&
         holds_any<calls::Append, calls::PunchHole, calls::Extend>(operation.call);
}

std::optional<ObjectId> get_created_id(const Operation& operation) {
  if (!is_create(operation.call) || !reports_change(operation)) return std::nullopt;
  const ObjectIds ids = get_result_ids(operation.result);
  if (ids.empty()) return std::nullopt;  // A rename does not report its whiteout.
  return ids.front();
}

ObjectIds get_argument_ids(const Call& call) {
  return std::visit(
      [](const auto& arguments) {
        ObjectIds ids;
        if constexpr (requires { arguments.object; }) ids.push_back(arguments.object);
        if constexpr (requires { arguments.directory; }) ids.push_back(arguments.directory);
        if constexpr (requires { arguments.source_directory; }) {
          ids = {arguments.source_directory, arguments.target_directory};
        }
        return ids;
      },
      call);
}

ObjectIds get_result_ids(const Result<Reply>& result) {
  if (!result) return {};
  return std::visit(
      []<typename T>(const T& reply) {
        ObjectIds ids;
        if constexpr (std::is_same_v<T, ObjectId>) ids.push_back(reply);
        if constexpr (requires { reply.id; }) ids.push_back(reply.id);
        if constexpr (requires { reply.attributes; }) ids.push_back(reply.attributes.id);
        if constexpr (requires { reply.entries; }) {
          for (const DirectoryEntry& entry : reply.entries) ids.push_back(entry.id);
        }
        return ids;
      },
      *result);
}

}  // namespace tetherfs::verify
