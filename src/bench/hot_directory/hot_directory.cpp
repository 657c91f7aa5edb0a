#include "bench/hot_directory/hot_directory.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <random>
#include <string>

#include <fmt/format.h>

#include "bench/checks.h"
#include "bench/hot_directory/expected_entries.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

constexpr std::uint32_t kPageEntries = 64;
// A client lists one page in this many rounds.
constexpr std::uint64_t kRoundsPerListing = 4;

enum class Step : std::uint8_t {
  kCreate,
  kLookUpAdded,
  kLookUpPreloaded,
  kCreateStaged,
  kRename,
  kLookUpStaged,
  kList,
};

constexpr std::array kRound = {Step::kCreate,       Step::kLookUpAdded, Step::kLookUpPreloaded,
                               Step::kCreateStaged, Step::kRename,      Step::kLookUpStaged,
                               Step::kLookUpAdded,  Step::kList};

// Mutates through the backend, and reads through the observer.
class HotDirectoryClient final : public WorkloadClient {
 public:
  HotDirectoryClient(ExpectedEntries& entries, const Directory& root, const ClientContext& context,
                     std::uint64_t seed)
      : entries_(entries),
        added_(entries.get_added_entries(context.index)),
        root_(root),
        context_(context),
        observer_(*context.observer->get_library()),
        random_(seed) {}

  Task<void> prepare() override {
    co_await create_checked_directory(
        *context_.backend, {&root_, fmt::format("staging-{}", context_.index)}, staging_directory_);
  }

  Operation generate_operation(runtime::Duration elapsed) override {
    switch (kRound[step_count_++ % kRound.size()]) {
      case Step::kCreate:
        return {.name = "create", .task = create_file(), .is_mutation = true};
      case Step::kLookUpAdded:
        return {.name = "lookup", .task = look_up_added_entry()};
      case Step::kLookUpPreloaded:
        return {.name = "stat", .task = stat_preloaded_file()};
      case Step::kCreateStaged:
        return {.name = "create_staged", .task = create_staged_file(), .is_mutation = true};
      case Step::kRename:
        return {.name = "rename",
                .task = rename_staged_file(),
                .is_mutation = true,
                .rename = {{.is_cross_directory = true,
                            .is_cross_partition =
                                spans_partitions({staged_id_, entries_.get_directory().id})}}};
      case Step::kLookUpStaged:
        return {.name = "stat_missing", .task = stat_staged_name()};
      case Step::kList:
        if (random_() % kRoundsPerListing != 0) break;
        return {.name = "readdir", .task = list_page()};
    }
    return generate_operation(elapsed);
  }

 private:
  Task<void> create_file() {
    const Location location = entries_.get_added_location(context_.index, added_.started_count++);
    added_.acknowledged_ids.push_back(co_await create_empty_file(*context_.backend, location));
  }

  Task<void> create_staged_file() {
    staged_id_ = co_await create_empty_file(*context_.backend, staged_location_);
  }

  Task<void> rename_staged_file() {
    const Location target = entries_.get_added_location(context_.index, added_.started_count++);
    expect_success(target, co_await context_.backend->rename(staged_location_, target));
    added_.acknowledged_ids.push_back(staged_id_);
  }

  Task<void> look_up_added_entry() {
    const Location location = entries_.get_added_location(context_.index, added_.started_count - 1);
    last_entry_ = expect_success(
        location, co_await observer_.get_client().lookup_entry(
                      observer_.get_context(), location.directory->id, location.name));
    expect_id(location, last_entry_.id, added_.acknowledged_ids.back());
  }

  Task<void> stat_preloaded_file() {
    const std::size_t index = random_() % entries_.get_preloaded_count();
    const Location location = entries_.get_preloaded_location(index);
    expect_status(location,
                  expect_success(location, co_await context_.observer->get_status(location)),
                  {.id = entries_.get_preloaded_id(index), .mode = kFileMode, .link_count = 1});
  }

  Task<void> stat_staged_name() {
    expect_not_found(staged_location_, co_await context_.observer->get_status(staged_location_));
  }

  // The page starts at the entry that was just added, whose cookie is a hash.
  Task<void> list_page() {
    const Directory& directory = entries_.get_directory();
    const std::uint64_t after_cookie = last_entry_.cookie - 1;
    const DirectoryPage page = expect_success(
        {&directory, "."}, co_await observer_.get_client().read_directory(
                               observer_.get_context(), directory.id, after_cookie, kPageEntries));
    entries_.check_page(context_.index, after_cookie, page);
    if (page.entries.empty() || page.entries.front() != last_entry_) {
      throw Violation(directory.path, "missing entry {}", last_entry_.name);
    }
  }

  ExpectedEntries& entries_;
  AddedEntries& added_;
  const Directory& root_;
  const ClientContext& context_;
  Library& observer_;
  std::mt19937_64 random_;
  Directory staging_directory_;
  Location staged_location_{&staging_directory_, "staged"};

  std::uint64_t step_count_ = 0;
  ObjectId staged_id_{};
  DirectoryEntry last_entry_;
};

class HotDirectoryWorkload final : public Workload {
 public:
  explicit HotDirectoryWorkload(const WorkloadOptions& options)
      : options_(options), entries_(options.file_count, options.client_count) {}

  void preload(ClientPool& pool, const Directory& root) override {
    root_ = root;
    entries_.preload(pool, root);
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<HotDirectoryClient>(entries_, root_, context,
                                                options_.derive_seed({context.index}));
  }

  void verify(Measurement& measurement) override {
    using Seconds = std::chrono::duration<double>;
    const std::uint64_t mutation_count =
        measurement.get_operation_count("create") + measurement.get_operation_count("rename");
    const runtime::Duration duration =
        std::max(measurement.get_result().statistics.elapsed, runtime::Duration(1));
    measurement.add_figure("mutations_per_s",
                           static_cast<double>(mutation_count) / Seconds(duration).count());

    const runtime::Duration start = measurement.get_elapsed();
    measurement.run_checks("final listing", 1, [this](Backend& backend, std::size_t /*index*/) {
      return entries_.check_whole_directory(backend);
    });
    measurement.add_figure("entries", options_.file_count + mutation_count);
    measurement.add_figure("final_listing_seconds",
                           Seconds(measurement.get_elapsed() - start).count());
  }

 private:
  WorkloadOptions options_;
  Directory root_;
  ExpectedEntries entries_;
};

}  // namespace

std::unique_ptr<Workload> create_hot_directory_workload(const WorkloadOptions& options) {
  return std::make_unique<HotDirectoryWorkload>(options);
}

}  // namespace tetherfs::bench
