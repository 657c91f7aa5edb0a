// The mount and the library client of every host keep reading one item. One of them changes it a
// few times: after a pause in which any cache fills, and preferably just after a fault has begun.
// No read may return an older version than an acknowledged change, or than an earlier read on any
// host.

#include <algorithm>
#include <cstring>
#include <thread>
#include <tuple>

#include <fmt/format.h>

#include "black_box/mount/cache/cached_items.h"
#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"
#include "verify/history_format.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kChangeCount = 4;

// Blocks the client's event loop, as a pause of its process would.
Task<void> pause_client(std::chrono::milliseconds duration) {
  std::this_thread::sleep_for(duration);
  co_return;
}

class CacheRound final : public Round {
 public:
  explicit CacheRound(const RoundParameters& parameters)
      : Round(parameters),
        kind_(get_cached_item_kinds()[get_random().draw_below(get_cached_item_kinds().size())]) {}

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    item_ = kind_.create_item(*make_mount_access(caller), directory_, create_top_directory(caller));
    // The recall of one cached value could hide that another is not recalled.
    if (get_random().draw_one_in(2)) {
      item_.observations = {item_.observations[get_random().draw_below(item_.observations.size())]};
    }
  }

  void run() override {
    std::vector<std::unique_ptr<PathAccess>> readers(1 + 2 * get_mount_count());  // By worker.
    run_writers_and_readers(
        1, [this](const Worker& worker) { apply_changes(worker); }, 2 * get_mount_count(),
        [&](const Worker& worker) {
          const bool uses_library = worker.index > get_mount_count();
          std::unique_ptr<PathAccess>& reader = readers[worker.index];
          if (!reader) reader = make_access(worker.caller, uses_library);
          check_observation(
              {*reader, worker.caller.get_mount_index(), uses_library},
              item_.observations[worker.random.draw_below(item_.observations.size())]);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    for (const bool uses_library : {false, true}) {
      const std::unique_ptr<PathAccess> access = make_access(caller, uses_library);
      for (const Observation& observation : item_.observations) {
        check_observation({*access, caller.get_mount_index(), uses_library}, observation);
      }
    }
  }

  [[nodiscard]] std::string_view get_lasting_promise() const override {
    return promises::kLinearizability;
  }

 private:
  struct Reader {
    PathAccess& access;
    std::size_t host_index = 0;
    bool uses_library = false;
  };

  std::unique_ptr<PathAccess> make_access(MountCaller& caller, bool uses_library) {
    return uses_library ? make_library_access(get_log(), caller.get_mount_index())
                        : make_mount_access(caller);
  }

  void apply_changes(const Worker& worker) {
    const bool uses_library = worker.random.draw_one_in(2);
    if (!uses_library && item_.is_buffered) buffering_mount_ = worker.caller.get_mount_index();
    const std::unique_ptr<PathAccess> writer = make_access(worker.caller, uses_library);
    WorkloadState& state = get_log().get_state();
    for (int count = 0; count < kChangeCount && !get_context().stop.stop_requested(); ++count) {
      const bool follows_fault = wait_for_fault_or_timeout(worker.random);
      if (!follows_fault && worker.random.draw_one_in(8)) pause_random_client(worker.random);
      delay_.reset_delay();
      worker.random.sleep_up_to(PollingDelay::kMaxDelay);
      const int version = bounds_.begin_write();
      delay_.reset_delay();
      item_.apply_change(*writer, version);
      bounds_.raise_minimum(version);
      delay_.reset_delay();
      state.add_count(fmt::format("cache.changes.{}", kind_.name));
      state.add_count("cache.changes_at_start_of_faults", follows_fault ? 1 : 0);
    }
  }

  // Returns whether a fault has just begun.
  bool wait_for_fault_or_timeout(Random& random) const {
    random.sleep_up_to(500ms);
    const WallTime start = get_wall_time();
    const WallTime deadline = start + random.draw_below(random.draw_one_in(4) ? 8000 : 2000) * 1ms;
    while (get_wall_time() < deadline && !get_context().stop.stop_requested()) {
      if (get_context().faults.has_fault_begun(start, get_wall_time())) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }

  void pause_random_client(Random& random) {
    ClientThread& client = get_log().get_state().get_client(random.draw_below(get_mount_count()));
    const std::chrono::milliseconds duration(random.draw_below(1000));
    std::ignore = client.submit([duration](Client&) { return pause_client(duration); });
    get_log().get_state().add_count("cache.paused_library_clients");
  }

  void check_observation(const Reader& reader, const Observation& observation) {
    const WallTime start = get_wall_time();
    const int minimum = bounds_.get_minimum();
    const CallResult<std::string> result = observation.read_value(reader.access);
    const std::string value = result ? *result : strerrorname_np(result.error());
    const auto version = bounds_.find_version(
        minimum, [&](int candidate) { return value == observation.get_expected_value(candidate); });
    if (version) {
      if (reader.uses_library || reader.host_index != buffering_mount_) {
        bounds_.raise_minimum(*version);
      }
      return;
    }
    // A replaced object is kept only for a client that reaches its partition in time.
    if (value == "ESTALE" && minimum < bounds_.get_maximum() &&
        get_wall_time() - start >= get_context().orphan_grace) {
      return;
    }
    get_log().report_violation(
        fmt::format(
            "the {} of host {} read {} as {}, expected {} of version {}, or that of a later "
            "version up to {}",
            reader.uses_library ? "library client" : "mount", reader.host_index,
            observation.description, verify::quote_bytes(value.substr(0, 40)),
            verify::quote_bytes(observation.get_expected_value(minimum)), minimum,
            bounds_.get_maximum()),
        directory_);
  }

  const CachedItemKind& kind_;
  std::string directory_;
  CachedItem item_;
  VersionBounds bounds_;
  std::atomic<std::size_t> buffering_mount_ = SIZE_MAX;
  PollingDelay delay_{2ms};
};

}  // namespace

std::unique_ptr<Round> make_cache_round(const RoundParameters& parameters) {
  return std::make_unique<CacheRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
