#include "mount/takeover/upcall_log.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

using Record = runtime::StateStore::Record;

// The daemon may have changed an upcall in the read buffer, so its copy is recovered first.
constexpr std::uint64_t kCopyKey = 0;
constexpr std::uint64_t kReadBufferKey = 1;
constexpr std::uint64_t kInterruptBit = 1;  // FUSE_INT_REQ_BIT
// libfuse reads up to 256 pages of data and 4 KiB of headers.
constexpr std::size_t kReadBufferPages = 257;

const fuse_in_header& get_header(const Record& record) {
  return *reinterpret_cast<const fuse_in_header*>(record.get_bytes().data());
}

std::optional<runtime::MonotonicTime> read_arrival_time(const Record& record) {
  if (record.get_key() != kCopyKey) return std::nullopt;
  const std::span<char> suffix = record.get_bytes().subspan(get_header(record).len);
  runtime::MonotonicTime time;
  if (suffix.size() != sizeof time) return std::nullopt;
  std::memcpy(&time, suffix.data(), sizeof time);
  return time;
}

bool has_reply(const fuse_in_header& header) {
  return header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET &&
         header.opcode != FUSE_INTERRUPT && header.opcode != FUSE_NOTIFY_REPLY;
}

// Asks the kernel to repeat the upcall's INTERRUPT. It does so if there was one, fails with EINVAL
// if there was none, and fails with ENOENT if the upcall has had its reply: fuse_dev_do_write.
bool is_unanswered(int device, std::uint64_t id) {
  const fuse_out_header reply{.len = sizeof reply, .error = -EAGAIN, .unique = id | kInterruptBit};
  return write(device, &reply, sizeof reply) >= 0 || errno == EINVAL;
}

}  // namespace

void UpcallLog::attach_store(runtime::StateStore& store, int device) {
  store_ = &store;
  for (Record& record : store.take_records(proto::SAVED_UPCALL)) {
    const fuse_in_header& header = get_header(record);
    if (header.unique != 0 && has_reply(header) && !contains(header.unique) &&
        is_unanswered(device, header.unique)) {
      upcalls_.emplace(header.unique, std::move(record));
    }
  }
  for (Record& record : store.take_records(proto::SAVED_RESULT)) {
    if (const std::uint64_t id = record.get_key(); contains(id))
      results_.emplace(id, std::move(record));
  }
  allocate_read_buffer();
}

void UpcallLog::save_upcall(runtime::MonotonicTime arrival_time) {
  const fuse_in_header& header = get_header(read_buffer_);
  if (!has_reply(header)) return store_->commit();
  Record& record = upcalls_[header.unique];
  if (header.opcode == FUSE_WRITE && header.len > read_buffer_.get_bytes().size() / 2) {
    record = std::move(read_buffer_);
    return allocate_read_buffer();
  }
  record = store_->add_record(proto::SAVED_UPCALL, kCopyKey, header.len + sizeof arrival_time);
  std::memcpy(record.get_bytes().data(), &header, header.len);
  std::memcpy(record.get_bytes().subspan(header.len).data(), &arrival_time, sizeof arrival_time);
  store_->commit();
}

void UpcallLog::save_result(std::uint64_t id, int error) {
  if (!contains(id)) return;
  const Record& record = results_[id] = store_->add_record(proto::SAVED_RESULT, id, sizeof error);
  std::memcpy(record.get_bytes().data(), &error, sizeof error);
}

std::optional<int> UpcallLog::find_result(std::uint64_t id) const {
  const auto result = results_.find(id);
  if (result == results_.end()) return std::nullopt;
  int error = 0;
  std::memcpy(&error, result->second.get_bytes().data(), sizeof error);
  return error;
}

void UpcallLog::record_reply(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  answered_ids_.push_back(id);
}

void UpcallLog::remove_answered_upcalls(absl::FunctionRef<void(std::uint64_t)> on_removal) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) removed_ids_.swap(answered_ids_);
  for (const std::uint64_t id : removed_ids_) {
    upcalls_.erase(id);
    results_.erase(id);
    on_removal(id);
  }
  removed_ids_.clear();
}

std::vector<std::uint64_t> UpcallLog::list_ids() const {
  std::vector<std::uint64_t> ids;
  ids.reserve(upcalls_.size());
  for (const auto& [id, record] : upcalls_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

std::span<const char> UpcallLog::get_bytes(std::uint64_t id) const {
  const Record& record = upcalls_.at(id);
  return record.get_bytes().first(get_header(record).len);
}

std::optional<runtime::MonotonicTime> UpcallLog::find_arrival_time(std::uint64_t id) const {
  return read_arrival_time(upcalls_.at(id));
}

runtime::MonotonicTime UpcallLog::find_last_arrival_time(runtime::StateStore& store) {
  runtime::MonotonicTime last_time{};
  for (const Record& record : store.peek_records(proto::SAVED_UPCALL))
    last_time = std::max(last_time, read_arrival_time(record).value_or(last_time));
  return last_time;
}

// After a SIGKILL the kernel faults no page in, and would fail the upcall that it is copying.
void UpcallLog::allocate_read_buffer() {
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  read_buffer_ =
      store_->add_record(proto::SAVED_UPCALL, kReadBufferKey, kReadBufferPages * page_bytes);
  const std::span<char> bytes = read_buffer_.get_bytes();
  std::ranges::fill(bytes.first(sizeof(fuse_in_header)), 0);
  for (std::size_t page = 1; page <= kReadBufferPages; ++page) bytes[page * page_bytes - 1] = 0;
  store_->commit();
}

}  // namespace tetherfs::mount
