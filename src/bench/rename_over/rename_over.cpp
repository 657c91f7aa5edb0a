#include "bench/rename_over/rename_over.h"

#include <algorithm>
#include <string>
#include <vector>

#include "bench/checks.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

constexpr const char* kSourceName = "output.tmp";
constexpr const char* kTargetName = "output";

struct Writer {
  Directory directory;
  ObjectId last_published_file{};
};

class RenameOverClient final : public WorkloadClient {
 public:
  RenameOverClient(Backend& backend, Writer& writer, const Directory& target_directory)
      : backend_(backend),
        writer_(writer),
        source_{&writer.directory, kSourceName},
        target_{&target_directory, kTargetName} {}

  Task<void> prepare() override {
    expect_not_found(source_, co_await backend_.get_status(source_));
  }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    return {.name = "publish",
            .task = publish_file(),
            .is_mutation = true,
            .rename = RenameTraits{.is_cross_directory = true,
                                   .is_cross_partition = spans_partitions(
                                       {source_.directory->id, target_.directory->id}),
                                   .replaces_target = true}};
  }

 private:
  // The exclusive create fails if the previous rename left its source.
  Task<void> publish_file() {
    const ObjectId file = co_await create_empty_file(backend_, source_);
    expect_success(source_, co_await backend_.rename(source_, target_));
    writer_.last_published_file = file;
  }

  Backend& backend_;
  Writer& writer_;
  Location source_;
  Location target_;
};

class RenameOverWorkload final : public Workload {
 public:
  explicit RenameOverWorkload(const WorkloadOptions& options)
      : source_partition_count_(std::max(1, options.cluster_map->partitions_size() - 1)),
        writers_(options.client_count) {}

  void preload(ClientPool& pool, const Directory& root) override {
    pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
      return create_placed_directory(backend, {&root, "target"}, 0, target_directory_);
    });
    pool.run_pipelined(writers_.size(), [&](Backend& backend, std::size_t index) {
      return create_placed_directory(backend, {&root, std::to_string(index)},
                                     1 + index % source_partition_count_,
                                     writers_[index].directory);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<RenameOverClient>(*context.backend, writers_[context.index],
                                              target_directory_);
  }

  void verify(Measurement& measurement) override {
    measurement.add_figure("elections", measurement.sample_usage().get_counter("elections_won"));
    measurement.run_checks("target", 1, [this](Backend& backend, std::size_t /*index*/) {
      return check_target(backend);
    });
  }

 private:
  Task<void> check_target(Backend& backend) const {
    const Location target{&target_directory_, kTargetName};
    const Status status = expect_success(target, co_await backend.get_status(target));
    if (std::ranges::find(writers_, status.id, &Writer::last_published_file) == writers_.end()) {
      throw Violation(target.get_path(), "object {} is not the last file of any client",
                      to_underlying(status.id));
    }
  }

  std::size_t source_partition_count_;
  std::vector<Writer> writers_;
  Directory target_directory_;
};

}  // namespace

std::unique_ptr<Workload> create_rename_over_workload(const WorkloadOptions& options) {
  return std::make_unique<RenameOverWorkload>(options);
}

}  // namespace tetherfs::bench
