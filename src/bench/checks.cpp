#include "bench/checks.h"

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <random>

#include "base/ids.h"

namespace tetherfs::bench {
namespace {

// Knuth's 64-bit generator. Unlike the Mersenne Twister, it costs nothing to seed.
using ContentGenerator =
    std::linear_congruential_engine<std::uint64_t, 6364136223846793005U, 1442695040888963407U, 0>;

void expect_field(const Location& location, std::string_view field, std::uint64_t actual,
                  std::uint64_t expected) {
  if (actual != expected) {
    throw Violation(location.get_path(), "expected {} {}, got {}", field, expected, actual);
  }
}

}  // namespace

Listing expect_listing(const Directory& directory, Answer<Listing> answer) {
  if (!answer) {
    throw Violation(directory.path, "expected a listing, got \"{}\"", answer.error().message);
  }
  return std::move(*answer);
}

void expect_not_found(const Location& location, const Answer<Status>& answer) {
  if (answer) {
    throw Violation(location.get_path(), "expected ENOENT, got id {}", to_underlying(answer->id));
  }
  if (answer.error().error_number != ENOENT) {
    throw Violation(location.get_path(), "expected ENOENT, got \"{}\"", answer.error().message);
  }
}

void expect_id(const Location& location, ObjectId actual, ObjectId expected) {
  expect_field(location, "id", to_underlying(actual), to_underlying(expected));
}

void expect_entry_id(const Directory& directory, const DirectoryEntry& entry, ObjectId expected) {
  // A Location copies the name, so it is built only for the description.
  if (entry.id != expected) expect_id({&directory, entry.name}, entry.id, expected);
}

void expect_status(const Location& location, const Status& actual, const Status& expected) {
  expect_id(location, actual.id, expected.id);
  expect_field(location, "type", to_underlying(actual.type), to_underlying(expected.type));
  if (expected.type != ObjectType::kSymlink && actual.mode != expected.mode) {
    throw Violation(location.get_path(), "expected mode {:o}, got {:o}", expected.mode,
                    actual.mode);
  }
  if (expected.type != ObjectType::kDirectory) {
    expect_field(location, "link count", actual.link_count, expected.link_count);
    expect_field(location, "size", actual.size, expected.size);
  }
}

void expect_content(const Location& location, std::string_view actual, std::string_view expected,
                    std::uint64_t offset) {
  if (actual == expected) return;
  expect_field(location, "content length", offset + actual.size(), offset + expected.size());
  throw Violation(location.get_path(), "content differs at offset {}",
                  offset + (std::ranges::mismatch(actual, expected).in1 - actual.begin()));
}

Task<void> create_checked_directory(Backend& backend, Location location, Directory& directory) {
  directory.id = expect_success(location, co_await backend.create_directory(location));
  directory.path = location.get_path();
}

Task<void> create_placed_directory(Backend& backend, Location location, std::uint32_t partition,
                                   Directory& directory) {
  Library& library = *backend.get_library();
  const auto attributes = co_await library.get_client().create_directory(
      library.get_context(), location.directory->id, location.name,
      {.mode = kDirectoryMode, .partition = partition});
  directory.id = expect_success(location, attributes).id;
  directory.path = location.get_path();
}

Task<void> extend_directory_chain(Backend& backend, std::vector<Directory>& chain,
                                  std::size_t length) {
  constexpr std::size_t kLevelsPerPartition = 4;
  while (chain.size() < length) {
    Directory directory;
    co_await create_placed_directory(backend, {&chain.back(), "level"},
                                     chain.size() / kLevelsPerPartition, directory);
    chain.push_back(std::move(directory));
  }
}

Task<ObjectId> create_empty_file(Backend& backend, Location location) {
  const std::string content;
  co_return expect_success(location, co_await backend.write_file(location, content, {}));
}

Task<std::optional<ObjectId>> create_and_delete_file(Backend& backend, Location location) {
  const std::string content;
  const Answer<ObjectId> answer = co_await backend.write_file(location, content, {});
  if (!answer && answer.error().error_number == ENOSPC) co_return std::nullopt;
  const ObjectId id = expect_success(location, answer);
  expect_success(location, co_await backend.unlink(location));
  co_return id;
}

std::string describe_handle(ObjectId id) {
  return fmt::format("handle of id {}", to_underlying(id));
}

std::string generate_content(std::uint64_t seed, std::size_t size) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  ContentGenerator generator(seed);
  std::string content(size + kWordBytes, '\0');
  for (std::size_t offset = 0; offset < size; offset += kWordBytes) {
    const std::uint64_t word = generator();
    std::memcpy(&content[offset], &word, kWordBytes);
  }
  content.resize(size);
  return content;
}

std::optional<std::uint64_t> consume_number(std::string_view& name, std::string_view prefix) {
  if (!name.starts_with(prefix)) return std::nullopt;
  std::uint64_t number = 0;
  const auto [rest, error] = std::from_chars(name.begin() + prefix.size(), name.end(), number);
  if (error != std::errc{}) return std::nullopt;
  name = {rest, name.end()};
  return number;
}

}  // namespace tetherfs::bench
