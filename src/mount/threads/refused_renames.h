#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>
#include <vector>

#include "mount/node_table.h"
#include "runtime/event_loop.h"
#include "runtime/state/state_store.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Python's shutil.move and Perl's File::Copy::move copy their source after any error of rename(2),
// which would publish an incomplete file. So the process whose rename was refused for that reason
// cannot open the source for reading during the next second.
class RefusedRenames {
 public:
  // No proto::SavedRecordType has this number. docs/takeover.md has the format.
  static constexpr runtime::StateStore::RecordType kRecordType = 200;

  // Restores the refusals of a predecessor. Those that had not expired at `last_contact_time` start
  // again, because their threads may have waited for the takeover. Call just before serving.
  void attach_store(runtime::StateStore& store, runtime::MonotonicTime last_contact_time,
                    runtime::MonotonicTime now);

  void record_refusal(pid_t thread, ObjectId object, const NodeEntry& source,
                      runtime::MonotonicTime now);
  // Call for each upcall. The time for which `thread` waits for the mount does not count.
  void record_reply(pid_t thread, runtime::MonotonicTime arrival_time, runtime::MonotonicTime now);
  // Call once a rename of `source` has succeeded.
  void remove_source(const NodeEntry& source);
  // Call with the result of each LOOKUP. Another name shows that another client has published it.
  void record_lookup(ObjectId object, std::string_view name);
  // Call once `object` is accepted or opened for writing.
  void remove_object(ObjectId object);

  // Returns whether a read-only OPEN or an OPENDIR of `object` must fail.
  [[nodiscard]] bool is_open_refused(pid_t thread, ObjectId object,
                                     runtime::MonotonicTime arrival_time) const;

 private:
  struct Refusal {
    pid_t thread = 0;
    ObjectId object{};
    NodeEntry source;
    runtime::MonotonicTime expiry_time;
    std::optional<runtime::StateStore::Record> record{};
  };

  // Adds the record of `refusal`, or updates its expiry time.
  void save_refusal(Refusal& refusal);

  runtime::StateStore* store_ = nullptr;
  std::vector<Refusal> refusals_;  // The oldest first.
};

}  // namespace tetherfs::mount
