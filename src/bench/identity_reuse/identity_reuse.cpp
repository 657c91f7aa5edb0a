#include "bench/identity_reuse/identity_reuse.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "base/request_limits.h"
#include "bench/checks.h"
#include "bench/identity_reuse/reuse_client.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

// The preload issues all numbers of a partition that has up to this many, whatever the file count.
constexpr std::size_t kMaxSmallPartitionNumbers = std::size_t{1} << 17;

// With few partitions, the same work recycles each number more often.
std::size_t get_used_partition_count(const NumberSpace& space, std::size_t file_count) {
  return std::clamp<std::size_t>(file_count / space.get_numbers_per_partition(), 1,
                                 space.partition_count);
}

std::size_t get_preloaded_file_count(const NumberSpace& space, std::size_t file_count) {
  const std::size_t number_count = space.get_numbers_per_partition();
  if (number_count > std::max(file_count, kMaxSmallPartitionNumbers)) return file_count;
  return number_count * get_used_partition_count(space, file_count);
}

class IdentityReuseWorkload final : public Workload {
 public:
  explicit IdentityReuseWorkload(const WorkloadOptions& options)
      : options_(options),
        space_(*options.cluster_map),
        state_{.directories =
                   std::vector<Directory>(get_used_partition_count(space_, options.file_count)),
               .stale_ids = {space_, get_preloaded_file_count(space_, options.file_count)}} {}

  // Creates and deletes a file per number, so that the measurement recycles from its start.
  void preload(ClientPool& pool, const Directory& root) override {
    pool.run_pipelined(state_.directories.size(), [&](Backend& backend, std::size_t index) {
      return create_placed_directory(backend, {&root, fmt::format("partition-{}", index)}, index,
                                     state_.directories[index]);
    });
    pool.run_pipelined(state_.stale_ids.get_slot_count(),
                       [this](Backend& backend, std::size_t index) {
                         return create_deleted_file(backend, index);
                       });
    pool.run_pipelined(
        state_.stale_ids.get_slot_count(),
        [this](Backend& backend, std::size_t slot) { return wait_until_free(backend, slot); });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    if (servers_.empty()) servers_ = context.backend->get_library()->get_servers();
    return create_reuse_client(state_, context, options_.derive_seed({context.index}));
  }

  void verify(Measurement& measurement) override {
    const std::uint64_t recycled_count = measurement.sample_usage().get_counter("numbers_recycled");
    std::atomic<std::uint64_t> checked_server_count = 0;
    measurement.run_checks("final pass", servers_.size(), [&](Backend& backend, std::size_t index) {
      return try_all_handles(*backend.get_library(), servers_[index], checked_server_count);
    });
    // The run leaves no partition without a free number.
    measurement.run_checks(
        "collection", state_.stale_ids.get_slot_count(),
        [this](Backend& backend, std::size_t slot) { return wait_until_free(backend, slot); });
    add_figures(measurement, recycled_count, checked_server_count);
  }

 private:
  void add_figures(Measurement& measurement, std::uint64_t recycled_count,
                   std::uint64_t checked_server_count) const {
    measurement.add_figure("cycles", measurement.get_operation_count("unlink"));
    measurement.add_figure("numbers_recycled", recycled_count);
    measurement.add_figure("stale_checks", state_.stale_check_count.load());
    measurement.add_figure("stale_checks_of_live_numbers", state_.recycled_check_count.load());
    measurement.add_figure("servers_checked", checked_server_count);
    if (checked_server_count < servers_.size()) {
      measurement.add_warning(fmt::format("only {} of {} servers completed the final pass",
                                          checked_server_count, servers_.size()));
    }
    if (recycled_count == 0) {
      measurement.add_warning(fmt::format(
          "no number was recycled: the cluster's number space of {} bits is too wide, or its grace "
          "period of {} s too long; format it with --object-number-bits 12 --orphan-grace-seconds "
          "1",
          space_.number_bits, space_.grace_period / std::chrono::seconds(1)));
    }
  }

  Task<void> wait_until_free(Backend& backend, std::size_t slot) const {
    const auto id = state_.stale_ids.find(slot);
    const bool is_recycling =
        state_.stale_ids.get_slot_count() >= space_.get_numbers_per_partition();
    if (id && is_recycling && space_.grace_period <= NumberSpace::kMaxAwaitedGracePeriod) {
      co_await space_.wait_until_collected(backend, *id);
    }
  }

  Task<void> create_deleted_file(Backend& backend, std::size_t index) {
    const Location location{&state_.directories[index % state_.directories.size()],
                            fmt::format("deleted-{}", index)};
    if (const auto id = co_await create_and_delete_file(backend, location)) {
      state_.stale_ids.save(*id);
    }
  }

  Task<void> try_all_handles(Library& library, ServerId server,
                             std::atomic<std::uint64_t>& checked_server_count) {
    Client& client = library.get_pinned_client(server);
    const std::size_t slot_count = state_.stale_ids.get_slot_count();
    for (std::size_t slot = 0; slot < slot_count;) {
      std::vector<Handle> handles;
      for (; slot < slot_count && handles.size() < kMaxAttributeBatch; ++slot) {
        if (const auto id = state_.stale_ids.find(slot)) handles.push_back(client.get_handle(*id));
      }
      const auto answers = co_await client.open_handles(make_pinned_context(library), handles);
      for (std::size_t index = 0; index < handles.size(); ++index) {
        if (!expect_stale(handles[index].id, server, get_status(answers.at(index)))) co_return;
      }
      state_.stale_check_count += handles.size();
    }
    ++checked_server_count;
  }

  WorkloadOptions options_;
  NumberSpace space_;
  ReuseState state_;
  std::vector<ServerId> servers_;
};

}  // namespace

std::unique_ptr<Workload> create_identity_reuse_workload(const WorkloadOptions& options) {
  return std::make_unique<IdentityReuseWorkload>(options);
}

}  // namespace tetherfs::bench
