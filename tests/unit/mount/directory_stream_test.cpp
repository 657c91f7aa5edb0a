#include "mount/directory_stream.h"

#include <gmock/gmock.h>

namespace tetherfs::mount {
namespace {

using testing::Optional;
using testing::SizeIs;

TEST(DirectoryStreamTest, AnswersOnlyOffsetsInsideItsPage) {
  DirectoryStream stream;
  EXPECT_FALSE(stream.find_entries(0));
  stream.set_page(10, {.entries = {{.cookie = 20}, {.cookie = 30}}, .is_last = false});
  EXPECT_FALSE(stream.find_entries(9));
  EXPECT_THAT(stream.find_entries(10), Optional(SizeIs(2)));
  EXPECT_THAT(stream.find_entries(20), Optional(SizeIs(1)));
  EXPECT_FALSE(stream.find_entries(30));
}

TEST(DirectoryStreamTest, LastPageAnswersTheEndOfTheDirectory) {
  DirectoryStream stream;
  stream.set_page(10, {.entries = {{.cookie = 20}}, .is_last = true});
  EXPECT_THAT(stream.find_entries(20), Optional(SizeIs(0)));
}

}  // namespace
}  // namespace tetherfs::mount
