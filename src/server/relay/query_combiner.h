#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/task_scope.h"
#include "server/relay/relay_session.h"

namespace tetherfs::server {

// A request waits at most this long for a slot in the window. Its client then repeats it.
inline constexpr std::chrono::seconds kMaxQueueTime{1};

// Answers the shareable queries of one relay from its cache, and sends the others to the leader
// with one in flight per key. A reply goes only to callers that arrived before its query was sent,
// so it is as recent as one of their own.
class QueryCombiner {
 public:
  QueryCombiner(RelayContext& context, RelaySession& session)
      : context_(context), session_(session) {}

  // `request` has no element of `leases`, and must outlive the Task.
  Task<SharedReply> answer_query(const proto::Request& request);

 private:
  // The callers of one key that wait for the next query.
  struct Batch {
    proto::Request request;
    runtime::MonotonicTime start_time = runtime::kNoDeadline;  // Of the oldest call.
    std::vector<runtime::Promise<SharedReply>> callers;
  };
  using Batches = std::map<std::string, Batch>;

  [[nodiscard]] SharedReply find_current_reply(const std::string& key);
  Task<void> answer_batches(Batches::iterator position);
  // Returns whether the next query of the key should be delayed.
  Task<bool> send_query(const std::string& key, Batch& next_batch);

  RelayContext& context_;
  RelaySession& session_;
  Batches batches_;  // Each has an answer_batches task.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
