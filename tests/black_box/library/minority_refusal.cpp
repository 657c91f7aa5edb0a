// Each pinned client sends reads and changes for all partitions, mostly while its server is
// isolated. Meanwhile a routing client changes the owners that they read.
//
// A server that is isolated throughout a call must refuse a change. It must refuse a read too,
// unless the isolation is younger than one lease at the start of the call. Every read that
// succeeds, on any server, must return the current owner.

#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "black_box/version_bounds.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kDirectoryCount = 32;
// As stated in docs/guarantees.md.
constexpr std::chrono::milliseconds kMaxLeaseDuration = 400ms;
// An isolated leader steps down after 200 ms, and several requests must reach it before that.
constexpr runtime::Duration kRequestInterval = 10ms;
// Outside of isolation, requests only keep the connections open and the caches filled.
constexpr double kIdleRequestProbability = 0.1;
// Per file and request interval: about once in 5 s, and once in 200 ms early in an isolation.
constexpr double kIdleChangeProbability = 0.002;
constexpr double kEarlyChangeProbability = 0.05;

// The owner of the file is its version.
struct VersionedFile {
  ObjectId id{};
  VersionBounds bounds;
  Transcript transcript;
};

class RefusalChecker {
 public:
  explicit RefusalChecker(Checker& checker)
      : checker_(checker), faults_(checker.get_context().faults) {}

  Task<void> run() {
    directories_ = co_await checker_.create_directories(checker_.get_directory(), kDirectoryCount);
    std::vector<Task<void>> tasks;
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      co_await replace_file(index);
      tasks.push_back(change_owners(index));
    }
    tasks.push_back(
        checker_.run_workers([this](std::size_t index) { return send_requests(index); }));
    co_await runtime::when_all(checker_.get_loop(), std::move(tasks));
  }

 private:
  Task<void> replace_file(std::size_t index) {
    const auto file = std::make_shared<VersionedFile>();
    file->id =
        (co_await checker_.create_file(directories_[index], checker_.generate_name("file"))).id;
    files_[index] = file;
  }

  [[nodiscard]] bool has_recent_isolation() const {
    const WallTime now = get_wall_time();
    for (int server = 1; server <= checker_.get_context().server_count; ++server) {
      if (faults_.was_isolated(server, now, now) &&
          !faults_.was_isolated(server, now - kMaxLeaseDuration, now)) {
        return true;
      }
    }
    return false;
  }

  Task<void> change_owners(std::size_t index) {
    while (checker_.is_running()) {
      co_await runtime::sleep_for(checker_.get_loop(), kRequestInterval);
      if (!checker_.get_random().generate_bool(has_recent_isolation() ? kEarlyChangeProbability
                                                                      : kIdleChangeProbability)) {
        continue;
      }
      VersionedFile& file = *files_[index];
      const int version = file.bounds.begin_write();
      const std::size_t writer = checker_.choose_routing_client();
      if (co_await file.transcript.expect_success(
              checker_, writer, fmt::format("set_attributes(uid {})", version),
              checker_.get_client(writer).set_attributes(make_unlimited_context(), file.id,
                                                         {.uid = version}, Via::kHandle))) {
        file.bounds.raise_minimum(version);
      } else {
        co_await replace_file(index);
      }
    }
  }

  Task<void> send_requests(std::size_t client_index) {
    const int server = get_pinned_server(client_index);
    if (server == 0) co_return;
    runtime::TaskScope requests;
    for (std::size_t count = 0; checker_.is_running(); ++count) {
      const WallTime now = get_wall_time();
      if (faults_.was_isolated(server, now, now) ||
          checker_.get_random().generate_bool(kIdleRequestProbability)) {
        // A stride that is coprime to the count spreads successive requests over the leaders.
        const std::size_t index = count * 7 % kDirectoryCount;
        requests.spawn(checker_.get_random().generate_bool(0.25)
                           ? send_change(client_index, directories_[index])
                           : send_read(client_index, files_[index]));
      }
      co_await runtime::sleep_for(checker_.get_loop(), kRequestInterval);
    }
  }

  Task<void> send_change(std::size_t client_index, ObjectId directory) {
    const WallTime start = get_wall_time();
    Transcript transcript;
    const auto result = co_await transcript.record_call(
        client_index, "set_attributes",
        checker_.get_client(client_index)
            .set_attributes(make_short_context(), directory, {.modification_time = TimeChange{}},
                            Via::kHandle));
    check_refusal(client_index, start, "changes", result, transcript);
  }

  Task<void> send_read(std::size_t client_index, std::shared_ptr<VersionedFile> file) {
    const WallTime start = get_wall_time();
    const int minimum = file->bounds.get_minimum();
    const auto result = co_await file->transcript.record_call(
        client_index, "get_attributes",
        checker_.get_client(client_index)
            .get_attributes(make_short_context(), file->id, Via::kHandle));
    check_refusal(client_index, start - kMaxLeaseDuration, "reads", result, file->transcript);
    if (result.has_error(Error::kUnavailable)) co_return;
    if (faults_.was_isolated(get_pinned_server(client_index), start, get_wall_time())) {
      checker_.add_count("reads_answered_within_a_lease");
    }
    const auto matches = [&](int version) {
      return result && std::cmp_equal(result->uid, version);
    };
    if (const auto version = file->bounds.find_version(minimum, matches)) {
      file->bounds.raise_minimum(*version);
    } else {
      file->transcript.report_violation(checker_, fmt::format("expected a uid from {} to {}",
                                                              minimum, file->bounds.get_maximum()));
    }
  }

  // Requires a refusal if the client's server has been isolated since `isolation_start`.
  void check_refusal(std::size_t client_index, WallTime isolation_start, std::string_view kind,
                     const Result<Attributes>& result, const Transcript& transcript) const {
    const int server = get_pinned_server(client_index);
    checker_.add_count("requests");
    if (!faults_.was_isolated(server, isolation_start, get_wall_time())) return;
    checker_.add_count(fmt::format("{}_at_isolated_servers", kind));
    if (result.has_error(Error::kUnavailable) || result.has_error(Error::kOutcomeUnknown)) return;
    transcript.report_violation(checker_, fmt::format("server {} answered while isolated", server));
  }

  Checker& checker_;
  const FaultLog& faults_;
  std::vector<ObjectId> directories_;
  std::vector<std::shared_ptr<VersionedFile>> files_{kDirectoryCount};  // By directory.
};

}  // namespace

Task<void> check_minority_refusal(Checker& checker) { co_await RefusalChecker(checker).run(); }

}  // namespace tetherfs::black_box::library
