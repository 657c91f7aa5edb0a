#pragma once

#include <string>

#include <absl/functional/function_ref.h>

namespace tetherfs::runtime {

// The kernel keeps 15 bytes of `name`.
void set_thread_name(const std::string& name);

// Runs `function`. If an exception escapes it, logs that and exits the process with status 1.
void run_or_exit(absl::FunctionRef<void()> function);

}  // namespace tetherfs::runtime
