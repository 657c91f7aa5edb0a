#pragma once

#include <functional>
#include <string>

namespace tetherfs {

// Runs on the thread that found the corruption, and does not return.
using CorruptionHandler = std::function<void(const std::string& cause)>;

// Sets the handler of the process. No other thread may call report_corruption meanwhile.
void set_corruption_handler(CorruptionHandler handler);

// Reports that the write-ahead log or the store fails a checksum, or that they contradict each
// other. `cause` names the file or group. Throws SetupError if there is no handler.
[[noreturn]] void report_corruption(const std::string& cause);

// Logs corruption that would fail the next start, but that no read of the running store has hit.
// The server continues until its groups can do without it. These two are thread-safe.
void report_latent_corruption(const std::string& cause);
[[nodiscard]] bool has_latent_corruption();

}  // namespace tetherfs
