#pragma once

#include <cstdint>
#include <optional>

#include "protocol/conversions.h"
#include "protocol/namespace.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// The result of one or more consecutive mutations of a file.
struct FileChange {
  [[nodiscard]] static FileChange decode(const proto::MutationReply& reply) {
    FileChange change{.attributes = protocol::decode(reply.attributes())};
    if (!reply.has_writer()) return change;
    change.previous_content_version = reply.writer().previous_content_version();
    change.truncation_time =
        protocol::decode_time(static_cast<std::int64_t>(reply.writer().truncation_version()));
    change.is_published = reply.writer().is_published();
    return change;
  }

  // Makes this the result of `earlier` too, if there is one.
  void prepend(const std::optional<FileChange>& earlier) {
    if (!earlier) return;
    const bool is_adjacent = previous_content_version == earlier->attributes.content_version;
    previous_content_version = is_adjacent ? earlier->previous_content_version : std::nullopt;
  }

  Attributes attributes;
  // Empty if it is unknown, or if another client changed the file between the mutations.
  std::optional<std::uint64_t> previous_content_version{};
  // The file's change time after its last truncation to zero. Change times of one file strictly
  // increase, so this is a version and is never compared with a clock.
  Timestamp truncation_time{};
  // As in WriterUpdateReply.
  bool is_published = false;
};

}  // namespace tetherfs::client
