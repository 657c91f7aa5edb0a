#include "mount/operations/database_writes.h"

#include <fcntl.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "client/recovery/recovery.h"

namespace tetherfs::mount {
namespace {

// The path may cross a partition that is down, on which the write does not depend.
constexpr std::chrono::seconds kPathLookupTimeout{1};
constexpr std::string_view kSqliteHeader = "SQLite format 3";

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

Task<bool> is_database_file(const Upcall& upcall, Context context, ObjectId file) {
  if (co_await is_database_log(upcall, file)) co_return true;
  context.timeout = kPathLookupTimeout;
  const auto content =
      co_await upcall.get_client().read(context, file, 0, kSqliteHeader.size(), Via::kDescriptor);
  co_return content ? content->data == kSqliteHeader : content.error() == Error::kUnavailable;
}

Task<bool> may_commit_transaction(const Upcall& upcall, std::uint64_t descriptor,
                                  const vfs::WriteRequest& request) {
  MountState& state = upcall.get_state();
  const ObjectId file = state.descriptors.get_object(descriptor);
  if (state.client.get_recovery().has_locks(file)) co_return true;
  const bool is_readable = (request.flags & O_ACCMODE) == O_RDWR;
  if (!is_readable && !state.client.get_lock_fence().has_locks()) co_return false;
  std::optional<bool>& is_database = state.descriptors.get_database_log_flag(descriptor);
  if (is_readable && request.offset == 0 && request.data.starts_with(kSqliteHeader))
    is_database = true;
  if (!is_database.has_value()) {
    const Context context =
        vfs::FileSystem::get_context(*state.descriptors.find_open_file(descriptor));
    is_database = co_await (is_readable ? is_database_file(upcall, context, file)
                                        : is_database_log(upcall, file));
  }
  co_return is_database.value();
}

}  // namespace tetherfs::mount
