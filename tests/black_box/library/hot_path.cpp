// Hundreds of clients keep reading the same few paths, which makes their partitions hot, so that
// leases are renewed and recalled through relays. Another client changes each path after it has
// long been cached, or just after a fault has begun. No read may be older than an acknowledged
// change, or than an earlier read of any client.

#include <algorithm>
#include <memory>
#include <vector>

#include <fmt/format.h>

#include "black_box/library/counter_monitor.h"
#include "black_box/library/path_registers.h"
#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "black_box/version_bounds.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box::library {
namespace {

using simulation::DurationRange;

constexpr DurationRange kReadInterval{20ms, 250ms};
constexpr DurationRange kCacheMissInterval{200ms, 3s};
// An item that changes twice within a second is not granted, so most intervals are longer.
constexpr DurationRange kChangeInterval{500ms, 5s};
// Covers the last lease of a failed leader or relay.
constexpr DurationRange kChangeDelayAfterFault{0ms, 500ms};
constexpr runtime::Duration kFaultPollInterval = 10ms;
// One reader in this many has idle periods, some of which outlast its leases.
constexpr std::size_t kIdleReaderStride = 10;
constexpr DurationRange kIdlePeriod{300ms, 6s};
constexpr runtime::Duration kCounterSampleInterval = 1s;
// From the end of the faults until a relay must have issued a sublease.
constexpr std::chrono::seconds kSubleaseTimeout = 90s;

struct Reader {
  std::unique_ptr<Client> client;
  WallTime idle_until;

  [[nodiscard]] bool is_idle() const { return get_wall_time() < idle_until; }
};

struct Item {
  std::unique_ptr<PathRegister> path_register;
  VersionBounds bounds;
  Transcript transcript;
};

class HotPathChecker {
 public:
  explicit HotPathChecker(Checker& checker) : checker_(checker) {
    const WorkloadContext& context = checker.get_context();
    std::vector<std::filesystem::path> configs = context.host_configs;
    configs.push_back(context.client_config);
    for (std::size_t index = 0; index < context.hot_path_client_count; ++index) {
      readers_.push_back({.client = checker.create_client(configs[index % configs.size()])});
    }
  }

  Task<void> run() {
    miss_directories_ = co_await checker_.create_directories(checker_.get_directory(), 8);
    std::vector<Task<void>> tasks;
    for (std::size_t item_index = 0; item_index < items_.size(); ++item_index) {
      co_await replace_item(item_index);
      tasks.push_back(change_item(item_index));
    }
    runtime::TaskScope reader_tasks;
    for (std::size_t index = 0; index < readers_.size(); ++index) {
      for (const auto& item : items_) reader_tasks.spawn(poll_item(index, item));
      reader_tasks.spawn(index % kIdleReaderStride == 0 ? schedule_idle_periods(readers_[index])
                                                        : send_cache_misses(readers_[index]));
    }
    tasks.push_back(require_subleases());
    co_await runtime::when_all(checker_.get_loop(), std::move(tasks));
    for (const Reader& reader : readers_) {
      checker_.add_count("cache_hits", reader.client->get_counters().hit_count);
      checker_.add_count("recalls", reader.client->get_counters().recall_count);
    }
    checker_.add_count("reads", read_count_);
  }

 private:
  Task<void> sleep_within(DurationRange range) const {
    co_await runtime::sleep_for(checker_.get_loop(),
                                checker_.get_random().generate_duration(range));
  }

  Task<void> replace_item(std::size_t item_index) {
    const auto item = std::make_shared<Item>();
    item->path_register = make_path_register(item_index);
    co_await item->path_register->set_up(
        checker_, co_await checker_.create_directory(checker_.get_directory(),
                                                     checker_.generate_name("item")));
    items_[item_index] = item;
  }

  Task<void> wait_for_next_change() const {
    const WallTime start = get_wall_time();
    const auto end = start + checker_.get_random().generate_duration(kChangeInterval);
    while (checker_.is_running() && get_wall_time() < end) {
      if (checker_.get_context().faults.has_fault_begun(start, get_wall_time())) {
        co_return co_await sleep_within(kChangeDelayAfterFault);
      }
      co_await runtime::sleep_for(checker_.get_loop(), kFaultPollInterval);
    }
  }

  Task<void> change_item(std::size_t item_index) {
    while (checker_.is_running()) {
      co_await wait_for_next_change();
      const std::shared_ptr<Item> item = items_[item_index];
      const WallTime start = get_wall_time();
      const std::size_t writer = checker_.choose_routing_client();
      const int version = item->bounds.begin_write();
      if (!co_await item->transcript.expect_success(
              checker_, writer, fmt::format("write of version {}", version),
              item->path_register->write_version(checker_, checker_.get_client(writer), version))) {
        co_await replace_item(item_index);
        continue;
      }
      item->bounds.raise_minimum(version);
      checker_.add_count_since("changes", start);
      co_await check_active_readers(item);
    }
  }

  // A stale grant may be usable for only a few milliseconds after the acknowledgement.
  Task<void> check_active_readers(std::shared_ptr<Item> item) {
    std::vector<Task<void>> reads;
    for (std::size_t index = 0; index < readers_.size(); ++index) {
      if (readers_[index].is_idle()) continue;
      reads.push_back(check_read(index, item, make_short_context()));
    }
    co_await runtime::when_all(checker_.get_loop(), std::move(reads));
  }

  // `item` is an element of `items_`, and so follows replace_item.
  Task<void> poll_item(std::size_t reader_index, const std::shared_ptr<Item>& item) {
    while (true) {
      co_await sleep_within(kReadInterval);
      if (readers_[reader_index].is_idle()) continue;
      co_await check_read(reader_index, item, make_unlimited_context());
    }
  }

  Task<void> check_read(std::size_t reader_index, std::shared_ptr<Item> item, Context context) {
    const WallTime start = get_wall_time();
    const int minimum = item->bounds.get_minimum();
    const PathRegister& path_register = *item->path_register;
    const auto result = co_await path_register.read_value(*readers_[reader_index].client, context);
    if (context.timeout && result.has_error(Error::kUnavailable)) co_return;
    ++read_count_;
    const std::string value = result ? *result : std::string(get_message(result.error()));
    const auto matches = [&](int version) { return value == path_register.get_value(version); };
    if (const auto version = item->bounds.find_version(minimum, matches)) {
      item->bounds.raise_minimum(*version);
      co_return;
    }
    item->transcript.add_line(kSeparateClient, start, "read", value);
    item->transcript.report_violation(
        checker_,
        fmt::format("reader {} read \"{}\" from {}, expected a version from {} to {}", reader_index,
                    value, path_register.get_path(), minimum, item->bounds.get_maximum()));
  }

  // Misses add grants to the sessions, and mostly go to partitions that are not hot.
  Task<void> send_cache_misses(const Reader& reader) {
    while (true) {
      co_await sleep_within(kCacheMissInterval);
      const std::string name = checker_.generate_name("absent");
      const auto entry = co_await reader.client->lookup_entry(
          make_unlimited_context(), checker_.get_random().choose_element(miss_directories_), name);
      if (entry.has_error(Error::kNotFound)) continue;
      checker_.report_violation(fmt::format("lookup_entry({}) -> {}, expected kNotFound", name,
                                            entry ? "ok" : get_message(entry.error())));
    }
  }

  Task<void> schedule_idle_periods(Reader& reader) const {
    while (true) {
      co_await sleep_within({kIdlePeriod.max, 2 * kIdlePeriod.max});
      reader.idle_until = get_wall_time() + checker_.get_random().generate_duration(kIdlePeriod);
    }
  }

  // Counts the relays' work until they have issued a sublease after the last fault. Without that,
  // the run would not have tested them.
  Task<void> require_subleases() {
    CounterMonitor monitor(checker_, "relay_subleases");
    while (checker_.is_running()) {
      co_await runtime::sleep_for(checker_.get_loop(), kCounterSampleInterval);
      co_await monitor.record_increase();
    }
    const WallTime deadline = get_wall_time() + kSubleaseTimeout;
    while (get_wall_time() < deadline) {
      co_await runtime::sleep_for(checker_.get_loop(), kCounterSampleInterval / 4);
      if (co_await monitor.record_increase() > 0) co_return;
    }
    checker_.report_violation(
        fmt::format("relay_subleases did not increase on any server within {} s, with {} clients",
                    kSubleaseTimeout.count(), readers_.size()));
  }

  Checker& checker_;
  std::vector<Reader> readers_;
  std::vector<std::shared_ptr<Item>> items_{kPathRegisterKindCount};
  std::vector<ObjectId> miss_directories_;
  std::uint64_t read_count_ = 0;
};

}  // namespace

Task<void> check_hot_path(Checker& checker) { co_await HotPathChecker(checker).run(); }

}  // namespace tetherfs::black_box::library
