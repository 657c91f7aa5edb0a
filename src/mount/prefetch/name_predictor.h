#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "tetherfs/types.h"

namespace tetherfs::mount {

// Detects a thread that creates numbered names in a directory, such as part-0007 and part-0008.
class NamePredictor {
 public:
  // Call for each new name. Returns the next one, if `name` has continued a constant stride.
  [[nodiscard]] std::optional<std::string> predict_next_name(pid_t thread, ObjectId directory,
                                                             std::string_view name);

 private:
  struct Sequence {
    std::string last_name;
    std::optional<std::string> next_name;
  };

  absl::flat_hash_map<std::pair<pid_t, ObjectId>, Sequence> sequences_;
};

}  // namespace tetherfs::mount
