#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include <google/protobuf/arena.h>

#include "base/check.h"
#include "base/ids.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

// Parses one partition's commands into reused memory, and keeps the last one.
class CommandParser {
 public:
  // The result is valid until a call with another `index`, or forget_command.
  const proto::PartitionCommand& parse_command(LogIndex index, std::string_view bytes) {
    if (command_ != nullptr && index == index_) return *command_;
    if (command_ != nullptr) forget_command();
    index_ = index;
    command_ = google::protobuf::Arena::CreateMessage<proto::PartitionCommand>(&arena_);
    check(command_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
          "a command parses");
    return *command_;
  }

  void forget_command() {
    command_ = nullptr;
    arena_.Reset();
  }

 private:
  alignas(std::max_align_t) std::array<char, 2048> initial_block_{};
  google::protobuf::Arena arena_{initial_block_.data(), initial_block_.size()};
  proto::PartitionCommand* command_ = nullptr;
  LogIndex index_ = 0;
};

}  // namespace tetherfs::metadata
