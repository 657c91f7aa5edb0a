#include "raft/outbox.h"

#include <algorithm>
#include <utility>

namespace tetherfs::raft {

namespace {

bool is_same_kind(const OutboundMessage& left, const OutboundMessage& right) {
  return left.receiver == right.receiver && left.message.term() == right.message.term() &&
         left.message.body_case() == right.message.body_case() &&
         left.message.vote_response().is_pre_vote() == right.message.vote_response().is_pre_vote();
}

}  // namespace

void Outbox::add_after_write(WriteId write, OutboundMessage outbound) {
  if (write <= durable_write_) {
    add(std::move(outbound));
    return;
  }
  for (auto held = held_.rbegin(); held != held_.rend() && held->write == write; ++held) {
    if (!is_same_kind(held->outbound, outbound)) continue;
    if (outbound.message.append_accepted().match_index() >=
        held->outbound.message.append_accepted().match_index()) {
      held->outbound = std::move(outbound);
    }
    return;
  }
  held_.push_back({write, std::move(outbound)});
}

void Outbox::release(WriteId write) {
  durable_write_ = std::max(durable_write_, write);
  while (!held_.empty() && held_.front().write <= durable_write_) {
    add(std::move(held_.front().outbound));
    held_.pop_front();
  }
}

std::vector<OutboundMessage> Outbox::take_ready() { return std::exchange(ready_, {}); }

}  // namespace tetherfs::raft
