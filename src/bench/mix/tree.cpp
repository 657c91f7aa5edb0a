#include "bench/mix/tree.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include <fmt/compile.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kFilesPerDirectory = 10;
constexpr std::size_t kSharedFileCount = 100;

constexpr double kMedianEntryCount = 10;
constexpr double kP99EntryCount = 1000;
constexpr std::size_t kLargeDirectoryFiles = 100'000;
constexpr std::size_t kFilesPerLargeDirectory = 1'000'000;
constexpr std::size_t kMaxLargeDirectoryCount = 3;

constexpr std::size_t kProjectDepth = 2;
constexpr std::size_t kMaxDepth = 30;
constexpr double kMedianDepth = 9;
constexpr double kDepthLogDeviation = 0.45;

constexpr double kZipfExponent = 0.99;

// The inverse of the distribution of entry counts: log-uniform from 2 to the median, then a power
// law through the 99th percentile, then constant.
std::size_t get_entry_count(double quantile) {
  if (quantile < 0.5) return std::lround(2 * std::pow(kMedianEntryCount / 2, quantile / 0.5));
  const double exponent = std::log(kP99EntryCount / kMedianEntryCount) / std::log(0.5 / 0.01);
  const double entry_count = kMedianEntryCount * std::pow(0.5 / (1 - quantile), exponent);
  return std::lround(std::min(entry_count, kP99EntryCount));
}

std::size_t add_node(Tree& tree, std::size_t parent) {
  tree.nodes.push_back({.parent = parent, .depth = tree.nodes[parent].depth + 1});
  return tree.nodes.size() - 1;
}

WorkingDirectory add_working_directory(Tree& tree, std::size_t parent, std::size_t file_count) {
  const WorkingDirectory directory{.node = add_node(tree, parent),
                                   .first_entry = tree.entry_ids.size(),
                                   .entry_count = file_count + 1};
  tree.entry_ids.resize(directory.first_entry + directory.entry_count);
  return directory;
}

// Adds the subtree of one project.
class ProjectBuilder {
 public:
  ProjectBuilder(Tree& tree, std::uint64_t seed)
      : tree_(tree), random_(seed), first_node_(add_node(tree, 0)) {
    interior_nodes_[kProjectDepth].push_back(first_node_);
  }

  Tree::Project build_project(std::size_t file_count, std::size_t large_directory_count) {
    // Multiples of the golden ratio cover the quantiles evenly, so a small project and any range of
    // hot directories have the intended distribution too.
    double quantile = std::uniform_real_distribution()(random_);
    while (file_count_ < file_count || directories_.size() < 2) {
      quantile = std::fmod(quantile + std::numbers::phi, 1);
      const std::size_t planned_count = directories_.size() < large_directory_count
                                            ? kLargeDirectoryFiles
                                            : get_entry_count(quantile) - 1;
      const std::size_t remaining_count = file_count - std::min(file_count, file_count_);
      add_directory(std::clamp<std::size_t>(remaining_count, 1, planned_count));
    }
    const auto get_zipf_weight = [](double rank) { return std::pow(rank, -kZipfExponent); };
    const std::size_t count = directories_.size();
    return {.directories = std::move(directories_),
            .rank_weights = {count, 0.5, static_cast<double>(count) + 0.5, get_zipf_weight}};
  }

 private:
  void add_directory(std::size_t file_count) {
    file_count_ += file_count;
    const double depth =
        std::lognormal_distribution(std::log(kMedianDepth), kDepthLogDeviation)(random_);
    const std::size_t parent = choose_parent(
        std::clamp<std::size_t>(std::lround(depth), kProjectDepth + 1, kMaxDepth) - 1);
    directories_.push_back(add_working_directory(tree_, parent, file_count));
  }

  // Returns an interior directory at `depth`. It is at the end of a new chain while the project has
  // too few directories for its files, or none at that depth.
  std::size_t choose_parent(std::size_t depth) {
    const std::size_t expected_count = file_count_ / kFilesPerDirectory;
    const std::size_t directory_count = tree_.nodes.size() - first_node_ + 1;
    const std::size_t missing_count = expected_count - std::min(expected_count, directory_count);
    std::size_t branch_depth = depth - std::min(missing_count, (depth - kProjectDepth) * 3 / 4);
    while (interior_nodes_[branch_depth].empty()) --branch_depth;

    const std::vector<std::size_t>& candidates = interior_nodes_[branch_depth];
    std::size_t node = candidates[random_() % candidates.size()];
    while (branch_depth < depth) {
      node = add_node(tree_, node);
      interior_nodes_[++branch_depth].push_back(node);
    }
    return node;
  }

  Tree& tree_;
  std::mt19937_64 random_;
  std::size_t first_node_;
  std::size_t file_count_ = 0;
  std::array<std::vector<std::size_t>, kMaxDepth> interior_nodes_;  // By depth.
  std::vector<WorkingDirectory> directories_;
};

// Returns the share of `total` for part `index` of `part_count` nearly equal parts.
std::size_t get_share(std::size_t total, std::size_t index, std::size_t part_count) {
  return (total + part_count - 1 - index) / part_count;
}

}  // namespace

Location Tree::get_entry_location(const WorkingDirectory& directory, std::size_t entry) const {
  return {&get_directory(directory), fmt::format(FMT_COMPILE("sample-{}.fastq"), entry)};
}

Status Tree::get_entry_status(const WorkingDirectory& directory, std::size_t entry) const {
  Status status{.id = entry_ids[entry], .mode = kFileMode, .link_count = 1};
  if (entry == directory.first_entry) {
    status.type = ObjectType::kSymlink;
    status.size = get_symlink_target(entry).size();
  }
  return status;
}

Tree generate_tree(const WorkloadOptions& options) {
  Tree tree{.nodes = {{.depth = 1}}};
  tree.shared_directory = add_working_directory(tree, 0, kSharedFileCount);
  const std::size_t project_count = options.get_project_count();
  const std::size_t large_directory_count =
      std::min(options.file_count / kFilesPerLargeDirectory, kMaxLargeDirectoryCount);
  for (std::size_t project = 0; project < project_count; ++project) {
    ProjectBuilder builder(tree, options.derive_seed({project}));
    tree.projects.push_back(
        builder.build_project(get_share(options.file_count, project, project_count),
                              get_share(large_directory_count, project, project_count)));
  }
  return tree;
}

std::optional<std::size_t> parse_entry_name(std::string_view name) {
  const std::optional<std::size_t> entry = consume_number(name, "sample-");
  return name == ".fastq" ? entry : std::nullopt;
}

std::string get_symlink_target(std::uint64_t key) {
  return fmt::format(FMT_COMPILE("../reference/{:x}.fasta"), key);
}

}  // namespace tetherfs::bench
