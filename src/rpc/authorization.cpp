#include "rpc/authorization.h"

#include <algorithm>

namespace tetherfs::rpc {
namespace {

using proto::Request;

// Each includes the ones before it. Servers need all, because they forward requests.
enum class Privilege : std::uint8_t { kSquashedClient, kClient, kAdmin, kServer };

Privilege get_required_privilege(const Request& request) {
  switch (request.body_case()) {
    case Request::BODY_NOT_SET:  // The handler rejects it.
    case Request::kMutation:
    case Request::kQuery:
    case Request::kResolvePaths:
    case Request::kReportOpen:
    case Request::kReportOpenBatch:
    case Request::kRenewLease:
    case Request::kUpdateLease:
    case Request::kPollWriterCallbacks:
    case Request::kFlushWriters:
    case Request::kGetSpace:
    case Request::kGetProject:
    case Request::kGetUsage:
    case Request::kAdmitChunk:
    case Request::kWriteChunk:
    case Request::kRetainChunk:
    case Request::kReadChunk:
    case Request::kGetClusterMap:
    case Request::kGetShardStatus:
      return Privilege::kSquashedClient;
    case Request::kListWriters:
      return request.list_writers().is_single_file() ? Privilege::kSquashedClient
                                                     : Privilege::kClient;
    // For fsck. They ignore permissions, but show nothing that root could not list.
    case Request::kScan:
    case Request::kLookupChunks:
    // It returns the bytes of any file.
    case Request::kReadFragment:
    // It shows the activity of all users.
    case Request::kGetActivity:
      return Privilege::kClient;
    case Request::kChangeMembership:
    case Request::kChangeProjects:
    case Request::kScrub:
    case Request::kDeclareHostDead:
    case Request::kForceRecovery:
    case Request::kAddTrustPolicy:
      return Privilege::kAdmin;
    default:
      return Privilege::kServer;
  }
}

Privilege get_privilege(const runtime::Principal& principal) {
  if (principal.role == runtime::Role::kServer) return Privilege::kServer;
  if (principal.role == runtime::Role::kAdmin) return Privilege::kAdmin;
  return principal.squashes_root ? Privilege::kSquashedClient : Privilege::kClient;
}

void squash_credentials(proto::Credentials& credentials) {
  if (credentials.uid() == 0) credentials.set_uid(kNobodyId);
  if (credentials.gid() == 0) credentials.set_gid(kNobodyId);
  std::ranges::replace(*credentials.mutable_supplementary_groups(), 0U, kNobodyId);
  credentials.set_is_root_squashed(true);
}

}  // namespace

bool is_authorized(const runtime::Principal& sender, const Request& request) {
  return get_privilege(sender) >= get_required_privilege(request);
}

// Absent credentials read as root, so they are created.
void squash_root(Request& request) {
  if (request.has_mutation())
    squash_credentials(*request.mutable_mutation()->mutable_credentials());
  if (request.has_read_chunk()) request.mutable_read_chunk()->set_is_root_squashed(true);
  if (request.has_get_project() && request.get_project().uid() == 0) {
    request.mutable_get_project()->set_uid(kNobodyId);
  }
  if (request.has_query()) squash_credentials(*request.mutable_query()->mutable_credentials());
}

}  // namespace tetherfs::rpc
