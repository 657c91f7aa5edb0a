#include "metadata/operations/mutations.h"

namespace tetherfs::metadata {

// The project is read in the transaction, so a delayed retag cannot install an outdated one.
MutationResult plan_retag(const proto::RetagRequest& request, Execution& execution) {
  Step step{ObjectId{request.object()}, Step::SetProjectRoot{request.root_project()}};
  if (!request.has_root_project()) {
    const Link link = decode(request.link());
    const auto entry = execution.inspect_entry(link);
    if (!entry) return entry.error();
    if (!entry->target || entry->target->id != step.object) return Error::kNotFound;
    step.kind = Step::InheritProject{link, link, entry->project, /*checks_quota=*/false};
  }
  if (const auto result = execution.run_step(std::move(step)); !result) return result.error();
  return {};
}

}  // namespace tetherfs::metadata
