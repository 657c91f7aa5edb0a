#pragma once

#include "simulation/mounts/application.h"

// The only wrong results that the mount's checkers accept. journal/kernel-model.md has the proofs.
namespace tetherfs::simulation::mounts {

// Returns whether a cached read may give a zero that the file never had. The reader is then
// preempted while it has a reference to the last page, and no upcall can detect or stop it.
[[nodiscard]] inline bool may_have_padding(const Application& reader,
                                           const kernel::ReadResult& result) {
  return result.has_crossed_truncation_and_growth && !reader.is_identified();
}

}  // namespace tetherfs::simulation::mounts
