#include "server/recovery/quarantine.h"

#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <string>
#include <system_error>
#include <tuple>
#include <vector>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "storage/log/log_segment.h"
#include "storage/log/segmented_log.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPendingDirectoryName = "damaged-pending";
constexpr const char* kFirstDirectoryName = "damaged-1";
constexpr const char* kSecondDirectoryName = "damaged-2";
constexpr const char* kSegmentDirectoryName = "damaged-segments";

// An unreadable header is corruption, which the start of the log reports.
bool is_log_interrupted(runtime::Disk& disk, const std::string& name,
                        const std::string& next_name) {
  bool are_headers_valid = false;
  try {
    const storage::LogSegment segment(disk, name);
    const proto::WalCheckpoint next = storage::LogSegment(disk, next_name).get_checkpoint();
    are_headers_valid = true;
    return !segment.is_continued_by(next);
  } catch (const SetupError&) {
    return are_headers_valid;
  }
}

using SegmentRange = std::span<const std::string>;

std::vector<SegmentRange> split_log_at_gaps(runtime::Disk& disk, SegmentRange log_names) {
  std::vector<SegmentRange> ranges;
  std::size_t begin = 0;
  for (std::size_t end = 1; end <= log_names.size(); ++end) {
    if (end == log_names.size() || is_log_interrupted(disk, log_names[end - 1], log_names[end])) {
      ranges.push_back(log_names.subspan(begin, end - begin));
      begin = end;
    }
  }
  return ranges;
}

}  // namespace

void request_quarantine(const fs::path& data_directory) {
  std::ignore = runtime::open_posix_disk(data_directory / kPendingDirectoryName);
}

bool is_quarantine_requested(const fs::path& data_directory) {
  return fs::exists(data_directory / kPendingDirectoryName);
}

void cancel_quarantine(const fs::path& data_directory) {
  fs::remove(data_directory / kPendingDirectoryName);
}

void quarantine_storage(const fs::path& data_directory, bool is_recovering) {
  const fs::path pending_path = data_directory / kPendingDirectoryName;
  const std::unique_ptr<runtime::Disk> pending = runtime::open_posix_disk(pending_path);
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(data_directory);
  for (const std::string& name : disk->list_files()) {
    if (name.starts_with("wal-")) fs::rename(data_directory / name, pending_path / name);
  }
  if (fs::exists(data_directory / kStoreDirectoryName)) {
    fs::remove_all(pending_path / kStoreDirectoryName);
    fs::rename(data_directory / kStoreDirectoryName, pending_path / kStoreDirectoryName);
  }
  pending->sync_directory();
  disk->sync_directory();
  if (fs::is_empty(pending_path)) return cancel_quarantine(data_directory);

  const fs::path first_path = data_directory / kFirstDirectoryName;
  const fs::path second_path = data_directory / kSecondDirectoryName;
  const fs::path& target = is_recovering && fs::exists(first_path) ? second_path : first_path;
  fs::remove_all(second_path);
  fs::remove_all(target);
  fs::rename(pending_path, target);
  disk->sync_directory();
  spdlog::warn("moved the log and the store to {}", target.string());
}

void remove_quarantined_storage(const fs::path& data_directory) {
  for (const char* name : {kSecondDirectoryName, kFirstDirectoryName}) {
    const fs::path path = data_directory / name;
    std::error_code error;
    if (!fs::exists(path, error)) continue;
    spdlog::warn("deleting {}: the recovery needs its space, and the other servers have its data",
                 path.string());
    fs::remove_all(path, error);
    if (error) spdlog::error("cannot delete {}: {}", path.string(), error.message());
  }
}

std::uint64_t measure_quarantined_bytes(const fs::path& data_directory) {
  std::uint64_t byte_count = 0;
  for (const char* name : {kFirstDirectoryName, kSecondDirectoryName, kSegmentDirectoryName}) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(data_directory / name, error);
         entry != fs::recursive_directory_iterator(); entry.increment(error)) {
      struct stat status{};
      if (lstat(entry->path().c_str(), &status) == 0) byte_count += status.st_blocks * S_BLKSIZE;
    }
  }
  return byte_count;
}

void quarantine_leftover_segments(const fs::path& data_directory,
                                  std::span<const std::string> log_names,
                                  std::uint64_t witnessed_position) {
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(data_directory);
  const std::vector<SegmentRange> ranges = split_log_at_gaps(*disk, log_names);
  if (ranges.size() <= 1) return;
  const std::string witnessed_name = storage::get_segment_name(witnessed_position);
  const auto kept_range = std::ranges::find_if(ranges, [&](SegmentRange range) {
    return std::ranges::binary_search(range, witnessed_name);
  });
  if (kept_range == ranges.end()) {
    throw SetupError(fmt::format(
        "{}: log segment {} does not continue {}, and the witness does not identify the current "
        "segments; restore a single backup into an empty directory, or move the data directory "
        "away to recover from the other servers",
        data_directory.string(), ranges[1].front(), ranges[0].back()));
  }
  const fs::path target_path = data_directory / kSegmentDirectoryName;
  const std::unique_ptr<runtime::Disk> target = runtime::open_posix_disk(target_path);
  for (const std::string& name : log_names) {
    if (std::ranges::binary_search(*kept_range, name)) continue;
    fs::rename(data_directory / name, target_path / name);
  }
  target->sync_directory();
  disk->sync_directory();
  spdlog::warn("kept the log segments {} to {}, and moved the others to {}", kept_range->front(),
               kept_range->back(), target_path.string());
}

}  // namespace tetherfs::server
