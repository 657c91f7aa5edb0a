#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "protocol/namespace.pb.h"
#include "runtime/net/spill_queue.h"
#include "tetherfs/directory_reader.h"

namespace tetherfs::client {

// The pages that a DirectoryReader has fetched and not yet returned. The oldest are in memory, up
// to ListingOptions::max_read_ahead_bytes, and the others in a temporary file.
class PageQueue {
 public:
  // `client_byte_count` is the memory in all queues of the client, and must outlive this one.
  PageQueue(const ListingOptions& options, std::size_t& client_byte_count);
  PageQueue(const PageQueue&) = delete;
  PageQueue& operator=(const PageQueue&) = delete;
  ~PageQueue() { clear(); }

  [[nodiscard]] bool is_empty() const;
  // True if the queue is empty.
  [[nodiscard]] bool has_capacity() const;
  [[nodiscard]] bool can_append_in_memory() const;

  // Requires has_capacity. Splits `reply` into pages of ListingOptions::max_page_entries.
  void push_reply(proto::ReadDirectoryReply reply);
  // Requires a page. Returns nothing if the temporary file cannot be read.
  [[nodiscard]] std::optional<DirectoryPage> pop_page();
  void clear();

 private:
  void append_in_memory(const proto::ReadDirectoryReply& reply);

  const ListingOptions options_;
  std::size_t& client_byte_count_;
  std::size_t byte_count_ = 0;
  // The order of the listing is `pages_`, `spilled_replies_`, `unwritten_reply_`.
  std::deque<DirectoryPage> pages_;
  runtime::SpillQueue spilled_replies_;
  std::optional<proto::ReadDirectoryReply> unwritten_reply_;
  bool has_write_failed_ = false;
};

}  // namespace tetherfs::client
