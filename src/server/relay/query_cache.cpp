#include "server/relay/query_cache.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "protocol/lease.h"
#include "protocol/request_cost.h"

namespace tetherfs::server {
namespace {

using protocol::LeaseItem;

// Parsed messages take about this many times their serialized size, or less.
constexpr std::size_t kMemoryPerSerializedByte = 4;
constexpr std::size_t kOverheadBytesPerEntry = 1024;

bool is_granted(const proto::Response& response, std::uint64_t object, std::uint64_t part) {
  return std::ranges::any_of(response.lease().grants(), [&](const proto::Grant& grant) {
    return grant.item().object() == object && grant.item().part() == part;
  });
}

bool is_lookup_covered(const proto::LookupRequest& request, const proto::Response& response) {
  const proto::LookupReply& reply = response.query().lookup();
  std::uint64_t directory = request.directory();
  for (int index = 0; index <= reply.ancestors_size(); ++index) {
    const proto::Entry& entry =
        index < reply.ancestors_size() ? reply.ancestors(index) : reply.entry();
    if (!is_granted(response, directory, LeaseItem::kPermissions) ||
        !is_granted(response, directory, entry.cookie())) {
      return false;
    }
    directory = entry.id();
  }
  return !reply.has_attributes() ||
         is_granted(response, reply.attributes().id(), LeaseItem::kAttributes);
}

}  // namespace

bool is_shareable_query(const proto::Request& request) {
  if (request.is_sealed_read() || request.query().tree_snapshot() != 0) return false;
  const proto::Query& query = request.query();
  switch (query.operation_case()) {
    case proto::Query::kLookup:
    case proto::Query::kReadSymlink:
    case proto::Query::kReadDirectory:
    case proto::Query::kGetParent:
    case proto::Query::kGetXattr:
      return true;
    case proto::Query::kGetAttributes:
      return !query.get_attributes().reports_last_truncation() && !protocol::is_bulk_query(query);
    case proto::Query::kRead:
      // The leader counts the readers of each snapshot.
      return !query.read().starts_snapshot() && !query.read().has_snapshot_change_time();
    default:
      return false;
  }
}

std::string make_query_key(proto::Request request) {
  request.clear_call_id();
  request.clear_observed_time();
  request.clear_connection_id();
  request.clear_deadline_milliseconds();
  request.clear_age_milliseconds();
  request.clear_follows_response();
  request.clear_leases();
  request.clear_start_watch();
  if (is_planted(PlantedBug::kRelayIgnoresCredentials)) {
    request.mutable_query()->clear_credentials();
    request.clear_key_scope();
  }
  return request.SerializeAsString();
}

bool is_reply_covered(const proto::Query& query, const proto::Response& response) {
  if (response.error() != 0 || response.has_sealed_grants()) return false;
  const auto has_attributes = [&](std::uint64_t object) {
    return is_granted(response, object, LeaseItem::kAttributes);
  };
  switch (query.operation_case()) {
    case proto::Query::kLookup:
      return is_lookup_covered(query.lookup(), response);
    case proto::Query::kGetAttributes:
      return std::ranges::all_of(query.get_attributes().objects(), has_attributes) &&
             std::ranges::all_of(response.query().get_attributes().items(),
                                 [](const auto& item) { return item.error() == 0; });
    case proto::Query::kRead:
      // The leader remembers a lost name only for some time.
      return has_attributes(query.read().object()) &&
             (query.read().required_directory() == 0 || !query.read().via_descriptor());
    case proto::Query::kReadSymlink:
      return has_attributes(query.read_symlink().object());
    case proto::Query::kGetXattr:
      return has_attributes(query.get_xattr().object());
    case proto::Query::kGetParent:
      return is_granted(response, query.get_parent().directory(), LeaseItem::kPermissions);
    case proto::Query::kReadDirectory: {
      const proto::ReadDirectoryRequest& request = query.read_directory();
      return !request.with_attributes() && !request.has_version() &&
             is_granted(response, request.directory(), LeaseItem::kPermissions) &&
             is_granted(response, request.directory(), LeaseItem::kListing);
    }
    default:
      return false;
  }
}

SharedReply QueryCache::find_reply(std::string_view key) {
  const auto position = index_.find(key);
  if (position == index_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  return entries_.front().reply;
}

void QueryCache::store_reply(std::string key, SharedReply reply) {
  if (const auto position = index_.find(key); position != index_.end()) {
    erase_entry(position->second);
  }
  const std::size_t byte_count = kOverheadBytesPerEntry + key.size() +
                                 kMemoryPerSerializedByte * reply->response.ByteSizeLong();
  entries_.push_front({std::move(key), std::move(reply), byte_count});
  index_.emplace(entries_.front().key, entries_.begin());
  byte_count_ += byte_count;
  while (byte_count_ > kMaxBytes) erase_entry(std::prev(entries_.end()));
}

void QueryCache::erase_entry(Entries::iterator entry) {
  byte_count_ -= entry->byte_count;
  index_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace tetherfs::server
