#pragma once

#include "metadata/operations/view.h"

// The reads. Requests have passed validate_request.
namespace tetherfs::metadata {

Result<proto::QueryReply> run_query(const proto::Query& query, View& view);

Result<proto::ReadLinksReply> read_links(const proto::ReadLinksRequest& request, View& view);

Result<proto::ScanReply> scan_partition(const proto::ScanRequest& request,
                                        const PartitionState& state);

}  // namespace tetherfs::metadata
