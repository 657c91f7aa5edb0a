#include "bench/rename_only/rename_only.h"

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "bench/checks.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

// The run's root and the directories from there to the parent of a project's own directories.
constexpr std::size_t kChainLength = 8;

// One object and the directories that it visits in turn. Only the last is in another partition.
struct MovedObject {
  [[nodiscard]] Location get_location(std::uint64_t move_index) const {
    return {&directories[move_index % directories.size()], fmt::format("name-{}", move_index)};
  }

  std::array<Directory, 3> directories;
  ObjectId id{};
  std::uint64_t move_count = 0;
};

class RenameOnlyClient final : public WorkloadClient {
 public:
  RenameOnlyClient(Backend& backend, MovedObject& object, ObjectType type)
      : backend_(backend), object_(object), type_(type) {}

  Task<void> prepare() override {
    for (std::uint64_t index = 1; index <= object_.directories.size(); ++index) {
      const Location location = object_.get_location(index);
      expect_not_found(location, co_await backend_.get_status(location));
    }
  }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    const Location source = object_.get_location(object_.move_count);
    const Location target = object_.get_location(object_.move_count + 1);
    return {.name = "rename",
            .task = move_object(source, target),
            .is_mutation = true,
            .rename = RenameTraits{.is_cross_directory = true,
                                   .is_cross_partition = spans_partitions(
                                       {object_.id, source.directory->id, target.directory->id}),
                                   .moves_directory = type_ == ObjectType::kDirectory}};
  }

 private:
  Task<void> move_object(Location source, Location target) {
    expect_success(source, co_await backend_.rename(source, target));
    ++object_.move_count;
  }

  Backend& backend_;
  MovedObject& object_;
  ObjectType type_;
};

Task<void> check_directories(Backend& backend, const MovedObject& object) {
  const Location location = object.get_location(object.move_count);
  for (const Directory& directory : object.directories) {
    Listing listing = expect_listing(directory, co_await backend.list_directory(directory));
    listing.mark_as_snapshot();
    const std::vector<DirectoryEntry>& entries = listing.pages.front();
    const std::size_t expected_count = &directory == location.directory ? 1 : 0;
    if (entries.size() != expected_count) {
      throw Violation(directory.path, "{} entries, expected {}", entries.size(), expected_count);
    }
    if (entries.empty()) continue;
    if (entries.front().name != location.name) {
      throw Violation(directory.path, "entry {}, expected {}", entries.front().name, location.name);
    }
    expect_entry_id(directory, entries.front(), object.id);
  }
}

class RenameOnlyWorkload final : public Workload {
 public:
  RenameOnlyWorkload(const WorkloadOptions& options, ObjectType type)
      : options_(options), type_(type), objects_(options.client_count) {}

  void preload(ClientPool& pool, const Directory& root) override {
    std::vector<std::vector<Directory>> chains(options_.get_project_count(), {root, Directory()});
    pool.run_pipelined(chains.size(), [&](Backend& backend, std::size_t index) {
      return create_checked_directory(backend, {&root, std::to_string(index)},
                                      chains[index].back());
    });
    pool.run_pipelined(chains.size(), [&](Backend& backend, std::size_t index) {
      return extend_directory_chain(backend, chains[index], kChainLength);
    });
    pool.run_pipelined(objects_.size(), [&](Backend& backend, std::size_t index) {
      return create_object(backend, chains[options_.get_project(index)].back(), index);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<RenameOnlyClient>(*context.backend, objects_[context.index], type_);
  }

  void verify(Measurement& measurement) override {
    measurement.run_checks("directories", objects_.size(),
                           [this](Backend& backend, std::size_t index) {
                             return check_directories(backend, objects_[index]);
                           });
  }

 private:
  // The partitions depend on the seed, so that the runs of many hosts load all of them.
  Task<void> create_object(Backend& backend, const Directory& parent, std::size_t index) {
    const std::uint32_t partition_count = options_.cluster_map->partitions_size();
    const std::uint32_t partition = (options_.derive_seed({}) + index) % partition_count;
    const std::uint32_t other_partition =
        partition + 1 + options_.derive_seed({index}) % std::max(1U, partition_count - 1);
    MovedObject& object = objects_[index];
    for (std::size_t position = 0; position < object.directories.size(); ++position) {
      const bool is_last = position + 1 == object.directories.size();
      co_await create_placed_directory(backend, {&parent, fmt::format("{}-{}", index, position)},
                                       is_last ? other_partition : partition,
                                       object.directories[position]);
    }
    if (type_ == ObjectType::kFile) {
      object.id = co_await create_empty_file(backend, object.get_location(0));
      co_return;
    }
    Directory directory;
    co_await create_placed_directory(backend, object.get_location(0), partition, directory);
    object.id = directory.id;
  }

  WorkloadOptions options_;
  ObjectType type_;
  std::vector<MovedObject> objects_;
};

}  // namespace

std::unique_ptr<Workload> create_file_rename_workload(const WorkloadOptions& options) {
  return std::make_unique<RenameOnlyWorkload>(options, ObjectType::kFile);
}

std::unique_ptr<Workload> create_directory_rename_workload(const WorkloadOptions& options) {
  return std::make_unique<RenameOnlyWorkload>(options, ObjectType::kDirectory);
}

}  // namespace tetherfs::bench
