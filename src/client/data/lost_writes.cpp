#include "client/data/lost_writes.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/content_limits.h"
#include "base/escape.h"
#include "base/logger.h"
#include "base/planted_bug.h"
#include "client/data/writer_requests.h"
#include "client/operations/handle_batches.h"
#include "client/operations/listings.h"
#include "client/operations/queries.h"

namespace tetherfs::client {
namespace {

// Beyond this the oldest record with a failure mark is dropped, as Linux drops the error of an
// evicted inode.
constexpr std::size_t kMaxMarkedRecordCount = std::size_t{1} << 18;
// These two bound the search for the cause of a refused rename.
constexpr std::size_t kMaxExplainedFileCount = 256;
constexpr std::chrono::seconds kExplanationTimeout{1};
constexpr std::uint32_t kPageEntryCount = 1024;

// A refused rename or link has changed nothing, so its own outcome is known.
Error get_publication_error(Error write_error) {
  return write_error == Error::kOutcomeUnknown ? Error::kWriteLost : write_error;
}

void erase_range(std::map<std::uint64_t, std::uint64_t>& ranges, std::uint64_t offset,
                 std::uint64_t end_offset) {
  auto range = ranges.lower_bound(offset);
  if (range != ranges.begin() && std::prev(range)->second > offset) --range;
  while (range != ranges.end() && range->first < end_offset) {
    const auto [first, end] = *range;
    range = ranges.erase(range);
    if (first < offset) ranges.emplace(first, offset);
    if (end > end_offset) ranges.emplace(end_offset, end);
  }
}

// Reads the whole subtree, because the servers resolve only one link of a file.
Task<Result<bool>> has_link_below(Session& session, const Call& call, ObjectId root,
                                  ObjectId file) {
  std::vector directories{root};
  while (!directories.empty()) {
    const ObjectId directory = directories.back();
    directories.pop_back();
    for (std::uint64_t cookie = 0;;) {
      const auto page = co_await read_directory(session, call, directory, cookie, kPageEntryCount);
      if (page.has_error(Error::kStale)) break;
      if (!page) co_return page.error();
      for (const DirectoryEntry& entry : page->entries) {
        if (entry.id == file) co_return true;
        if (entry.type == ObjectType::kDirectory) directories.push_back(entry.id);
        cookie = entry.cookie;
      }
      if (page->is_last) break;
    }
  }
  co_return false;
}

}  // namespace

void LostWrites::record_loss(ObjectId file, Error error,
                             std::span<const WriteBlock::Range> ranges) {
  Record& record = records_[file];
  saved_.mark_changed(to_underlying(file));
  record.error = error;
  record.truncation_time.reset();
  if (!ranges.empty()) record.has_failed_write = false;
  record.number = ++loss_count_;
  for (const WriteBlock::Range& range : ranges) {
    erase_range(record.missing_ranges, range.offset, range.offset + range.length);
    record.missing_ranges.emplace(range.offset, range.offset + range.length);
  }
  set_failure_mark(file, false);
}

void LostWrites::record_sync_report(std::uint64_t loss_count) {
  if (loss_count <= synced_loss_count_) return;
  for (const auto& [file, record] : records_) {
    if (record.number > synced_loss_count_) saved_.mark_changed(to_underlying(file));
  }
  synced_loss_count_ = loss_count;
}

void LostWrites::record_revocation(ObjectId file, Timestamp truncation_time,
                                   bool has_failure_mark) {
  const bool is_new =
      records_.try_emplace(file, Record{Error::kWriterRevoked, truncation_time, loss_count_})
          .second;
  saved_.mark_changed(to_underlying(file));
  if (is_new || !has_failure_mark) set_failure_mark(file, has_failure_mark);
}

void LostWrites::set_failure_mark(ObjectId file, bool has_failure_mark) {
  if (!has_failure_mark) {
    unmarked_files_.insert(file);
    return;
  }
  unmarked_files_.erase(file);
  if (marked_files_.empty() || marked_files_.back() != file) marked_files_.push_back(file);
  if (marked_files_.size() <= kMaxMarkedRecordCount) return;
  if (!unmarked_files_.contains(marked_files_.front())) erase_record(marked_files_.front());
  marked_files_.pop_front();
}

LostWrites::Record* LostWrites::find_record_to_change(ObjectId file) {
  const auto record = records_.find(file);
  if (record == records_.end()) return nullptr;
  saved_.mark_changed(to_underlying(file));
  return &record->second;
}

void LostWrites::erase_record(ObjectId file) {
  unmarked_files_.erase(file);
  if (records_.erase(file) > 0) saved_.mark_changed(to_underlying(file));
}

void LostWrites::record_report(ObjectId file, Timestamp truncation_time, bool has_failure_mark) {
  Record* record = find_record_to_change(file);
  if (record == nullptr) return;
  record->truncation_time = truncation_time;
  set_failure_mark(file, has_failure_mark);
}

void LostWrites::record_failed_write(ObjectId file) {
  if (Record* record = find_record_to_change(file)) record->has_failed_write = true;
}

void LostWrites::record_write(ObjectId file, std::uint64_t offset, std::uint64_t length) {
  Record* record = find_record_to_change(file);
  if (record != nullptr && length > 0) erase_range(record->missing_ranges, offset, offset + length);
}

void LostWrites::record_append(ObjectId file, std::uint64_t offset, std::uint64_t length) {
  const auto record = records_.find(file);
  if (record != records_.end() && record->second.has_failed_write) acknowledge_loss(file);
  record_write(file, offset, length);
}

void LostWrites::record_truncation(ObjectId file, std::uint64_t size) {
  if (size == 0) erase_record(file);
  record_write(file, size, kMaxFileBytes - size);
}

Task<Result<void>> LostWrites::take_error(const Call& call, ObjectId file) {
  const auto entry = records_.find(file);
  if (entry == records_.end() || entry->second.missing_ranges.empty()) co_return {};
  const Error error = entry->second.error;
  const auto rerun = co_await find_rerun(call, file);
  if (rerun.has_error(Error::kUnavailable)) co_return rerun.error();
  acknowledge_loss(file);
  if (rerun && *rerun != Rerun::kNone) co_return {};
  co_return error;
}

void LostWrites::acknowledge_loss(ObjectId file) {
  if (Record* record = find_record_to_change(file)) record->missing_ranges.clear();
}

Task<Result<void>> LostWrites::check_publication(const Call& call, ObjectId file) {
  if (!unmarked_files_.contains(file)) co_return {};
  co_return co_await check_record(call, file);
}

Task<Result<void>> LostWrites::check_record(const Call& call, ObjectId file) {
  const auto entry = records_.find(file);
  if (entry == records_.end() || is_planted(PlantedBug::kFailedJobPublishesRerun)) co_return {};
  const Error error = get_publication_error(entry->second.error);
  if (!entry->second.truncation_time) co_return error;
  // Without a truncation the servers' mark decides, which an operator may have removed.
  const auto rerun = co_await find_rerun(call, file);
  if (!rerun) co_return rerun.error();
  if (*rerun == Rerun::kTruncated) co_return error;
  co_return {};
}

Task<Result<void>> LostWrites::check_directory_publication(const Call& call, ObjectId directory) {
  if (unmarked_files_.empty()) co_return {};
  co_return co_await check_files_below(call, directory,
                                       {unmarked_files_.begin(), unmarked_files_.end()});
}

Task<Error> LostWrites::explain_directory_error(const Call& call, ObjectId directory) {
  std::vector<ObjectId> files;
  for (const ObjectId file : marked_files_ | std::views::reverse) {
    if (files.size() == kMaxExplainedFileCount) break;
    if (records_.contains(file)) files.push_back(file);
  }
  Call search = call;
  search.deadline =
      std::min(call.deadline, session_.get_loop().get_monotonic_time() + kExplanationTimeout);
  const auto status = co_await check_files_below(search, directory, files);
  const auto is_cause = [&](ObjectId file) {
    return status.has_error(explain_error(file, Error::kWriteLost));
  };
  co_return std::ranges::any_of(files, is_cause) ? status.error() : Error::kWriteLost;
}

Task<Result<void>> LostWrites::check_files_below(const Call& call, ObjectId directory,
                                                 std::vector<ObjectId> files) {
  const FileSystemId file_system = session_.get_file_system();
  std::vector<Handle> handles{{file_system, directory}};
  for (const ObjectId file : files) handles.push_back({file_system, file});
  // The caller may lack search permission for the directories of unrelated files.
  const Call root_call{.deadline = call.deadline};
  const auto paths = co_await resolve_paths(session_, root_call, handles);
  // The rename itself reports that the directory has been removed.
  if (paths[0].has_error(Error::kStale)) co_return {};
  const auto objects = co_await open_handles(session_, root_call, handles);
  for (std::size_t index = 1; index < handles.size(); ++index) {
    const ObjectId file = handles[index].id;
    const Result<std::string>& path = paths[index];
    if (path.has_error(Error::kUnavailable)) co_return Error::kUnavailable;
    if (path.has_error(Error::kStale)) continue;
    const bool is_first_link_outside = path && paths[0] && !path->starts_with(*paths[0] + '/');
    if (is_first_link_outside && objects[index] && objects[index]->link_count == 1) continue;
    const auto status = co_await check_record(call, file);
    if (status) continue;
    // A path outside the key's projects is refused, but it may be that of an inner project.
    if (is_first_link_outside || path.has_error(Error::kAccessDenied)) {
      auto is_below = co_await has_link_below(session_, root_call, directory, file);
      // The key may squash root.
      if (is_below.has_error(Error::kAccessDenied))
        is_below = co_await has_link_below(session_, call, directory, file);
      if (is_below && !*is_below) continue;
    }
    if (!status.has_error(Error::kUnavailable)) {
      get_logger().warn(
          "a writer of {} has failed on this host, which renames no directory above it until "
          "\"tetherfs fs incomplete accept\" has been run on that file",
          path ? escape_name(*path) : fmt::format("object {}", to_underlying(file)));
    }
    co_return status;
  }
  co_return {};
}

Error LostWrites::explain_error(ObjectId file, Error error) const {
  const auto record = records_.find(file);
  if (error != Error::kWriteLost || record == records_.end()) return error;
  return get_publication_error(record->second.error);
}

Task<Result<LostWrites::Rerun>> LostWrites::find_rerun(const Call& call, ObjectId file) {
  const std::uint64_t number = records_.at(file).number;
  const std::optional<Timestamp> truncation_time = records_.at(file).truncation_time;
  if (!truncation_time) co_return Rerun::kNone;
  const auto state = co_await read_writer_state(session_, poller_, call, file);
  // A seal publishes the file as it is.
  if (!state && state.error() != Error::kStale && state.error() != Error::kSealed)
    co_return state.error();
  if (state && state->truncation_time <= *truncation_time) co_return Rerun::kNone;
  if (state && !state->is_published) co_return Rerun::kTruncated;
  const auto record = records_.find(file);
  if (record != records_.end() && record->second.number == number) erase_record(file);
  co_return Rerun::kPublished;
}

}  // namespace tetherfs::client
