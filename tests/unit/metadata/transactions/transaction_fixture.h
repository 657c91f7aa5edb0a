#pragma once

#include "base/namespace_limits.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {

inline bool is_decision(const proto::Request& request) {
  return request.has_resolve() || request.has_inquire();
}

// /a, /b and /c are in partitions 1, 2 and 3.
class ThreeDirectoryTest : public PartitionTest {
 protected:
  explicit ThreeDirectoryTest(bool commits_in_parallel)
      : PartitionTest(kDefaultObjectNumberBits, commits_in_parallel) {
    run_for(std::chrono::milliseconds(100));
  }

  void release_requests() {
    is_held_ = [](const proto::Request&) { return false; };
  }

  ObjectId a_ = create(make_mkdir(kRootId, "a", 1));
  ObjectId b_ = create(make_mkdir(kRootId, "b", 2));
  ObjectId c_ = create(make_mkdir(kRootId, "c", 3));
  ObjectId file_ = create(make_create(a_, "source"));
};

}  // namespace tetherfs::metadata
