#include "black_box/library/round.h"

#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "base/ids.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "black_box/library/history_counts.h"
#include "black_box/library/transcript.h"
#include "client/extended_client.h"
#include "client/sessions/lapse_guard.h"
#include "storage/background.h"
#include "verify/blocked_calls.h"
#include "verify/history_checker.h"
#include "verify/operation_traits.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::uint32_t kMaxFinalReadBytes = 256 * kKibibyte;
// Such rounds show how near the test comes to an undecided one.
constexpr std::uint64_t kLongSearchStepCount = 200'000;
constexpr std::uint64_t kMaxStepCount = 100'000'000;

struct CheckedHistory {
  verify::CheckResult result;
  std::map<std::string, std::uint64_t> counts;
};

}  // namespace

Task<std::unique_ptr<Round>> Round::start(Checker& checker) {
  Directory directory =
      co_await checker.create_directory(checker.get_directory(), checker.generate_name("round"));
  co_return std::make_unique<Round>(checker, std::move(directory));
}

Round::Round(Checker& checker, Directory directory)
    : checker_(checker),
      directory_(std::move(directory)),
      recorder_([this](const verify::Operation& operation) { observe_event(operation); }) {
  for (std::uint32_t index = 0; index < checker.get_client_count(); ++index) {
    clients_.emplace_back(checker.get_client(index), recorder_, index);
  }
  // The model starts from an empty root.
  ObjectId parent = kRootId;
  for (const auto& [name, attributes] : directory_.components) {
    recorder_.record_return(
        recorder_.record_invocation(0, {}, verify::calls::CreateDirectory{parent, name, {}}),
        verify::Reply(attributes));
    parent = attributes.id;
  }
  created_ids_.clear();
}

Task<std::vector<ObjectId>> Round::create_directories(std::size_t count) {
  const auto first_partition = checker_.get_random().generate_below(kMaxPartitionCount);
  std::vector<ObjectId> ids;
  for (std::uint32_t index = 0; index < count; ++index) {
    const auto created =
        co_await get_client(checker_.choose_routing_client())
            .create_directory(make_unlimited_context(), directory_.get_id(),
                              fmt::format("d{}", index), {.partition = first_partition + index});
    if (created) ids.push_back(created->id);
  }
  co_return ids;
}

Task<void> Round::finish() {
  co_await open_all_handles();
  co_await read_and_remove_entries(directory_.get_id());
  co_await open_all_handles();
  co_await check_history();
  // A late mutation of unknown outcome may keep the directory from being empty.
  std::ignore = co_await checker_.get_client(checker_.choose_routing_client())
                    .remove_directory(make_unlimited_context(), checker_.get_directory().get_id(),
                                      directory_.components.back().name);
}

void Round::observe_event(const verify::Operation& operation) {
  event_times_.push_back(get_wall_time());
  if (operation.returned_at == verify::kNeverReturned) return;
  if (operation.result.has_error(Error::kOutcomeUnknown)) ++unknown_outcome_count_;
  if (operation.result.has_error(Error::kWriterRevoked) && is_guarded(operation))
    guarded_invocations_.insert(operation.invoked_at);
  if (const auto id = verify::get_created_id(operation)) created_ids_.insert(*id);
}

bool Round::is_guarded(const verify::Operation& operation) const {
  const auto duration = std::chrono::duration_cast<runtime::Duration>(
      get_wall_time() - event_times_.at(operation.invoked_at));
  auto& client = dynamic_cast<client::ExtendedClient&>(checker_.get_client(operation.client));
  return client::get_lapse_guard(client)
      .find_lapse(checker_.get_loop().get_monotonic_time() - duration)
      .has_value();
}

Task<void> Round::read_and_remove_entries(ObjectId directory) {
  Client& client = get_client(checker_.choose_routing_client());
  const Context context = make_unlimited_context();
  const auto page = co_await client.read_directory(context, directory, 0, kMaxPageEntries);
  if (!page) co_return;
  for (const DirectoryEntry& entry : page->entries) {
    // A second visit of a directory would never end in a tree with a cycle.
    const bool is_first_visit = read_ids_.insert(entry.id).second;
    if (entry.type == ObjectType::kDirectory) {
      if (is_first_visit) co_await read_and_remove_entries(entry.id);
      std::ignore = co_await client.remove_directory(context, directory, entry.name);
      continue;
    }
    if (entry.type == ObjectType::kFile && is_first_visit) {
      std::ignore = co_await client.read(context, entry.id, 0, kMaxFinalReadBytes, Via::kHandle);
    }
    std::ignore = co_await client.unlink(context, directory, entry.name);
  }
}

Task<void> Round::open_all_handles() {
  Client& client = get_client(checker_.choose_routing_client());
  std::vector<Handle> handles;
  handles.reserve(created_ids_.size());
  for (const ObjectId id : created_ids_) handles.push_back(client.get_handle(id));
  co_await client.open_handles(make_unlimited_context(), std::move(handles));
}

Task<void> Round::check_history() {
  auto check = [history = recorder_.get_history(), event_times = event_times_,
                guarded_invocations = guarded_invocations_, &context = checker_.get_context()] {
    const auto get_elapsed_time = [&](verify::EventIndex first, verify::EventIndex last) {
      return event_times.at(last) - event_times.at(first);
    };
    const auto has_lease_elapsed = [&](verify::EventIndex first, verify::EventIndex last) {
      return get_elapsed_time(first, last) >= context.lock_lease;
    };
    // The clients outlive a round, so its history does not show the lapses before it.
    const auto is_guarded_against = [&](const verify::Operation& call, verify::EventIndex event) {
      return guarded_invocations.contains(call.invoked_at) ||
             verify::is_guarded_against(history, call, event,
                                        {.get_elapsed_time = get_elapsed_time});
    };
    const verify::CheckOptions options{.allow_no_space = true,
                                       .allow_lock_expiry = true,
                                       .has_lease_elapsed = has_lease_elapsed,
                                       .get_elapsed_time = get_elapsed_time,
                                       .is_guarded_against = is_guarded_against,
                                       .max_step_count = kMaxStepCount};
    return CheckedHistory{verify::check_history(history, options),
                          count_operations(history, event_times, context.faults)};
  };
  const auto [result, counts] = co_await storage::run_in_background(
      checker_.get_history_executor(), checker_.get_loop(), std::move(check));
  checker_.add_count("rounds");
  checker_.add_count("operations", counts.at("operations"));
  checker_.add_total("history.search_steps", result.step_count);
  checker_.add_total("history.rounds_with_long_search",
                     result.step_count > kLongSearchStepCount ? 1 : 0);
  for (const auto& [name, count] : counts) checker_.add_total("history." + name, count);
  if (result.verdict == verify::Verdict::kLinearizable) co_return;
  checker_.report_violation(fmt::format(
      "The history of {} from {} to {} is {}. Client {} + N is pinned to server N.\n{}",
      directory_.get_path(), format_time(event_times_.front()), format_time(event_times_.back()),
      result.verdict == verify::Verdict::kViolation ? "not linearizable" : "undecided",
      kRoutingClientCount - 1, result.explanation));
}

}  // namespace tetherfs::black_box::library
