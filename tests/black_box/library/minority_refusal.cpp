// Each pinned client sends reads and changes for all partitions, mostly during isolation. Any
// answer from a server that was isolated throughout the call is a violation.

#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kDirectoryCount = 32;
// An isolated leader steps down after 200 ms, and several requests must reach it before that.
constexpr runtime::Duration kRequestInterval = 10ms;
// Outside of isolation, requests only keep the connections open.
constexpr double kIdleRequestProbability = 0.1;

Task<Result<Attributes>> make_request(Client& client, ObjectId directory, bool is_change) {
  return is_change ? client.set_attributes(make_short_context(), directory,
                                           {.modification_time = TimeChange{}}, Via::kHandle)
                   : client.get_attributes(make_short_context(), directory, Via::kHandle);
}

Task<void> send_request(Checker& checker, std::size_t client_index, ObjectId directory) {
  const bool is_change = checker.get_random().generate_bool(0.25);
  const WallTime start = get_wall_time();
  const auto result = co_await make_request(checker.get_client(client_index), directory, is_change);
  const int server = get_pinned_server(client_index);
  checker.add_count("requests");
  if (!checker.get_context().faults.was_isolated(server, start, get_wall_time())) co_return;

  checker.add_count(is_change ? "changes_at_isolated_servers" : "reads_at_isolated_servers");
  if (result.has_error(Error::kUnavailable) || result.has_error(Error::kOutcomeUnknown)) co_return;
  Transcript transcript;
  transcript.add_line(client_index, start, is_change ? "set_attributes" : "get_attributes",
                      verify::format_result(verify::to_reply(result)));
  transcript.report_violation(checker, fmt::format("server {} answered while isolated", server));
}

Task<void> send_requests(Checker& checker, std::size_t client_index,
                         const std::vector<ObjectId>& directories) {
  const int server = get_pinned_server(client_index);
  if (server == 0) co_return;
  runtime::TaskScope requests;
  for (std::size_t count = 0; checker.is_running(); ++count) {
    const WallTime now = get_wall_time();
    if (checker.get_context().faults.was_isolated(server, now, now) ||
        checker.get_random().generate_bool(kIdleRequestProbability)) {
      // A stride that is coprime to the count spreads successive requests over the leaders.
      requests.spawn(send_request(checker, client_index, directories[count * 7 % kDirectoryCount]));
    }
    co_await runtime::sleep_for(checker.get_loop(), kRequestInterval);
  }
}

}  // namespace

Task<void> check_minority_refusal(Checker& checker) {
  const std::vector<ObjectId> directories =
      co_await checker.create_directories(checker.get_directory(), kDirectoryCount);
  co_await checker.run_workers(
      [&](std::size_t index) { return send_requests(checker, index, directories); });
}

}  // namespace tetherfs::black_box::library
