#pragma once

#include <string>

#include <google/protobuf/message_lite.h>

#include "runtime/disk/disk.h"

namespace tetherfs::server {

// A message file holds one protobuf message after its big-endian 64-bit XXH3 checksum.

inline constexpr const char* kClusterMapFileName = "cluster-map";

// Replaces the file `name` atomically and durably.
void write_message_file(runtime::Disk& disk, const std::string& name,
                        const google::protobuf::MessageLite& message);

// Returns false, and leaves `message` empty, if the file `name` is missing or corrupt.
[[nodiscard]] bool try_read_message_file(runtime::Disk& disk, const std::string& name,
                                         google::protobuf::MessageLite& message);

// Throws SetupError if the file `name` is missing or corrupt.
void read_message_file(runtime::Disk& disk, const std::string& name,
                       google::protobuf::MessageLite& message);

}  // namespace tetherfs::server
