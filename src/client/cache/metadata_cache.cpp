#include "client/cache/metadata_cache.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "client/cache/drop_observer.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::client {
namespace {

// A server counts a lease from a later time than its client, and adds a margin for clock drift.
constexpr std::chrono::seconds kMaxServerExpiryLag{1};

// A hit copies the listing on the event loop, and one listing must not displace the whole cache.
constexpr std::size_t kMaxListingEntries = 65'536;
constexpr std::size_t kBudgetBytesPerListedEntry = 1024;

// Exceeds the longest lease.
constexpr std::chrono::milliseconds kRelatedUseInterval{500};

// Exceeds the number of grants that a client installs, so that versions stay unique.
constexpr std::uint64_t kVersionsPerRevalidation = std::uint64_t{1} << 44;

// As long as the longest lease, which bounds the use of a cache after its key's revocation.
constexpr std::chrono::milliseconds kSealedGrantLifetime{400};

void restart_session(LeaseSession& session, LeaseSession::Id id) {
  session = {.id = id,
             .epoch = session.epoch,
             .use_time = session.use_time,
             .is_renewing = session.is_renewing};
}

// Returns the object at which `query` starts, or 0.
std::uint64_t get_first_object(const proto::Query& query) {
  if (query.has_lookup()) return query.lookup().directory();
  if (query.has_read()) return query.read().object();
  if (query.has_read_directory()) return query.read_directory().directory();
  if (query.has_read_symlink()) return query.read_symlink().object();
  if (query.has_get_xattr()) return query.get_xattr().object();
  if (query.has_get_parent()) return query.get_parent().directory();
  return query.get_attributes().objects_size() == 1 ? query.get_attributes().objects(0) : 0;
}

}  // namespace

MetadataCache::MetadataCache(const runtime::EventLoop& loop, std::size_t max_bytes,
                             RenewalHandler start_renewal)
    : loop_(loop),
      start_renewal_(std::move(start_renewal)),
      is_enabled_(max_bytes > 0),
      max_listing_entries_(std::min(max_bytes / kBudgetBytesPerListedEntry, kMaxListingEntries)),
      objects_(max_bytes) {}

void MetadataCache::add_counters(ClientCounters& counters) const {
  counters.recall_count += recall_count_;
  counters.eviction_count += objects_.get_eviction_count();
  counters.cached_bytes += objects_.get_byte_count();
}

bool MetadataCache::has_lease(GroupId partition) const {
  const auto session = sessions_.find(partition);
  return session != sessions_.end() &&
         LeaseTime::read_clocks(loop_).is_before(session->second.expiry);
}

const LeaseSession* MetadataCache::find_session(GroupId partition) const {
  const auto session = sessions_.find(partition);
  return session != sessions_.end() ? &session->second : nullptr;
}

bool MetadataCache::is_suspended(ObjectId object, std::string_view name) {
  if (has_lease(get_partition(object))) return false;
  const CachedObject* cached = find_object(object);
  if (cached == nullptr || cached->epoch == kSealedEpoch) return false;
  sessions_.at(get_partition(object)).use_time = loop_.get_monotonic_time();
  const CachedDirectory* directory = cached->directory.get();
  if (name.empty()) return cached->attributes.has_value();
  if (directory == nullptr || !directory->permissions) return false;
  return name == ".." || directory->find_granted_listing() != nullptr ||
         directory->entries.contains(protocol::compute_cookie(name, name_hash_seed_));
}

std::optional<EntryTarget> MetadataCache::find_held_entry(ObjectId directory,
                                                          std::string_view name) {
  const CachedObject* cached = find_object(directory);
  if (cached == nullptr || !cached->directory) return std::nullopt;
  const std::uint64_t cookie = protocol::compute_cookie(name, name_hash_seed_);
  const auto& entries = cached->directory->entries;
  if (const auto entry = entries.find(cookie); entry != entries.end())
    return EntryTarget{entry->second.value.id, entry->second.value.type, cookie};
  const CachedListing* listing = cached->directory->find_granted_listing();
  return listing != nullptr ? std::optional(listing->find_entry(cookie, name)) : std::nullopt;
}

bool MetadataCache::holds_attributes(ObjectId object) {
  const CachedObject* cached = find_object(object);
  return cached != nullptr && cached->attributes;
}

std::vector<GroupId> MetadataCache::list_related_partitions(GroupId partition) const {
  const runtime::MonotonicTime min_use_time =
      sessions_.at(partition).expiry.monotonic - kRelatedUseInterval;
  const runtime::MonotonicTime max_expiry = loop_.get_monotonic_time() + 2 * kRenewalMargin;
  std::vector<GroupId> partitions;
  for (const auto& [id, session] : sessions_) {
    if (id != partition && !session.is_closed && session.use_time >= min_use_time &&
        session.expiry.monotonic < max_expiry) {
      partitions.push_back(id);
    }
  }
  std::ranges::sort(partitions, std::greater(),
                    [this](GroupId id) { return std::pair(sessions_.at(id).use_time, id); });
  return partitions;
}

bool MetadataCache::describe_session(GroupId partition, proto::LeaseRequest& request) const {
  request.set_partition(to_underlying(partition));
  const auto entry = sessions_.find(partition);
  if (entry == sessions_.end()) return false;
  const LeaseSession& session = entry->second;
  request.mutable_session()->set_term(session.id.first);
  request.mutable_session()->set_number(session.id.second);
  request.set_applied_sequence(session.applied_sequence);
  request.set_closes_session(session.is_closed);
  request.set_uses_cache(session.is_in_use(loop_.get_monotonic_time()));
  return true;
}

void MetadataCache::apply_update(const proto::LeaseUpdate& update,
                                 std::optional<LeaseTime> send_time, std::uint64_t name_hash_seed) {
  if (!is_enabled_) return;
  name_hash_seed_ = name_hash_seed;
  LeaseSession& session = sessions_[GroupId{update.partition()}];
  const LeaseSession::Id id = LeaseSession::decode_id(update.session());
  if (id > session.id) {
    if (session.id != LeaseSession::Id{}) {
      hit_probe<"cache.session_replaced">();
      close_session(session);
    }
    restart_session(session, id);
  }
  if (id < session.id || session.is_closed) return;
  if (update.closes_session()) return close_session(session);
  // A notification was lost. The response to the acknowledgement has its recalls.
  if (update.base_sequence() > session.applied_sequence) return;

  if (update.sequence() > session.applied_sequence) {
    for (const proto::Recall& recall : update.recalls()) {
      if (recall.sequence() <= session.applied_sequence) continue;
      ++recall_count_;
      if (session.grant_count > 0) --session.grant_count;
      release_policy_.record_recall(ObjectId{recall.item().object()});
      drop_item(protocol::decode(recall.item()));
    }
    install_grants(update, session.epoch);
    session.grant_count += update.grants_size();
    session.applied_sequence = update.sequence();
  } else if (!update.grants().empty()) {
    hit_probe<"cache.overtaken_grants_ignored">();
  }

  const std::chrono::microseconds duration(update.lease_microseconds());
  if (update.revalidation_count() > session.revalidation_count &&
      std::exchange(session.revalidation_count, update.revalidation_count()) != 0) {
    session.version_offset += kVersionsPerRevalidation;
    if (drop_observer_ != nullptr) drop_observer_->record_closed_session();
  }
  if (send_time && send_time->monotonic + duration > session.expiry.monotonic) {
    session.expiry = *send_time + duration;
  }
}

void MetadataCache::install_grants(const proto::LeaseUpdate& update, std::uint64_t epoch) {
  for (const proto::Grant& grant : update.grants()) {
    squashes_root_ = update.squashes_root();
    CachedObject& object = objects_.find_or_add_object(ObjectId{grant.item().object()}, epoch);
    if (object.epoch != epoch) continue;  // The grant may precede the seal.
    object.install_grant(grant, ++last_version_);
    objects_.update_byte_count(object);
  }
  objects_.evict_objects();
}

void MetadataCache::prepare_sealed_query(proto::Request& request) {
  if (!accepts_sealed_grants_) return;
  const CachedObject* object = find_object(ObjectId{get_first_object(request.query())});
  const bool is_cached = object != nullptr && object->epoch == kSealedEpoch;
  // A handle can name an object of another tree, whose removal the mount does not watch for.
  request.set_accepts_sealed_grants(is_cached || request.query().has_lookup() ||
                                    request.query().has_read_directory());
  if (!is_cached) return;
  request.set_is_sealed_read(true);
  if (request.query().has_read()) request.mutable_query()->mutable_read()->clear_starts_snapshot();
}

void MetadataCache::install_sealed_grants(const proto::LeaseUpdate& update, LeaseTime send_time,
                                          std::uint64_t name_hash_seed) {
  if (!is_enabled_ || !accepts_sealed_grants_) return;
  name_hash_seed_ = name_hash_seed;
  install_grants(update, kSealedEpoch);
  const LeaseTime expiry = send_time + kSealedGrantLifetime;
  if (expiry.monotonic > sealed_expiry_.monotonic) sealed_expiry_ = expiry;
}

void MetadataCache::forget_session(GroupId partition) {
  const auto entry = sessions_.find(partition);
  if (entry == sessions_.end()) return;
  hit_probe<"lease.issuer_changed">();
  if (!is_planted(PlantedBug::kGrantsSurviveRelayChange)) close_session(entry->second);
  restart_session(entry->second, {});
}

std::vector<GroupId> MetadataCache::close_sessions() {
  is_enabled_ = false;
  std::vector<GroupId> partitions;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  for (auto& [partition, session] : sessions_) {
    if (now < session.expiry.monotonic + kMaxServerExpiryLag) partitions.push_back(partition);
    close_session(session);
  }
  std::ranges::sort(partitions);  // The order of the map differs between runs of the simulator.
  return partitions;
}

void MetadataCache::release_unused_items(proto::LeaseRequest& request) {
  for (const protocol::LeaseItem item : release_policy_.take_items(GroupId{request.partition()})) {
    if (!drop_item(item)) continue;
    protocol::encode(item, *request.add_released_items());
  }
}

void MetadataCache::start_renewal(GroupId partition, LeaseSession& session) {
  if (!session.is_closed && !std::exchange(session.is_renewing, true)) start_renewal_(partition);
}

void MetadataCache::finish_renewal(GroupId partition) {
  sessions_.at(partition).is_renewing = false;
}

void MetadataCache::store_content(const proto::Attributes& file, const proto::ExtentPage& page) {
  store_content(ObjectId{file.id()}, protocol::decode_time(file.change_time()), page);
}

void MetadataCache::store_symlink_target(ObjectId symlink, const std::string& target) {
  if (is_enabled_) store_content(symlink, std::nullopt, protocol::make_inline_page(target));
}

void MetadataCache::store_content(ObjectId id, std::optional<Timestamp> change_time,
                                  const proto::ExtentPage& page) {
  CachedObject* object = find_object(id);
  if (object == nullptr || !object->attributes || object->content ||
      (change_time && change_time != object->attributes->value.change_time)) {
    return;
  }
  object->set_content(page);
  objects_.update_byte_count(*object);
  objects_.evict_objects();
}

void MetadataCache::drop_content(ObjectId file) {
  if (CachedObject* object = find_object(file)) {
    object->content.reset();
    objects_.update_byte_count(*object);
  }
}

void MetadataCache::store_page(const proto::ReadDirectoryRequest& request,
                               const proto::ReadDirectoryReply& reply) {
  CachedObject* object = find_object(ObjectId{request.directory()});
  if (object == nullptr || !object->directory) return;
  if (request.prefetch_count() > 0) {
    for (const proto::Entry& entry : reply.entries()) {
      CachedObject* listed = find_object(ObjectId{entry.id()});
      if (listed != nullptr) listed->listed_at = {object->id, entry.cookie()};
    }
  }
  CachedDirectory& directory = *object->directory;
  if (directory.find_granted_listing() != nullptr) return;
  if (request.after_cookie() >= protocol::kMinCookie) {
    if (directory.listing) directory.listing->append_page(request.after_cookie(), reply);
  } else {
    // The grant comes with the last page. Granted attributes show that it is likely to.
    const bool is_cacheable =
        reply.is_last()
            ? directory.entry_version && directory.entry_version->value == reply.version()
            : request.needs_snapshot() && object->attributes &&
                  object->attributes->value.size <= max_listing_entries_;
    if (is_cacheable) directory.listing = std::make_shared<CachedListing>(reply);
  }
  objects_.update_byte_count(*object);
  objects_.evict_objects();
}

CachedObject* MetadataCache::find_object(ObjectId id) {
  const auto session = sessions_.find(get_partition(id));
  return objects_.find_object(id, session != sessions_.end() ? session->second.epoch : 0);
}

void MetadataCache::report_closed_session() {
  for (DropObserver* observer : {drop_observer_, pin_observer_}) {
    if (observer != nullptr) observer->record_closed_session();
  }
}

void MetadataCache::close_session(LeaseSession& session) {
  report_closed_session();
  ++session.epoch;
  session.expiry = {};
  session.is_closed = true;
}

bool MetadataCache::drop_item(protocol::LeaseItem item) {
  for (DropObserver* observer : {drop_observer_, pin_observer_}) {
    if (observer != nullptr) observer->record_dropped_item(item);
  }
  CachedObject* object = find_object(item.object);
  if (object == nullptr) return false;
  const bool was_held = object->drop_item(item.part);
  objects_.update_byte_count(*object);
  return was_held;
}

}  // namespace tetherfs::client
