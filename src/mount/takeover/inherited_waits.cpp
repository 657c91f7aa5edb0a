#include "mount/takeover/inherited_waits.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>

#include "client/sessions/lapse_guard.h"
#include "mount/upcall.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kMinWaitDuration{1};
// These wait only for servers, unlike a request for a lock.
constexpr std::array kOpcodesOfCallsByName{
    FUSE_LOOKUP,   FUSE_GETATTR, FUSE_GETXATTR,    FUSE_READLINK, FUSE_OPEN,
    FUSE_CREATE,   FUSE_SETATTR, FUSE_RENAME,      FUSE_RENAME2,  FUSE_LINK,
    FUSE_SETXATTR, FUSE_UNLINK,  FUSE_REMOVEXATTR, FUSE_IOCTL,    FUSE_OPENDIR};

}  // namespace

void inherit_waits(MountState& state, runtime::StateStore& store) {
  if (!store.peek_records(proto::SAVED_LAPSE_GUARD).empty()) return;
  client::LapseGuard& guard = client::get_lapse_guard(state.client);
  const UpcallLog& upcalls = state.saved.get_upcalls();
  for (const std::uint64_t id : upcalls.list_ids()) {
    fuse_in_header header{};
    std::memcpy(&header, upcalls.get_bytes(id).data(), sizeof header);
    const auto arrival_time = upcalls.find_arrival_time(id);
    if (arrival_time && std::ranges::count(kOpcodesOfCallsByName, header.opcode) > 0)
      guard.inherit_contact(*arrival_time);
  }
  for (const auto type : {proto::SAVED_THREAD_WAIT, proto::SAVED_LOOKUP_WAIT}) {
    for (const auto& record : store.take_records(type)) {
      const auto wait = runtime::parse_saved_message<proto::SavedWait>(record.get_bytes());
      if (wait.final_upcall() != 0 && !upcalls.contains(wait.final_upcall())) continue;
      const runtime::MonotonicTime start_time{runtime::Duration(wait.start_time())};
      const runtime::MonotonicTime end_time{runtime::Duration(wait.end_time())};
      const bool continues =
          wait.is_recent() || std::ranges::any_of(upcalls.list_ids(), [&](auto id) {
            const auto time = upcalls.find_arrival_time(id);
            return time && *time >= end_time && *time - end_time < kMinWaitDuration;
          });
      if (continues && end_time - start_time >= kMinWaitDuration) guard.inherit_contact(start_time);
      if (wait.stale_upcall() != 0 && !upcalls.contains(wait.stale_upcall())) {
        state.open_retries.record_stale_reply(static_cast<pid_t>(record.get_key()), ObjectId{},
                                              state.loop.get_monotonic_time());
      }
    }
  }
}

void inherit_last_activity(MountState& state, runtime::StateStore& store) {
  if (!store.peek_records(proto::SAVED_LAPSE_GUARD).empty()) return;
  client::get_lapse_guard(state.client).inherit_contact(UpcallLog::find_last_arrival_time(store));
}

}  // namespace tetherfs::mount
