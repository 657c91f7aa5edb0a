#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "tetherfs/types.h"

namespace tetherfs::client {

// Attributes, and when they arrived at the client.
struct ReceivedAttributes {
  // Returns whether these arrived after the start of the request that returned `reply`, and are
  // newer. Change times alone cannot order replies, because a forced recovery lowers them.
  [[nodiscard]] bool is_newer_than(const Attributes& reply, std::uint64_t start_sequence) const {
    return sequence > start_sequence && attributes.change_time > reply.change_time;
  }

  Attributes attributes;
  std::uint64_t sequence = 0;  // CommitHistory::get_sequence after their arrival.
};

// The replies to one client's latest commits. They correct the queries that they have overtaken,
// also after their files are closed.
class CommitHistory {
 public:
  // Increases whenever attributes of a file arrive.
  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  [[nodiscard]] ReceivedAttributes record_arrival(const Attributes& file) {
    return {file, ++sequence_};
  }

  void record_commit(const Attributes& file) {
    if (new_commits_.size() == kGenerationSize) old_commits_ = std::exchange(new_commits_, {});
    new_commits_[file.id] = record_arrival(file);
  }

  // `start_sequence` is from the start of the query that returned `file`.
  void apply_to(Attributes& file, std::uint64_t start_sequence) const {
    for (const auto* commits : {&new_commits_, &old_commits_}) {
      const auto commit = commits->find(file.id);
      if (commit != commits->end() && commit->second.is_newer_than(file, start_sequence))
        file = commit->second.attributes;
    }
  }

 private:
  // A query would have to be overtaken by commits to this many other files to miss one of them.
  static constexpr std::size_t kGenerationSize = 4096;

  absl::flat_hash_map<ObjectId, ReceivedAttributes> new_commits_;
  absl::flat_hash_map<ObjectId, ReceivedAttributes> old_commits_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tetherfs::client
