// Keeps a corrupt log and store, which may hold the last copy of something, out of the server's
// way.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

namespace tetherfs::server {

// Durably requests that the next start of the server calls quarantine_storage.
void request_quarantine(const std::filesystem::path& data_directory);
[[nodiscard]] bool is_quarantine_requested(const std::filesystem::path& data_directory);
void cancel_quarantine(const std::filesystem::path& data_directory);

// Moves the log and the store to "damaged-1", which it replaces. If `is_recovering`, an existing
// "damaged-1" has more data than they do, so they replace "damaged-2". A crash leaves the request.
void quarantine_storage(const std::filesystem::path& data_directory, bool is_recovering);

// Deletes "damaged-1" and "damaged-2". A failure is only logged.
void remove_quarantined_storage(const std::filesystem::path& data_directory);

// Returns the allocated bytes of what the functions of this file have moved away. An unreadable
// file counts as empty.
[[nodiscard]] std::uint64_t measure_quarantined_bytes(const std::filesystem::path& data_directory);

// A copy over existing files leaves their log segments, which may be older or newer than the copy.
// Keeps the contiguous segments of `log_names`, in ascending order, that contain
// `witnessed_position`, and moves the others to "damaged-segments". Throws SetupError if the log
// has a gap and no segment contains that position. There must be no corruption handler.
void quarantine_leftover_segments(const std::filesystem::path& data_directory,
                                  std::span<const std::string> log_names,
                                  std::uint64_t witnessed_position);

}  // namespace tetherfs::server
