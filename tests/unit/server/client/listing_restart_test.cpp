#include <set>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(ListingRestartTest, SnapshotSurvivesARestartOfAllServersAfterAFlush) {
  ServerOptions options;
  options.metadata.entry_history.min_entry_count = 4;
  options.store.flush_bytes = 1;
  options.log.segment_bytes = 2 * kKibibyte;
  options.log.budget_bytes = 4 * kKibibyte;
  options.store.sync_interval = 10ms;
  SimulatedCluster cluster(1, options);
  simulation::Simulation& simulation = cluster.get_simulation();
  const RemoteClient client(cluster);
  simulation.run_for(5s);
  const std::multiset<std::string> expected_names = {"a", "b", "c", "d", "e", "f", "g", "h"};
  for (const std::string& name : expected_names) {
    ASSERT_TRUE(simulation.run_task(client->create_file({}, kRootId, name, {})));
  }
  const auto reader =
      client->open_directory({}, kRootId, {.max_page_entries = 1, .max_read_ahead_bytes = 0});
  Result<DirectoryPage> page = simulation.run_task(reader->read_page());

  for (const std::string& name : expected_names) {
    ASSERT_TRUE(simulation.run_task(
        client->rename({}, kRootId, name, kRootId, name + "-new", RenameMode::kReplace)));
  }
  // The renames leave the log.
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(simulation.run_task(client->create_file({}, kRootId, std::to_string(index),
                                                        {.content = std::string(kKibibyte, 'x')})));
  }
  simulation.run_for(5s);
  for (const std::uint32_t server : {1, 2, 3}) cluster.stop_server(server);
  for (const std::uint32_t server : {1, 2, 3}) cluster.restart_server(server);

  std::multiset<std::string> names;
  for (;; page = simulation.run_task(reader->read_page())) {
    ASSERT_TRUE(page) << get_message(page.error());
    for (const DirectoryEntry& entry : page->entries) names.insert(entry.name);
    if (page->is_last) break;
  }
  EXPECT_EQ(names, expected_names);
}

}  // namespace
}  // namespace tetherfs::server
