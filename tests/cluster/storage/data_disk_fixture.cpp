#include "cluster/storage/data_disk_fixture.h"

#include <gmock/gmock.h>

#include "cluster/server/membership_fixture.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {

CommandResult run_disk_add(const TestCluster& cluster, int server, const Arguments& arguments) {
  Arguments command = {"disk", "add", "--config",
                       cluster.get_server_directory(server) / "server.toml"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_tetherfs(command);
}

CommandResult run_disk_command(const TestCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.begin() + 1, {"--config", cluster.get_admin_config()});
  arguments.insert(arguments.begin(), "disk");
  return run_tetherfs(arguments);
}

void DataDiskTest::SetUp() {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
}

// A server cannot exit while it writes to a frozen disk, so the disks go first.
void DataDiskTest::TearDown() {
  disks_.clear();
  cluster_.reset();
}

LoopDisk& DataDiskTest::create_disk(std::size_t mebibytes) {
  return disks_.emplace_back(directory_.get_path() / fmt::format("disk-{}", disks_.size()),
                             mebibytes);
}

LoopDisk& DataDiskTest::add_disk(int server, std::size_t mebibytes) {
  LoopDisk& disk = create_disk(mebibytes);
  EXPECT_THAT(run_disk_add(*cluster_, server, {disk.get_path()}), has_exit_status(0));
  EXPECT_TRUE(wait_for_state(disk, "active"));
  return disk;
}

nlohmann::json DataDiskTest::find_entry(const LoopDisk& disk) const {
  const auto list = nlohmann::json::parse(run_disk_command(*cluster_, {"list", "--json"}).output);
  nlohmann::json result = nlohmann::json::object();
  for (const nlohmann::json& entry : list.at("disks")) {
    if (entry.at("path") != disk.get_path().string()) continue;
    if (result.empty() || result.at("state") == "failed") result = entry;
  }
  return result;
}

bool DataDiskTest::wait_for_state(const LoopDisk& disk, const std::string& state) const {
  return wait_until([&] { return find_entry(disk).value("state", "") == state; });
}

bool DataDiskTest::wait_for_problem(const std::string& text) const {
  return wait_until(
      [&] { return get_status(*cluster_).at("problems").dump().find(text) != std::string::npos; });
}

Result<void> DataDiskTest::write_files(int file_count, std::size_t byte_count) {
  const auto client = create_client(*cluster_);
  for (int index = 0; index < file_count; ++index) {
    const ObjectId file =
        get_value(client->create_file(kRootId, std::to_string(++name_count_))).attributes.id;
    const auto result = client->write(file, 0, make_random_bytes(byte_count, to_underlying(file)));
    if (!result) return result.error();
    files_.emplace_back(file, byte_count);
  }
  return {};
}

void DataDiskTest::expect_intact_files() const {
  const auto client = create_client(*cluster_);
  for (const auto& [file, byte_count] : files_) {
    ASSERT_TRUE(compare_bytes(get_value(client->read(file, 0, byte_count + 1)).data,
                              make_random_bytes(byte_count, to_underlying(file))));
  }
  EXPECT_THAT(run_admin_command(*cluster_, {"fsck"}), has_exit_status(0));
}

bool DataDiskTest::wait_for_all_chunks(const std::vector<const LoopDisk*>& disks) const {
  return wait_until([&] {
    const nlohmann::json status = get_status(*cluster_);
    std::size_t chunk_count = 0;
    for (const nlohmann::json& group : status.at("groups"))
      chunk_count += group.value("chunk_count", 0);
    std::size_t file_count = 0;
    for (const LoopDisk* disk : disks) file_count += disk->count_chunk_files();
    return file_count == chunk_count &&
           (status.at("state") == "healthy" || status.at("state") == "full");
  });
}

}  // namespace tetherfs::cluster_test
