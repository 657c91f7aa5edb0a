#include "mount/operations/database_writes.h"

#include <fcntl.h>

#include <chrono>
#include <functional>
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

// Leaves `match.has_header` empty while the start of `file` is absent or zero. A read commits the
// buffered writes, so it is repeated only for a new content version. A header is never buffered.
Task<void> query_sqlite_header(const Upcall& upcall, Context context, ObjectId file,
                               DatabaseMatch& match) {
  client::ExtendedClient& client = upcall.get_client();
  context.timeout = kPathLookupTimeout;
  if (match.headerless_version) {
    const auto current = co_await client.get_attributes(context, file, Via::kDescriptor);
    if (!current) match.has_header = current.error() == Error::kUnavailable;
    if (!current || current->content_version == match.headerless_version) co_return;
  }
  const auto content =
      co_await client.read(context, file, 0, kSqliteHeader.size(), Via::kDescriptor);
  if (!content) {
    match.has_header = content.error() == Error::kUnavailable;
  } else if (content->data.find_first_not_of('\0') == std::string::npos) {
    match.headerless_version = content->attributes.content_version;
  } else {
    match.has_header = content->data == kSqliteHeader;
  }
}

// Queries what the match of `descriptor` lacks, and returns whether its file is a database or a
// log.
Task<bool> complete_database_match(const Upcall& upcall, std::uint64_t descriptor,
                                   bool is_readable) {
  DescriptorTable& descriptors = upcall.get_state().descriptors;
  const ObjectId file = descriptors.get_object(descriptor);
  DatabaseMatch& match = descriptors.get_database_match(descriptor);
  if (!match.has_log_name.has_value()) match.has_log_name = co_await is_database_log(upcall, file);
  if (match.has_log_name == true) co_return true;
  if (!is_readable) co_return false;
  if (!match.has_header.has_value()) {
    co_await query_sqlite_header(
        upcall, vfs::FileSystem::get_context(*descriptors.find_open_file(descriptor)), file, match);
  }
  co_return match.has_header == true;
}

}  // namespace

Task<DatabaseMatch> query_database_match(const Upcall& upcall, Context context, ObjectId file) {
  DatabaseMatch match;
  match.has_log_name = co_await is_database_log(upcall, file);
  if (!match.has_log_name.value())
    co_await query_sqlite_header(upcall, std::move(context), file, match);
  co_return match;
}

void require_database_commit(const Upcall& upcall, std::uint64_t descriptor,
                             vfs::WriteRequest& request) {
  MountState& state = upcall.get_state();
  const bool is_header = request.offset == 0 && request.data.starts_with(kSqliteHeader);
  if (is_header) state.descriptors.get_database_match(descriptor).has_header = true;
  if (is_header ||
      state.client.get_recovery().has_locks(state.descriptors.get_object(descriptor))) {
    request.flags |= O_DSYNC;
    return;
  }
  const bool is_readable = (request.flags & O_ACCMODE) == O_RDWR;
  if (!is_readable && !state.client.get_lock_fence().has_locks()) return;
  DatabaseMatch& match = state.descriptors.get_database_match(descriptor);
  if (is_readable && request.offset == 0 && !match.has_header.has_value()) match.has_header = false;
  if (match.has_log_name == true || (is_readable && match.has_header == true)) {
    request.flags |= O_DSYNC;
  } else if (!match.has_log_name.has_value() || (is_readable && !match.has_header.has_value())) {
    // No fence would cover the write during a query that precedes it.
    request.query_needs_commit =
        std::bind_front(complete_database_match, std::cref(upcall), descriptor, is_readable);
  }
}

}  // namespace tetherfs::mount
