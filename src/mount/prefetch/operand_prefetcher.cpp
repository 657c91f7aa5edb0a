#include "mount/prefetch/operand_prefetcher.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include <absl/hash/hash.h>

#include "base/access.h"
#include "base/ids.h"
#include "base/namespace_limits.h"
#include "client/cache/cache_view.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxLookupCount = 256;
constexpr std::chrono::seconds kLookupTimeout{1};
constexpr std::size_t kTargetsPerRemoval = 2;
constexpr std::size_t kMaxRemainingTargetCount = 64;

std::size_t compute_hash(const client::EntryOperand& entry) {
  return absl::HashOf(entry.directory, entry.name);
}

Task<void> run_lookup(Client& client, Context context, client::EntryOperand entry,
                      bool is_predicted) {
  // A miss of Client::lookup could prefetch the listing, which gets no grant during the creation.
  if (is_predicted && !co_await client.lookup_entry(context, entry.directory, entry.name))
    co_return;
  std::ignore = co_await client.lookup(std::move(context), entry.directory, std::move(entry.name));
}

}  // namespace

std::vector<client::EntryOperand> OperandPrefetcher::record_creation(const Credentials& caller,
                                                                     pid_t thread,
                                                                     ObjectId directory,
                                                                     std::string_view name) {
  creation_directories_[absl::HashOf(directory) % kTargetHashCount] = directory;
  std::vector<client::EntryOperand> carried_entries;
  const auto add_prediction = [&](client::EntryOperand entry) {
    // An invalid name would fail the creation.
    if (entry.name.size() > kMaxNameBytes || !is_entry_name(entry.name)) return;
    if (get_partition(entry.directory) != get_partition(directory) ||
        !client_.is_feature_active(protocol::Feature::kCarriedFenceReleases)) {
      return start_lookup(caller, std::move(entry), /*is_predicted=*/true);
    }
    client::CacheView view(client_.get_cache(), caller);
    const auto cached = view.find_entry(entry.directory, entry.name);
    if (!cached || (!cached->value.is_absent() && !view.find_attributes(cached->value.id)))
      carried_entries.push_back(std::move(entry));
  };
  if (auto target = renames_.predict_target(directory, name)) add_prediction(std::move(*target));
  if (auto next_name = names_.predict_next_name(thread, directory, name))
    add_prediction({directory, std::move(*next_name)});
  return carried_entries;
}

void OperandPrefetcher::record_rename(const Credentials& caller, const client::EntryOperand& source,
                                      const client::EntryOperand& target) {
  renames_.record_rename(source, target);
  record_removal(source);
  if (get_partition(source.directory) == get_partition(target.directory)) return;
  const std::size_t hash = compute_hash(target);
  target_hashes_[hash % kTargetHashCount] = hash;
  if (remaining_target_count_ == 0) return;
  --remaining_target_count_;
  start_lookup(caller, target, /*is_predicted=*/false);
}

void OperandPrefetcher::record_removal(const client::EntryOperand& entry) {
  const std::size_t hash = compute_hash(entry);
  if (target_hashes_[hash % kTargetHashCount] != hash) return;
  remaining_target_count_ =
      std::min(remaining_target_count_ + kTargetsPerRemoval, kMaxRemainingTargetCount);
}

bool OperandPrefetcher::has_creation(ObjectId directory) const {
  return creation_directories_[absl::HashOf(directory) % kTargetHashCount] == directory;
}

bool OperandPrefetcher::record_deferred_lookup(const client::EntryOperand& entry) {
  const std::size_t hash = compute_hash(entry);
  return std::exchange(deferred_hashes_[hash % kTargetHashCount], hash) != hash;
}

void OperandPrefetcher::start_lookup(const Credentials& caller, client::EntryOperand entry,
                                     bool is_predicted) {
  if (lookups_.get_task_count() >= kMaxLookupCount) return;
  lookups_.spawn(run_lookup(client_, {.credentials = caller, .timeout = kLookupTimeout},
                            std::move(entry), is_predicted));
}

}  // namespace tetherfs::mount
