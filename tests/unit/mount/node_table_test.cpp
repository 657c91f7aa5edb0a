#include "mount/node_table.h"

#include <gmock/gmock.h>

namespace tetherfs::mount {
namespace {

using testing::UnorderedElementsAre;

constexpr ObjectId kFile{7};
constexpr ObjectId kOtherFile{8};
constexpr ObjectId kDirectory{9};
constexpr fuse_ino_t kFileNode = to_underlying(kFile);

NodeEntry make_entry(const char* name) { return {FUSE_ROOT_ID, name}; }

class NodeTableTest : public testing::Test {
 protected:
  fuse_ino_t look_up(const NodeEntry& entry, ObjectId object = kFile) {
    const auto existing_node = table.find_node(entry, object);
    const fuse_ino_t node = existing_node ? *existing_node : table.add_alias(object);
    table.pin_node(node, entry);
    table.add_reference(node);
    return node;
  }

  const NodeEntry a = make_entry("a");
  const NodeEntry b = make_entry("b");
  const NodeEntry c = make_entry("c");
  NodeTable table{/*alias_seed=*/0};
};

TEST_F(NodeTableTest, EachEntryOfAnObjectKeepsItsOwnNode) {
  EXPECT_EQ(look_up(a), kFileNode);
  const fuse_ino_t b_node = look_up(b);
  const fuse_ino_t c_node = look_up(c);
  EXPECT_THAT(table.list_nodes(kFile), UnorderedElementsAre(kFileNode, b_node, c_node));
  EXPECT_EQ(look_up(a), kFileNode);
  EXPECT_EQ(look_up(b), b_node);
  EXPECT_EQ(table.get_object(c_node), kFile);
}

TEST_F(NodeTableTest, PinOutlastsAnotherObjectAtItsEntry) {
  look_up(a);
  look_up(a, kOtherFile);
  EXPECT_NE(look_up(b), kFileNode);
  EXPECT_EQ(look_up(a), kFileNode);
}

TEST_F(NodeTableTest, NodeEndsWithItsLastReference) {
  look_up(a);
  look_up(a);
  table.remove_references(kFileNode, 1);
  const fuse_ino_t alias = look_up(b);
  EXPECT_NE(alias, kFileNode);
  table.remove_references(kFileNode, 1);
  table.remove_references(alias, 1);
  EXPECT_EQ(table.get_node_count(), 0);
  EXPECT_NE(table.get_object(alias), kFile);
  EXPECT_EQ(look_up(b), kFileNode);
}

TEST_F(NodeTableTest, LocalChangesNeedNoAlias) {
  look_up(a);
  table.record_rename(a, b, /*is_exchange=*/false);
  EXPECT_EQ(look_up(b), kFileNode);
  const fuse_ino_t other_node = look_up(c, kOtherFile);
  table.record_rename(b, c, /*is_exchange=*/true);
  EXPECT_EQ(look_up(b, kOtherFile), other_node);
  EXPECT_EQ(look_up(c), kFileNode);
  table.record_removal(c);
  EXPECT_EQ(look_up(a), kFileNode);
}

TEST_F(NodeTableTest, RenameUnderAnotherInodeOfTheDirectoryEndsNoPin) {
  const fuse_ino_t directory = look_up(a, kDirectory);
  const fuse_ino_t directory_alias = look_up(b, kDirectory);
  look_up({directory, "job"});
  EXPECT_EQ(look_up({directory_alias, "job"}), kFileNode);
  table.record_rename({directory_alias, "job"}, {directory_alias, "claimed"},
                      /*is_exchange=*/false);
  EXPECT_NE(look_up({directory, "claimed"}), kFileNode);
}

TEST_F(NodeTableTest, AnotherMountResolvesTheFirstAliasesOfADirectory) {
  const NodeTable other_table(/*alias_seed=*/1);
  for (int count = 0; count < 10; ++count) {
    const fuse_ino_t node = table.add_directory_node(kDirectory);
    table.get_directories().attach(node, kDirectory, {FUSE_ROOT_ID, std::to_string(count)});
    EXPECT_EQ(table.get_object(node), kDirectory);
    EXPECT_EQ(NodeTable::is_portable(node), count < 8);
    EXPECT_EQ(other_table.get_object(node) == kDirectory, count < 8);
  }
}

}  // namespace
}  // namespace tetherfs::mount
