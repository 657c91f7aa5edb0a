#include "bench/create/create.h"

#include <string>
#include <vector>

#include "bench/checks.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

struct Creator {
  Directory directory;
  std::vector<ObjectId> files;  // Each is named after its index.
};

class CreateClient final : public WorkloadClient {
 public:
  CreateClient(Backend& backend, Creator& creator) : backend_(backend), creator_(creator) {}

  Task<void> prepare() override {
    const Location location = get_next_location();
    expect_not_found(location, co_await backend_.get_status(location));
  }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    return {.name = "create", .task = create_file(), .is_mutation = true};
  }

 private:
  [[nodiscard]] Location get_next_location() const {
    return {&creator_.directory, std::to_string(creator_.files.size())};
  }

  Task<void> create_file() {
    const Location location = get_next_location();
    creator_.files.push_back(co_await create_empty_file(backend_, location));
  }

  Backend& backend_;
  Creator& creator_;
};

Task<void> check_files(Backend& backend, const Creator& creator) {
  const Location directory{&creator.directory, "."};
  const Listing listing =
      expect_success(directory, co_await backend.list_directory(creator.directory));
  std::vector<ObjectId> files(creator.files.size());
  for (const std::vector<DirectoryEntry>& page : listing.pages) {
    for (const DirectoryEntry& entry : page) {
      const std::size_t index = std::stoul(entry.name);
      if (index >= files.size()) files.resize(index + 1);
      files[index] = entry.id;
    }
  }
  if (files != creator.files) {
    throw Violation(creator.directory.path, "the listing differs from the {} created files",
                    creator.files.size());
  }
}

class CreateWorkload final : public Workload {
 public:
  explicit CreateWorkload(const WorkloadOptions& options)
      : partition_count_(options.cluster_map->partitions_size()), creators_(options.client_count) {}

  void preload(ClientPool& pool, const Directory& root) override {
    pool.run_pipelined(creators_.size(), [&](Backend& backend, std::size_t index) {
      return create_placed_directory(backend, {&root, std::to_string(index)},
                                     index % partition_count_, creators_[index].directory);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<CreateClient>(*context.backend, creators_[context.index]);
  }

  void verify(Measurement& measurement) override {
    measurement.run_checks("directories", creators_.size(),
                           [this](Backend& backend, std::size_t index) {
                             return check_files(backend, creators_[index]);
                           });
  }

 private:
  std::size_t partition_count_;
  std::vector<Creator> creators_;
};

}  // namespace

std::unique_ptr<Workload> create_file_creation_workload(const WorkloadOptions& options) {
  return std::make_unique<CreateWorkload>(options);
}

}  // namespace tetherfs::bench
