#include "chunk/coding/converter.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <map>
#include <set>
#include <utility>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "chunk/coding/computation.h"
#include "chunk/coding/fragment_writer.h"
#include "chunk/coding/reed_solomon.h"
#include "chunk/disks/repair_reserve.h"
#include "chunk/retention.h"
#include "protocol/chunk_checksum.h"
#include "protocol/stripe.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

// The chunks that one round sorts.
constexpr std::size_t kMaxPlannedChunkCount = 4096;
// A replica with less free space than this gets no more chunks soon, so their age is ignored.
constexpr double kShortSpaceShare = 0.15;
// In units of ServiceOptions::coding_interval. The delay lets a large write or deletion finish,
// which avoids small stripes and the repacking of chunks that are about to go.
constexpr int kSettleIntervalCount = 5;
constexpr int kRetryIntervalCount = 30;
constexpr runtime::Duration kReadTimeout = 30s;
constexpr std::size_t kMaxConcurrentReads = 8;

struct EncodedStripe {
  std::vector<std::string> fragments;
  std::vector<std::uint64_t> checksums;
};

EncodedStripe encode_with_checksums(const proto::ErasureCode& code,
                                    std::vector<std::string> chunks) {
  EncodedStripe stripe{.fragments = encode_stripe(code, std::move(chunks))};
  for (const std::string& fragment : stripe.fragments) {
    stripe.checksums.push_back(protocol::compute_data_checksum(fragment));
  }
  return stripe;
}

// The fragments of the result have no locations.
proto::StripeRecord make_stripe(const proto::ErasureCode& code, std::size_t byte_count) {
  proto::StripeRecord stripe;
  *stripe.mutable_code() = code;
  stripe.set_data_length(byte_count);
  stripe.set_fragment_length((byte_count + code.data_count() - 1) / code.data_count());
  while (std::cmp_less(stripe.fragments_size(), protocol::get_fragment_count(code))) {
    stripe.add_fragments();
  }
  return stripe;
}

// The chunks of a plan are either all replicated or all coded.
WriteKind get_write_kind(const StripePlan& plan) {
  return plan.chunks.front().record.has_location() ? WriteKind::kRepair : WriteKind::kConversion;
}

// True if `chunk`, which is in `stripe`, can be read without decoding.
bool has_online_fragments(const ShardContext& shard, const proto::StripeRecord& stripe,
                          const proto::ChunkRecord& chunk) {
  const std::uint32_t offset = chunk.location().offset();
  for (std::uint32_t index = offset / stripe.fragment_length();
       index <= (offset + chunk.length() - 1) / stripe.fragment_length(); ++index) {
    const proto::FragmentRecord& fragment = stripe.fragments(static_cast<int>(index));
    if (fragment.is_corrupt() ||
        shard.cluster_disks.get_condition(get_address(fragment)) > DiskCondition::kLeaving) {
      return false;
    }
  }
  return true;
}

}  // namespace

Converter::Converter(const GroupContext& group, FragmentReconciler& reconciler,
                     const StripeRepairer& repairer)
    : group_(group), reconciler_(reconciler), repairer_(repairer) {
  task_.spawn(convert_periodically());
}

Task<void> Converter::convert_periodically() {
  const runtime::Duration interval = shard_.options.coding_interval;
  runtime::MonotonicTime repacking_time = shard_.loop.get_monotonic_time();
  runtime::MonotonicTime salvage_time = repacking_time;
  for (bool has_progressed = false;;) {
    co_await runtime::sleep_for(shard_.loop,
                                std::exchange(has_progressed, false) ? kScanPause : interval);
    const proto::ErasureCode code = shard_.cluster_map.coding().code();
    if (!protocol::is_code_valid(code) || !shard_.cluster_disks.has_polled_all_servers()) continue;
    const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
    absl::erase_if(retry_times_, [now](const auto& item) { return item.second <= now; });
    // This precedes the other writes, because it updates `data_loss_disks_`.
    if (now >= salvage_time) {
      has_progressed |= co_await write_stripes(code, co_await plan_salvage(code));
      salvage_time = now + kSettleIntervalCount * interval;
    }
    const proto::StripeRecord full_stripe = make_stripe(code, code.data_count() * kMaxChunkBytes);
    lacks_targets_ = !can_place_stripe(full_stripe, WriteKind::kRepair);
    if (lacks_targets_) continue;

    if (shard_.cluster_map.coding().is_conversion_enabled()) {
      has_progressed |= co_await write_stripes(code, co_await plan_conversion(code));
    }
    // These two take space until the fragments of the old stripes are deleted.
    if (!co_await wait_for_all_voters()) continue;
    has_progressed |= co_await write_stripes(code, co_await plan_recoding(code));
    if (now < repacking_time) continue;
    has_progressed |= co_await write_stripes(code, co_await plan_repacking(code));
    repacking_time = now + kSettleIntervalCount * interval;
  }
}

// A replacement may be an empty mount point or a backup. If the operator brings the originals back
// to recover the lost stripes, the fragments on all those replacements vanish at once. Any data
// disk may be a replacement, because an earlier copy has the same id. So may the other disks of its
// server. A stripe has at most one fragment per server.
FragmentPlacement Converter::make_placement(const proto::StripeRecord& stripe,
                                            WriteKind kind) const {
  std::vector<OnlineDisk> online_disks = shard_.cluster_disks.list_online_disks();
  std::set<ServerId> data_loss_servers;
  for (const OnlineDisk& disk : online_disks) {
    const bool may_be_replacement = disk.is_replacement || disk.address.disk != kBuiltinDisk;
    if (disk.is_writable && may_be_replacement && data_loss_disks_.contains(disk.address))
      data_loss_servers.insert(disk.address.server);
  }
  std::vector<OnlineDisk> disks;
  std::set<ServerId> replacement_servers;
  for (OnlineDisk& disk : online_disks) {
    if (kind == WriteKind::kConversion) {
      disk.free_bytes -=
          std::min(disk.free_bytes,
                   get_conversion_margin(disk.total_bytes, disk.address.disk == kBuiltinDisk));
    }
    if (!can_store_fragment(shard_.cluster_map, disk, stripe)) continue;
    if (data_loss_servers.contains(disk.address.server)) {
      if (replacement_servers.size() < stripe.code().parity_count())
        replacement_servers.insert(disk.address.server);
      if (!replacement_servers.contains(disk.address.server)) continue;
    }
    disks.push_back(disk);
  }
  return {shard_.cluster_map, std::move(disks), stripe};
}

bool Converter::can_place_stripe(const proto::StripeRecord& stripe, WriteKind kind) const {
  FragmentPlacement placement = make_placement(stripe, kind);
  for (int index = 0; index < stripe.fragments_size(); ++index) {
    if (!placement.choose_disk(index, 0)) return false;
  }
  return true;
}

Task<bool> Converter::wait_for_all_voters() const {
  constexpr int kMaxPollCount = 16;
  const LogIndex index = group_.replica.get_applied_index();
  for (int count = 0; group_.replica.get_fully_replicated_index() < index; ++count) {
    if (count == kMaxPollCount) co_return false;
    co_await runtime::sleep_for(shard_.loop, shard_.options.coding_interval / kMaxPollCount);
  }
  co_return true;
}

bool Converter::is_space_short() const {
  std::map<ServerId, OnlineDisk> sums;
  for (const OnlineDisk& disk : shard_.cluster_disks.list_online_disks()) {
    if (!disk.is_writable) continue;
    sums[disk.address.server].total_bytes += disk.total_bytes;
    sums[disk.address.server].free_bytes += disk.free_bytes;
  }
  const proto::Membership membership = group_.replica.get_applied_membership();
  return std::ranges::any_of(membership.voters(), [&](std::uint32_t voter) {
    const auto sum = sums.find(ServerId{voter});
    return sum != sums.end() && sum->second.get_free_share() < kShortSpaceShare;
  });
}

// A write time in the future is that of a wrong clock, and must not delay the later chunks.
runtime::Duration Converter::get_age(const ListedChunk& chunk) const {
  const std::chrono::seconds write_time(
      static_cast<std::uint32_t>(chunk.record.write_time_seconds()));
  return std::chrono::abs(shard_.loop.get_wall_time().time_since_epoch() - write_time);
}

// A replica may still receive the file of a chunk that is above the watermark.
Task<std::vector<StripePlan>> Converter::plan_conversion(proto::ErasureCode code) {
  if (group_.catalog.get_replicated_count() == 0) co_return {};
  const runtime::Duration delay = protocol::get_encode_delay(shard_.cluster_map.coding());
  const runtime::Duration min_age = is_space_short() ? runtime::Duration::zero() : delay;
  const ChunkKey end = group_.catalog.get_watermark();
  std::vector<ListedChunk> chunks;
  std::vector<ChunkKey> keys = group_.catalog.list_replicated(first_replicated_key_, 1);
  first_replicated_key_ = keys.empty() ? end : std::min(keys.front(), end);
  const ChunkKey retention_end{get_retention_term(shard_.cluster_map, group_.id)};
  if (first_replicated_key_ < retention_end)
    keys = group_.catalog.list_replicated(retention_end, 1);
  for (bool is_at_end = keys.empty(); !is_at_end && chunks.size() < kMaxPlannedChunkCount;) {
    for (const ChunkKey key : keys) {
      ListedChunk chunk{key, group_.catalog.find_replicated(key).value_or(proto::ChunkRecord())};
      is_at_end = key >= end || get_age(chunk) < min_age;
      if (is_at_end) break;
      if (!is_deferred(key)) chunks.push_back(std::move(chunk));
    }
    co_await runtime::sleep_for(shard_.loop, kScanPause);
    if (!is_at_end) keys = group_.catalog.list_replicated(keys.back().get_successor(), kScanBatch);
    is_at_end |= keys.empty();
  }

  std::vector<StripePlan> plans = plan_stripes(std::move(chunks), code);
  const auto has_waited = [&](const ListedChunk& chunk) {
    return get_age(chunk) >= 2 * delay + kSettleIntervalCount * shard_.options.coding_interval;
  };
  if (!plans.empty() && !plans.back().is_full &&
      std::ranges::none_of(plans.back().chunks, has_waited)) {
    plans.pop_back();
  }
  co_return plans;
}

Task<std::vector<StripePlan>> Converter::plan_repacking(proto::ErasureCode code) {
  std::uint64_t freed_bytes = 0;
  const auto has_excess_garbage = [&] {
    return protocol::count_excess_garbage_bytes(group_.stripes.get_totals()) > freed_bytes;
  };
  if (!has_excess_garbage()) co_return {};
  std::vector<ListedChunk> chunks;
  for (const ChunkKey key : group_.stripes.list_sparse_stripes(kScanBatch)) {
    if (!has_excess_garbage() || chunks.size() >= kMaxPlannedChunkCount) break;
    const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(key);
    if (!stripe || !append_live_chunks(key, chunks)) continue;
    hit_probe<"coding.sparse_stripe_repacked">();
    freed_bytes += stripe->data_length() - stripe->live_length();
    co_await runtime::sleep_for(shard_.loop, kScanPause);
  }
  co_return plan_stripes(std::move(chunks), code);
}

// A chunk whose data fragments are intact has no other copy. The stripe is dropped once the files
// of its other chunks are deleted.
Task<std::vector<StripePlan>> Converter::plan_salvage(proto::ErasureCode code) {
  std::vector<ListedChunk> chunks;
  data_loss_disks_.clear();
  for (const ChunkKey key : repairer_.list_lost_stripes()) {
    if (chunks.size() >= kMaxPlannedChunkCount) break;
    co_await runtime::sleep_for(shard_.loop, kScanPause);
    const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(key);
    if (!stripe) continue;
    bool has_lost_chunk = false;
    for (ListedChunk& chunk : list_live_chunks(key)) {
      if (!has_online_fragments(shard_, *stripe, chunk.record)) {
        has_lost_chunk = true;
      } else if (!is_deferred(chunk.key)) {
        chunks.push_back(std::move(chunk));
      }
    }
    for (const proto::FragmentRecord& fragment : stripe->fragments()) {
      if (has_lost_chunk && fragment.is_corrupt()) data_loss_disks_.insert(get_address(fragment));
    }
  }
  co_return plan_stripes(std::move(chunks), code);
}

Task<std::vector<StripePlan>> Converter::plan_recoding(proto::ErasureCode code) {
  const auto has_other_code = [&](const auto& item) {
    return !protocol::are_codes_equal(item.code(), code);
  };
  std::vector<ListedChunk> chunks;
  while (chunks.empty() &&
         std::ranges::any_of(group_.stripes.get_totals().codes(), has_other_code)) {
    const std::vector<ChunkKey> keys = group_.stripes.list_stripes(recoding_cursor_, kScanBatch);
    recoding_cursor_ = {};
    if (keys.empty()) break;
    for (const ChunkKey key : keys) {
      recoding_cursor_ = key.get_successor();
      const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(key);
      if (stripe && has_other_code(*stripe)) append_live_chunks(key, chunks);
      if (chunks.size() >= kMaxChunkBatch) break;
    }
    co_await runtime::sleep_for(shard_.loop, kScanPause);
  }
  co_return plan_stripes(std::move(chunks), code);
}

std::vector<ListedChunk> Converter::list_live_chunks(ChunkKey stripe) const {
  const proto::StripeContent content = group_.stripes.get_content(stripe);
  std::vector<ListedChunk> chunks;
  for (const proto::ChunkReference& chunk : content.chunks()) {
    const ChunkKey key = get_key(chunk.id());
    std::optional<proto::ChunkRecord> record = group_.catalog.find_coded(key);
    if (record && get_key(record->location().stripe()) == stripe)
      chunks.push_back({key, std::move(*record)});
  }
  return chunks;
}

bool Converter::append_live_chunks(ChunkKey stripe, std::vector<ListedChunk>& chunks) const {
  if (stripe.term < get_retention_term(shard_.cluster_map, group_.id)) return false;
  std::vector<ListedChunk> live_chunks = list_live_chunks(stripe);
  if (std::ranges::any_of(live_chunks,
                          [this](const auto& chunk) { return is_deferred(chunk.key); }))
    return false;
  std::ranges::move(live_chunks, std::back_inserter(chunks));
  return true;
}

Task<bool> Converter::write_stripes(proto::ErasureCode code, std::vector<StripePlan> plans) {
  const std::uint64_t initial_count = committed_count_;
  for (StripePlan& plan : plans) {
    const proto::StripeRecord stripe = make_stripe(code, plan.byte_count);
    if (!can_place_stripe(stripe, get_write_kind(plan))) break;
    co_await jobs_.start_job(std::size_t{stripe.fragment_length()} * stripe.fragments_size(),
                             write_stripe(code, std::move(plan)));
  }
  co_await jobs_.wait_for_jobs();
  co_return committed_count_ > initial_count;
}

Task<void> Converter::write_stripe(proto::ErasureCode code, StripePlan plan) {
  std::vector<Result<std::string>> results = co_await read_chunks(plan.chunks);
  proto::ChunkCommand command;
  std::vector<std::string> chunks;
  std::size_t byte_count = 0;
  std::size_t repacked_bytes = 0;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) continue;
    proto::ChunkReference& chunk = *command.mutable_add_stripe()->mutable_content()->add_chunks();
    *chunk.mutable_id() = make_chunk_id(group_.id, plan.chunks[index].key);
    chunk.set_length(results[index]->size());
    byte_count += chunk.length();
    if (plan.chunks[index].record.has_location()) repacked_bytes += chunk.length();
    chunks.push_back(std::move(*results[index]));
  }
  if (byte_count == 0) co_return;
  proto::StripeRecord& stripe = *command.mutable_add_stripe()->mutable_record();
  stripe = make_stripe(code, byte_count);
  EncodedStripe encoded =
      co_await run_computation(shard_, [code, chunks = std::move(chunks)]() mutable {
        return encode_with_checksums(code, std::move(chunks));
      });

  const WriteKind kind = get_write_kind(plan);
  FragmentWriter writer(group_, reconciler_, make_placement(stripe, kind), kind);
  std::vector<Task<Result<proto::FragmentRecord>>> writes;
  writes.reserve(stripe.fragments_size());
  for (int index = 0; index < stripe.fragments_size(); ++index) {
    writes.push_back(writer.store_fragment(index, std::move(encoded.fragments[index]),
                                           encoded.checksums[index]));
  }
  stripe.clear_fragments();
  for (const auto& fragment : co_await runtime::when_all(shard_.loop, std::move(writes))) {
    if (!fragment) co_return hit_probe<"coding.conversion_abandoned">();
    *stripe.add_fragments() = *fragment;
  }
  *stripe.mutable_id() = make_chunk_id(group_.id, group_.leader.issue_key(0));
  if (!co_await writer.commit_fragments(std::move(command))) co_return;
  ++committed_count_;
  ++shard_.counters.stripes_written;
  shard_.counters.stripe_bytes_converted += byte_count - repacked_bytes;
  shard_.counters.stripe_bytes_repacked += repacked_bytes;
}

Task<std::vector<Result<std::string>>> Converter::read_chunks(
    const std::vector<ListedChunk>& chunks) {
  std::vector<Result<std::string>> results;
  std::vector<Task<Result<std::string>>> reads;
  for (const ListedChunk& chunk : chunks) {
    reads.push_back(read_chunk(chunk));
    if (reads.size() < kMaxConcurrentReads && &chunk != &chunks.back()) continue;
    auto batch = co_await runtime::when_all(shard_.loop, std::exchange(reads, {}));
    std::ranges::move(batch, std::back_inserter(results));
  }
  co_return results;
}

Task<Result<std::string>> Converter::read_chunk(const ListedChunk& chunk) {
  if (!group_.catalog.is_listed(chunk.key)) co_return Error::kChunkExpired;
  const std::uint32_t length = chunk.record.length();
  proto::ReadChunkRequest range;
  *range.mutable_chunk() = make_chunk_id(group_.id, chunk.key);
  range.set_length(length);
  Result<std::string> data = std::string();
  if (!chunk.record.has_location()) {
    auto reply = co_await group_.files.read_chunk(range);
    if (reply) data = std::move(*reply->mutable_data());
  }
  if (data->size() != length) {
    proto::ChunkReference reference;
    *reference.mutable_id() = range.chunk();
    reference.set_length(length);
    data = co_await shard_.chunk_client.read_chunk(reference, 0, length,
                                                   shard_.loop.get_monotonic_time() + kReadTimeout);
  }
  if (data) {
    data = co_await run_computation(
        shard_, [bytes = std::move(*data), checksum = chunk.record.checksum()]() mutable {
          const bool is_intact = protocol::compute_data_checksum(bytes) == checksum;
          return is_intact ? Result<std::string>(std::move(bytes)) : Error::kCorrupt;
        });
  }
  if (!data && group_.catalog.is_listed(chunk.key)) {
    retry_times_[chunk.key] =
        shard_.loop.get_monotonic_time() + kRetryIntervalCount * shard_.options.coding_interval;
  }
  co_return data;
}

}  // namespace tetherfs::chunk
