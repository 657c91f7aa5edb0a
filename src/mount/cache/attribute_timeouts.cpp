#include "mount/cache/attribute_timeouts.h"

#include "client/cache/cache_view.h"
#include "mount/cache/entry_timeouts.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

// The kernel starts a timeout before it stores the attributes, and stat(2) reads them without a
// lock. The inode must therefore already have them from an earlier reply.
constexpr auto kMinQuietTime = 20ms;
constexpr auto kCancellationInterval = 50ms;

}  // namespace

AttributeTimeouts::AttributeTimeouts(runtime::EventLoop& loop, client::MetadataCache& cache,
                                     fuse_session& session, const NodeTable& nodes, bool is_enabled)
    : loop_(loop), cache_(cache), session_(session), nodes_(nodes), is_enabled_(is_enabled) {
  if (is_enabled_) cache_.set_observer(this);
}

AttributeTimeouts::~AttributeTimeouts() {
  if (is_enabled_) cache_.set_observer(nullptr);
}

bool AttributeTimeouts::try_start_timeout(const Attributes& directory) {
  if (!is_enabled_) return false;
  const auto hit = client::CacheView(cache_, {}).find_attributes(directory.id);
  if (!hit || hit->value != directory) return false;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const runtime::MonotonicTime cancellation_time = now + kLeaseMargin - 2 * kCancellationInterval;
  Directory& record = directories_[directory.id];
  if (record.version != hit->version) {
    record = {hit->version, now, cancellation_time, record.has_timeout};
  }
  schedule_cancellations();
  const runtime::Duration spare_time = hit->expiry - now - kKernelCacheTimeout - kLeaseMargin;
  if (spare_time < kKernelCacheTimeout) cache_.request_renewal(get_partition(directory.id));
  if (spare_time < 0ms || now - record.first_reply_time < kMinQuietTime) return false;
  record.cancellation_time = cancellation_time;
  record.has_timeout = true;
  return true;
}

// The names in a directory change only together with its attributes.
void AttributeTimeouts::on_item_dropped(protocol::LeaseItem item) {
  if (const auto record = directories_.extract(item.object)) {
    cancel_timeout(item.object, record.mapped());
  }
}

void AttributeTimeouts::on_partition_dropped(GroupId partition) {
  remove_directories([&](ObjectId id, const Directory&) { return get_partition(id) == partition; });
}

void AttributeTimeouts::cancel_timeout(ObjectId id, const Directory& directory) {
  if (!directory.has_timeout) return;
  for (const fuse_ino_t node : nodes_.list_nodes(id)) {
    // Takes no lock, because a negative offset leaves the page cache alone.
    fuse_lowlevel_notify_inval_inode(&session_, node, /*off=*/-1, /*len=*/0);
  }
}

void AttributeTimeouts::remove_directories(
    absl::FunctionRef<bool(ObjectId, const Directory&)> predicate) {
  absl::erase_if(directories_, [&](const auto& record) {
    if (!predicate(record.first, record.second)) return false;
    cancel_timeout(record.first, record.second);
    return true;
  });
}

void AttributeTimeouts::schedule_cancellations() {
  if (timer_.is_pending() || directories_.empty()) return;
  timer_.start_after(kCancellationInterval, [this] {
    remove_directories([now = loop_.get_monotonic_time()](ObjectId, const Directory& directory) {
      return directory.cancellation_time <= now;
    });
    schedule_cancellations();
  });
}

}  // namespace tetherfs::mount
