// Scans of a row in which long runs of cells have been erased.
#include <ctime>
#include <optional>
#include <set>
#include <string>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "simulation/runtime/simulated_key_value_store.h"
#include "unit/storage/store_server.h"

namespace tetherfs::storage {
namespace {

constexpr RowKey kRow{1, 7};

std::string make_column(std::uint64_t number) { return fmt::format("{:06}", number); }

class EmptyPageScanTest : public testing::Test {
 protected:
  void set_cells(std::uint64_t first, std::uint64_t count, bool is_present) {
    for (std::uint64_t number = first; number < first + count; ++number) {
      const std::string column = make_column(number);
      if (is_present) {
        server->get_group().put(kRow, column, std::string(300, 'v'));
        columns.insert(column);
      } else {
        server->get_group().erase(kRow, column);
        columns.erase(column);
      }
    }
    finish_command(server->get_group());
  }

  void expect_next_column(std::uint64_t number) {
    std::string actual;
    server->get_group().scan_row(kRow, make_column(number),
                                 [&](std::string_view column, std::string_view /*value*/) {
                                   actual = column;
                                   return false;
                                 });
    const auto expected = columns.lower_bound(make_column(number));
    EXPECT_EQ(actual, expected == columns.end() ? "" : *expected);
  }

  simulation::Simulation simulation{1};
  simulation::SimulatedKeyValueStore store;
  std::optional<StoreServer> server;
  std::set<std::string> columns;
};

TEST_F(EmptyPageScanTest, RefillingARowCostsAboutAsMuchAsFillingIt) {
  constexpr std::uint64_t kCellCount = 30'000;
  server.emplace(simulation, store, StoreOptions());
  const auto measure_fill_cpu_time = [&] {
    const std::clock_t start_time = std::clock();
    for (std::uint64_t number = 0; number < kCellCount; ++number) {
      expect_next_column(number);
      set_cells(number, 1, /*is_present=*/true);
    }
    return std::clock() - start_time;
  };
  const std::clock_t first_time = measure_fill_cpu_time();
  set_cells(0, kCellCount, /*is_present=*/false);
  EXPECT_LT(measure_fill_cpu_time(), 10 * first_time + 3 * CLOCKS_PER_SEC);
}

TEST_F(EmptyPageScanTest, ScansAgreeWithAModel) {
  simulation::Random& random = simulation.get_random();
  for (const std::size_t budget_bytes : {64 * kMebibyte, 256 * kKibibyte}) {
    server.emplace(simulation, store, StoreOptions{budget_bytes, budget_bytes, budget_bytes});
    for (int step = 0; step < 3000 && !HasFailure(); ++step) {
      const std::uint64_t first = random.generate_below(2000);
      const auto count = random.choose_value<std::uint64_t>({1, 1, 1, 1, 10, 400});
      set_cells(first, count, random.generate_bool(0.5));
      for (int scan = 0; scan < 5; ++scan) expect_next_column(random.generate_below(2400));
      if (step % 20 == 0) simulation.run_for(std::chrono::seconds(1));
    }
    simulation.run_task(server->get_group().sync_applied_state());
  }
}

}  // namespace
}  // namespace tetherfs::storage
