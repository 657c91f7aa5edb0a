#pragma once

#include <optional>
#include <vector>

#include "client/data/callback_poller.h"
#include "client/data/file_change.h"
#include "client/session.h"

// Requests about the writers of a file that change none of its bytes, and depend on no lock.
// With a root-squashed key, a new writer needs write permission for a file of root.
namespace tetherfs::client {

// These two wait without limit for servers.
Task<Result<FileChange>> send_writer_update(Session& session, Credentials credentials,
                                            ObjectId file, const proto::WriterUpdate& update,
                                            std::optional<proto::WriterFence> fence = {});
Task<Result<FileChange>> send_fence_action(Session& session, Credentials credentials, ObjectId file,
                                           proto::WriterFence fence);

// Returns the file's FileChange::truncation_time and FileChange::is_published.
Task<Result<FileChange>> read_writer_state(Session& session, CallbackPoller& poller, Call call,
                                           ObjectId file);

// Implements ExtendedClient::list_writers.
Task<Result<std::vector<ListedWriter>>> list_writers(Session& session, Call call, ObjectId file);

// Runs the barrier of an open.
Task<Result<void>> flush_other_writers(Session& session, CallbackPoller& poller,
                                       runtime::MonotonicTime deadline, ObjectId file,
                                       proto::WriterBarrier::Purpose purpose);

}  // namespace tetherfs::client
