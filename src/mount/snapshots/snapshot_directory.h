#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "mount/snapshots/snapshot_operations.h"

namespace tetherfs::mount {

// Serves .snapshots in the root of a mount, unless a real entry has that name. It takes the upcalls
// of its nodes before the mount's other handlers, and passes them to a libfuse session of its own
// on the same device.
class SnapshotDirectory {
 public:
  using Dispatch = std::function<void(const fuse_buf&)>;

  // `init_upcall` is the connection's INIT. `state` and `store` must outlive this object.
  SnapshotDirectory(MountState& state, runtime::StateStore& store, std::string init_upcall);

  // Returns false if the mount's other handlers must serve `upcall`, which may have been changed.
  // They get a LOOKUP of .snapshots through `dispatch` later, if a real entry has that name.
  // Requires MountState::current_header.
  [[nodiscard]] bool serve_upcall(const fuse_buf& upcall, const Dispatch& dispatch);

 private:
  // The user data of the session. Upcall reads its first member.
  struct SessionData {
    MountState* state = nullptr;
    SnapshotDirectory* directory = nullptr;
  };

  [[nodiscard]] static fuse_lowlevel_ops make_operations();
  [[nodiscard]] static SnapshotDirectory& get_directory(fuse_req_t request);
  // Runs a member function of SnapshotOperations, and sends its reply.
  template <typename Handler, typename... Arguments>
  static void serve_request(fuse_req_t request, Handler handler, Arguments... arguments);
  Task<void> answer_upcall(Upcall upcall, Task<std::optional<Reply>> handler);

  [[nodiscard]] bool serve_snapshot_node(const fuse_buf& upcall);
  [[nodiscard]] bool serve_live_node(const fuse_buf& upcall, const Dispatch& dispatch);
  // Returns no reply if `resume` has passed the upcall on.
  Task<std::optional<Reply>> lookup_list(Upcall upcall, std::function<void()> resume);

  MountState& state_;
  SnapshotNodes nodes_;
  SnapshotOperations operations_{state_, nodes_};
  SessionData session_data_{.directory = this};
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
  std::function<void()> resume_lookup_;  // While the session parses a LOOKUP of .snapshots.
  absl::flat_hash_set<std::uint64_t> running_upcalls_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount
