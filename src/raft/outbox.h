#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/ids.h"
#include "protocol/raft.pb.h"

namespace tetherfs::raft {

// Numbers a node's writes to stable storage, from 1.
using WriteId = std::uint64_t;

struct OutboundMessage {
  ServerId receiver;
  proto::RaftMessage message;
};

// A node's unsent messages. Those that promise durable state are held until it is durable.
//
// A held message keeps the term in which it was made, so releasing it after a conflicting
// truncation or a newer vote is the same as a delay in the network.
class Outbox {
 public:
  void add(OutboundMessage outbound) { ready_.push_back(std::move(outbound)); }

  // Holds `outbound` until `write` is durable. It replaces a held message that it supersedes, so
  // that retransmitted requests cannot grow the queue while the disk stalls.
  void add_after_write(WriteId write, OutboundMessage outbound);

  // All writes up to `write` are durable.
  void release(WriteId write);

  [[nodiscard]] WriteId get_durable_write() const { return durable_write_; }
  [[nodiscard]] std::vector<OutboundMessage> take_ready();

 private:
  struct HeldMessage {
    WriteId write;
    OutboundMessage outbound;
  };

  std::vector<OutboundMessage> ready_;
  std::deque<HeldMessage> held_;
  WriteId durable_write_ = 0;
};

}  // namespace tetherfs::raft
