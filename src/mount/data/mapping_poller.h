#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/extended_client.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

class PageCache;

// Polls the files that may have modified pages, for their client::OutageTracker. After an outage,
// a write-back is refused if the file was truncated to zero meanwhile, because its stores may be
// older. The poller ends that condition for all but the pages from before such a truncation.
class MappingPoller {
 public:
  MappingPoller(runtime::EventLoop& loop, client::ExtendedClient& client, PageCache& page_cache)
      : loop_(loop), client_(client), page_cache_(page_cache) {}

  // Polls in `scope` until no file is open. Does nothing if it already polls.
  void start_polling(runtime::TaskScope& scope);

 private:
  Task<void> poll_files();
  // `file` is the result of a query that started at `query_time`.
  Task<void> finish_outage(ObjectId id, Result<Attributes> file, runtime::MonotonicTime query_time);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  PageCache& page_cache_;
  bool is_polling_ = false;
  absl::flat_hash_set<ObjectId> recovering_files_;
};

}  // namespace tetherfs::mount
