#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"

namespace tetherfs::mount {

// Predicts the entry to which a new file will be renamed, from the previous renames out of its
// directory. A wrong prediction costs one request.
class RenamePredictor {
 public:
  void record_rename(const client::EntryOperand& source, const client::EntryOperand& target);
  // Call once for each new file. Makes at most two predictions per rename that was predictable.
  [[nodiscard]] std::optional<client::EntryOperand> predict_target(ObjectId directory,
                                                                   std::string_view name);

 private:
  // Replaces a prefix and a suffix of the source name, which may be random but have fixed lengths.
  struct Pattern {
    std::size_t source_prefix_bytes = 0;
    std::size_t source_suffix_bytes = 0;
    ObjectId target_directory{};
    std::string target_prefix;
    std::string target_suffix;
    std::size_t remaining_prediction_count = 0;

    // Returns nothing if `source_name` is too short.
    [[nodiscard]] std::optional<std::string> make_target_name(std::string_view source_name) const;
  };

  [[nodiscard]] static Pattern derive_pattern(std::string_view source_name,
                                              const client::EntryOperand& target);

  absl::flat_hash_map<ObjectId, Pattern> patterns_;  // By source directory.
};

}  // namespace tetherfs::mount
