#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_set.h>

#include "black_box/workload.h"

namespace tetherfs::black_box::mount {

// Unwinds a thread once any thread has reported a violation.
struct WorkloadAborted {};

// What all threads of the workload share. Thread-safe.
class WorkloadState {
 public:
  explicit WorkloadState(const WorkloadContext& context) : context_(context) {}

  [[nodiscard]] const WorkloadContext& get_context() const { return context_; }

  void add_count(const std::string& name, std::uint64_t count = 1);
  // Returns false if `inode` is among the most recent 250,000 or more that were registered.
  [[nodiscard]] bool register_new_inode(std::uint64_t inode);

  // Keeps only the first violation, since later ones may be its consequences.
  [[noreturn]] void report_violation(Violation violation);
  void throw_if_aborted() const;

  [[nodiscard]] WorkloadReport get_report() const;

 private:
  const WorkloadContext& context_;
  std::atomic<bool> is_aborted_ = false;
  mutable std::mutex mutex_;
  WorkloadReport report_;
  absl::flat_hash_set<std::uint64_t> recent_inodes_;
  absl::flat_hash_set<std::uint64_t> older_inodes_;
};

}  // namespace tetherfs::black_box::mount
