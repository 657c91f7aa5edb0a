#pragma once

#include <string>
#include <string_view>

#include "protocol/tree_snapshot.pb.h"

namespace tetherfs::cli {

// Neither prints a snapshot that is being deleted. Without `has_usage`, they omit the sizes.
void print_snapshots(const proto::TreeSnapshotCatalog& catalog, bool has_usage);
void print_snapshots_as_json(const proto::TreeSnapshotCatalog& catalog, bool has_usage);

[[nodiscard]] std::string describe_unknown_snapshot(std::string_view name);

}  // namespace tetherfs::cli
