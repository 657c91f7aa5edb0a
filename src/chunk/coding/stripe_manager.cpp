#include "chunk/coding/stripe_manager.h"

#include <functional>
#include <memory>
#include <tuple>
#include <vector>

#include "base/probe.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

// Beyond this, a later read or the scrub finds the corruption again.
constexpr std::size_t kMaxSuspectCount = 256;
// At once. Each stripe keeps as many disks busy as it has fragments.
constexpr std::size_t kMaxScrubbedStripeCount = 4;
// In units of ServiceOptions::coding_interval. It covers the restart of a server.
constexpr int kMaxOutageIntervalCount = 15;

}  // namespace

StripeManager::StripeManager(ShardContext& shard, replication::Replica& replica,
                             const Catalog& catalog, LocalFiles& files, Leader& leader)
    : reader_(shard, std::bind_front(&StripeManager::suspect_fragment, this)),
      group_{shard, replica, catalog, files, leader, reader_},
      scrubber_(shard,
                {.schedule_id = to_underlying(group_.id),
                 .count_items = [this] { return group_.stripes.get_totals().stripe_count(); },
                 .list_items = std::bind_front(&StripeTable::list_stripes, &group_.stripes),
                 .scrub_item = std::bind_front(&StripeManager::scrub_stripe, this),
                 .max_concurrent_count = kMaxScrubbedStripeCount}) {}

void StripeManager::begin_term() { start_task_.spawn(start_leader_tasks()); }

Task<void> StripeManager::start_leader_tasks() {
  // A forced recovery may have lost the code and the stripes, whose fragments remain on the disks.
  while (!shard_.cluster_map.has_coding() && group_.stripes.get_totals().stripe_count() == 0 &&
         group_.replica.get_applied_membership().recovery_term() == 0) {
    co_await runtime::sleep_for(shard_.loop, shard_.options.coding_interval);
  }
  shard_.cluster_disks.start_polling();
  leader_tasks_.emplace(group_);
  scrubber_.start_cycle();
}

// A scrub pass continues, and reports to the next leader.
void StripeManager::end_term() {
  start_task_.cancel_all();
  scrubber_.stop_cycle();
  leader_tasks_.reset();
  scrub_listing_request_ = 0;
}

void StripeManager::follow_changes(const Catalog::Changes& changes) {
  if (shard_.cluster_map.has_coding() || group_.stripes.get_totals().stripe_count() > 0) {
    shard_.cluster_disks.start_polling();
  }
  if (!leader_tasks_) return;
  for (const proto::FragmentRecord& fragment : changes.released_fragments) {
    leader_tasks_->reconciler.release_fragment(fragment);
  }
}

void StripeManager::start_scrub() {
  if (!leader_tasks_) return scrubber_.discard_pass();
  scrub_listing_request_ = leader_tasks_->reconciler.request_listings();
  scrubber_.start_pass();
}

Task<ScrubCounts> StripeManager::scrub_stripe(ChunkKey key) {
  const auto stripe = group_.stripes.find_stripe(key).value_or(proto::StripeRecord());
  std::vector<Task<ScrubCounts>> checks;
  checks.reserve(stripe.fragments_size());
  for (int index = 0; index < stripe.fragments_size(); ++index) {
    checks.push_back(scrub_fragment(stripe, index));
  }
  ScrubCounts counts;
  for (const ScrubCounts fragment_counts :
       co_await runtime::when_all(shard_.loop, std::move(checks)))
    counts += fragment_counts;
  shard_.counters.fragments_scrubbed += counts.verified_count;
  if (leader_tasks_) leader_tasks_->repairer.check_spread(stripe);
  co_return counts;
}

// The scrub waits once for each outage of a disk, and then skips its fragments.
Task<ScrubCounts> StripeManager::scrub_fragment(const proto::StripeRecord& stripe, int index) {
  const proto::FragmentRecord& fragment = stripe.fragments(index);
  const DiskAddress address = get_address(fragment);
  const runtime::Duration interval = shard_.options.coding_interval;
  for (ScrubCounts counts;;) {
    const Result<bool> is_corrupt = co_await verify_fragment(stripe, index);
    if (is_corrupt || is_corrupt.error() == Error::kNotLeader) counts.verified_count = 1;
    if (is_corrupt.value_or(counts.verified_count != 0)) counts.defective_count = 1;
    if (is_corrupt) outage_start_times_.erase(address);
    // A fragment of a failed disk is rebuilt, and an unlisted one is not needed.
    if (is_corrupt || shard_.cluster_disks.get_condition(address) == DiskCondition::kGone ||
        !group_.stripes.find_fragment(address.server, get_key(fragment.id()))) {
      co_return counts;
    }
    const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
    if (now > outage_start_times_.try_emplace(address, now).first->second +
                  kMaxOutageIntervalCount * interval) {
      co_return ScrubCounts{.skipped_count = 1};
    }
    co_await runtime::sleep_for(shard_.loop, interval);
  }
}

Task<Result<bool>> StripeManager::verify_fragment(const proto::StripeRecord& stripe, int index) {
  const proto::FragmentRecord& fragment = stripe.fragments(index);
  if (shard_.cluster_disks.get_condition(get_address(fragment)) >= DiskCondition::kMissing) {
    co_return Error::kUnavailable;
  }
  const FragmentRange range{0, stripe.fragment_length(), proto::ReadFragmentRequest::SCRUB};
  const Result<proto::ReadChunkReply> reply = co_await reader_.read_fragment(stripe, index, range);
  if (reply && reply->checksum() == fragment.checksum()) co_return false;
  // The second error means that the file is too short.
  if (!reply && reply.error() != Error::kNotFound && reply.error() != Error::kInvalidArgument) {
    co_return reply.error();
  }
  const ChunkKey key = get_key(fragment.id());
  if (!group_.stripes.find_fragment(ServerId{fragment.server()}, key)) co_return false;
  hit_probe<"coding.corrupt_fragment_found">();
  if (!co_await mark_fragments_corrupt(group_, {{key, get_key(stripe.id())}})) {
    co_await notify_leader(get_key(stripe.id()), index);
    co_return Error::kNotLeader;
  }
  co_return true;
}

void StripeManager::suspect_fragment(ChunkKey stripe, int index) {
  if (suspects_.size() < kMaxSuspectCount) suspects_.emplace(stripe, index);
  if (suspect_task_.get_task_count() == 0) suspect_task_.spawn(check_suspects());
}

Task<void> StripeManager::check_suspects() {
  while (!suspects_.empty()) {
    const auto [key, index] = *suspects_.begin();
    const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(key);
    if (!group_.replica.get_leader_term()) {
      co_await notify_leader(key, index);
    } else if (stripe && index >= 0 && index < stripe->fragments_size()) {
      std::ignore = co_await verify_fragment(*stripe, index);
    }
    suspects_.erase({key, index});
  }
}

Task<void> StripeManager::notify_leader(ChunkKey stripe, int index) const {
  const std::optional<ServerId> leader = group_.replica.get_leader();
  if (!leader) co_return;
  auto request = std::make_shared<proto::Request>();
  request->set_group(to_underlying(group_.id));
  *request->mutable_suspect_fragment()->mutable_stripe() = make_chunk_id(group_.id, stripe);
  request->mutable_suspect_fragment()->set_index(index);
  std::ignore = co_await shard_.call_server(*leader, std::move(request));
}

void StripeManager::fill_status(proto::ReplicaStatus& status) const {
  proto::ScrubStatus& scrub = *status.mutable_scrub();
  scrub.set_verified_fragment_count(scrubber_.get_pass_counts().verified_count);
  scrub.set_defective_fragment_count(scrubber_.get_pass_counts().defective_count);
  scrub.set_skipped_fragment_count(scrubber_.get_pass_counts().skipped_count);
  if (scrubber_.is_pass_running()) scrub.set_is_verifying_chunks(true);
  if (!leader_tasks_) return;

  const FragmentReconciler& reconciler = leader_tasks_->reconciler;
  if (!reconciler.has_completed_listings(scrub_listing_request_))
    scrub.set_is_verifying_chunks(true);
  proto::CodingStatus& coding = *status.mutable_coding();
  *coding.mutable_totals() = group_.stripes.get_totals();
  // A write that began under an earlier map may still add a fragment to a leaving server.
  coding.set_map_version(reconciler.get_oldest_write_map_version());
  coding.set_retained_fragment_count(reconciler.count_retained_fragments());
  coding.set_unreconciled_disk_count(reconciler.count_pending_disks());
  coding.set_lacks_conversion_targets(leader_tasks_->converter.lacks_targets());
  for (const ServerId server : reconciler.list_degraded_servers())
    coding.add_degraded_servers(to_underlying(server));
  for (const auto [server, inventory_id] : reconciler.get_listed_inventory_ids()) {
    auto& listed = *coding.add_listed_inventories();
    listed.set_server(to_underlying(server));
    listed.set_inventory_id(inventory_id);
  }
  leader_tasks_->repairer.fill_status(coding);
}

}  // namespace tetherfs::chunk
