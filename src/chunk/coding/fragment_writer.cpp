#include "chunk/coding/fragment_writer.h"

#include <utility>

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

Task<Result<void>> FragmentWriter::commit_fragments(proto::ChunkCommand command) {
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
    store.set_data(std::move(data));
    const auto response = co_await call_until_admitted(group_.shard, address->server, request);
    if (response) co_return fragment;
    if (response.error() == Error::kCorrupt) co_return Error::kCorrupt;
    data = store.data();
  }
  co_return Error::kUnavailable;
}

}  // namespace tetherfs::chunk
