#include "cluster/server/membership_fixture.h"

#include <utility>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::cluster_test {
namespace {

void run_mix(const TestCluster& cluster, const std::filesystem::path& log) {
  const CommandResult result =
      run_command({"sh", "-c", R"(exec "$@" 2>"$0")", log, kTetherfsBinary, "bench", "mix",
                   "--config", cluster.get_client_config(), "--clients=8", "--threads=1",
                   "--files=300", "--seconds=5", "--json"});
  ASSERT_EQ(result.exit_status, 0) << result << read_text_file(log);
  const auto report = nlohmann::json::parse(result.output);
  EXPECT_EQ(report.at("violations"), 0);
  EXPECT_GT(report.at("operations"), 0);
}

}  // namespace

proto::ClusterMap read_stored_map(const TestCluster& cluster, int server) {
  proto::ClusterMap map;
  server::read_message_file(
      *runtime::open_posix_disk(cluster.get_server_directory(server) / "data"),
      server::kClusterMapFileName, map);
  return map;
}

CommandResult run_admin_command(const TestCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.begin() + 1, {"--config", cluster.get_admin_config()});
  return run_tetherfs(std::move(arguments));
}

MixLoad::MixLoad(const TestCluster& cluster) {
  const std::filesystem::path log = cluster.get_scratch_directory() / "mix.log";
  write_text_file(log, "");
  thread_ = std::jthread([&cluster, log](const std::stop_token& stop) {
    do {
      ASSERT_NO_THROW(run_mix(cluster, log));
    } while (!stop.stop_requested());
  });
  EXPECT_TRUE(
      wait_until([&] { return read_text_file(log).find("Measuring") != std::string::npos; }));
}

SavedFiles::SavedFiles(const TestCluster& cluster) : cluster_(cluster) {
  const auto client = create_client(cluster);
  for (std::uint32_t index = 0; index < 12; ++index) {
    const std::string name = fmt::format("saved-{}", index);
    const ObjectId directory = create_top_directory(*client, name, index);
    for (const std::size_t length :
         {std::size_t{1000}, index == 0 ? 2 * kMaxChunkBytes + 1 : 300 * kKibibyte}) {
      const ObjectId file =
          get_value(client->create_file(directory, std::to_string(length))).attributes.id;
      files_.push_back({fmt::format("/{}/{}", name, length), client->get_handle(file),
                        make_random_bytes(length, index)});
      get_value(client->write(file, 0, files_.back().content));
    }
  }
}

void SavedFiles::expect_intact() const {
  const auto client = create_client(cluster_);
  for (const File& file : files_) {
    EXPECT_EQ(get_value(client->resolve_paths({file.handle}).front()), file.path);
    const ObjectId id = get_value(client->open_handles({file.handle}).front()).id;
    EXPECT_TRUE(
        compare_bytes(get_value(client->read(id, 0, file.content.size() + 1)).data, file.content))
        << file.path;
  }
}

void SavedFiles::expect_intact_on_mount(const std::filesystem::path& mountpoint) const {
  for (const File& file : files_) {
    EXPECT_TRUE(compare_bytes(read_content(mountpoint / file.path.substr(1)), file.content))
        << file.path;
  }
}

}  // namespace tetherfs::cluster_test
