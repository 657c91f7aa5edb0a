#include "bench/mix/mix.h"

#include <array>
#include <chrono>
#include <functional>
#include <random>
#include <utility>

#include <fmt/format.h>

#include "bench/checks.h"
#include "bench/mix/model.h"
#include "bench/mix/tree.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kDefaultContentBytes = 512;
constexpr std::chrono::seconds kHotSetPeriod{10};

// 69% of operations are reads, and 1% of operations go to the shared directory.
constexpr double kSharedReadProbability = 1.0 / 69;
constexpr double kDirectoryRenameProbability = 0.05;
constexpr double kReplacingRenameProbability = 0.10;

// The percentages create more names than they remove. A client that owns kMaxOwnedFiles overwrites
// instead of creating, which keeps the size of the tree stationary.
constexpr std::size_t kMaxOwnedFiles = 32;
constexpr std::size_t kInitialOwnedFiles = 24;
constexpr std::size_t kMaxOwnedDirectories = 4;

constexpr auto kModes = std::to_array<std::uint32_t>({0600, 0640, 0644, 0660, 0664, 0755});

bool is_any_entry(const OwnedEntry& /*entry*/) { return true; }

bool is_regular_file(const OwnedEntry& entry) {
  return entry.object->status.type == ObjectType::kFile;
}

Operation make_mutation(std::string_view name, Task<void> task) {
  return {.name = name, .task = std::move(task), .is_mutation = true};
}

// Chooses operations and their arguments.
class MixClient final : public WorkloadClient {
 public:
  MixClient(const Tree& tree, const WorkloadOptions& options, ClientContext& context)
      : tree_(tree),
        options_(options),
        context_(context),
        project_index_(options.get_project(context.index)),
        project_(tree.projects[project_index_]),
        model_(tree, options, context),
        random_(options.derive_seed({project_index_, context.index})),
        ancestor_file_number_(context.index) {}

  Task<void> prepare() override {
    open_preloaded_files();
    select_hot_set({});
    while (model_.get_files().size() < kInitialOwnedFiles) co_await generate_create().task;
    co_await generate_mkdir_or_rmdir().task;
  }

  Operation generate_operation(runtime::Duration elapsed) override {
    struct Choice {
      double percentage;
      Operation (MixClient::*generate)();
    };
    static constexpr auto kChoices = std::to_array<Choice>({
        {28.5, &MixClient::generate_stat},
        {24, &MixClient::generate_read},
        {10, &MixClient::generate_create},
        {9.5, &MixClient::generate_stat_missing},
        {9, &MixClient::generate_unlink},
        {6.7, &MixClient::generate_rename},
        {4, &MixClient::generate_readdir},
        {3, &MixClient::generate_readlink},
        {2.3, &MixClient::generate_mkdir_or_rmdir},
        {2, &MixClient::generate_setattr},
        {0.5, &MixClient::generate_symlink},
        {0.5, &MixClient::generate_link},
    });
    if (static_cast<double>(ancestor_file_number_) <
        options_.ancestor_rate * std::chrono::duration<double>(elapsed).count()) {
      return make_mutation("ancestor_create", create_ancestor_file());
    }
    select_hot_set(elapsed);
    double point = std::uniform_real_distribution(0.0, 100.0)(random_);
    const auto* choice = kChoices.begin();
    for (; choice != &kChoices.back() && point >= choice->percentage; ++choice) {
      point -= choice->percentage;
    }
    return (this->*choice->generate)();
  }

 private:
  // An existing name and its expected state.
  struct ReadTarget {
    Location location;
    OwnedObject object;
  };

  // They stay open until the client is destroyed, so it reports them to their partitions.
  void open_preloaded_files() {
    const std::vector<ObjectId>& ids = tree_.entry_ids;
    const std::size_t first_entry = context_.index * ids.size() / options_.client_count;
    for (std::size_t index = 0; index < options_.open_file_count; ++index) {
      context_.backend->get_library()->get_client().retain(ids[(first_entry + index) % ids.size()]);
    }
  }

  Task<void> create_ancestor_file() {
    const Directory root;
    const std::string& run_path = tree_.nodes.front().directory.path;
    Location location{&root, fmt::format("{}.{}", run_path.substr(1), ancestor_file_number_)};
    ancestor_file_number_ += options_.client_count;
    co_await create_empty_file(*context_.backend, std::move(location));
  }

  Operation generate_stat() {
    const auto& entries = draw_chance(0.1) ? model_.get_directories() : model_.get_files();
    ReadTarget target = choose_read_target(choose_entry(entries, is_any_entry), ObjectType::kFile);
    return {"stat", model_.stat_entry(std::move(target.location), target.object.status)};
  }

  Operation generate_stat_missing() {
    const WorkingDirectory& directory = choose_read_directory();
    const std::optional<Location>& removed = model_.get_last_removed();
    Location location = removed && is_owned_read(directory)
                            ? *removed
                            : model_.generate_location(tree_.get_directory(directory));
    return {"stat_missing", model_.stat_missing(std::move(location))};
  }

  Operation generate_read() {
    ReadTarget target = choose_read_target(choose_file(is_regular_file), ObjectType::kFile);
    return {"read", model_.read_file(std::move(target.location), target.object)};
  }

  Operation generate_readlink() {
    ReadTarget target =
        choose_read_target(choose_file(std::not_fn(is_regular_file)), ObjectType::kSymlink);
    return {"readlink",
            model_.read_symlink(std::move(target.location), target.object.content_seed)};
  }

  Operation generate_readdir() {
    return {"readdir", model_.list_directory(choose_read_directory())};
  }

  Operation generate_create() {
    const std::size_t max_size = options_.content_bytes.value_or(kDefaultContentBytes);
    const std::size_t size = max_size == 0 ? 0 : 1 + draw_index(max_size);
    const std::uint64_t content_seed = random_();
    const OwnedEntry* file =
        model_.get_files().size() >= kMaxOwnedFiles ? choose_file(is_regular_file) : nullptr;
    if (file != nullptr) {
      return make_mutation("overwrite", model_.overwrite_file(*file, content_seed, size));
    }
    return make_mutation("create", model_.create_file(choose_new_location(), content_seed, size));
  }

  Operation generate_symlink() {
    const std::uint64_t content_seed = random_();
    return make_mutation("symlink", model_.create_symlink(choose_new_location(), content_seed));
  }

  Operation generate_link() {
    const OwnedEntry* file = choose_file(is_regular_file);
    if (file == nullptr) return generate_create();
    return make_mutation("link", model_.create_link(*file, choose_new_location()));
  }

  Operation generate_setattr() {
    const OwnedEntry* file = choose_file(is_regular_file);
    if (file == nullptr) return generate_create();
    return make_mutation("setattr", model_.set_mode(*file, kModes[draw_index(kModes.size())]));
  }

  Operation generate_unlink() {
    const OwnedEntry* file = choose_file(is_any_entry);
    if (file == nullptr) return generate_create();
    return make_mutation("unlink", model_.remove_entry(*file));
  }

  // Always leaves one directory to rename.
  Operation generate_mkdir_or_rmdir() {
    const std::vector<OwnedEntry>& directories = model_.get_directories();
    if (directories.size() <= 1 + draw_index(kMaxOwnedDirectories - 1)) {
      return make_mutation("mkdir", model_.create_directory(choose_new_location()));
    }
    return make_mutation("rmdir", model_.remove_entry(*choose_entry(directories, is_any_entry)));
  }

  Operation generate_rename() {
    const double point = std::uniform_real_distribution()(random_);
    const bool moves_directory = point < kDirectoryRenameProbability;
    const OwnedEntry* source =
        choose_entry(moves_directory ? model_.get_directories() : model_.get_files(), is_any_entry);
    if (source == nullptr) return generate_create();
    const OwnedEntry* replaced =
        point >= 1 - kReplacingRenameProbability ? choose_replaced_file(*source) : nullptr;
    Location target = replaced != nullptr ? replaced->location : choose_rename_target(*source);

    const Directory& source_directory = *source->location.directory;
    const RenameTraits traits{
        .is_cross_directory = target.directory != &source_directory,
        .is_cross_partition =
            spans_partitions({source_directory.id, target.directory->id, source->object->status.id,
                              (replaced != nullptr ? replaced : source)->object->status.id}),
        .moves_directory = moves_directory,
        .replaces_target = replaced != nullptr};
    cross_directory_surplus_ += traits.is_cross_directory ? 1 : -1;
    return {.name = "rename",
            .task = replaced != nullptr ? model_.replace_entry(*source, *replaced)
                                        : model_.move_entry(*source, std::move(target)),
            .is_mutation = true,
            .rename = traits};
  }

  // Prefers a file in the directory of `source`, as when an output replaces its last version.
  const OwnedEntry* choose_replaced_file(const OwnedEntry& source) {
    const auto is_other_file = [&](const OwnedEntry& entry) {
      return entry.object != source.object;
    };
    const OwnedEntry* sibling = choose_file([&](const OwnedEntry& entry) {
      return is_other_file(entry) && entry.location.directory == source.location.directory;
    });
    return sibling != nullptr ? sibling : choose_file(is_other_file);
  }

  Location choose_rename_target(const OwnedEntry& source) {
    const Directory* directory = source.location.directory;
    while (cross_directory_surplus_ < 0 && directory == source.location.directory) {
      directory = &tree_.get_directory(choose_directory());
    }
    return model_.generate_location(*directory);
  }

  // Returns `owned_entry`, which may be null, or a preloaded entry of `type`.
  ReadTarget choose_read_target(const OwnedEntry* owned_entry, ObjectType type) {
    const WorkingDirectory& directory = choose_read_directory();
    if (owned_entry != nullptr && is_owned_read(directory)) {
      return {owned_entry->location, *owned_entry->object};
    }
    const std::size_t entry =
        directory.first_entry +
        (type == ObjectType::kSymlink ? 0 : 1 + draw_index(directory.entry_count - 1));
    return {tree_.get_entry_location(directory, entry),
            {.status = tree_.get_entry_status(directory, entry), .content_seed = entry}};
  }

  // Half of the reads in a project use a name of the client instead of one in `directory`.
  bool is_owned_read(const WorkingDirectory& directory) {
    return &directory != &tree_.shared_directory && draw_chance(0.5);
  }

  // Returns the first match from a random index on, or null.
  template <typename Predicate>
  const OwnedEntry* choose_entry(const std::vector<OwnedEntry>& entries, Predicate is_match) {
    const std::size_t offset = random_() / 2;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const OwnedEntry& entry = entries[(offset + index) % entries.size()];
      if (is_match(entry)) return &entry;
    }
    return nullptr;
  }

  template <typename Predicate>
  const OwnedEntry* choose_file(Predicate is_match) {
    return choose_entry(model_.get_files(), is_match);
  }

  Location choose_new_location() {
    return model_.generate_location(tree_.get_directory(choose_directory()));
  }

  const WorkingDirectory& choose_read_directory() {
    return draw_chance(kSharedReadProbability) ? tree_.shared_directory : choose_directory();
  }

  const WorkingDirectory& choose_directory() {
    const std::size_t rank = rank_distribution_(random_, project_.rank_weights);
    return project_.directories[(hottest_directory_ + rank) % project_.directories.size()];
  }

  // All clients of a project derive the same hot set.
  void select_hot_set(runtime::Duration elapsed) {
    const std::uint64_t period = elapsed / kHotSetPeriod;
    hottest_directory_ =
        options_.derive_seed({project_index_, period, 0}) % project_.directories.size();
  }

  std::size_t draw_index(std::size_t count) {
    return std::uniform_int_distribution<std::size_t>(0, count - 1)(random_);
  }

  bool draw_chance(double probability) { return std::bernoulli_distribution(probability)(random_); }

  const Tree& tree_;
  const WorkloadOptions& options_;
  ClientContext& context_;
  std::size_t project_index_;
  const Tree::Project& project_;
  MixModel model_;
  std::mt19937_64 random_;
  std::size_t ancestor_file_number_;  // The clients create these files in rotation.
  std::discrete_distribution<std::size_t> rank_distribution_;
  std::size_t hottest_directory_ = 0;
  // Renames across directories minus renames within one. Targets are chosen to return it to zero.
  std::int64_t cross_directory_surplus_ = 0;
};

class MixWorkload final : public Workload {
 public:
  explicit MixWorkload(const WorkloadOptions& options)
      : options_(options), tree_(generate_tree(options)) {}

  void preload(ClientPool& pool, const Directory& root) override {
    preload_tree(pool, root, options_, tree_);
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<MixClient>(tree_, options_, context);
  }

 private:
  WorkloadOptions options_;
  Tree tree_;
};

}  // namespace

std::unique_ptr<Workload> create_mix_workload(const WorkloadOptions& options) {
  if (options.open_file_count > options.file_count) {
    throw SetupError(fmt::format("--open-files is {}; expected at most --files, which is {}",
                                 options.open_file_count, options.file_count));
  }
  return std::make_unique<MixWorkload>(options);
}

}  // namespace tetherfs::bench
