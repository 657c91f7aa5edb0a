#include "client/operations/page_queue.h"

#include <utility>

#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

// All readers of a client together keep this many times max_read_ahead_bytes in memory.
constexpr std::size_t kClientReadAheadFactor = 4;

std::size_t get_byte_count(const DirectoryEntry& entry) {
  return sizeof(DirectoryEntry) + entry.name.size();
}

}  // namespace

PageQueue::PageQueue(const ListingOptions& options, std::size_t& client_byte_count)
    : options_(options),
      client_byte_count_(client_byte_count),
      spilled_replies_(options.spill_directory) {}

bool PageQueue::is_empty() const {
  return pages_.empty() && spilled_replies_.is_empty() && !unwritten_reply_;
}

bool PageQueue::has_capacity() const {
  return can_append_in_memory() || (options_.max_read_ahead_bytes > 0 && !has_write_failed_ &&
                                    spilled_replies_.get_file_size() < options_.max_spill_bytes);
}

bool PageQueue::can_append_in_memory() const {
  if (!spilled_replies_.is_empty() || unwritten_reply_) return false;
  return pages_.empty() ||
         (byte_count_ < options_.max_read_ahead_bytes &&
          client_byte_count_ / kClientReadAheadFactor < options_.max_read_ahead_bytes);
}

void PageQueue::push_reply(proto::ReadDirectoryReply reply) {
  if (reply.entries().empty() && !reply.is_last()) return;
  if (can_append_in_memory()) return append_in_memory(reply);
  if (spilled_replies_.push_record(reply.SerializeAsString())) return;
  has_write_failed_ = true;
  unwritten_reply_ = std::move(reply);
}

void PageQueue::append_in_memory(const proto::ReadDirectoryReply& reply) {
  DirectoryPage* page = &pages_.emplace_back();
  for (const proto::Entry& entry : reply.entries()) {
    // Names with equal cookies stay on one page.
    if (!page->entries.empty() && page->entries.size() >= options_.max_page_entries &&
        page->entries.back().cookie != entry.cookie()) {
      page = &pages_.emplace_back();
    }
    const std::size_t byte_count =
        get_byte_count(page->entries.emplace_back(protocol::decode(entry)));
    byte_count_ += byte_count;
    client_byte_count_ += byte_count;
  }
  page->is_last = reply.is_last();
}

std::optional<DirectoryPage> PageQueue::pop_page() {
  if (pages_.empty()) {
    proto::ReadDirectoryReply reply;
    if (spilled_replies_.is_empty()) {
      reply = *std::exchange(unwritten_reply_, std::nullopt);
    } else if (const auto record = spilled_replies_.pop_record();
               !record || !reply.ParseFromString(*record)) {
      return std::nullopt;
    }
    append_in_memory(reply);
  }
  DirectoryPage page = std::move(pages_.front());
  pages_.pop_front();
  for (const DirectoryEntry& entry : page.entries) {
    byte_count_ -= get_byte_count(entry);
    client_byte_count_ -= get_byte_count(entry);
  }
  return page;
}

void PageQueue::clear() {
  client_byte_count_ -= std::exchange(byte_count_, 0);
  pages_.clear();
  spilled_replies_.clear();
  unwritten_reply_.reset();
}

}  // namespace tetherfs::client
