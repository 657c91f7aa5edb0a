#pragma once

#include "client/data/file_table.h"
#include "client/extended_client.h"

// The servers make a rename or a link wait for the registered writers of each file that it
// publishes, including this client. These functions add what only the client knows: its own lost
// writes.
namespace tetherfs::client {

Task<Result<void>> publish_by_rename(Session& session, FileTable& files, Call call,
                                     EntryOperand source, EntryOperand target, RenameMode mode);

// Gives `object` the name `entry`.
Task<Result<Attributes>> publish_by_link(Session& session, FileTable& files, Call call,
                                         ObjectId object, EntryOperand entry);

// Implements ExtendedClient::remove_file_entry, under run_with_truncation_guard.
Task<Result<ObjectId>> unlink_file(Session& session, Call call, EntryOperand entry);

// Implements ExtendedClient::accept_file.
Task<Result<void>> accept_file(Session& session, FileTable& files, Call call, ObjectId file);

}  // namespace tetherfs::client
