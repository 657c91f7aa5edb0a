#include "metadata/sealing/tree_purger.h"

#include <algorithm>
#include <vector>

#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr std::uint32_t kMaxConcurrentPurges = 64;

}  // namespace

bool TreePurger::start_purge(ObjectId orphan) {
  const auto directory = term_.state.objects.find(orphan);
  if (!directory || !directory->is_sealed || !directory->is_directory() || directory->size == 0)
    return false;
  queued_directories_.insert(orphan);
  if (client_id_ == 0 && term_.is_active()) term_.spawn(purge_directories());
  return true;
}

Task<void> TreePurger::purge_directories() {
  client_id_ = term_.shard.loop.generate_random() | 1;
  while (!queued_directories_.empty() && term_.is_active()) {
    const ObjectId directory = *queued_directories_.begin();
    if (!co_await purge_page(directory)) queued_directories_.erase(directory);
  }
  client_id_ = 0;
}

Task<bool> TreePurger::purge_page(ObjectId id) {
  const auto directory = term_.state.objects.find(id);
  if (!directory) co_return false;
  const proto::ReadDirectoryReply page = term_.state.entries.list(
      *directory, directory->entry_version, /*after_cookie=*/0, kMaxConcurrentPurges);
  const std::uint64_t watermark = last_sequence_ + 1;
  std::vector<Task<Result<void>>> purges;
  for (const proto::Entry& entry : page.entries())
    purges.push_back(purge_entry(id, entry, watermark));
  const auto results = co_await runtime::when_all(term_.shard.loop, std::move(purges));
  co_return !page.is_last() && std::ranges::all_of(results, &Result<void>::has_value);
}

Task<Result<void>> TreePurger::purge_entry(ObjectId directory, const proto::Entry& entry,
                                           std::uint64_t watermark) {
  proto::Request request = make_request(term_.state.partition);
  proto::Mutation& mutation = *request.mutable_mutation();
  mutation.mutable_id()->set_client(client_id_);
  mutation.mutable_id()->set_sequence(++last_sequence_);
  mutation.mutable_id()->set_watermark(watermark);
  mutation.mutable_id()->set_first_send_time(std::max(
      protocol::encode_time(term_.shard.clock.get_time()), term_.state.header->session_horizon()));
  mutation.mutable_purge_entry()->set_directory(to_underlying(directory));
  mutation.mutable_purge_entry()->set_name(entry.name());
  proto::Response response;
  const auto status = co_await handle_mutation_(request, response);
  const ObjectId child{entry.id()};
  if (status && term_.is_active() && term_.state.is_local(child)) std::ignore = start_purge(child);
  co_return status;
}

}  // namespace tetherfs::metadata
