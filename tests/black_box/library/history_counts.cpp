#include "black_box/library/history_counts.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <variant>

#include "base/ids.h"
#include "verify/operation_traits.h"

namespace tetherfs::black_box::library {
namespace {

using verify::Operation;

// One entry of a directory, or without a name the whole object.
struct Target {
  ObjectId object{};
  std::optional<std::string> name;
};

std::vector<Target> list_targets(const verify::Call& call) {
  return std::visit(
      [](const auto& arguments) {
        std::vector<Target> targets;
        if constexpr (requires { arguments.object; })
          targets.push_back({.object = arguments.object});
        if constexpr (requires { arguments.name; }) {
          targets.push_back({arguments.directory, arguments.name});
        } else if constexpr (requires { arguments.directory; }) {
          targets.push_back({.object = arguments.directory});
        } else if constexpr (requires { arguments.source_name; }) {
          targets.push_back({arguments.source_directory, arguments.source_name});
          targets.push_back({arguments.target_directory, arguments.target_name});
        }
        return targets;
      },
      call);
}

bool overlaps(const Target& first, const Target& second) {
  return first.object == second.object &&
         (!first.name || !second.name || first.name == second.name);
}

std::vector<bool> find_conflicting_operations(const verify::History& history) {
  std::vector<std::vector<Target>> targets;
  targets.reserve(history.size());
  for (const Operation& operation : history) targets.push_back(list_targets(operation.call));

  std::vector<bool> is_conflicting(history.size());
  for (std::size_t first = 0; first < history.size(); ++first) {
    for (std::size_t second = first + 1;
         second < history.size() && history[second].invoked_at < history[first].returned_at;
         ++second) {
      if ((verify::is_mutation(history[first].call) || verify::is_mutation(history[second].call)) &&
          std::ranges::find_first_of(targets[first], targets[second], overlaps) !=
              targets[first].end()) {
        is_conflicting[first] = is_conflicting[second] = true;
      }
    }
  }
  return is_conflicting;
}

bool is_cross_partition_mutation(const Operation& operation) {
  std::set<GroupId> partitions;
  for (const verify::ObjectIds& ids :
       {verify::get_argument_ids(operation.call), verify::get_result_ids(operation.result)}) {
    for (const ObjectId id : ids) partitions.insert(get_partition(id));
  }
  return verify::is_mutation(operation.call) && partitions.size() > 1;
}

}  // namespace

std::map<std::string, std::uint64_t> count_operations(const verify::History& history,
                                                      const std::vector<WallTime>& event_times,
                                                      const FaultLog& faults) {
  const std::vector<bool> is_conflicting = find_conflicting_operations(history);
  std::map<std::string, std::uint64_t> counts;
  for (std::size_t index = 0; index < history.size(); ++index) {
    const Operation& operation = history[index];
    const bool overlaps_fault = faults.overlaps_fault(event_times.at(operation.invoked_at),
                                                      event_times.at(operation.returned_at));
    const auto count_if = [&](const std::string& kind, bool condition) {
      counts[kind] += condition ? 1 : 0;
      counts[kind + "_during_faults"] += condition && overlaps_fault ? 1 : 0;
    };
    count_if("operations", true);
    count_if("conflicting_operations", is_conflicting[index]);
    count_if("cross_partition_mutations", is_cross_partition_mutation(operation));
    count_if("unknown_outcomes", operation.result.has_error(Error::kOutcomeUnknown));
  }
  return counts;
}

}  // namespace tetherfs::black_box::library
