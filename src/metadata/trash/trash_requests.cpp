#include "metadata/trash/trash_requests.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/error_table.h"
#include "base/probe.h"
#include "metadata/leader/linearizable_read.h"
#include "metadata/operations/permissions.h"
#include "metadata/trash/removal_verification.h"
#include "protocol/key_scope.h"

namespace tetherfs::metadata {
namespace {

// With the longest names and ACLs, a page has about 1 MiB.
constexpr std::size_t kMaxPageKeys = 1024;

struct KeyPage {
  std::vector<TrashKey> keys;
  std::optional<TrashKey> next_key;
  Timestamp expired_time;
};

// A removal may be acknowledged while its step in this partition is still an intent.
Task<Result<void>> wait_for_prepared_removals(LeaderTerm& term, ReadOptions options) {
  std::optional<LogIndex> max_index;
  const auto find_removal = [&](View& view) -> Result<void> {
    if (!max_index) max_index = term.get_applied_index();
    std::optional<Lock> lock;
    for (const AttemptId attempt : term.state.intents.list_attempts(*max_index)) {
      term.state.intents.visit_intents(attempt, [&](const IntentTable::Intent& intent) {
        if (intent.step && intent.step->get_if<Step::RemoveLink>() != nullptr)
          lock = intent.step->get_lock();
      });
      if (term.state.intents.find_staging_record(attempt) != nullptr) {
        term.state.intents.visit_locks(attempt,
                                       [&](const Lock& staged_lock) { lock = staged_lock; });
      }
    }
    if (!lock) return {};
    hit_probe<"trash.listing_waited_for_removal">();
    return view.require_resolution(*lock);
  };
  co_return co_await read_linearizably(term, options, find_removal);
}

Task<Result<KeyPage>> read_keys(LeaderTerm& term, const proto::Query& query) {
  const proto::ListTrashRequest& request = query.list_trash();
  const TrashTable& trash = term.state.trash;
  const std::set<std::uint64_t> skipped_projects(request.skipped_projects().begin(),
                                                 request.skipped_projects().end());
  const Timestamp max_time =
      request.has_max_time() ? protocol::decode_time(request.max_time()) : Timestamp::max();
  const bool lists_directories = request.content() == proto::ListTrashRequest::DIRECTORIES;
  std::size_t remaining_count =
      std::min<std::size_t>(kMaxPageKeys, term.shard.options.max_scan_page_cells);
  KeyPage page;
  for (const auto& [project, policy] : trash.list_policies()) {
    if (project < request.first_key().project() || skipped_projects.contains(project) ||
        !protocol::is_in_scope(query.credentials(), project)) {
      continue;
    }
    const TrashKey first_key =
        std::max(decode(request.first_key()), {project, protocol::decode_time(request.min_time())});
    if (!trash.prefetch_index(first_key, remaining_count + 1)) co_await term.wait_for_prefetches();
    if (!term.is_active()) co_return Error::kNotLeader;
    page.expired_time =
        std::max(page.expired_time, trash.find_policy(project).value_or(policy).expired_time);
    for (const auto& [key, is_directory] :
         trash.list_entries(first_key, max_time, remaining_count + 1)) {
      if (remaining_count-- == 0) {
        page.next_key = key;
        co_return page;
      }
      if (is_directory == lists_directories) page.keys.push_back(key);
    }
  }
  co_return page;
}

Result<void> check_restorable(const proto::Credentials& caller, const Object& object) {
  if (object.is_directory() && !is_owner_or_root(caller, object)) return Error::kNotPermitted;
  if (object.has_lost_write) return Error::kWriteLost;
  if (object.abandoned_count != 0) return Error::kFileAbandoned;
  if (!object.has_writer_state()) return {};
  return object.is_trashed ? Error::kFileAbandoned : Error::kWritesPending;
}

Result<void> read_items(const KeyPage& page, View& view, proto::ListTrashReply& reply) {
  reply.Clear();
  view.include_trash();
  for (const TrashKey& key : page.keys) {
    const auto object = view.read_object(key.object, Via::kDescriptor);
    if (object.has_error(Error::kConflict)) return Error::kConflict;
    if (!object || !is_visible_in_trash(view.get_caller(), *object)) continue;
    auto record = view.get_state().trash.find_entry(key);
    if (!record) continue;
    proto::ListTrashReply::Item& item = *reply.add_items();
    *item.mutable_key() = encode(key);
    *item.mutable_record() = std::move(*record);
    protocol::encode(*object, *item.mutable_attributes());
    item.set_access_acl(object->access_acl);
    item.set_content_error(encode_status(check_restorable(view.get_caller(), *object)));
  }
  if (page.next_key) *reply.mutable_next_key() = encode(*page.next_key);
  reply.set_expired_time(protocol::encode_time(page.expired_time));
  return {};
}

}  // namespace

Task<Result<void>> serve_trash_listing(LeaderTerm& term, const proto::Query& query,
                                       proto::Response& response) {
  const proto::ListTrashRequest& request = query.list_trash();
  proto::ListTrashReply& reply = *response.mutable_query()->mutable_list_trash();
  const ReadOptions options{.caller = query.credentials(), .read_class = ReadClass::kBulk};
  const bool lists_entries = request.content() != proto::ListTrashRequest::NONE;
  // The keys must not be older than the request either.
  const auto status = co_await (lists_entries && !request.has_first_key()
                                    ? wait_for_prepared_removals(term, options)
                                    : term.wait_for_read_barrier());
  if (!status || !lists_entries) co_return status;
  if (!request.has_first_key()) {
    const auto verified = co_await verify_removals(term, term.get_applied_index());
    if (!verified) co_return verified;
  }
  const auto page = co_await read_keys(term, query);
  if (!page) co_return page.error();
  bool are_cached = true;
  for (const TrashKey& key : page->keys) are_cached &= term.state.trash.prefetch_entry(key);
  if (!are_cached) co_await term.wait_for_prefetches();
  const auto read_page = [&](View& view) { return read_items(*page, view, reply); };
  co_return co_await read_linearizably(term, options, read_page);
}

MutationResult apply_purge_trash(const proto::PurgeTrashRequest& request,
                                 const LocalMutation& mutation) {
  View& view = mutation.execution;
  view.include_trash();
  std::vector<TrashKey> keys;
  for (const proto::TrashKey& key : request.keys()) {
    // A file with several links has entries in other projects than its own.
    if (!protocol::is_in_scope(view.get_caller(), key.project())) return Error::kAccessDenied;
    const auto object = view.read_object(ObjectId{key.object()}, Via::kDescriptor);
    if (object.has_error(Error::kStale)) continue;
    if (!object) return object.error();
    if (!is_owner_or_root(view.get_caller(), *object)) return Error::kNotPermitted;
    keys.push_back(decode(key));
  }
  for (const TrashKey& key : keys) mutation.state.trash.erase_entry(key, mutation.point.index);
  return {};
}

}  // namespace tetherfs::metadata
