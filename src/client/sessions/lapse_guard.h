#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "client/sessions/heartbeat_client.h"
#include "rpc/routing/contact_observer.h"
#include "runtime/state/saved_table.h"
#include "runtime/timer.h"

// The period since which the calls to one group have had no answer.
struct tetherfs::rpc::ContactObserver::Silence {
  runtime::MonotonicTime start_time;
  Timestamp commit_time;  // The estimate of the servers' time at `start_time`.
  // Set by an answer that could not tell whether the group's leader was available.
  std::optional<runtime::MonotonicTime> end_time{};
};

namespace tetherfs::client {

class ExtendedClient;

// A client has *lapsed* if a heartbeat or a request got no answer for protocol::kLapseTimeout while
// the servers ran. Its jobs may have been run again elsewhere. So until kGuardDuration after the
// lapse, no call without a fence may change a file that another client has truncated to zero since
// the last contact. docs/eviction.md has the rules.
//
// It is used only on the client's event loop.
class LapseGuard final : public rpc::ContactObserver {
 public:
  static constexpr std::chrono::seconds kGuardDuration{10};

  // A lapse that begins during the guard of another extends that one.
  struct Lapse {
    Timestamp truncation_limit;  // The servers' time at the last contact.
    runtime::MonotonicTime end_time;
  };

  // The references must outlive the guard, which must outlive the calls of `router`.
  LapseGuard(runtime::EventLoop& loop, rpc::Router& router, HeartbeatClient& heartbeats);

  // For a mount, whose jobs also run while it has no state on the servers and sends no request.
  void start_heartbeats() { heartbeats_.start_permanently(); }
  // `listener` is called for each lapse, with the time of the last contact.
  void set_listener(std::function<void(runtime::MonotonicTime)> listener) {
    listener_ = std::move(listener);
  }

  // Returns the lapse whose guard covers a call that has run since `start_time`.
  [[nodiscard]] std::optional<Lapse> find_lapse(runtime::MonotonicTime start_time) const;
  // The same, once it is known whether unanswered heartbeats were a lapse. Await it only after an
  // answer of a leader. Fails only at `deadline`.
  Task<Result<std::optional<Lapse>>> wait_for_lapse(runtime::MonotonicTime start_time,
                                                    runtime::MonotonicTime deadline);

  // Returns the truncation limit for a request that no known lapse guards. Its refusal proves
  // nothing yet.
  [[nodiscard]] Timestamp get_provisional_limit() const;

  // Call for each truncation to zero by this client.
  void record_own_truncation(ObjectId file, Timestamp time);
  // Raises `limit` to the time of this client's last truncation of `file`.
  [[nodiscard]] Timestamp exclude_own_truncation(ObjectId file, Timestamp limit) const;

  // For Recovery. A predecessor's last contact is a lapse if the successor's first comes late,
  // whatever the cause.
  void attach_store(runtime::StateStore& store);
  void inherit_contact(runtime::MonotonicTime time, Timestamp commit_time = {});
  // Call with each fetched cluster map.
  void record_first_contact();
  // From now on, each heartbeat interval commits the last contact to `store`.
  void save_periodically(runtime::StateStore& store);

  [[nodiscard]] std::shared_ptr<Silence> start_call(const proto::Request& request) override;
  void record_response(Silence& silence, const proto::Response& response) override;

 private:
  [[nodiscard]] Silence start_silence() const;
  [[nodiscard]] Silence make_silence_since(runtime::MonotonicTime contact_time) const;
  // Returns the earliest of the last contact and of the silences of running calls.
  [[nodiscard]] Silence find_longest_silence() const;
  void record_lapse(const Silence& silence);
  // Ticks run while a call does, and show a pause of this client.
  void record_tick();

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  HeartbeatClient& heartbeats_;
  std::function<void(runtime::MonotonicTime)> listener_;
  // Each running call to the group shares the pointer.
  absl::flat_hash_map<GroupId, std::shared_ptr<Silence>> silences_;
  Silence last_answer_ = start_silence();  // The last before heartbeats may have lapsed.
  std::optional<Silence> inherited_silence_;
  std::optional<Lapse> lapse_;
  absl::flat_hash_map<ObjectId, Timestamp> own_truncation_times_;
  runtime::Timer tick_timer_{loop_};
  runtime::MonotonicTime tick_time_{};
  runtime::MonotonicTime pause_end_time_ = runtime::MonotonicTime::min();
  runtime::SavedTable saved_;
};

// The result has the lifetime of `client`.
[[nodiscard]] LapseGuard& get_lapse_guard(ExtendedClient& client);

}  // namespace tetherfs::client
