#pragma once

#include <array>
#include <span>
#include <string_view>

#include "metadata/command_parser.h"
#include "metadata/state/partition_state.h"
#include "replication/replica.h"

namespace tetherfs::metadata {

// Parses the next few committed commands together, so that the processor fetches their rows from
// memory in parallel.
class CommandWindow {
 public:
  // `commands` are those of the entries from `first_index` on.
  void announce_commands(const PartitionState& state, LogIndex first_index,
                         std::span<const std::string_view> commands);

  // Returns the parser that has the command at `index` if that was announced.
  [[nodiscard]] CommandParser& get_parser(LogIndex index) {
    return parsers_[std::min(index - first_index_, parsers_.size() - 1)];
  }

 private:
  LogIndex first_index_ = 0;
  std::array<CommandParser, replication::kMaxAnnouncedCommands + 1> parsers_;
};

}  // namespace tetherfs::metadata
