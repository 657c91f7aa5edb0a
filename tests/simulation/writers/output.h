#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulation/writers/writer_node.h"

namespace tetherfs::simulation::writers {

constexpr int kMaxRecordCount = 8;
// Only an attempt with a cache writes this record, and only after the truncation of a rerun.
constexpr int kLateRecord = kMaxRecordCount;

// One run of a job. It writes records 0, 1, 2 ... of its output, each once.
struct Attempt {
  [[nodiscard]] bool has_crashed() const { return node.get_crash_count() != crash_count; }

  const int number;  // From 1. Each byte of its records has this value.
  WriterNode& node;
  const bool uses_cache;
  const std::uint64_t crash_count = node.get_crash_count();
  bool has_started = false;    // It has created or truncated the output, or does neither.
  bool is_superseded = false;  // A rerun has begun, so it starts no further write.
  bool has_succeeded = false;  // Its flush has.
  std::optional<int> running_record{};
};

// What the attempts of one job have done to their output, and what a reader may therefore find.
// The file is `inner_directory`/out or `directory`/done, and `directory` contains the other.
struct Output {
  // For each record, the number of the last attempt whose write of it has returned.
  using Records = std::map<int, int>;

  [[nodiscard]] std::string make_record(const Attempt& attempt) const {
    return std::string(record_size, static_cast<char>(attempt.number));
  }

  // Returns the number of the attempt whose `record` is in `content`, or 0 for none.
  [[nodiscard]] int find_writer(const std::string& content, int record) const;
  // Each describes the first record in `content` that violates its rule.
  // Each of `records` is there, or has been replaced by a later attempt.
  [[nodiscard]] std::optional<std::string> find_missing_record(const std::string& content,
                                                               const Records& records) const;
  // No record precedes the last truncation.
  [[nodiscard]] std::optional<std::string> find_stale_record(const std::string& content) const;

  // Supersedes the previous attempt.
  Attempt& add_attempt(WriterNode& node, bool uses_cache);
  void start_truncation();
  void finish_truncation(const Attempt& attempt);

  const std::string name;
  const std::size_t record_size;
  ObjectId directory{};
  ObjectId inner_directory{};
  std::optional<Attributes> file{};
  std::deque<Attempt> attempts{};

  Records accepted_records{};
  Records flushed_records{};
  // A write of these has failed, or has overlapped the start of a rerun. They may have any value.
  std::set<int> undefined_records{};
  // The first write of a File, which acquires its fence, has overlapped the start of a rerun.
  bool has_unfenced_record = false;
  std::uint64_t truncation_count = 0;
  bool is_truncating = false;  // Stays set after a truncation whose outcome is unknown.
  int truncating_attempt = 0;  // The last one that has succeeded.
  // A rename or link of the file itself was running at that truncation, or has begun since.
  bool may_be_published = false;
  std::size_t unfinished_publication_count = 0;
};

}  // namespace tetherfs::simulation::writers
