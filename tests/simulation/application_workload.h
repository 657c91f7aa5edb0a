#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "protocol/rpc.pb.h"
#include "simulation/configuration.h"
#include "simulation/contact_probe.h"
#include "simulation/outcome.h"
#include "simulation/runtime/simulation.h"
#include "simulation/workload.h"
#include "verify/model/content.h"

namespace tetherfs::simulation {

// Uses buffered files and locks as applications do. Buffered I/O is not linearizable, so these
// scenarios use unrecorded clients in a directory of their own, and check their results themselves:
//  - a published name shows the whole content, and an open sees every earlier flush;
//  - an open file that was replaced keeps its content;
//  - no increment of a counter under a lock is lost or repeated, even if the lock expires;
//  - that lock also guards another file: an unlock stores it, and an expiry fences it.
class ApplicationWorkload {
 public:
  // The references must outlive the workload.
  ApplicationWorkload(Random& random, const Configuration& configuration, Counters& counters)
      : random_(random), configuration_(configuration), counters_(counters) {}

  // Until this call, scenarios do nothing.
  void start(ObjectId directory, const Attributes& counter_file, const Attributes& guarded_file);
  [[nodiscard]] std::optional<ObjectId> get_directory() const { return directory_; }

  Task<void> run_scenario(Session session);
  // Waits for `hold_time` between reading the counter and writing it.
  Task<void> increment_counter(Session session, Duration hold_time);

  // Nobody else may request the lock meanwhile. `pause_client` pauses the client of `session` for
  // longer than its lease.
  void check_uncontended_pause(Simulation& simulation, Session session,
                               const std::function<void()>& pause_client);

  // Returns whether `client` is the last to have read the counter under its lock, and has not yet
  // begun to write it.
  [[nodiscard]] bool is_lock_holder(const Client& client) const { return lock_holder_ == &client; }

  void record_server_clock_offset(Duration offset);
  // The network delays a renewal of the lock lease of `client`, or its response, by `delay`.
  void record_renewal_delay(const Client& client, const proto::Envelope& renewal, Duration delay);
  // From now on an error is a violation.
  void require_success() { is_success_required_ = true; }
  // Throws SeedFailure if a scenario has found a violation.
  void check_results() const;

 private:
  struct TrackedFile {
    verify::Content content;
    // Odd during an update, and for good after one that failed or was abandoned.
    std::uint64_t version = 0;
    bool was_truncated_to_zero = false;
  };

  Task<void> publish_file(Session session);
  Task<void> update_published_file(Session session);
  Task<void> read_published_file(Session session);

  Task<Result<Attributes>> lookup_published_file(Session session);
  // Makes a random change to `file` and to `content`.
  Task<Result<void>> change_file(Session session, ObjectId id, File& file,
                                 verify::Content& content);
  Task<Result<void>> set_modification_time(Session session, ObjectId id);
  // Returns whether `file` was read and compared: not if its version is no longer `version`.
  Task<bool> compare_content(Session session, ObjectId id, File& file, std::uint64_t version);
  // Returns the new value if it was acknowledged.
  Task<std::optional<std::uint64_t>> increment_locked_counter(Session session, File& file,
                                                              Duration hold_time);
  // Each is called under the lock, after reading `value` from the counter.
  Task<void> check_guarded_copy(Session session, std::uint64_t value);
  Task<void> check_guarded_fence(Session session, std::uint64_t value);
  void check_missed_copy(std::uint64_t value);

  // Returns whether `result` has a value. The guard after a lapse may refuse the call only with
  // `changes_truncated_file`.
  template <typename T>
  bool check_status(Session session, std::string_view call_name, const Result<T>& result,
                    bool changes_truncated_file = false);
  // Returns whether the lease, grace period or session whose end `error` reports may have ended.
  [[nodiscard]] bool is_permitted_expiry(Error error, const ContactProbe& probe) const;
  [[nodiscard]] std::shared_ptr<ContactProbe> share_contact_probe(Session session);
  void report_violation(std::string message);
  [[nodiscard]] std::string choose_published_name();
  [[nodiscard]] std::string generate_data();

  Random& random_;
  const Configuration& configuration_;
  Counters& counters_;
  const Context context_{.timeout = std::nullopt};
  std::optional<ObjectId> directory_;
  std::map<ObjectId, TrackedFile> files_;
  std::uint64_t name_count_ = 0;

  Attributes counter_file_;
  Attributes guarded_file_;  // Each holder buffers a copy of the counter there, and then unlocks.
  std::set<std::uint64_t> stored_copies_;  // A flush after the unlock has succeeded.
  std::set<std::uint64_t> missed_copies_;  // A later holder has read an older value.
  std::uint64_t lock_count_ = 0;
  std::set<std::uint64_t> acknowledged_values_{0};
  const Client* lock_holder_ = nullptr;

  std::map<const Client*, std::weak_ptr<ContactProbe>> contact_probes_;
  Duration min_clock_offset_{};
  Duration max_clock_offset_{};
  bool is_success_required_ = false;
  std::optional<std::string> violation_;
};

}  // namespace tetherfs::simulation
