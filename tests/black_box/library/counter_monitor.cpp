#include "black_box/library/counter_monitor.h"

#include "black_box/admin_client.h"
#include "storage/background.h"

namespace tetherfs::black_box::library {

Task<std::uint64_t> CounterMonitor::record_increase() {
  auto get_values = [&admin = checker_.get_context().admin, name = counter_name_] {
    return admin.get_counter_values(name);
  };
  const auto values = co_await storage::run_in_background(
      checker_.get_history_executor(), checker_.get_loop(), std::move(get_values));
  std::uint64_t increase = 0;
  for (const auto& [server, value] : values) {
    std::uint64_t& previous = previous_values_.try_emplace(server, value).first->second;
    increase += value >= previous ? value - previous : value;
    previous = value;
  }
  checker_.add_count_since(counter_name_, std::exchange(previous_sample_time_, get_wall_time()),
                           increase);
  co_return increase;
}

}  // namespace tetherfs::black_box::library
