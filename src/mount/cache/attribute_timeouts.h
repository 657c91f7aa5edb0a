#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "client/cache/metadata_cache.h"
#include "mount/node_table.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Lets the kernel use the attributes of unchanging directories without a GETATTR, so that a path
// walk through them needs no upcall. A timeout is given only well before the lease ends, and is
// cancelled before a recall is acknowledged and before the lease ends.
//
// A stopped daemon cancels nothing. If a reply is written or applied more than kLeaseMargin late,
// the kernel may then give outdated answers for kKernelCacheTimeout. See journal/kernel-cache.md.
class AttributeTimeouts final : private client::CacheObserver {
 public:
  AttributeTimeouts(runtime::EventLoop& loop, client::MetadataCache& cache, fuse_session& session,
                    const NodeTable& nodes, bool is_enabled);
  AttributeTimeouts(const AttributeTimeouts&) = delete;
  AttributeTimeouts& operator=(const AttributeTimeouts&) = delete;
  ~AttributeTimeouts() override;

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  // Returns whether the reply to a GETATTR with `directory` gets kKernelCacheTimeout.
  [[nodiscard]] bool try_start_timeout(const Attributes& directory);

 private:
  static constexpr std::chrono::milliseconds kLeaseMargin{200};

  struct Directory {
    std::uint64_t version = 0;
    runtime::MonotonicTime first_reply_time;  // With this version.
    runtime::MonotonicTime cancellation_time;
    bool has_timeout = false;
  };

  void on_item_dropped(protocol::LeaseItem item) override;
  void on_partition_dropped(GroupId partition) override;
  void on_lease_extended(GroupId /*partition*/, runtime::MonotonicTime /*expiry*/) override {}

  // Also makes the kernel discard the replies that it has not applied yet.
  void cancel_timeout(ObjectId id, const Directory& directory);
  void remove_directories(absl::FunctionRef<bool(ObjectId, const Directory&)> predicate);
  void schedule_cancellations();

  runtime::EventLoop& loop_;
  client::MetadataCache& cache_;
  fuse_session& session_;
  const NodeTable& nodes_;
  const bool is_enabled_;
  absl::flat_hash_map<ObjectId, Directory> directories_;  // Those visited within kLeaseMargin.
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::mount
