// Each client makes mutations whose second application would fail or change the state again, so the
// model rejects a retry that was applied twice, or that did not get the original result.

#include <tuple>

#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "black_box/library/round.h"
#include "black_box/library/transcript.h"

namespace tetherfs::black_box::library {
namespace {

constexpr int kSequencesPerRound = 10;

Task<void> change_file(Client& client, ObjectId file) {
  const Context context = make_unlimited_context();
  std::ignore = co_await client.write(context, file, std::nullopt, "appended;", Via::kHandle);
  std::ignore = co_await client.set_xattr(context, file, "user.once", "value",
                                          XattrCondition::kMustBeAbsent, Via::kHandle);
  std::ignore = co_await client.write(context, file, std::nullopt, "again;", Via::kHandle);
  std::ignore = co_await client.remove_xattr(context, file, "user.once", Via::kHandle);
}

// `first` and `second` are empty directories, and are so again at the end.
Task<void> run_sequence(Client& client, ObjectId first, ObjectId second) {
  const Context context = make_unlimited_context();
  const auto created = co_await client.create_file(context, first, "a", {});
  if (!created) co_return;
  const ObjectId file = created->attributes.id;
  co_await change_file(client, file);
  std::ignore = co_await client.create_link(context, file, second, "a");
  std::ignore = co_await client.create_directory(context, second, "b", {});
  std::ignore = co_await client.rename(context, first, "a", second, "b", RenameMode::kExchange);
  std::ignore = co_await client.remove_directory(context, first, "a");
  std::ignore = co_await client.rename(context, second, "b", first, "b", RenameMode::kReplace);
  std::ignore = co_await client.unlink(context, second, "a");
  std::ignore = co_await client.read_file(context, first, "b");
  std::ignore = co_await client.unlink(context, first, "b");
}

Task<void> run_rounds(Checker& checker, std::size_t client_index) {
  while (checker.is_running()) {
    const std::unique_ptr<Round> round = co_await Round::start(checker);
    const std::vector<ObjectId> directories = co_await round->create_directories(2);
    for (int count = 0; count < kSequencesPerRound && directories.size() == 2; ++count) {
      const WallTime start = get_wall_time();
      const std::size_t unknown_outcome_count = round->get_unknown_outcome_count();
      co_await run_sequence(round->get_client(client_index), directories[0], directories[1]);
      checker.add_count_since("sequences", start);
      if (round->get_unknown_outcome_count() > unknown_outcome_count &&
          !checker.is_permitted_failure(Error::kOutcomeUnknown, start)) {
        checker.report_violation(fmt::format(
            "a mutation of client {} after {} had no timeout, but its outcome is unknown",
            client_index, format_time(start)));
      }
      co_await checker.wait_think_time();
    }
    co_await round->finish();
  }
}

}  // namespace

Task<void> check_exactly_once(Checker& checker) {
  return checker.run_workers([&](std::size_t index) { return run_rounds(checker, index); });
}

}  // namespace tetherfs::black_box::library
