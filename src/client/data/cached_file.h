#pragma once

#include <cstdint>

#include "client/data/commit_history.h"
#include "client/data/external_caches.h"
#include "client/data/file_change.h"

namespace tetherfs::client {

// What one client has cached of an open file: its committed attributes, the validity of its
// FileReaders' extents, and its external caches. It is used only on the client's event loop.
class CachedFile {
 public:
  // The references must outlive the CachedFile.
  CachedFile(runtime::EventLoop& loop, CommitHistory& history, const Attributes& file)
      : history_(history),
        committed_(history.record_arrival(file)),
        external_caches_(loop, file.content_version) {}

  // The newest that the client has seen, without the effect of buffered writes.
  [[nodiscard]] const Attributes& get_attributes() const { return committed_.attributes; }
  [[nodiscard]] ExternalCaches& get_external_caches() { return external_caches_; }
  // Increases whenever cached extents may be out of date.
  [[nodiscard]] std::uint64_t get_extent_epoch() const { return extent_epoch_; }
  void invalidate_extents() { ++extent_epoch_; }

  // `start_sequence` is CommitHistory::get_sequence at the start of the request.

  void update_attributes(const Attributes& file, std::uint64_t start_sequence) {
    if (committed_.is_newer_than(file, start_sequence)) return;
    if (file.change_time != committed_.attributes.change_time) invalidate_extents();
    committed_ = history_.record_arrival(file);
  }

  // For a mutation by this client.
  void record_change(const FileChange& change, std::uint64_t start_sequence) {
    update_attributes(change.attributes, start_sequence);
    if (change.previous_content_version == change.attributes.content_version) return;
    invalidate_extents();
    external_caches_.record_change(change.previous_content_version, change.attributes);
  }

  void record_loss() {
    invalidate_extents();
    external_caches_.record_change(std::nullopt, committed_.attributes);
  }

 private:
  CommitHistory& history_;
  ReceivedAttributes committed_;
  ExternalCaches external_caches_;
  std::uint64_t extent_epoch_ = 0;
};

}  // namespace tetherfs::client
