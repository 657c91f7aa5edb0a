#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "chunk/coding/converter.h"
#include "chunk/coding/stripe_repairer.h"
#include "chunk/repair/scrubber.h"

namespace tetherfs::chunk {

// Everything that one replica of a chunk group does with stripes. Any replica reads them. The
// leader also makes, repairs and scrubs them, once a code is configured or the group has a stripe.
class StripeManager {
 public:
  // The references must outlive this object.
  StripeManager(ShardContext& shard, replication::Replica& replica, const Catalog& catalog,
                LocalFiles& files, Leader& leader);

  // Call begin_term after that of the Leader.
  void begin_term();
  void end_term();
  // Call after each Catalog::load, with no changes, and after each Catalog::apply.
  void follow_changes(const Catalog::Changes& changes);

  [[nodiscard]] StripeReader& get_reader() { return reader_; }
  // Has the leader verify the fragment, in the background.
  void suspect_fragment(ChunkKey stripe, int index);
  // On the leader: verifies every fragment, and compares every disk with the catalog.
  void start_scrub();

  void fill_status(proto::ReplicaStatus& status) const;

 private:
  struct LeaderTasks {
    explicit LeaderTasks(const GroupContext& group)
        : reconciler(group), repairer(group, reconciler), converter(group, reconciler, repairer) {}

    FragmentReconciler reconciler;
    StripeRepairer repairer;
    Converter converter;
  };

  Task<void> start_leader_tasks();
  Task<ScrubCounts> scrub_stripe(ChunkKey key);
  Task<ScrubCounts> scrub_fragment(const proto::StripeRecord& stripe, int index);
  // Returns whether the fragment is corrupt or absent. Error::kNotLeader means that it is, but that
  // this is not logged yet.
  Task<Result<bool>> verify_fragment(const proto::StripeRecord& stripe, int index);
  Task<void> check_suspects();
  Task<void> notify_leader(ChunkKey stripe, int index) const;

  StripeReader reader_;
  GroupContext group_;
  ShardContext& shard_ = group_.shard;
  std::optional<LeaderTasks> leader_tasks_;
  std::set<std::pair<ChunkKey, int>> suspects_;
  // When the scrub first failed to read each disk that it has not read since.
  std::map<DiskAddress, runtime::MonotonicTime> outage_start_times_;
  std::uint64_t scrub_listing_request_ = 0;
  Scrubber scrubber_;
  runtime::TaskScope suspect_task_;
  runtime::TaskScope start_task_;
};

}  // namespace tetherfs::chunk
