#include "metadata/writers/subtree_reads.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>

#include "base/planted_bug.h"

namespace tetherfs::metadata {
namespace {

// Bounds the time for which one request occupies the event loop. A directory counts as an entry.
constexpr std::size_t kMaxEntriesPerRequest = 2048;
constexpr std::size_t kPrefetchedEntryCount = 64;

// Returns `id` unless it is stale or an intent may change its entries.
std::optional<Object> find_stable_directory(const PartitionState& state, ObjectId id) {
  const auto is_entry_change = [](const Lock& lock, const IntentTable::Intent&) {
    return lock.scope != Lock::Scope::kLinks;
  };
  if (state.intents.has_lock_on(id, is_entry_change) &&
      !is_planted(PlantedBug::kSubtreeIgnoresIntents)) {
    return std::nullopt;
  }
  const auto directory = state.objects.find(id);
  if (!directory || !directory->is_directory()) return std::nullopt;
  return *directory;
}

bool is_written(const PartitionState& state, ObjectId id) {
  if (state.writers.is_index_complete()) return state.writers.get_indexed_files().contains(id);
  const auto file = state.objects.find(id);
  return file && file->has_writer_state();
}

class SubtreeReader {
 public:
  SubtreeReader(const PartitionState& state, proto::ReadSubtreeReply& reply)
      : state_(state), reply_(reply) {}

  void read_request(const proto::ReadSubtreeRequest& request) {
    for (const proto::DirectoryVersion& expected : request.expected_versions()) {
      const auto directory = find_stable_directory(state_, ObjectId{expected.directory()});
      if (!directory || directory->entry_version != expected.entry_version())
        reply_.add_changing_directories(expected.directory());
    }
    for (const std::uint64_t file : request.files()) add_file(ObjectId{file});
    queue_.assign(request.directories().begin(), request.directories().end());
    for (; !queue_.empty() && entry_count_ < kMaxEntriesPerRequest; queue_.pop_front()) {
      read_entries(queue_.front());
    }
    reply_.mutable_directories()->Add(queue_.begin(), queue_.end());
    reply_.set_is_changing(!reply_.changing_directories().empty());
  }

 private:
  void read_entries(const proto::DirectoryPosition& position) {
    const auto directory = find_stable_directory(state_, ObjectId{position.directory()});
    if (!directory) return reply_.add_changing_directories(position.directory());
    if (position.after_cookie() == 0) {
      proto::DirectoryVersion& version = *reply_.add_versions();
      version.set_directory(position.directory());
      version.set_entry_version(directory->entry_version);
    }
    const proto::ReadDirectoryReply page =
        state_.entries.list(*directory, directory->entry_version, position.after_cookie(),
                            static_cast<std::uint32_t>(kMaxEntriesPerRequest - entry_count_));
    entry_count_ += 1 + page.entries_size();
    for (const proto::Entry& entry : page.entries()) {
      if (entry.type() == to_underlying(ObjectType::kFile)) add_file(ObjectId{entry.id()});
      if (entry.type() == to_underlying(ObjectType::kDirectory)) add_directory(entry.id());
    }
    if (!page.is_last()) {
      proto::DirectoryPosition& remainder = *reply_.add_directories();
      remainder.set_directory(position.directory());
      remainder.set_after_cookie(page.last_cookie());
    }
  }

  void add_file(ObjectId file) {
    if (!state_.is_local(file)) return reply_.add_files(to_underlying(file));
    if (is_written(state_, file)) reply_.add_written_files(to_underlying(file));
  }

  // A directory that is not cached is left to a later request, which can wait for the disk.
  void add_directory(std::uint64_t directory) {
    proto::DirectoryPosition position;
    position.set_directory(directory);
    if (state_.is_local(ObjectId{directory}) && prefetch_entries(state_, position)) {
      queue_.push_back(position);
    } else {
      *reply_.add_directories() = position;
    }
  }

  const PartitionState& state_;
  proto::ReadSubtreeReply& reply_;
  std::deque<proto::DirectoryPosition> queue_;
  std::size_t entry_count_ = 0;
};

}  // namespace

proto::ReadSubtreeReply read_subtree(const proto::ReadSubtreeRequest& request,
                                     const PartitionState& state) {
  proto::ReadSubtreeReply reply;
  SubtreeReader(state, reply).read_request(request);
  return reply;
}

Result<proto::ListWrittenFilesReply> list_written_files(
    const proto::ListWrittenFilesRequest& request, const PartitionState& state) {
  if (!state.writers.is_index_complete()) return Error::kUnavailable;
  proto::ListWrittenFilesReply reply;
  std::size_t link_count = 0;
  const auto& index = state.writers.get_indexed_files();
  for (const ObjectId id :
       std::ranges::subrange(index.lower_bound(ObjectId{request.first_file()}), index.end())) {
    if (link_count >= kMaxEntriesPerRequest) {
      reply.set_next_file(to_underlying(id));
      break;
    }
    ++link_count;
    const auto file = state.objects.find(id);
    if (!file || file->is_orphan()) continue;
    proto::ListWrittenFilesReply::File& item = *reply.add_files();
    item.set_id(to_underlying(id));
    if (state.intents.is_locked({id, Lock::Scope::kLinks, {}}, std::nullopt)) continue;
    const auto directories = state.objects.list_link_directories(*file, file->link_count);
    link_count += directories.size() - 1;
    for (const ObjectId directory : directories) item.add_directories(to_underlying(directory));
  }
  return reply;
}

bool prefetch_entries(const PartitionState& state, const proto::DirectoryPosition& position) {
  const storage::RowKey row = state.objects.get_row(ObjectId{position.directory()});
  const ColumnBuffer first_column(kEntryPrefix, {position.after_cookie() + 1, {}});
  return state.store.prefetch_cells(row, first_column, kPrefetchedEntryCount) &&
         state.store.prefetch_cells(row, kRecordColumn, 0);
}

}  // namespace tetherfs::metadata
