#pragma once

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// The version of each file whose pages the kernel may keep across an open. A link, chmod or rename
// also advances the change time, so a large file's version includes a fingerprint of its chunks.
class PageVersions {
 public:
  explicit PageVersions(client::ExtendedClient& client) : client_(client) {}

  // Records that no page of the primary node is older than `file`. The record may be forgotten.
  void set_version(const Attributes& file);
  void clear_version(ObjectId file) { versions_.erase(file); }
  [[nodiscard]] bool has_version(const Attributes& file) const;

  // If the recorded version is older than `file` and has the same chunks, returns their
  // fingerprint. Evict the pages that it does not cover, then call advance_version.
  Task<std::optional<client::ChunkFingerprint>> compare_chunks(Attributes file);
  void advance_version(ObjectId file, const client::ChunkFingerprint& fingerprint);

 private:
  struct Version {
    Timestamp change_time;
    std::uint64_t size = 0;
    std::optional<std::uint64_t> chunk_hash;
  };

  Task<void> record_chunk_hash(ObjectId file);

  client::ExtendedClient& client_;
  absl::flat_hash_map<ObjectId, Version> versions_;
  runtime::TaskScope queries_;
};

}  // namespace tetherfs::mount
