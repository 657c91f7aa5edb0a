#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <asio/thread_pool.hpp>

#include "runtime/log_throttle.h"
#include "runtime/net/eviction_queue.h"
#include "runtime/net/tcp_listener.h"

namespace tetherfs::runtime {

// The accepted connections of a TcpListener that have not authenticated yet. It reads the preamble,
// performs the TLS handshake and passes the connection to its shard.
//
// Its I/O runs on `loop`, and its cryptography on threads of its own. Those serve source addresses
// that exceed their share last. Otherwise they serve handshakes that have begun first, and then the
// newest connection: under overload, the opener of an old one has probably timed out. Pending
// operations share its ownership.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  AdmissionQueue(EpollEventLoop& loop, std::vector<TcpNetwork*> shards, ListenerOptions options);

  void add_connection(FileDescriptor descriptor);
  // Closes all connections and waits for the threads.
  void close();

 private:
  struct Candidate;
  using CandidatePointer = std::shared_ptr<Candidate>;
  using Id = EvictionQueue::Id;
  using Priority = std::tuple<bool, bool, Id>;  // (is within its source's share, has started, id)

  // Each returns false if the connection must close.
  [[nodiscard]] bool read_preamble(Candidate& candidate);
  [[nodiscard]] bool read_handshake_input(Candidate& candidate);

  void start_handshake_steps();
  void finish_handshake_step(const CandidatePointer& candidate);
  void log_refusal(Candidate& candidate, const std::string& cause);
  void discard(Id id);

  EpollEventLoop& loop_;
  std::vector<TcpNetwork*> shards_;
  ListenerOptions configured_options_;
  ListenerOptions options_;  // For the descriptor limit at the last accept.
  std::size_t idle_thread_count_;
  asio::thread_pool threads_;

  Id last_id_ = 0;
  absl::btree_map<Id, CandidatePointer> candidates_;
  EvictionQueue unstarted_ids_;  // These have no TLS state yet.
  EvictionQueue started_ids_;
  absl::btree_set<Priority> runnable_;  // The candidates that have input and wait for a thread.
  absl::btree_map<std::string, int> step_counts_by_source_;  // Of the current period.
  MonotonicTime period_end_time_;
  LogThrottle refusal_log_;
};

}  // namespace tetherfs::runtime
