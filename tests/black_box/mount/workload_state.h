#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_set.h>
#include <asio/thread_pool.hpp>

#include "black_box/workload.h"
#include "tetherfs/client_thread.h"

namespace tetherfs::black_box::mount {

// Unwinds a thread once any thread has reported a violation.
struct WorkloadAborted {};

// What all threads of the workload share. Thread-safe.
class WorkloadState {
 public:
  WorkloadState(const WorkloadContext& context, asio::thread_pool& launcher);

  [[nodiscard]] const WorkloadContext& get_context() const { return context_; }
  // Returns a thread that has no descriptor on a mount, and so may start processes.
  [[nodiscard]] asio::thread_pool& get_launcher() const { return launcher_; }
  // Returns the library client on the host of mount `host_index`.
  [[nodiscard]] ClientThread& get_client(std::size_t host_index) { return clients_[host_index]; }

  [[nodiscard]] std::uint64_t allocate_round_number() { return round_count_++; }
  void add_count(const std::string& name, std::uint64_t count = 1);
  // Returns false if `inode` is among the most recent 250,000 or more that were registered.
  [[nodiscard]] bool register_new_inode(std::uint64_t inode);

  // Keeps only the first violation, since later ones may be its consequences.
  [[noreturn]] void report_violation(Violation violation);
  void throw_if_aborted() const;

  [[nodiscard]] WorkloadReport get_report() const;

 private:
  const WorkloadContext& context_;
  asio::thread_pool& launcher_;
  std::deque<ClientThread> clients_;
  std::atomic<std::uint64_t> round_count_ = 0;
  std::atomic<bool> is_aborted_ = false;
  mutable std::mutex mutex_;
  WorkloadReport report_;
  absl::flat_hash_set<std::uint64_t> recent_inodes_;
  absl::flat_hash_set<std::uint64_t> older_inodes_;
};

}  // namespace tetherfs::black_box::mount
