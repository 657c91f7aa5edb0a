#include "verify/search/explanation.h"

#include <algorithm>
#include <cstddef>
#include <vector>

#include <fmt/format.h>

#include "verify/history_format.h"

namespace tetherfs::verify {
namespace {

constexpr std::size_t kMaxListedOperationCount = 12;

std::string predict_result(Model& model, const Call& call, std::size_t index) {
  Tree& tree = model.get_tree();
  const std::size_t change_count = tree.get_change_count();
  Step step = model.make_step(index, {});
  StepReply reply;
  while (!reply && !step.errors.must_fail()) reply = execute_step(step, call);
  tree.undo_to(change_count);
  if (reply) return format_result(*reply);
  std::vector<std::string> errors;
  for (const Error error : step.errors.get_errors()) errors.push_back(format_result(error));
  return fmt::to_string(fmt::join(errors, ", or "));
}

// Returns the last operations of the prefix that conflict with the target or returned one of the
// objects in its result, in the order of the prefix.
std::vector<std::size_t> find_predecessors(const History& history,
                                           const Linearization& linearization) {
  FootprintUnion target_footprint;
  target_footprint.add(linearization.get_footprint(linearization.get_target()));
  const ObjectIds target_ids = get_result_ids(history[linearization.get_target()].result);
  const auto is_target_id = [&target_ids](ObjectId id) {
    return std::ranges::count(target_ids, id) > 0;
  };
  std::vector<std::size_t> operations;
  const auto& trail = linearization.get_trail();
  for (auto step = trail.rbegin();
       step != trail.rend() && operations.size() < kMaxListedOperationCount; ++step) {
    const Operation& operation = history[step->operation];
    const bool is_related = target_footprint.conflicts_with(step->footprint) ||
                            (reports_change(operation) &&
                             std::ranges::any_of(get_result_ids(operation.result), is_target_id));
    if (is_related && std::ranges::count(operations, step->operation) == 0) {
      operations.push_back(step->operation);
    }
  }
  std::ranges::reverse(operations);
  return operations;
}

std::string format_section(std::string_view title, const History& history,
                           const std::vector<std::size_t>& operations) {
  if (operations.empty()) return "";
  std::string text = fmt::format("{}:\n", title);
  for (const std::size_t operation : operations) {
    text += fmt::format("  {}\n", format_operation(history[operation]));
  }
  return text;
}

}  // namespace

std::string explain_target(const History& history, Linearization& linearization) {
  const std::size_t target = linearization.get_target();
  Model& model = linearization.get_model();
  std::vector<std::size_t> pending =
      linearization.find_relevant_operations([](std::size_t /*operation*/) { return false; });
  std::erase(pending, target);
  pending.resize(std::min(pending.size(), kMaxListedOperationCount));
  std::ranges::sort(pending);
  return format_section("No order was found that explains", history, {target}) +
         format_section("Related operations before it, in the longest order found", history,
                        find_predecessors(history, linearization)) +
         fmt::format("After them the model gives:\n  {}\n",
                     predict_result(model, history[target].call, target)) +
         format_section("Related operations that may precede it but are not in that order", history,
                        pending);
}

}  // namespace tetherfs::verify
