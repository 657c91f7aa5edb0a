#include "mount/operations/database_writes.h"

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "client/recovery/recovery.h"

namespace tetherfs::mount {
namespace {

// The path may cross a partition that is down, on which the write does not depend.
constexpr std::chrono::seconds kPathLookupTimeout{1};

// A file whose name cannot be read counts as a log.
Task<bool> is_database_log(const Upcall& upcall, ObjectId file) {
  client::ExtendedClient& client = upcall.get_client();
  const std::vector handles{client.get_handle(file)};
  Context context{.timeout = kPathLookupTimeout};
  Result<std::string> path = (co_await client.resolve_paths(context, handles)).front();
  // The key may squash root.
  if (path.has_error(Error::kAccessDenied)) {
    context.credentials = upcall.get_context().credentials;
    path = (co_await client.resolve_paths(context, handles)).front();
  }
  co_return path ? is_database_log_name(*path) : path.error() != Error::kStale;
}

}  // namespace

Task<bool> may_commit_transaction(const Upcall& upcall, std::uint64_t descriptor) {
  MountState& state = upcall.get_state();
  if (!state.client.get_lock_fence().has_locks()) co_return false;
  const ObjectId file = state.descriptors.get_object(descriptor);
  if (state.client.get_recovery().has_locks(file)) co_return true;
  std::optional<bool>& is_log = state.descriptors.get_database_log_flag(descriptor);
  if (!is_log.has_value()) is_log = co_await is_database_log(upcall, file);
  co_return is_log.value();
}

}  // namespace tetherfs::mount
