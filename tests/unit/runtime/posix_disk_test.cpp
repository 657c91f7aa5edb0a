#include "runtime/disk/posix_disk.h"

#include <string>
#include <system_error>

#include <gmock/gmock.h>

#include "unit/storage/scratch_directory.h"

namespace tetherfs::runtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PosixDiskTest : public testing::Test {
 protected:
  std::string read_file(const std::string& name) {
    std::string content(100, '?');
    content.resize(disk->open_file(name)->read_at(0, content));
    return content;
  }

  storage::ScratchDirectory scratch;
  std::filesystem::path directory = scratch.get_path() / "parent/data/";
  std::unique_ptr<Disk> disk = open_posix_disk(directory);
};

TEST_F(PosixDiskTest, ReadsWhatWasWrittenUpToTheEndOfTheFile) {
  const std::unique_ptr<File> file = disk->open_file("log");
  file->write_at(2, "cdef");
  file->write_at(0, "a");
  file->truncate(5);
  file->sync();
  EXPECT_EQ(file->get_size(), 5);
  disk = open_posix_disk(directory);
  EXPECT_EQ(read_file("log"), std::string("a\0cde", 5));
}

TEST_F(PosixDiskTest, UncachedTransfersAcceptAnySizeAndOffset) {
  const std::string header(4096, 'h');
  for (const std::size_t size : {10, 300'001, 1 << 20, 4 << 20, (4 << 20) + 1}) {
    std::string body(size, '\0');
    for (std::size_t index = 0; index < size; ++index) body[index] = static_cast<char>(index % 251);
    const std::unique_ptr<File> file = disk->open_file(std::to_string(size));
    file->write_uncached(header, body);
    const std::string content = header + body;
    EXPECT_EQ(file->get_size(), content.size());
    for (const std::size_t offset : {0, 1, 4096, 8192}) {
      std::string data(size, '?');
      data.resize(file->read_uncached_at(offset, data));
      EXPECT_TRUE(data == content.substr(std::min(offset, content.size()), size))
          << size << " bytes at offset " << offset;
    }
  }
}

TEST_F(PosixDiskTest, ListsRegularFilesInOrderAfterRenamesAndRemovals) {
  for (const char* name : {"d", "c", "b", "a"}) disk->open_file(name)->write_at(0, name);
  std::filesystem::create_directory(directory / "subdirectory");
  disk->rename_file("d", "a");
  disk->remove_file("b");
  disk->sync_directory();
  EXPECT_THAT(disk->list_files(), ElementsAre("a", "c"));
  EXPECT_EQ(read_file("a"), "d");
}

TEST_F(PosixDiskTest, FailureNamesThePath) {
  EXPECT_THAT([&] { disk->remove_file("absent"); },
              ThrowsMessage<std::system_error>(HasSubstr(disk->get_path("absent"))));
  disk->open_file("regular")->sync();
  EXPECT_THAT([&] { return open_posix_disk(directory / "regular"); },
              ThrowsMessage<std::system_error>(HasSubstr(disk->get_path("regular"))));
}

}  // namespace
}  // namespace tetherfs::runtime
