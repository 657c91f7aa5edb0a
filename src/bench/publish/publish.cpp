#include "bench/publish/publish.h"

#include <atomic>
#include <deque>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "base/ids.h"
#include "base/units.h"
#include "bench/checks.h"
#include "bench/publish/sequence.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kDefaultContentBytes = 4 * kKibibyte;
constexpr std::uint64_t kPublishesPerListing = 4;

// A mutation may be applied from when it is started until it is acknowledged.
struct PublisherProgress {
  std::atomic<Progress> started = 0;
  std::atomic<Progress> acknowledged = 0;
};

// What the publishers of one project share, across threads.
struct Project {
  Directory output_directory;
  std::deque<PublisherProgress> publishers;
};

class Publisher final : public WorkloadClient {
 public:
  Publisher(const WorkloadOptions& options, const Directory& root, Project& project,
            ClientContext& context)
      : options_(options),
        root_(root),
        project_(project),
        context_(context),
        index_(project.publishers.size()),
        progress_(project.publishers.emplace_back()) {}

  Task<void> prepare() override {
    co_await create_checked_directory(
        *context_.backend, {&root_, fmt::format("staging-{}", context_.index)}, staging_directory_);
  }

  Operation generate_operation(runtime::Duration elapsed) override {
    switch (std::exchange(step_, get_next_step())) {
      case Step::kCreate:
        return {.name = "create", .task = create_temporary(), .is_mutation = true};
      case Step::kRename:
        return {.name = "rename",
                .task = rename_temporary(),
                .is_mutation = true,
                .rename = get_rename_traits()};
      case Step::kRead:
        return {.name = "read", .task = read_result()};
      case Step::kList:
        if ((serial_ + index_) % kPublishesPerListing != 0) break;
        return {.name = "readdir", .task = list_output()};
      case Step::kRemove:
        if (++serial_ <= kRetainedResults) break;
        return {.name = "unlink", .task = remove_result(serial_ - 1), .is_mutation = true};
    }
    return generate_operation(elapsed);
  }

 private:
  enum class Step : std::uint8_t { kCreate, kRename, kRead, kList, kRemove };

  [[nodiscard]] Step get_next_step() const {
    return step_ == Step::kRemove ? Step::kCreate : static_cast<Step>(to_underlying(step_) + 1);
  }

  Task<void> create_temporary() {
    const Location location = get_temporary_location();
    content_ = generate_content(options_.derive_seed({context_.index, serial_}),
                                options_.content_bytes.value_or(kDefaultContentBytes));
    file_id_ = co_await apply_mutation(
        location, get_progress_after_create(serial_),
        context_.backend->write_file(location, content_, {.is_synced = true}));
  }

  Task<void> rename_temporary() {
    const Location source = get_temporary_location();
    const Location target = get_result_location(serial_);
    co_await apply_mutation(source, get_progress_after_rename(serial_),
                            context_.backend->rename(source, target));
  }

  Task<void> remove_result(std::uint64_t newest_serial) {
    const Location location = get_result_location(newest_serial - kRetainedResults);
    co_await apply_mutation(location, get_progress_after_removal(newest_serial),
                            context_.backend->unlink(location));
  }

  template <typename T>
  Task<T> apply_mutation(const Location& location, Progress progress, Task<Answer<T>> mutation) {
    progress_.started = progress;
    Answer<T> answer = co_await mutation;
    if (answer) progress_.acknowledged = progress;
    co_return expect_success(location, std::move(answer));
  }

  Task<void> read_result() {
    const Location location = get_result_location(serial_);
    const FileData file = expect_success(location, co_await context_.observer->read_file(location));
    expect_status(location, file.status,
                  {.id = file_id_, .mode = kFileMode, .link_count = 1, .size = content_.size()});
    expect_content(location, file.content, content_);
  }

  Task<void> list_output() {
    const Directory& directory = project_.output_directory;
    std::vector<ProgressRange> ranges(project_.publishers.size());
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      ranges[index].first = project_.publishers[index].acknowledged;
    }
    const Listing listing =
        expect_listing(directory, co_await context_.observer->list_directory(directory));
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      ranges[index].last = project_.publishers[index].started;
    }
    check_output_listing(directory, listing, ranges);

    const std::string result_name = get_result_name(index_, serial_);
    for (const std::vector<DirectoryEntry>& page : listing.pages) {
      for (const DirectoryEntry& entry : page) {
        if (entry.name == result_name) expect_entry_id(directory, entry, file_id_);
      }
    }
  }

  [[nodiscard]] RenameTraits get_rename_traits() const {
    return {.is_cross_directory = is_staged(serial_),
            .is_cross_partition = spans_partitions(
                {get_temporary_directory().id, project_.output_directory.id, file_id_})};
  }

  [[nodiscard]] const Directory& get_temporary_directory() const {
    return is_staged(serial_) ? staging_directory_ : project_.output_directory;
  }

  [[nodiscard]] Location get_temporary_location() const {
    return {&get_temporary_directory(), get_temporary_name(index_, serial_)};
  }

  [[nodiscard]] Location get_result_location(std::uint64_t serial) const {
    return {&project_.output_directory, get_result_name(index_, serial)};
  }

  const WorkloadOptions& options_;
  const Directory& root_;
  const Project& project_;
  ClientContext& context_;
  std::size_t index_;  // Within the project.
  PublisherProgress& progress_;
  Directory staging_directory_;

  Step step_ = Step::kCreate;
  // The file that is being published.
  std::uint64_t serial_ = 0;
  ObjectId file_id_{};
  std::string content_;
};

class PublishWorkload final : public Workload {
 public:
  explicit PublishWorkload(const WorkloadOptions& options)
      : options_(options), projects_(options.get_project_count()) {}

  void preload(ClientPool& pool, const Directory& root) override {
    root_ = root;
    pool.run_pipelined(projects_.size(), [this](Backend& backend, std::size_t index) {
      return create_checked_directory(backend, {&root_, fmt::format("output-{}", index)},
                                      projects_[index].output_directory);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    Project& project = projects_[options_.get_project(context.index)];
    return std::make_unique<Publisher>(options_, root_, project, context);
  }

 private:
  WorkloadOptions options_;
  Directory root_;
  std::vector<Project> projects_;
};

}  // namespace

std::unique_ptr<Workload> create_publish_workload(const WorkloadOptions& options) {
  return std::make_unique<PublishWorkload>(options);
}

}  // namespace tetherfs::bench
