#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "client/notifier.h"
#include "client/size_watch.h"
#include "protocol/rpc.pb.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

class Session;

// Keeps one poll at each partition in which the session watches sizes, and runs the refreshes.
class SizeWatchClient {
 public:
  explicit SizeWatchClient(Session& session) : session_(session) {}

  // Implements ExtendedClient::watch_size.
  [[nodiscard]] std::unique_ptr<SizeWatch> add_watch(ObjectId file, SizeWatch::Refresh refresh);

 private:
  class Watch;
  struct Entry {
    [[nodiscard]] bool has_gap() const { return refreshed_gap_count != gap_count; }

    ObjectId file{};
    SizeWatch::Refresh refresh;
    std::uint64_t gap_count = 1;
    std::uint64_t refreshed_gap_count = 0;  // `gap_count` at the start of a successful refresh.
    std::size_t refresh_count = 0;          // Of those in progress.
  };
  using EntryPointer = std::shared_ptr<Entry>;
  struct Partition {
    Notifier changed;
    std::map<std::uint64_t, EntryPointer> entries{};  // By the number of their creation.
    bool is_polling = false;
    // Sequences of polls. Until `answered_sequence` is `required_sequence`, no poll waits.
    std::uint64_t required_sequence = 0;
    std::uint64_t answered_sequence = 0;
    proto::WatchSizesReply last_reply{};
  };

  Task<void> poll_partition(GroupId id, Partition& partition);
  Task<void> send_poll(GroupId id, Partition& partition, proto::Request request,
                       std::optional<Result<proto::Response>>& response);
  Task<void> apply_reply(Partition& partition, std::vector<EntryPointer> entries,
                         proto::WatchSizesReply reply);
  static Task<void> run_refresh(Partition& partition, EntryPointer entry);

  Session& session_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::map<GroupId, Partition> partitions_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
