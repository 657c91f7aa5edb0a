#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "bench/backends/backend.h"

namespace tetherfs::bench {

// An answer that differs from the expected state. Every check below throws it.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  Violation(std::string_view path, fmt::format_string<Arguments...> format,
            Arguments&&... arguments)
      : std::runtime_error(fmt::format(
            "{}: {}", path, fmt::format(format, std::forward<Arguments>(arguments)...))) {}
};

// Returns the value of `answer`.
template <typename T>
T expect_success(const Location& location, Answer<T> answer) {
  if (!answer) {
    throw Violation(location.get_path(), "expected success, got \"{}\"", answer.error().message);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*answer);
}

template <typename T>
T expect_success(const Location& location, Result<T> result) {
  return expect_success<T>(location, std::move(result).map_error(to_failure));
}

Listing expect_listing(const Directory& directory, Answer<Listing> answer);
void expect_not_found(const Location& location, const Answer<Status>& answer);
void expect_id(const Location& location, ObjectId actual, ObjectId expected);
void expect_entry_id(const Directory& directory, const DirectoryEntry& entry, ObjectId expected);
// Compares the fields that POSIX defines for the type.
void expect_status(const Location& location, const Status& actual, const Status& expected);
// `actual` was read at `offset`.
void expect_content(const Location& location, std::string_view actual, std::string_view expected,
                    std::uint64_t offset = 0);

// Creates the directory `location` and stores its id and path in `directory`.
Task<void> create_checked_directory(Backend& backend, Location location, Directory& directory);

// As create_checked_directory, in `partition` modulo the partition count. Needs the library.
Task<void> create_placed_directory(Backend& backend, Location location, std::uint32_t partition,
                                   Directory& directory);

// Appends nested directories to `chain` until it has `length` elements. Every fourth one is in the
// next partition. Needs the library.
Task<void> extend_directory_chain(Backend& backend, std::vector<Directory>& chain,
                                  std::size_t length);

Task<ObjectId> create_empty_file(Backend& backend, Location location);

// Returns the file's id, or nothing if its partition has no free number.
Task<std::optional<ObjectId>> create_and_delete_file(Backend& backend, Location location);

// Returns the subject of a Violation that has no path.
[[nodiscard]] std::string describe_handle(ObjectId id);

// Returns pseudorandom bytes. From 8 bytes on, different seeds give different content.
[[nodiscard]] std::string generate_content(std::uint64_t seed, std::size_t size);

// Removes `prefix` and the decimal number after it from the front of `name`, and returns the
// number. Returns nothing if `name` does not start that way.
[[nodiscard]] std::optional<std::uint64_t> consume_number(std::string_view& name,
                                                          std::string_view prefix);

}  // namespace tetherfs::bench
