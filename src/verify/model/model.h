#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "verify/history.h"
#include "verify/history_checker.h"
#include "verify/model/rules.h"
#include "verify/model/tree.h"

namespace tetherfs::verify {

enum class StepOutcome : std::uint8_t {
  kRejected,   // The recorded result is impossible in this state. Nothing was changed.
  kContinues,  // The cursor advanced, and the operation has further steps.
  kFinished,
};

// Decides whether the sequential tree can give the results of a history. Ids and cookies are the
// server's choice, so they are taken from the results.
class Model {
 public:
  // `history` must outlive the model, and no two of its creates may report the same id.
  Model(const History& history, const CheckOptions& options);

  // Executes the next step of history[index] and compares it with the recorded result. An
  // operation with Error::kOutcomeUnknown is accepted only if it changes the tree.
  StepOutcome apply_step(std::size_t index, Cursor& cursor);

  [[nodiscard]] Step make_step(std::size_t index, const Cursor& cursor);
  // Returns the id under which history[index] would add its object to the tree.
  [[nodiscard]] ObjectId get_new_id(std::size_t index) const;
  // Returns whether no create reported `id` and no placeholder is bound to it.
  [[nodiscard]] bool is_unbound(ObjectId id) const;

  [[nodiscard]] Tree& get_tree() { return tree_; }
  [[nodiscard]] const Tree& get_tree() const { return tree_; }

 private:
  bool accept_error(const Step& step, const Call& call, Error error);

  // Each compares the model's value with the recorded one, and may bind placeholders.
  bool match_reply(const Call& call, const Reply& expected, const Reply& actual);
  bool match(ObjectId expected, ObjectId actual);
  bool match(const Attributes& expected, const Attributes& actual);
  bool match(const DirectoryEntry& expected, const DirectoryEntry& actual);
  bool match(const CreateResult& expected, const CreateResult& actual);
  bool match(const FileContent& expected, const FileContent& actual);
  bool match_page(const calls::ReadDirectory& call, const DirectoryPage& listing,
                  const DirectoryPage& page);
  [[nodiscard]] bool has_valid_cookies(const calls::ReadDirectory& call,
                                       const DirectoryPage& page) const;

  const History& history_;
  CheckOptions options_;
  Tree tree_;
  absl::flat_hash_set<ObjectId> created_ids_;
  // The first cookie that any listing showed for a directory and name.
  absl::flat_hash_map<std::pair<ObjectId, std::string>, std::uint64_t> cookies_;
};

}  // namespace tetherfs::verify
