#pragma once

#include <chrono>

#include "chunk/catalog.h"
#include "chunk/coding/stripe_reader.h"
#include "chunk/files/local_files.h"
#include "chunk/leader.h"
#include "replication/replica.h"

namespace tetherfs::chunk {

// A scan of the catalog yields the loop for this long after each batch.
inline constexpr runtime::Duration kScanPause = std::chrono::milliseconds(2);
inline constexpr std::size_t kScanBatch = 256;

// What the coding tasks of one replica share. The referenced objects must outlive it.
struct GroupContext {
  ShardContext& shard;
  replication::Replica& replica;
  const Catalog& catalog;
  LocalFiles& files;
  Leader& leader;
  StripeReader& reader;

  const StripeTable& stripes = catalog.get_stripes();
  GroupId id = replica.get_group();
};

}  // namespace tetherfs::chunk
