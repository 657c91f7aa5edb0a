#include "mount/operations/revoked_descriptors.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>
#include <vector>

#include <fmt/core.h>

#include "client/recovery/recovery.h"
#include "mount/data/caller_memory.h"
#include "mount/threads/current_call.h"
#include "vfs/open_file.h"

namespace tetherfs::mount {
namespace {

// A call that waits longer has begun in an outage. It names the fence, whose revocation fails it.
constexpr std::chrono::seconds kConfirmationTimeout{2};

// Returns the descriptor through which `call` changes attributes. The call must be known.
std::optional<int> find_descriptor(const SystemCall& call) {
  constexpr long kFchmodat2 = 452;  // From Linux 6.6 on.
  const auto has_empty_path = [&](std::size_t index) {
    return (call.arguments.at(index) & AT_EMPTY_PATH) != 0;
  };
  const bool has_descriptor =
      call.number == SYS_fchmod || call.number == SYS_fchown || call.number == SYS_fsetxattr ||
      call.number == SYS_fremovexattr || (call.number == SYS_fchownat && has_empty_path(4)) ||
      (call.number == kFchmodat2 && has_empty_path(3)) ||
      (call.number == SYS_utimensat && (call.arguments[1] == 0 || has_empty_path(3)));
  return has_descriptor ? std::optional(static_cast<int>(call.arguments[0])) : std::nullopt;
}

// Returns false if either thread is unknown or has exited.
bool is_same_process(pid_t thread, pid_t other_thread) {
  return access(fmt::format("/proc/{}/task/{}", thread, other_thread).c_str(), F_OK) == 0;
}

}  // namespace

Task<void> detect_revocation(const Upcall& upcall, ObjectId object) {
  return upcall.get_client().confirm_fence({.timeout = kConfirmationTimeout}, object);
}

Task<Result<void>> check_caller_descriptor(const Upcall& upcall, ObjectId object) {
  MountState& state = upcall.get_state();
  // A predecessor has made this check, and has sent the change.
  if (state.client.get_recovery().has_inherited_result(upcall.get_header().id)) co_return {};
  co_await detect_revocation(upcall, object);
  if (state.client.get_loss_count(object) == 0) co_return {};
  std::vector<pid_t> revoked_openers;
  std::vector<pid_t> valid_openers;
  for (const auto& [descriptor, file] : state.descriptors.get_writable_files()) {
    if (file->get_inode()->file != object) continue;
    (file->get_file().is_revoked() ? revoked_openers : valid_openers)
        .push_back(state.descriptors.get_opener(descriptor));
  }
  if (revoked_openers.empty()) co_return {};
  // The caller may use a valid descriptor, unless its process has opened only revoked ones.
  const auto is_of_caller = std::bind_front(is_same_process, upcall.get_thread());
  if (!valid_openers.empty() && (std::ranges::none_of(revoked_openers, is_of_caller) ||
                                 std::ranges::any_of(valid_openers, is_of_caller))) {
    co_return {};
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (!call.number) co_return Error::kWriterRevoked;
  const std::optional<int> descriptor = find_descriptor(call);
  if (!descriptor || is_read_only_descriptor(upcall.get_thread(), *descriptor)) co_return {};
  co_return Error::kWriterRevoked;
}

}  // namespace tetherfs::mount
