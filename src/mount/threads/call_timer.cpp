#include "mount/threads/call_timer.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <chrono>
#include <variant>

#include "mount/threads/current_call.h"
#include "mount/upcall.h"
#include "preload/ioctls.h"
#include "protocol/saved_state.pb.h"
#include "vfs/open_file.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kMinWaitDuration{100};
constexpr std::chrono::seconds kMinUnidentifiedWaitDuration{1};
// An upcall that arrives this long after a wait is of another call, even if its registers are
// equal.
constexpr std::chrono::seconds kMaxUpcallGap{3};

bool is_stale(const Reply& reply) {
  const auto* error = std::get_if<Error>(&reply);
  return error != nullptr && *error == Error::kStale;
}

bool has_entry_operand(std::uint32_t opcode) {
  return opcode == FUSE_RENAME || opcode == FUSE_RENAME2 || opcode == FUSE_UNLINK;
}

bool is_call_tag(std::uint64_t value) { return value >> 32 == preload::kCallTagPrefix; }

// Returns the same value for all system calls of one rename or unlink, which share the address of
// its path. mv(1) first tries RENAME_NOREPLACE, and the preload library first opens the parents.
std::size_t identify_call(const SystemCall& call) {
  const SystemCall::Arguments& arguments = call.arguments;
  if (call.number == SYS_renameat || call.number == SYS_renameat2 || call.number == SYS_unlinkat)
    return preload::make_call_tag(arguments[1]);
  if (call.is_rename) return preload::make_call_tag(arguments[0]);
  // The register of another call may still hold a tag.
  const bool may_be_of_library = call.number == SYS_ioctl || call.number == SYS_faccessat2 ||
                                 (call.number == SYS_openat && (arguments[2] & O_DIRECTORY) != 0);
  return may_be_of_library && is_call_tag(arguments[5]) ? arguments[5] : call.signature;
}

// After a token or an error, the preload library continues with another system call.
bool is_unfinished_ioctl(const Upcall& upcall, const Reply& reply) {
  const auto* result = std::get_if<DataReply>(&reply);
  return upcall.get_header().opcode == FUSE_IOCTL &&
         (result == nullptr || result->data.size() > sizeof(fuse_ioctl_out));
}

// The kernel removes O_TRUNC from an OPEN, and sends a SETATTR after the reply. Only a writable
// descriptor has a fence that covers that SETATTR.
bool is_read_only_open(const Upcall& upcall, const Reply& reply) {
  const auto* opened = std::get_if<fuse_file_info>(&reply);
  if (upcall.get_header().opcode != FUSE_OPEN || opened == nullptr) return false;
  const vfs::OpenFile* file = upcall.get_state().descriptors.find_open_file(opened->fh);
  return file != nullptr && !file->is_writable();
}

bool is_finished(const auto& wait, const Upcall& upcall) {
  return wait.final_upcall != 0 && wait.final_upcall != upcall.get_header().id;
}

void encode_wait(const auto& wait, runtime::MonotonicTime now, proto::SavedWait& saved) {
  saved.set_start_time(std::chrono::nanoseconds(wait.start_time.time_since_epoch()).count());
  saved.set_end_time(std::chrono::nanoseconds(wait.end_time.time_since_epoch()).count());
  saved.set_is_recent(now - wait.end_time < kMaxUpcallGap);
  saved.set_final_upcall(wait.final_upcall);
}

// No upcall arrives during a takeover, so its duration does not count towards kMaxUpcallGap.
void decode_wait(const proto::SavedWait& saved, runtime::MonotonicTime now, auto& wait) {
  wait.start_time = runtime::MonotonicTime(std::chrono::nanoseconds(saved.start_time()));
  wait.end_time =
      saved.is_recent() ? now : runtime::MonotonicTime(std::chrono::nanoseconds(saved.end_time()));
  wait.final_upcall = saved.final_upcall();
}

}  // namespace

bool CallTimer::needs_start_time(const Upcall& upcall) {
  const std::uint32_t opcode = upcall.get_header().opcode;
  return opcode == FUSE_OPEN || opcode == FUSE_CREATE || opcode == FUSE_SETATTR ||
         opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR || opcode == FUSE_LINK ||
         opcode == FUSE_IOCTL || has_entry_operand(opcode);
}

ObjectId CallTimer::find_file(const Upcall& upcall, const Operand* operand) const {
  const UpcallHeader& header = upcall.get_header();
  if (operand == nullptr || !has_entry_operand(header.opcode))
    return upcall.get_state().nodes.get_object(operand != nullptr ? operand->node : header.node);
  const auto file = looked_up_files_.find(std::pair(operand->node, operand->name));
  return file != looked_up_files_.end() ? file->second : ObjectId{};
}

Task<runtime::MonotonicTime> CallTimer::find_start_time(const Upcall& upcall,
                                                        const Operand* operand) {
  if (upcall.get_thread() == kUnknownThread && !lookup_waits_.empty()) {
    const UpcallHeader& header = upcall.get_header();
    const auto wait = lookup_waits_.find(find_file(upcall, operand));
    if (wait != lookup_waits_.end() && header.arrival_time - wait->second.end_time < kMaxUpcallGap)
      co_return is_finished(wait->second, upcall) ? header.arrival_time : wait->second.start_time;
  }
  const runtime::MonotonicTime arrival_time = upcall.get_header().arrival_time;
  if (const auto wait = waits_.find(upcall.get_thread());
      wait == waits_.end() || is_finished(wait->second, upcall)) {
    co_return arrival_time;
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  const runtime::MonotonicTime start_time = get_start_time(upcall, identify_call(call));
  // The wait is of another call, and the reply to a read-only OPEN would not finish it.
  if (upcall.get_header().opcode == FUSE_OPEN && start_time == arrival_time)
    erase_wait(upcall.get_thread());
  co_return start_time;
}

bool CallTimer::record_reply(const Upcall& upcall, const Operand& operand, const Reply& reply) {
  if (upcall.get_thread() == kUnknownThread) {
    record_unidentified_reply(upcall, operand, reply);
    return false;
  }
  const UpcallHeader& header = upcall.get_header();
  const pid_t thread = upcall.get_thread();
  if (const auto wait = waits_.find(thread);
      wait != waits_.end() && is_finished(wait->second, upcall)) {
    erase_wait(thread);
  }
  if (is_stale(reply)) return !upcall.get_caller().is_daemon;
  const auto wait = waits_.find(thread);
  if (needs_start_time(upcall) && !is_unfinished_ioctl(upcall, reply) &&
      !is_read_only_open(upcall, reply)) {
    if (wait != waits_.end()) {
      wait->second.final_upcall = header.id;
      saved_waits_.mark_changed(thread);
    }
    return false;
  }
  if (wait != waits_.end() && header.opcode == FUSE_LOOKUP) {
    if (std::holds_alternative<Error>(reply)) {
      wait->second.has_failed_lookup = true;
      saved_waits_.mark_changed(thread);
    } else if (wait->second.has_failed_lookup) {
      erase_wait(thread);
    }
  }
  const bool is_of_path_walk = header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR ||
                               header.opcode == FUSE_GETXATTR || header.opcode == FUSE_READLINK ||
                               header.opcode == FUSE_OPENDIR || header.opcode == FUSE_ACCESS ||
                               header.opcode == FUSE_IOCTL || header.opcode == FUSE_OPEN;
  return is_of_path_walk &&
         upcall.get_state().loop.get_monotonic_time() - header.arrival_time >= kMinWaitDuration &&
         !upcall.get_caller().is_daemon;
}

// A used entry stays, so that the retry after its ESTALE takes no other caller's wait for its own.
void CallTimer::record_unidentified_reply(const Upcall& upcall, const Operand& operand,
                                          const Reply& reply) {
  const UpcallHeader& header = upcall.get_header();
  MountState& state = upcall.get_state();
  if (needs_start_time(upcall) && !lookup_waits_.empty() && !is_read_only_open(upcall, reply)) {
    const auto wait = lookup_waits_.find(find_file(upcall, &operand));
    if (wait != lookup_waits_.end() && wait->second.final_upcall == 0) {
      wait->second.final_upcall = header.id;
      saved_lookup_waits_.mark_changed(to_underlying(wait->first));
    }
  }
  const auto* entry = std::get_if<fuse_entry_param>(&reply);
  if (header.opcode != FUSE_LOOKUP || entry == nullptr || !S_ISREG(entry->attr.st_mode)) return;
  const runtime::MonotonicTime now = state.loop.get_monotonic_time();
  if (now - header.arrival_time < kMinUnidentifiedWaitDuration) return;
  absl::erase_if(lookup_waits_,
                 [&](const auto& wait) { return now - wait.second.end_time > kMaxUpcallGap; });
  absl::erase_if(looked_up_files_,
                 [&](const auto& file) { return !lookup_waits_.contains(file.second); });
  const ObjectId file{entry->attr.st_ino};
  lookup_waits_.try_emplace(file, LookupWait{header.arrival_time, now});
  looked_up_files_[std::pair(operand.node, operand.name)] = file;
  saved_lookup_waits_.mark_changed(to_underlying(file));
}

Task<void> CallTimer::record_wait(const Upcall& upcall, const Reply& reply) {
  const SystemCall call = co_await wait_for_system_call(upcall);
  std::size_t signature = identify_call(call);
  // mv(1) calls stat(2) between its two renames.
  if (const auto earlier = waits_.find(upcall.get_thread());
      call.is_stat && earlier != waits_.end() && is_call_tag(earlier->second.signature)) {
    signature = earlier->second.signature;
  }
  const runtime::MonotonicTime start_time = get_start_time(upcall, signature);
  const runtime::MonotonicTime now = upcall.get_state().loop.get_monotonic_time();
  if (now >= prune_time_) {
    // The thread of an old wait may be blocked in the next upcall of the same call.
    constexpr std::chrono::hours kRetention{1};
    absl::erase_if(waits_, [&](const auto& entry) {
      const bool is_expired = now - entry.second.end_time > kRetention;
      if (is_expired) saved_waits_.mark_changed(entry.first);
      return is_expired;
    });
    prune_time_ = now + kRetention;
  }
  Wait& wait = waits_[upcall.get_thread()];
  const bool has_failed_lookup =
      !is_stale(reply) && (std::holds_alternative<Error>(reply)
                               ? upcall.get_header().opcode == FUSE_LOOKUP
                               : wait.has_failed_lookup && wait.start_time == start_time);
  std::uint64_t stale_upcall = wait.start_time == start_time ? wait.stale_upcall : 0;
  if (stale_upcall == 0 && is_stale(reply)) stale_upcall = upcall.get_header().id;
  wait = {signature, start_time, now, has_failed_lookup, /*final_upcall=*/0, stale_upcall};
  saved_waits_.mark_changed(upcall.get_thread());
  if (is_stale(reply)) upcall.get_client().record_stale_call(start_time);
}

runtime::MonotonicTime CallTimer::get_start_time(const Upcall& upcall,
                                                 std::size_t signature) const {
  const runtime::MonotonicTime arrival_time = upcall.get_header().arrival_time;
  const auto wait = waits_.find(upcall.get_thread());
  const bool is_same_call = wait != waits_.end() && wait->second.signature == signature &&
                            !is_finished(wait->second, upcall) &&
                            arrival_time - wait->second.end_time < kMaxUpcallGap;
  return is_same_call ? wait->second.start_time : arrival_time;
}

void CallTimer::erase_wait(pid_t thread) {
  waits_.erase(thread);
  saved_waits_.mark_changed(thread);
}

void CallTimer::attach_store(runtime::StateStore& store, MountState& state) {
  const auto encode = [this, &state](pid_t thread, proto::SavedWait& saved) {
    const auto wait = waits_.find(thread);
    if (wait == waits_.end()) return false;
    encode_wait(wait->second, state.loop.get_monotonic_time(), saved);
    if (saved.is_recent()) recent_threads_.insert(thread);
    saved.set_signature(wait->second.signature);
    saved.set_has_failed_lookup(wait->second.has_failed_lookup);
    saved.set_stale_upcall(wait->second.stale_upcall);
    return true;
  };
  const auto restore = [&](pid_t thread, const proto::SavedWait& saved) {
    Wait& wait = waits_[thread];
    decode_wait(saved, state.loop.get_monotonic_time(), wait);
    if (saved.is_recent()) recent_threads_.insert(thread);
    wait.signature = saved.signature();
    wait.has_failed_lookup = saved.has_failed_lookup();
    // The kernel still has its retry if the reply with ESTALE was not sent.
    if (!state.saved.get_upcalls().contains(saved.stale_upcall()))
      wait.stale_upcall = saved.stale_upcall();
    if (wait.stale_upcall != 0) state.client.record_stale_call(wait.start_time);
  };
  saved_waits_.attach<proto::SavedWait>(store, proto::SAVED_THREAD_WAIT, encode, restore);
  attach_lookup_waits(store, state);
  refresh_saved_waits();
}

void CallTimer::attach_lookup_waits(runtime::StateStore& store, MountState& state) {
  const auto encode = [this, &state](std::uint64_t file, proto::SavedWait& saved) {
    const auto wait = lookup_waits_.find(ObjectId{file});
    if (wait == lookup_waits_.end()) return false;
    encode_wait(wait->second, state.loop.get_monotonic_time(), saved);
    for (const auto& [entry, object] : looked_up_files_) {
      if (object != ObjectId{file}) continue;
      proto::SavedEntry& saved_entry = *saved.add_entries();
      saved_entry.set_parent(entry.first);
      saved_entry.set_name(entry.second);
    }
    return true;
  };
  const auto restore = [&](std::uint64_t file, const proto::SavedWait& saved) {
    decode_wait(saved, state.loop.get_monotonic_time(), lookup_waits_[ObjectId{file}]);
    for (const proto::SavedEntry& entry : saved.entries())
      looked_up_files_[std::pair(entry.parent(), entry.name())] = ObjectId{file};
  };
  saved_lookup_waits_.attach<proto::SavedWait>(store, proto::SAVED_LOOKUP_WAIT, encode, restore);
}

void CallTimer::refresh_saved_waits() {
  for (const pid_t thread : std::exchange(recent_threads_, {})) saved_waits_.mark_changed(thread);
  saved_lookup_waits_.mark_saved_keys_changed();
}

}  // namespace tetherfs::mount
