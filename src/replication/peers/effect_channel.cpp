#include "replication/peers/effect_channel.h"

#include <utility>

#include <absl/container/inlined_vector.h>

#include "base/big_endian.h"
#include "base/units.h"
#include "replication/replica.h"
#include "storage/effects.h"

namespace tetherfs::replication {
namespace {

constexpr std::size_t kMaxBatchBytes = 256 * kKibibyte;
constexpr std::size_t kMaxInboundBatchCount = 16;
constexpr int kMaxWaitTicks = 2;
constexpr std::size_t kSizeBytes = sizeof(std::uint64_t);

std::string_view read_effects(std::string_view bytes, std::size_t offset) {
  return bytes.substr(offset + kSizeBytes, read_big_endian(bytes.substr(offset)));
}

bool is_batch_complete(std::string_view bytes) {
  while (bytes.size() >= kSizeBytes) {
    const std::string_view effects = read_effects(bytes, 0);
    if (effects.size() != read_big_endian(bytes) || !storage::are_effects_complete(effects)) {
      return false;
    }
    bytes.remove_prefix(kSizeBytes + effects.size());
  }
  return bytes.empty();
}

}  // namespace

void EffectChannel::queue_effects(LogIndex index, std::string_view effects) {
  for (auto& [receiver, batch] : outbound_batches_) {
    if (batch.next_index != index || batch.bytes.empty()) {
      batch.bytes.clear();
      batch.first_index = index;
    }
    if (batch.bytes.size() + effects.size() > kMaxBatchBytes) continue;
    append_big_endian(batch.bytes, effects.size());
    batch.bytes.append(effects);
    batch.next_index = index + 1;
  }
}

void EffectChannel::attach_effects(ServerId receiver, proto::RaftMessage& message) {
  Batch& batch = outbound_batches_[receiver];
  if (batch.bytes.empty()) return;
  message.set_first_effects_index(batch.first_index);
  message.set_effects(batch.bytes);
  batch.bytes.clear();
}

void EffectChannel::receive_effects(proto::RaftMessage& message) {
  if (message.effects().empty() || inbound_batches_.size() == kMaxInboundBatchCount) return;
  if (!is_batch_complete(message.effects())) return;
  inbound_batches_.push_back({.next_index = message.first_effects_index(),
                              .bytes = std::move(*message.mutable_effects()),
                              .term = message.term()});
  wait_ticks_ = kMaxWaitTicks;
}

std::optional<std::string_view> EffectChannel::find_effects(LogIndex index) {
  for (; !inbound_batches_.empty(); inbound_batches_.pop_front()) {
    Batch& batch = inbound_batches_.front();
    if (batch.next_index > index) return "";
    // Only index and term together identify an entry: a forced recovery reuses committed indexes.
    if (!replica_.node.get_log().contains(index, batch.term)) continue;
    for (; batch.offset < batch.bytes.size(); ++batch.next_index) {
      const std::string_view effects = read_effects(batch.bytes, batch.offset);
      if (batch.next_index == index) {
        if (index > announced_index_) announce_rows(batch);
        return effects;
      }
      batch.offset += kSizeBytes + effects.size();
    }
  }
  if (wait_ticks_ > 0 && !replica_.node.is_leader()) return std::nullopt;
  return "";
}

void EffectChannel::announce_rows(const Batch& batch) {
  absl::InlinedVector<storage::RowKey, 8 * kMaxAnnouncedCommands> rows;
  std::size_t offset = batch.offset;
  for (std::size_t count = 0; count < kMaxAnnouncedCommands && offset < batch.bytes.size();
       ++count) {
    std::string_view effects = read_effects(batch.bytes, offset);
    offset += kSizeBytes + effects.size();
    announced_index_ = batch.next_index + count;
    while (!effects.empty()) {
      const storage::RowKey row = storage::consume_effect(effects).row;
      if (rows.empty() || rows.back() != row) rows.push_back(row);
    }
  }
  replica_.store.announce_rows(rows);
}

}  // namespace tetherfs::replication
