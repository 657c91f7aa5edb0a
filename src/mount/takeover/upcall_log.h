#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "runtime/event_loop.h"
#include "runtime/state/state_store.h"

namespace tetherfs::mount {

// Keeps each upcall in the StateStore until its reply is written, so that a successor can serve it.
// The kernel copies upcalls straight into the store, so no kill can lose one. An upcall's id is
// fuse_in_header::unique. Only record_reply may be called on another thread than the event loop's.
class UpcallLog {
 public:
  // Keeps those saved upcalls for which the kernel of `device` still awaits a reply.
  void attach_store(runtime::StateStore& store, int device);

  // Returns the memory for the next read of the device.
  [[nodiscard]] void* get_read_buffer() const { return read_buffer_.get_bytes().data(); }
  // Call after each successful read, before the upcall is changed. Commits the store. The memory of
  // that read stays valid until remove_answered_upcalls.
  void save_upcall(runtime::MonotonicTime arrival_time);
  // For an upcall whose reply is only `error`, which may be 0. After the next commit, a successor
  // sends that reply instead of running the handler again.
  void save_result(std::uint64_t id, int error);
  [[nodiscard]] std::optional<int> find_result(std::uint64_t id) const;
  // Call after the reply was written.
  void record_reply(std::uint64_t id);
  void remove_answered_upcalls(absl::FunctionRef<void(std::uint64_t id)> on_removal);

  [[nodiscard]] bool contains(std::uint64_t id) const { return upcalls_.contains(id); }
  // In the order in which the kernel has sent them.
  [[nodiscard]] std::vector<std::uint64_t> list_ids() const;
  // Requires `contains`.
  [[nodiscard]] std::span<const char> get_bytes(std::uint64_t id) const;
  // Requires `contains`. A large WRITE, and an upcall from an earlier release, have no such time.
  [[nodiscard]] std::optional<runtime::MonotonicTime> find_arrival_time(std::uint64_t id) const;
  // Includes answered upcalls. Returns the clock's epoch if there is none. Call before
  // attach_store.
  [[nodiscard]] static runtime::MonotonicTime find_last_arrival_time(runtime::StateStore& store);

 private:
  void allocate_read_buffer();

  runtime::StateStore* store_ = nullptr;
  runtime::StateStore::Record read_buffer_;
  absl::flat_hash_map<std::uint64_t, runtime::StateStore::Record> upcalls_;
  absl::flat_hash_map<std::uint64_t, runtime::StateStore::Record> results_;
  std::vector<std::uint64_t> removed_ids_;

  std::mutex mutex_;
  std::vector<std::uint64_t> answered_ids_;
};

}  // namespace tetherfs::mount
