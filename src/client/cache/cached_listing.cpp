#include "client/cache/cached_listing.h"

#include <utility>

#include "base/ids.h"
#include "protocol/conversions.h"

namespace tetherfs::client {

CachedListing::CachedListing(const proto::ReadDirectoryReply& reply)
    : version_(reply.version()), last_cookie_(0) {
  append_page(/*after_cookie=*/0, reply);
}

void CachedListing::append_page(std::uint64_t after_cookie,
                                const proto::ReadDirectoryReply& reply) {
  if (last_cookie_ != after_cookie || reply.version() != version_) return;
  last_cookie_ = reply.is_last() ? std::nullopt : std::optional(reply.last_cookie());
  for (const proto::Entry& entry : reply.entries()) insert_entry(protocol::decode(entry));
}

EntryTarget CachedListing::find_entry(std::uint64_t cookie, std::string_view name) const {
  const auto entry = entries_.find(cookie);
  if (entry == entries_.end() || entry->second.name != name) return {.cookie = cookie};
  return {entry->second.id, entry->second.type, cookie};
}

DirectoryPage CachedListing::read_page(std::uint64_t after_cookie, std::size_t max_entries) const {
  DirectoryPage page;
  auto entry = entries_.upper_bound(after_cookie);
  for (; entry != entries_.end() && page.entries.size() < max_entries; ++entry) {
    page.entries.push_back(entry->second);
  }
  page.is_last = entry == entries_.end();
  return page;
}

proto::ReadDirectoryReply CachedListing::encode_page(std::uint64_t after_cookie,
                                                     std::size_t max_entries) const {
  DirectoryPage page = read_page(after_cookie, max_entries);
  proto::ReadDirectoryReply reply;
  reply.set_version(version_);
  reply.set_is_last(page.is_last);
  reply.set_last_cookie(page.entries.empty() ? after_cookie : page.entries.back().cookie);
  for (DirectoryEntry& entry : page.entries) {
    proto::Entry& message = *reply.add_entries();
    message.set_name(std::move(entry.name));
    message.set_id(to_underlying(entry.id));
    message.set_type(to_underlying(entry.type));
    message.set_cookie(entry.cookie);
  }
  return reply;
}

void CachedListing::start_change(std::uint64_t cookie) {
  is_exact_ &= pending_cookies_.insert(cookie).second;
}

void CachedListing::set_entry(std::string_view name, EntryTarget target) {
  ++version_;
  if (const auto previous = entries_.extract(target.cookie)) {
    is_exact_ &= previous.mapped().name == name;
    byte_count_ -= estimate_byte_count(previous.mapped());
  }
  if (!target.is_absent()) insert_entry({std::string(name), target.id, target.type, target.cookie});
}

void CachedListing::insert_entry(DirectoryEntry entry) {
  byte_count_ += estimate_byte_count(entry);
  const std::uint64_t cookie = entry.cookie;
  is_exact_ &= entries_.emplace(cookie, std::move(entry)).second;
}

}  // namespace tetherfs::client
