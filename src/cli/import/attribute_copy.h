#pragma once

#include <map>
#include <string>

#include "cli/import/import_state.h"

namespace tetherfs::cli {

// Lets the calling user change the entries and the extended attributes of `target`.
[[nodiscard]] Attributes make_writable(const ImportState& state, BlockingClient& client,
                                       const Attributes& target);

// Gives `target` the extended attributes `xattrs`, and then the owner, mode and times of `source`.
// Sends no mutation if it has them. `is_new` means that it has no extended attribute. Throws
// std::runtime_error unless the servers report exactly those values.
void copy_attributes(const ImportState& state, BlockingClient& client, const Attributes& source,
                     const std::map<std::string, std::string>& xattrs, Attributes target,
                     bool is_new);

}  // namespace tetherfs::cli
