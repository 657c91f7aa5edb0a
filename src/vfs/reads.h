#pragma once

#include <string>

#include "vfs/open_file.h"

namespace tetherfs::vfs {

// Serves a READ. One that fills pages follows rule K5 of journal/kernel-rules.md: a page gets no
// byte beyond the recorded size, and padding only if i_size is known to equal that size.
Task<Result<std::string>> serve_read(Services& services, OpenFile& descriptor, ReadRequest request);

}  // namespace tetherfs::vfs
