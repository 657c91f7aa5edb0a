#include "simulation/runtime/simulated_disk.h"

#include <set>

#include <absl/functional/function_ref.h>
#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

namespace tetherfs::simulation {
namespace {

using testing::ElementsAre;

constexpr std::size_t kSectorBytes = 512;

// Returns one sector for each character of `pattern`.
std::string make_sectors(std::string_view pattern) {
  std::string content;
  for (const char character : pattern) content.append(kSectorBytes, character);
  return content;
}

// Returns "name=pattern;" for each file. A sector of zeros is '0'.
std::string describe_disk(SimulatedDisk& disk) {
  std::string description;
  for (const std::string& name : disk.list_files()) {
    const auto file = disk.open_file(name);
    absl::StrAppend(&description, name, "=");
    char first_byte = 0;
    for (std::size_t offset = 0; file->read_at(offset, {&first_byte, 1}) > 0;
         offset += kSectorBytes) {
      description += first_byte == 0 ? '0' : first_byte;
    }
    description += ';';
  }
  return description;
}

// Starts from a durable file "f" with sectors "aa", and returns every state that a crash leaves.
std::set<std::string> collect_crash_states(
    absl::FunctionRef<void(SimulatedDisk&, runtime::File&)> change_disk) {
  Random random(1);
  std::set<std::string> states;
  for (int attempt = 0; attempt < 500; ++attempt) {
    SimulatedDisk disk(random);
    const auto file = disk.open_file("f");
    file->write_at(0, make_sectors("aa"));
    file->sync();
    disk.sync_directory();
    change_disk(disk, *file);
    disk.crash();
    states.insert(describe_disk(disk));
  }
  return states;
}

TEST(SimulatedDiskTest, CrashKeepsAnySubsetOfUnsyncedSectors) {
  const auto states = collect_crash_states(
      [](SimulatedDisk&, runtime::File& file) { file.write_at(0, make_sectors("bb")); });
  EXPECT_THAT(states, ElementsAre("f=aa;", "f=ab;", "f=ba;", "f=bb;"));
}

TEST(SimulatedDiskTest, CrashMayKeepTheSizeOfAnAppendWithoutItsData) {
  const auto states = collect_crash_states([](SimulatedDisk&, runtime::File& file) {
    file.write_at(file.get_size(), make_sectors("b"));
  });
  EXPECT_THAT(states, ElementsAre("f=aa0;", "f=aa;", "f=aab;"));
}

TEST(SimulatedDiskTest, CrashKeepsOrUndoesAnUnsyncedTruncation) {
  const auto states = collect_crash_states(
      [](SimulatedDisk&, runtime::File& file) { file.truncate(kSectorBytes); });
  EXPECT_THAT(states, ElementsAre("f=a;", "f=aa;"));
}

TEST(SimulatedDiskTest, CrashKeepsAnySubsetOfAtomicDirectoryOperations) {
  const auto states = collect_crash_states([](SimulatedDisk& disk, runtime::File&) {
    disk.rename_file("f", "g");
    disk.open_file("h")->sync();
  });
  EXPECT_THAT(states, ElementsAre("f=aa;", "f=aa;h=;", "g=aa;", "g=aa;h=;"));
}

TEST(SimulatedDiskTest, PowerLossInterruptsTheScheduledSyncAndDiscardsLaterWrites) {
  const auto states = collect_crash_states([](SimulatedDisk& disk, runtime::File& file) {
    int power_loss_count = 0;
    disk.schedule_power_loss(1, [&] { ++power_loss_count; });
    for (const std::string_view pattern : {"b", "c", "d"}) {
      file.write_at(0, make_sectors(pattern));
      file.sync();
    }
    EXPECT_EQ(power_loss_count, 1);
  });
  EXPECT_THAT(states, ElementsAre("f=ba;", "f=ca;"));
}

}  // namespace
}  // namespace tetherfs::simulation
