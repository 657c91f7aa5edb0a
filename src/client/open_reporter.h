#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/session.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// Keeps retained objects from being collected as orphans. A round of reports starts every third of
// the orphan grace period and is spread over half of that interval. It skips objects that were
// retained only just, so a short open costs no request, and every object is still reported within
// two thirds of the grace period.
class OpenReporter {
 public:
  // Retains an object during its lifetime.
  class Guard {
   public:
    Guard(OpenReporter& reporter, ObjectId object) : reporter_(reporter), object_(object) {
      reporter_.retain(object_);
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { reporter_.release(object_); }

   private:
    OpenReporter& reporter_;
    const ObjectId object_;
  };

  explicit OpenReporter(Session& session) : session_(session) {}

  void retain(ObjectId object);
  // Does nothing if `object` is not retained.
  void release(ObjectId object);

 private:
  struct Retention {
    std::uint64_t count = 0;
    runtime::MonotonicTime start_time;
  };

  Task<void> report_while_retained();
  [[nodiscard]] std::vector<proto::Request> make_reports(
      runtime::MonotonicTime max_start_time) const;
  Task<void> send_report(proto::Request report, runtime::Duration delay,
                         runtime::MonotonicTime deadline);

  Session& session_;
  absl::btree_map<ObjectId, Retention> retentions_;  // The order groups objects by partition.
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
