#include "mount/prefetch/operand_prefetcher.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include <absl/hash/hash.h>

#include "base/ids.h"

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

void OperandPrefetcher::record_creation(const Credentials& caller, pid_t thread, ObjectId directory,
                                        std::string_view name) {
  if (auto target = renames_.predict_target(directory, name)) {
    start_lookup(caller, std::move(*target), /*is_predicted=*/true);
  }
  if (auto next_name = names_.predict_next_name(thread, directory, name)) {
    start_lookup(caller, {directory, std::move(*next_name)}, /*is_predicted=*/true);
  }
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

void OperandPrefetcher::start_lookup(const Credentials& caller, client::EntryOperand entry,
                                     bool is_predicted) {
  if (lookups_.get_task_count() >= kMaxLookupCount) return;
  lookups_.spawn(run_lookup(client_, {.credentials = caller, .timeout = kLookupTimeout},
                            std::move(entry), is_predicted));
}

}  // namespace tetherfs::mount
