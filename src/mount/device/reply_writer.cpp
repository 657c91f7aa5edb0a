#include "mount/device/reply_writer.h"

#include <algorithm>
#include <chrono>
#include <system_error>

#include "runtime/threads/processor_load.h"

namespace tetherfs::mount {
namespace {

constexpr int kMaxLockAttempts = 500;
constexpr std::size_t kHandoffsPerBacklog = 32;
// Waking a thread costs as much as writing one reply.
constexpr std::size_t kRepliesPerAwakeThread = 6;
constexpr std::chrono::microseconds kPollDuration{60};

std::size_t get_max_thread_count() {
  static const std::size_t count = std::min(runtime::count_usable_processors() / 8, 4U);
  return count;
}

}  // namespace

ReplyWriter::~ReplyWriter() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wake_up_.notify_all();
  threads_.clear();
}

void ReplyWriter::send(fuse_req_t request, Reply reply) {
  if (handoff_count_ == 0) return write_reply(request, reply);
  --handoff_count_;
  // Sleeping for the mutex would stop all upcalls until the loop is woken.
  std::unique_lock lock(mutex_, std::defer_lock);
  for (int count = 0; count < kMaxLockAttempts && !lock.try_lock(); ++count) {
  }
  if (!lock) lock.lock();
  replies_.emplace_back(request, std::move(reply));
  has_replies_ = true;
  if (replies_.size() <= awake_count_ * kRepliesPerAwakeThread ||
      awake_count_ == get_max_thread_count()) {
    return;
  }
  if (++awake_count_ > threads_.size()) {
    try {
      threads_.emplace_back([this] { run_thread(); });
    } catch (const std::system_error&) {
      --awake_count_;
      write_reply(request, replies_.back().second);
      replies_.pop_back();
    }
    return;
  }
  ++wake_up_count_;
  lock.unlock();
  wake_up_.notify_one();
}

void ReplyWriter::record_backlog() {
  if (get_max_thread_count() > 0) handoff_count_ = kHandoffsPerBacklog;
}

std::uint64_t ReplyWriter::get_queued_count() const {
  const std::scoped_lock lock(mutex_);
  return dequeued_count_ + replies_.size();
}

bool ReplyWriter::has_written(std::uint64_t count) const {
  const std::scoped_lock lock(mutex_);
  return (active_indexes_.empty() ? dequeued_count_ : active_indexes_.front()) >= count;
}

void ReplyWriter::run_thread() {
  std::unique_lock lock(mutex_);
  while (!replies_.empty() || !is_stopping_) {
    if (replies_.empty()) {
      --awake_count_;
      wake_up_.wait(lock, [this] { return wake_up_count_ > 0 || is_stopping_; });
      --wake_up_count_;
      continue;
    }
    const auto [request, reply] = std::move(replies_.front());
    replies_.pop_front();
    const std::uint64_t index = active_indexes_.emplace_back(dequeued_count_++);
    has_replies_ = !replies_.empty();
    lock.unlock();
    const auto start_time = std::chrono::steady_clock::now();
    write_reply(request, reply);
    const auto end_time = std::chrono::steady_clock::now();
    const auto deadline = end_time + kPollDuration;
    while (!(has_replies_ && lock.try_lock()) && std::chrono::steady_clock::now() < deadline) {
    }
    if (!lock) lock.lock();
    write_time_ = write_time_.load() + (end_time - start_time);
    std::erase(active_indexes_, index);
  }
}

}  // namespace tetherfs::mount
