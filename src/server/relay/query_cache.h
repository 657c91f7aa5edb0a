#pragma once

#include <cstddef>
#include <list>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "server/relay/leader_reply.h"

namespace tetherfs::server {

// Returns whether one execution of `request` can answer several callers.
[[nodiscard]] bool is_shareable_query(const proto::Request& request);

// Requests with equal keys get equal replies from one state. A key includes the credentials and
// the key scope, so the leader has made every permission check for each caller.
[[nodiscard]] std::string make_query_key(proto::Request request);

// Returns whether the shareable `query` has the reply in `response` until one of its grants is
// recalled.
[[nodiscard]] bool is_reply_covered(const proto::Query& query, const proto::Response& response);

// The covered replies of a shard's relays, by key. It evicts the least recently used. A reply is
// current only while its relay holds its grants, which the caller must check.
class QueryCache {
 public:
  static constexpr std::size_t kMaxBytes = 16 * kMebibyte;

  // Returns null if there is none.
  [[nodiscard]] SharedReply find_reply(std::string_view key);
  void store_reply(std::string key, SharedReply reply);

 private:
  struct Entry {
    std::string key;
    SharedReply reply;
    std::size_t byte_count = 0;
  };
  using Entries = std::list<Entry>;

  void erase_entry(Entries::iterator entry);

  Entries entries_;  // The most recently used is first.
  absl::flat_hash_map<std::string_view, Entries::iterator, std::hash<std::string_view>> index_;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::server
