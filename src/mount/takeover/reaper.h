#pragma once

namespace tetherfs::mount {

// The main function of `fuse-reaper`, the child of each daemon that holds its Connection. Returns
// the exit status.
//
// A successor connects to the reaper, or is started by it when the daemon dies.
//
//   1. The reaper sends the Connection, which the successor validates. A successor that has
//      connected first gets a byte, and answers with send_namespaces. A second byte is a refusal.
//   2. The successor sends a byte. The reaper stops the daemon, and answers with a byte.
//   3. The successor reads the saved state, and starts its own reaper.
//   4. It writes that reaper's id into the Connection, and closes the socket.
//
// If the socket closes after step 4, the reaper exits. If it closes earlier and the daemon has
// stopped, the reaper starts a successor of its own release. When three of those have failed, or
// after a SIGTERM, the death of the daemon makes it abort the FUSE connection instead.
[[nodiscard]] int run_reaper();

}  // namespace tetherfs::mount
