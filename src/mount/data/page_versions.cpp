#include "mount/data/page_versions.h"

#include "base/limits.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxVersionCount = 100'000;
// A smaller file is fetched again in about the time that two fingerprints take.
constexpr std::uint64_t kMinFingerprintedBytes = kMebibyte;
constexpr std::size_t kMaxQueryCount = 64;

}  // namespace

void PageVersions::set_version(const Attributes& file) {
  if (has_version(file)) return;
  if (versions_.size() == kMaxVersionCount) versions_.clear();
  versions_[file.id] = {.change_time = file.change_time, .size = file.size};
  if (file.size >= kMinFingerprintedBytes && queries_.get_task_count() < kMaxQueryCount) {
    queries_.spawn(record_chunk_hash(file.id));
  }
}

bool PageVersions::has_version(const Attributes& file) const {
  const auto version = versions_.find(file.id);
  return version != versions_.end() && version->second.change_time == file.change_time;
}

Task<std::optional<client::ChunkFingerprint>> PageVersions::compare_chunks(Attributes file) {
  const auto version = versions_.find(file.id);
  if (version == versions_.end() || version->second.size != file.size ||
      !version->second.chunk_hash || has_version(file)) {
    co_return std::nullopt;
  }
  const std::uint64_t recorded_hash = *version->second.chunk_hash;
  const auto fingerprint = co_await client_.read_chunk_fingerprint({}, file.id);
  // Evicted pages may be refilled from cached extents that are as old as `file`.
  if (!fingerprint || fingerprint->hash != recorded_hash ||
      fingerprint->change_time != file.change_time) {
    co_return std::nullopt;
  }
  co_return *fingerprint;
}

void PageVersions::advance_version(ObjectId file, const client::ChunkFingerprint& fingerprint) {
  const auto version = versions_.find(file);
  if (version != versions_.end() && version->second.chunk_hash == fingerprint.hash) {
    version->second.change_time = fingerprint.change_time;
  }
}

Task<void> PageVersions::record_chunk_hash(ObjectId file) {
  const auto fingerprint = co_await client_.read_chunk_fingerprint({}, file);
  if (fingerprint && has_version({.id = file, .change_time = fingerprint->change_time})) {
    versions_[file].chunk_hash = fingerprint->hash;
  }
}

}  // namespace tetherfs::mount
