#pragma once

#include "client/session.h"

namespace tetherfs::client {

// The BufferReport that stands in for the registration of modified pages before
// Feature::kRegisteredWriters. Such servers cannot call a writer back, but they refuse to rename or
// link a file with a pending report. See journal/upgrade-window.md.
class PageReport {
 public:
  PageReport(Session& session, ObjectId file) : session_(session), file_(file) {}

  // Returns whether the servers may have the report.
  [[nodiscard]] bool may_exist() const { return may_exist_; }
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // For a report that a predecessor may have sent.
  void restore() { may_exist_ = true; }
  // A renewal replaces a report that a truncation has removed, and reveals a new feature version.
  [[nodiscard]] bool needs_renewal() const {
    return !is_confirmed_ || session_.get_loop().get_monotonic_time() >= renewal_time_;
  }

  // Adds or removes the report. Waits without limit for servers.
  Task<Result<void>> send_report(Credentials credentials, bool is_pending);

 private:
  Session& session_;
  const ObjectId file_;
  bool may_exist_ = false;
  bool is_confirmed_ = false;
  runtime::MonotonicTime renewal_time_;
};

}  // namespace tetherfs::client
