#include "vfs/kernel_size.h"

#include <algorithm>
#include <iterator>

#include "base/planted_bug.h"

namespace tetherfs::vfs {
namespace {

using Type = PendingReply::Type;

// Only an unreachable inode or a starved holder of its lock gets this many.
constexpr std::size_t kMaxReplacedSizeCount = 4096;
constexpr std::uint64_t kUnfinishedSequence = UINT64_MAX;

}  // namespace

void KernelSize::set_recorded(std::uint64_t size) {
  if (size == size_) return;
  size_ = size;
  min_size_ = std::min(min_size_, size);
  max_size_ = std::max(max_size_, size);
  for (PendingReply& reply : replies_) reply.is_superseded = true;
}

void KernelSize::record_replacement(ThreadId thread) {
  replaced_sizes_.push_back({size_, thread, kUnfinishedSequence});
  if (max_size_ != size_) replaced_sizes_.push_back({max_size_, thread, kUnfinishedSequence});
  // The oldest is kept, because a starved caller has read it.
  while (replaced_sizes_.size() > kMaxReplacedSizeCount)
    replaced_sizes_.erase(std::next(replaced_sizes_.begin()));
}

void KernelSize::finish_replacement() {
  for (ReplacedSize& size : replaced_sizes_) {
    if (size.sequence == kUnfinishedSequence) size.sequence = ++sequence_;
  }
}

void KernelSize::clear_replaced_sizes() {
  std::erase_if(replaced_sizes_,
                [](const auto& size) { return size.sequence != kUnfinishedSequence; });
}

void KernelSize::limit_min(std::uint64_t size) {
  min_size_ = std::min(min_size_, size);
  if (size >= size_) return;
  for (PendingReply& reply : replies_) reply.is_superseded = true;
}

std::uint64_t KernelSize::get_min_after_raise() const {
  std::uint64_t size = size_;
  for (const PendingReply& reply : replies_) size = std::min(size, reply.get_upper_limit());
  return size;
}

std::uint64_t KernelSize::get_max_after_lowering() const {
  std::uint64_t size = size_;
  for (const PendingReply& reply : replies_) size = std::max(size, reply.get_lower_limit());
  return size;
}

void KernelSize::finish_raise(std::uint64_t min_size) {
  min_size_ = std::max(min_size_, std::min(min_size, get_min_after_raise()));
}

void KernelSize::finish_lowering(std::uint64_t max_size) {
  max_size_ = std::min(max_size_, std::max(max_size, get_max_after_lowering()));
  for (PendingReply& reply : replies_) reply.size_lease.reset();
}

std::uint64_t KernelSize::add_reply(PendingReply reply) {
  reply.sequence = ++sequence_;
  max_size_ = std::max(max_size_, reply.size);
  if (!reply.has_inode_lock() || !is_planted(PlantedBug::kNoReplyBarrier))
    replies_.push_back(reply);
  return reply.sequence;
}

const PendingReply* KernelSize::find_reply(std::uint64_t sequence) const {
  const auto reply = std::ranges::find(replies_, sequence, &PendingReply::sequence);
  return reply != replies_.end() ? &*reply : nullptr;
}

bool KernelSize::has_conflict(std::uint64_t new_size) const {
  return std::ranges::any_of(replies_,
                             [=](const auto& reply) { return reply.conflicts_with(new_size); });
}

bool KernelSize::is_set_by_lock_holder() const {
  return !has_conflict(size_) && std::ranges::any_of(replies_, [](const PendingReply& reply) {
    return reply.type == Type::kSetAttributes && !reply.is_superseded;
  });
}

bool KernelSize::are_conflicts_watched(std::uint64_t new_size) const {
  return std::ranges::all_of(replies_, [=](const PendingReply& reply) {
    return reply.is_watched || !reply.conflicts_with(new_size);
  });
}

// An applied reply shows i_size, unless another one may yet change it.
template <typename Predicate>
void KernelSize::confirm_replies(Predicate is_applied) {
  bool has_min_size = false;
  bool has_max_size = false;
  const bool is_settled = !has_conflict(size_);
  std::erase_if(replies_, [&](const PendingReply& reply) {
    if (!is_applied(reply)) return false;
    if (reply.type == Type::kGetAttributes || (reply.type == Type::kCreate && reply.is_superseded))
      truncation_offset_ = std::min(truncation_offset_, reply.size);
    if (reply.has_inode_lock() && !reply.is_superseded && reply.size == size_) {
      has_min_size = true;
      has_max_size = reply.type == Type::kSetAttributes;
    }
    return true;
  });
  if (is_settled && has_min_size) min_size_ = size_;
  if (is_settled && has_max_size) max_size_ = size_;
}

void KernelSize::record_page_wait(std::uint64_t sequence) {
  const auto reply = std::ranges::find(replies_, sequence, &PendingReply::sequence);
  if (reply == replies_.end() || reply->type == Type::kWrite) return;
  reply->has_set_size = true;
  reply->size_lease.reset();
  // The READ of that page needs an exact size, and no lowering is possible once the file has grown.
  if (reply->type != Type::kSetAttributes || reply->is_superseded || reply->size != size_) return;
  if (!has_conflict(size_)) max_size_ = size_;
}

void KernelSize::confirm_reply(std::uint64_t sequence) {
  confirm_replies([=](const PendingReply& reply) { return reply.sequence == sequence; });
}

void KernelSize::confirm_thread(ThreadId thread) {
  if (thread == 0 || replies_.empty()) return;
  confirm_replies([=](const PendingReply& reply) { return reply.thread == thread; });
}

void KernelSize::confirm_descriptor(const OpenFile& descriptor, Type type) {
  confirm_replies([&](const PendingReply& reply) {
    return reply.descriptor == &descriptor && reply.type == type;
  });
}

void KernelSize::retire_replaced_sizes(std::uint64_t sequence) {
  std::erase_if(replaced_sizes_, [=](const auto& size) { return size.sequence <= sequence; });
}

void KernelSize::confirm_lock_holder() {
  confirm_replies([](const PendingReply& reply) { return reply.has_inode_lock(); });
}

std::uint64_t KernelSize::take_pending_write() {
  std::uint64_t size = 0;
  std::erase_if(replies_, [&](const PendingReply& reply) {
    if (reply.type == Type::kWrite) size = reply.size;
    return reply.type == Type::kWrite;
  });
  confirm_lock_holder();
  return size;
}

std::uint64_t KernelSize::take_truncation_offset() {
  std::uint64_t offset = std::exchange(truncation_offset_, UINT64_MAX);
  if (size_ < max_size_) offset = std::min(offset, size_);
  for (const PendingReply& reply : replies_) {
    if (!reply.has_inode_lock()) offset = std::min(offset, reply.size);
  }
  return offset;
}

bool KernelSize::may_have_had(std::uint64_t size, ThreadId thread,
                              std::uint64_t min_sequence) const {
  return size == size_ || size == max_size_ ||
         std::ranges::any_of(replaced_sizes_, [&](const ReplacedSize& replaced) {
           return replaced.size == size && replaced.sequence > min_sequence &&
                  (thread == 0 || replaced.thread != thread);
         });
}

}  // namespace tetherfs::vfs
