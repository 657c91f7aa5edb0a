#pragma once

#include <string_view>

#include "base/ids.h"
#include "metadata/small_arena.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

// Parses one partition's commands into reused memory, and keeps the last one.
class CommandParser {
 public:
  // The result is valid until a call with another `index`, or forget_command. Malformed `bytes`
  // give an empty command.
  const proto::PartitionCommand& parse_command(LogIndex index, std::string_view bytes) {
    if (command_ != nullptr && index == index_) return *command_;
    if (command_ != nullptr) forget_command();
    index_ = index;
    command_ = &arena_.create_message<proto::PartitionCommand>();
    if (!command_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) command_->Clear();
    return *command_;
  }

  void forget_command() {
    command_ = nullptr;
    arena_.destroy_messages();
  }

 private:
  SmallArena arena_;
  proto::PartitionCommand* command_ = nullptr;
  LogIndex index_ = 0;
};

}  // namespace tetherfs::metadata
