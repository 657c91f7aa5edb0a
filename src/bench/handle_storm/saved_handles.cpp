#include "bench/handle_storm/saved_handles.h"

#include <algorithm>
#include <bit>
#include <chrono>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kFileDepth = 30;
constexpr std::size_t kFilesPerUnlinkedFile = 100;
constexpr std::size_t kContentBytes = 16;

// The preload recycles numbers in as many partitions as this budget of deletions allows.
constexpr std::size_t kMinDeletionBudget = std::size_t{1} << 17;
constexpr std::size_t kFilesPerDeletion = 10;

std::span<const SavedHandle> get_share(std::span<const SavedHandle> handles, std::size_t index,
                                       std::size_t share_count) {
  return handles.first(handles.size() * (index + 1) / share_count)
      .subspan(handles.size() * index / share_count);
}

}  // namespace

std::string SavedHandle::get_content() const {
  return generate_content(content_seed, state == FileState::kUnlinked ? kContentBytes : 0);
}

SavedHandles::SavedHandles(const WorkloadOptions& options)
    : space_(*options.cluster_map),
      client_count_(options.client_count),
      directories_(space_.partition_count),
      open_files_(options.file_count) {
  if (get_files_per_partition() >= space_.get_numbers_per_partition()) {
    throw SetupError(
        fmt::format("{} files do not fit: {}", open_files_.size(), describe_number_space()));
  }
}

void SavedHandles::preload(ClientPool& pool, const Directory& root) {
  chain_ = {root};
  pool.run_pipelined(1, [this](Backend& backend, std::size_t /*index*/) {
    return extend_directory_chain(backend, chain_, kFileDepth - 2);
  });
  pool.run_pipelined(directories_.size(), [this](Backend& backend, std::size_t index) {
    return create_placed_directory(backend, {&chain_.back(), fmt::format("partition-{}", index)},
                                   index, directories_[index]);
  });

  const std::vector<std::uint32_t> partitions = plan_deleted_files();
  deleted_files_.resize(partitions.size());
  pool.run_pipelined(partitions.size(), [&](Backend& backend, std::size_t index) {
    return create_deleted_file(backend, index, partitions[index]);
  });
  std::erase_if(deleted_files_, [](const SavedHandle& file) { return file.id == ObjectId{}; });
  if (recycles_numbers_) {
    pool.run_pipelined(deleted_files_.size(), [this](Backend& backend, std::size_t index) {
      return space_.wait_until_collected(backend, deleted_files_[index].id);
    });
  }
  pool.run_pipelined(open_files_.size(), [this](Backend& backend, std::size_t index) {
    return create_open_file(backend, index);
  });
}

// Returns the partition of each file to delete. As many partitions as the budget allows delete so
// many that their last open files wrap around to the numbers of their first deleted ones.
std::vector<std::uint32_t> SavedHandles::plan_deleted_files() {
  const std::size_t minimum_count = get_files_per_partition() / kFilesPerUnlinkedFile + 2;
  const std::size_t spare_count = space_.get_numbers_per_partition() - get_files_per_partition();
  const std::size_t budget = std::max(kMinDeletionBudget, open_files_.size() / kFilesPerDeletion);
  const std::size_t recycling_partition_count =
      space_.grace_period > NumberSpace::kMaxAwaitedGracePeriod
          ? 0
          : std::min(space_.partition_count, budget / spare_count);
  recycles_numbers_ = recycling_partition_count > 0;

  std::vector<std::uint32_t> partitions;
  partitions.reserve(minimum_count * space_.partition_count +
                     spare_count * recycling_partition_count);
  for (std::size_t index = 0; index < minimum_count * space_.partition_count; ++index) {
    partitions.push_back(index % space_.partition_count);
  }
  // Consecutive partitions share a leader, so these are evenly spaced.
  for (std::size_t index = 0; index < spare_count * recycling_partition_count; ++index) {
    partitions.push_back(index % recycling_partition_count * space_.partition_count /
                         recycling_partition_count);
  }
  return partitions;
}

std::size_t SavedHandles::get_files_per_partition() const {
  return (open_files_.size() + space_.partition_count - 1) / space_.partition_count;
}

// The second term spreads the unlinked files over all partitions.
Location SavedHandles::get_location(std::size_t file_index) const {
  const std::size_t partition =
      (file_index + file_index / kFilesPerUnlinkedFile) % directories_.size();
  return {&directories_[partition], fmt::format("open-{}", file_index)};
}

Task<void> SavedHandles::create_open_file(Backend& backend, std::size_t index) {
  SavedHandle& file = open_files_[index];
  file.state = index % kFilesPerUnlinkedFile == 0 ? FileState::kUnlinked : FileState::kLinked;
  file.content_seed = index;
  const Location location = get_location(index);
  Library& library = *backend.get_library();
  const CreateResult created = expect_success(
      location,
      co_await library.get_client().create_file(library.get_context(), location.directory->id,
                                                location.name, {.content = file.get_content()}));
  file.id = created.attributes.id;
  file.modification_time = created.attributes.modification_time;
}

Task<void> SavedHandles::create_deleted_file(Backend& backend, std::size_t index,
                                             std::uint32_t partition) {
  const Location location{&directories_[partition], fmt::format("deleted-{}", index)};
  deleted_files_[index].id =
      (co_await create_and_delete_file(backend, location)).value_or(ObjectId{});
}

Task<void> SavedHandles::open_files(Backend& backend, std::size_t client_index) const {
  for (const SavedHandle& file : get_open_files(client_index)) {
    backend.get_library()->get_client().retain(file.id);
    if (file.state != FileState::kUnlinked) continue;
    const Location location = get_location(&file - open_files_.data());
    expect_success(location, co_await backend.unlink(location));
  }
}

std::span<const SavedHandle> SavedHandles::get_open_files(std::size_t client_index) const {
  return get_share(open_files_, client_index, client_count_);
}

std::span<const SavedHandle> SavedHandles::get_deleted_files(std::size_t client_index) const {
  return get_share(deleted_files_, client_index, client_count_);
}

std::uint64_t SavedHandles::count_files(FileState state) const {
  return std::ranges::count(state == FileState::kDeleted ? deleted_files_ : open_files_, state,
                            &SavedHandle::state);
}

std::uint64_t SavedHandles::count_recycled_handles() const {
  absl::flat_hash_set<std::uint64_t> numbers;
  for (const SavedHandle& file : deleted_files_) numbers.insert(space_.get_number(file.id));
  return std::ranges::count_if(open_files_, [&](const SavedHandle& file) {
    return numbers.contains(space_.get_number(file.id));
  });
}

std::string SavedHandles::describe_number_space() const {
  return fmt::format(
      "the cluster has {} partitions of 2^{} numbers and a grace period of {} s; format it with "
      "--object-number-bits {} and --orphan-grace-seconds {} or less",
      space_.partition_count, space_.number_bits, space_.grace_period / std::chrono::seconds(1),
      std::bit_width(get_files_per_partition() + kFileDepth),
      NumberSpace::kMaxAwaitedGracePeriod.count());
}

}  // namespace tetherfs::bench
