#include "bench/mix/tree.h"

#include <algorithm>
#include <cmath>

#include <gtest/gtest.h>

namespace tetherfs::bench {
namespace {

struct TreeShape {
  std::size_t file_count = 0;
  std::vector<std::size_t> entry_counts;  // Of the working directories, sorted.
  std::vector<std::size_t> depths;        // Of the working directories, sorted.
};

TreeShape measure_shape(const Tree& tree) {
  TreeShape shape;
  for (const Tree::Project& project : tree.projects) {
    for (const WorkingDirectory& directory : project.directories) {
      shape.file_count += directory.entry_count - 1;
      shape.entry_counts.push_back(directory.entry_count);
      shape.depths.push_back(tree.nodes[directory.node].depth);
    }
  }
  std::ranges::sort(shape.entry_counts);
  std::ranges::sort(shape.depths);
  return shape;
}

class TreeShapeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(TreeShapeTest, MatchesTheSpecification) {
  const std::size_t file_count = GetParam();
  const Tree tree = generate_tree({.client_count = 256, .file_count = file_count, .seed = 1});
  const TreeShape shape = measure_shape(tree);
  const std::size_t count = shape.entry_counts.size();

  EXPECT_EQ(tree.projects.size(), 6);
  EXPECT_EQ(shape.file_count, file_count);
  EXPECT_NEAR(static_cast<double>(file_count) / static_cast<double>(tree.nodes.size()), 10, 0.5);
  EXPECT_EQ(shape.entry_counts[count / 2], 10);
  EXPECT_NEAR(shape.entry_counts[count * 99 / 100], 1000, 150);
  EXPECT_EQ(std::ranges::count_if(shape.entry_counts, [](auto size) { return size >= 100'000; }),
            file_count >= 3'000'000 ? 3 : 0);
  EXPECT_EQ(shape.depths[count / 2], 9);
  EXPECT_EQ(shape.depths.back(), 30);
}

INSTANTIATE_TEST_SUITE_P(FileCounts, TreeShapeTest, testing::Values(100'000, 10'000'000));

TEST(TreeTest, EveryProjectHasTwoDirectoriesToRenameBetween) {
  const Tree tree = generate_tree({.client_count = 200, .file_count = 1});

  ASSERT_EQ(tree.projects.size(), 4);
  for (const Tree::Project& project : tree.projects) EXPECT_EQ(project.directories.size(), 2);
}

TEST(TreeTest, DirectoryWeightsFollowZipf) {
  const Tree tree = generate_tree({.client_count = 1});
  const std::vector<double> weights = tree.projects.front().rank_weights.probabilities();

  ASSERT_EQ(weights.size(), tree.projects.front().directories.size());
  EXPECT_NEAR(weights[0] / weights[99], std::pow(100, 0.99), 1e-6);
}

}  // namespace
}  // namespace tetherfs::bench
