#include "chunk/coding/fragment_writer.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "chunk/coding/background_call.h"

namespace tetherfs::chunk {
namespace {

constexpr int kMaxAttemptCount = 4;

}  // namespace

FragmentWriter::~FragmentWriter() {
  for (const proto::FragmentRecord& fragment : attempts_) reconciler_.release_fragment(fragment);
  reconciler_.end_write(map_version_);
}

bool FragmentWriter::is_present(const StoredFragment& fragment) const {
  const ClusterDisks& disks = group_.shard.cluster_disks;
  return disks.get_condition(fragment.address) <= DiskCondition::kLeaving &&
         disks.find_inventory_id(fragment.address.server) == fragment.inventory_id;
}

// The entry releases the earlier copies of the data, and the slowest write may have taken minutes.
Task<Result<void>> FragmentWriter::commit_fragments(proto::ChunkCommand command) {
  if (!std::ranges::all_of(stored_fragments_, std::bind_front(&FragmentWriter::is_present, this)))
    co_return Error::kUnavailable;
  for (const StoredFragment& fragment : stored_fragments_)
    reconciler_.begin_commit(fragment.address);
  const absl::Cleanup end_commit = [this] {
    for (const StoredFragment& fragment : stored_fragments_)
      reconciler_.end_commit(fragment.address);
  };
  const Result<void> status = co_await group_.leader.log_command(std::move(command));
  std::erase_if(attempts_, [this](const proto::FragmentRecord& fragment) {
    return group_.stripes.find_fragment(ServerId{fragment.server()}, get_key(fragment.id()))
        .has_value();
  });
  co_return status;
}

Task<Result<proto::FragmentRecord>> FragmentWriter::store_fragment(int index, std::string data,
                                                                   std::uint64_t checksum) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto address = placement_.choose_disk(index, group_.shard.loop.generate_random());
    if (!address) co_return attempt == 0 ? Error::kNoSpace : Error::kUnavailable;
    if (attempt > 0) hit_probe<"coding.disk_substituted">();
    proto::FragmentRecord fragment;
    *fragment.mutable_id() = make_chunk_id(group_.id, group_.leader.issue_key(checksum));
    fragment.set_server(to_underlying(address->server));
    fragment.set_disk(address->disk);
    fragment.set_checksum(checksum);
    attempts_.push_back(fragment);

    const auto request = std::make_shared<proto::Request>();
    request->set_group(to_underlying(group_.id));
    request->mutable_fragment()->set_disk(address->disk);
    proto::FragmentRequest::Store& store = *request->mutable_fragment()->mutable_store();
    *store.mutable_fragment() = fragment.id();
    store.set_checksum(checksum);
    store.set_excludes_repair_reserve(kind_ == WriteKind::kConversion);
    store.set_data(std::move(data));
    const auto inventory_id = group_.shard.cluster_disks.find_inventory_id(address->server);
    const auto response = co_await call_until_admitted(group_.shard, address->server, request);
    if (response) {
      stored_fragments_.push_back({*address, inventory_id});
      co_return fragment;
    }
    if (response.error() == Error::kCorrupt) co_return Error::kCorrupt;
    data = store.data();
  }
  co_return Error::kUnavailable;
}

}  // namespace tetherfs::chunk
