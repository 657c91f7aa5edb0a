#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "black_box/mount/mount_caller.h"
#include "black_box/mount/promises.h"
#include "black_box/version_bounds.h"

namespace tetherfs::black_box::mount {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_seed() { return engine_(); }
  std::size_t draw_below(std::size_t limit) { return engine_() % limit; }
  bool draw_one_in(std::size_t count) { return draw_below(count) == 0; }
  std::string draw_bytes(std::size_t size);
  // Sleeps bound the workload's CPU use, and vary the interleaving.
  void sleep_up_to(std::chrono::microseconds limit);

 private:
  std::mt19937_64 engine_;
};

// Returns the decimal number at the start of `text`, or 0. Callers compare `text` with the one that
// they expect for that number.
[[nodiscard]] int parse_leading_number(std::string_view text);

struct RoundParameters {
  WorkloadState& state;
  std::string name;  // Unique.
  std::string_view promise;
  std::uint64_t seed = 0;
  bool is_only_scenario = false;
};

// One thread of a round.
struct Worker {
  std::size_t index = 0;  // Consecutive workers use different mounts.
  MountCaller& caller;
  Random& random;
};

// A short, concurrent experiment in directories of its own. The methods are called in the order of
// their declaration.
class Round {
 public:
  explicit Round(const RoundParameters& parameters);
  virtual ~Round() = default;

  // If this throws OutcomeUnknown, only remove_files follows.
  virtual void set_up(MountCaller& caller) = 0;
  virtual void run() = 0;
  // Checks the stored state against the recorded calls. Called repeatedly, on any mount.
  virtual void audit(MountCaller& caller) = 0;
  // Removes nothing more once the workload is stopped.
  virtual void remove_files(MountCaller& caller);

  // Returns the promise that is broken if an audit fails after an earlier one has passed.
  [[nodiscard]] virtual std::string_view get_lasting_promise() const {
    return promises::kDurability;
  }
  [[nodiscard]] CallLog& get_log() { return log_; }

  // Returns an unused name in the workload's directory, which remove_files will remove. The servers
  // spread directories of that level over the partitions. Thread-safe.
  [[nodiscard]] std::string make_top_name();
  // Creates a directory with such a name, and returns the name.
  std::string create_top_directory(MountCaller& caller);

 protected:
  [[nodiscard]] const WorkloadContext& get_context() const {
    return log_.get_state().get_context();
  }
  [[nodiscard]] std::size_t get_mount_count() const { return get_context().mountpoints.size(); }
  [[nodiscard]] Random& get_random() { return random_; }
  // Returns whether the round may use the CPU time that several scenarios would have to share.
  [[nodiscard]] bool is_only_scenario() const { return is_only_scenario_; }
  [[nodiscard]] bool has_fault_since(WallTime start) const {
    return get_context().faults.overlaps_fault(start, get_wall_time());
  }

  using WorkerFunction = std::function<void(const Worker&)>;
  // Runs `function` on each of `worker_count` threads, which start together. OutcomeUnknown ends
  // only the thread that throws it.
  // Workers that lock files need `has_private_descriptors`, because an expired lock fences every
  // thread that has the file open.
  void run_workers(std::size_t worker_count, const WorkerFunction& function,
                   bool has_private_descriptors = false);
  // The readers repeat `read` until every writer has ended, and once more after that.
  void run_writers_and_readers(std::size_t writer_count, const WorkerFunction& write,
                               std::size_t reader_count, const WorkerFunction& read);

  struct CachedReader {
    std::unique_ptr<MountCaller> caller;
    OpenObject file;
  };
  // Opens the empty file `path` on each mount. It is large and old meanwhile. Before Linux 6.6,
  // these descriptors read through the page cache.
  std::vector<CachedReader> open_cached_readers(MountCaller& caller, const std::string& path);

  // Checks the `version` that a read of `path` has just returned. `minimum` is that of `bounds`
  // before the read.
  void check_version(VersionBounds& bounds, int minimum, int version, const std::string& path);
  // Checks the `bytes` that a read of `file` at `offset` has just returned. Throughout that read,
  // the file was a prefix of `content` with at least `min_size` bytes.
  void check_range(const MountCaller& caller, const OpenObject& file, std::size_t offset,
                   std::string_view bytes, std::string_view content, std::size_t min_size);

 private:
  std::string name_;
  CallLog log_;
  Random random_;
  bool is_only_scenario_;
  std::mutex mutex_;
  std::vector<std::string> top_names_;
};

// Each is described in its source file.
std::unique_ptr<Round> make_acl_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_cache_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_cached_path_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_deep_path_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_directory_handle_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_directory_tree_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_exactly_once_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_follow_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_handle_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_key_scope_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_listing_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_lock_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_lock_release_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_mapping_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_namespace_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_orphan_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_overwrite_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_owner_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_preserve_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_publish_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_quota_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_race_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_removal_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_seal_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_snapshot_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_trash_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_truncate_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_watch_round(const RoundParameters& parameters);
std::unique_ptr<Round> make_working_directory_round(const RoundParameters& parameters);

}  // namespace tetherfs::black_box::mount
