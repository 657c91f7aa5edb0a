#include "rpc/authorization.h"

#include <algorithm>

#include "protocol/relay.h"
#include "protocol/repairs.h"

namespace tetherfs::rpc {
namespace {

using proto::Request;

// Each includes the ones before it. Servers need all, because they forward requests.
// The handler of a request for kProjectClient must check Request.key_scope.
enum class Privilege : std::uint8_t { kProjectClient, kSquashedClient, kClient, kAdmin, kServer };

Privilege get_required_privilege(const Request& request) {
  // A revalidation reads with the privileges of root, in every project.
  if (protocol::is_from_relay(request) || !request.update_lease().revalidated_items().empty()) {
    return Privilege::kServer;
  }
  switch (request.body_case()) {
    case Request::kMutation:
      if (protocol::is_exempt_repair(request.mutation())) return Privilege::kAdmin;
      // A repair takes an inaccessible entry for a missing one.
      return request.mutation().has_repair_entry() || request.mutation().has_relink_orphan()
                 ? Privilege::kClient
                 : Privilege::kProjectClient;
    case Request::BODY_NOT_SET:  // The handler rejects it.
    case Request::kQuery:
    case Request::kResolvePaths:
    case Request::kReportOpen:
    case Request::kReportOpenBatch:
    case Request::kRenewLease:
    case Request::kUpdateLease:
    case Request::kUpdateSizeLease:
    case Request::kWatchSizes:
    case Request::kHeartbeat:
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
      return Privilege::kProjectClient;
    case Request::kTreeSnapshot:
      if (!request.tree_snapshot().has_list()) return Privilege::kAdmin;
      return request.tree_snapshot().list().includes_usage() ? Privilege::kSquashedClient
                                                             : Privilege::kProjectClient;
    case Request::kListWriters:
      return request.list_writers().is_single_file() ? Privilege::kProjectClient
                                                     : Privilege::kClient;
    // For fsck. They ignore permissions, but show nothing that root could not list.
    case Request::kScan:
    case Request::kLookupChunks:
    // The same for a diff of snapshots.
    case Request::kListChangedObjects:
    case Request::kReadSnapshotObjects:
    // It returns the bytes of any file.
    case Request::kReadFragment:
    // It shows the activity of all users.
    case Request::kGetActivity:
      return Privilege::kClient;
    case Request::kChangeMembership:
    case Request::kChangeProjects:
    case Request::kScrub:
    case Request::kApplyHostTable:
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
  if (!principal.projects.empty()) return Privilege::kProjectClient;
  return principal.squashes_root ? Privilege::kSquashedClient : Privilege::kClient;
}

// For a request that a client may send.
bool is_permitted_read_only(const Request& request) {
  switch (request.body_case()) {
    case Request::kMutation:
      return request.mutation().has_cancel() ||
             (request.mutation().has_set_file_lock() &&
              request.mutation().set_file_lock().range().mode() != proto::FileLockRange::EXCLUSIVE);
    case Request::kFlushWriters:  // Any other barrier can revoke a writer.
      return request.flush_writers().barrier().purpose() == proto::WriterBarrier::UNMAPPED_PAGES;
    case Request::kAdmitChunk:
    case Request::kWriteChunk:
    case Request::kRetainChunk:
      return false;
    default:
      return true;
  }
}

void remove_root_id(google::protobuf::RepeatedPtrField<proto::UserNamespace::IdRange>& ranges) {
  for (auto& range : ranges) {
    if (range.first_id() != 0 || range.id_count() == 0) continue;
    range.set_first_id(1);
    range.set_id_count(range.id_count() - 1);
  }
}

void squash_credentials(proto::Credentials& credentials) {
  if (credentials.uid() == 0) credentials.set_uid(kNobodyId);
  if (credentials.gid() == 0) credentials.set_gid(kNobodyId);
  std::ranges::replace(*credentials.mutable_supplementary_groups(), 0U, kNobodyId);
  credentials.set_is_root_squashed(true);
  if (!credentials.has_user_namespace()) return;
  remove_root_id(*credentials.mutable_user_namespace()->mutable_uid_ranges());
  remove_root_id(*credentials.mutable_user_namespace()->mutable_gid_ranges());
}

// Returns null if the type of `request` has no credentials. Absent ones read as those of root, so
// they are created.
proto::Credentials* find_credentials(Request& request) {
  if (request.has_mutation()) return request.mutable_mutation()->mutable_credentials();
  if (request.has_query()) return request.mutable_query()->mutable_credentials();
  return nullptr;
}

void squash_root(Request& request) {
  if (proto::Credentials* credentials = find_credentials(request)) squash_credentials(*credentials);
  if (request.has_read_chunk()) request.mutable_read_chunk()->set_is_root_squashed(true);
  if (request.has_get_project() && request.get_project().uid() == 0) {
    request.mutable_get_project()->set_uid(kNobodyId);
  }
}

void limit_to_projects(const runtime::Principal& sender, Request& request) {
  proto::KeyScope& scope = *request.mutable_key_scope();
  scope.mutable_projects()->Assign(sender.projects.begin(), sender.projects.end());
  scope.set_root(to_underlying(sender.root));
  if (proto::Credentials* credentials = find_credentials(request)) {
    *credentials->mutable_projects() = scope.projects();
  }
}

}  // namespace

bool is_authorized(const runtime::Principal& sender, const Request& request) {
  return get_privilege(sender) >= get_required_privilege(request) &&
         (!sender.is_read_only || is_permitted_read_only(request));
}

bool is_permitted_without_trust_lease(const runtime::Principal& sender, const Request& request) {
  // A forced recovery needs these keys on a server that reaches no other.
  if (get_privilege(sender) >= Privilege::kAdmin) return true;
  switch (request.body_case()) {
    // They diagnose an outage, and return no names or file data.
    case Request::kGetClusterMap:
    case Request::kGetShardStatus:
    // A leader would take a refusal for the client's crash, and end its locks, open files or
    // registrations.
    case Request::kRenewLease:
    case Request::kReportOpen:
    case Request::kReportOpenBatch:
    case Request::kPollWriterCallbacks:
    case Request::kWatchSizes:
    case Request::kHeartbeat:
      return true;
    default:
      return false;
  }
}

void apply_key_restrictions(const runtime::Principal& sender, Request& request) {
  if (sender.role == runtime::Role::kServer) return;
  if (sender.squashes_root) squash_root(request);
  if (!sender.projects.empty()) {
    limit_to_projects(sender, request);
  } else if (!request.mutation().credentials().projects().empty()) {
    // A replica of an earlier release would ignore them, and diverge.
    request.mutable_mutation()->mutable_credentials()->clear_projects();
  }
  // The server of a fragment cannot tell who may read it.
  if (request.has_read_chunk() && !sender.may_read_all_files()) {
    request.mutable_read_chunk()->clear_accepts_redirect();
  }
}

}  // namespace tetherfs::rpc
