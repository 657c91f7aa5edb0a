#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/operations/view.h"
#include "protocol/scan.pb.h"

// The reads. Requests have passed validate_request.
namespace tetherfs::metadata {

// Replaces the content of `reply`, which is meaningless after an error. So does read_links.
Result<void> run_query(const proto::Query& query, View& view, proto::QueryReply& reply);

// Returns whether the content of `object` may be sent to `caller` ahead of a request for it.
[[nodiscard]] bool may_prefetch_content(const proto::Credentials& caller, const Object& object,
                                        std::uint64_t max_bytes);
// Fills the empty `entry`, except its name. The id stays 0 if `name` is absent.
void read_entry(const View& view, ObjectId directory, const std::string& name, proto::Entry& entry);

Result<void> lookup_path(const proto::LookupRequest& request, View& view,
                         proto::LookupReply& reply);
Result<void> read_directory(const proto::ReadDirectoryRequest& request, View& view,
                            proto::ReadDirectoryReply& reply);
Result<void> get_xattr(const proto::GetXattrRequest& request, View& view,
                       proto::GetXattrReply& reply);
Result<void> test_file_lock(const proto::TestFileLockRequest& request, View& view,
                            proto::TestFileLockReply& reply);

Result<void> read_links(const proto::ReadLinksRequest& request, View& view,
                        proto::ReadLinksReply& reply);

// Unless `selected_objects` is null, the page has only their records and the entries that name
// them.
void scan_partition(const proto::ScanRequest& request, const PartitionState& state,
                    std::size_t max_cell_count, proto::ScanReply& page,
                    const absl::flat_hash_set<std::uint64_t>* selected_objects = nullptr);

}  // namespace tetherfs::metadata
