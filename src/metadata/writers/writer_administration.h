// The requests with which operators find and release the files of dead writers.
#pragma once

#include "metadata/writers/writer_monitor.h"

namespace tetherfs::metadata {

// A listing of all files fails with Error::kOverloaded until the writer index is complete.
Task<Result<proto::ListWritersReply>> list_writers(LeaderTerm& term, const WriterMonitor& monitor,
                                                   const proto::ListWritersRequest& request);

Task<Result<proto::DeclareHostDeadReply>> declare_host_dead(
    LeaderTerm& term, WriterMonitor& monitor, const proto::DeclareHostDeadRequest& request);

}  // namespace tetherfs::metadata
