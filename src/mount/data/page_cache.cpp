#include "mount/data/page_cache.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/limits.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kExtensionTimeout{2};
// Per file. The thread that read least recently is forgotten.
constexpr std::size_t kMaxReaderThreadCount = 256;
// The client caches the inline data of a smaller file, so its direct reads need no request.
constexpr std::uint64_t kMinCachedFileBytes = kMaxInlineBytes + 1;
// A file that was modified more recently may be growing.
constexpr std::chrono::minutes kMinCachedFileAge{1};

// An eighth of the physical memory.
std::size_t get_max_baseline_bytes() {
  static const std::size_t byte_count = sysconf(_SC_PHYS_PAGES) / 8 * getpagesize();
  return byte_count;
}

}  // namespace

void PageCache::add_descriptor(const Attributes& file, bool is_writable, bool keeps_pages) {
  CachedFile& cached =
      files_.try_emplace(file.id, CachedFile{.padding_offset = file.size}).first->second;
  ++cached.descriptor_count;
  if (is_writable) ++cached.writer_count;
  if (keeps_pages) start_read(file.id);
}

void PageCache::remove_descriptor(ObjectId file, bool is_writable) {
  CachedFile& cached = files_.at(file);
  --cached.descriptor_count;
  if (is_writable && --cached.writer_count == 0) {
    baseline_bytes_ -= cached.baselines.get_byte_count();
    cached.baselines.finish_eviction(cached.baselines.start_eviction());
  }
  erase_if_unused(file);
}

bool PageCache::can_cache_reads(const Attributes& file, int flags, pid_t thread) const {
  // An eviction could not wait for a read(2) of `thread`. See Eviction::reader_threads.
  if (!has_own_proc_ || thread == 0) return false;
  // O_DIRECT copies no page, and with direct I/O its asynchronous reads would not refresh the size.
  if ((flags & O_DIRECT) != 0) return true;
  return file.size >= kMinCachedFileBytes &&
         file.modification_time <= loop_.get_wall_time() - kMinCachedFileAge;
}

Task<void> PageCache::revalidate(Attributes file) {
  const auto fingerprint = co_await versions_.compare_chunks(file);
  if (!fingerprint) co_return;
  files_.try_emplace(file.id, CachedFile{.padding_offset = file.size});
  co_await start_eviction(file.id, {.offset = fingerprint->end_offset});
  versions_.advance_version(file.id, *fingerprint);
}

void PageCache::start_read(ObjectId file) {
  CachedFile& cached = files_.at(file);
  cached.may_have_pages = cached.may_have_padding = true;
  // A running growth eviction waits for earlier READs, but may raise the size during this one.
  if (cached.is_growing)
    size_bounds_.raise_upper_bound(
        file, cached.growth_size ? cached.growth_size->load() : cached.padding_offset);
}

void PageCache::finish_read(ObjectId file, std::uint64_t offset, std::size_t length,
                            std::string_view data) {
  CachedFile& cached = files_.at(file);
  if (data.size() < length) {
    cached.padding_offset = std::min(cached.padding_offset, offset + data.size());
    size_bounds_.record_reply(file, offset + data.size());
  }
  if (cached.writer_count == 0) return;
  baseline_bytes_ -= cached.baselines.get_byte_count();
  cached.baselines.record_read(offset, length, data);
  baseline_bytes_ += cached.baselines.get_byte_count();
  limit_baseline_memory();
}

std::string PageCache::exchange_baseline(ObjectId file, std::uint64_t offset,
                                         std::string_view data) {
  return files_.at(file).baselines.exchange(offset, data);
}

void PageCache::record_cached_write(ObjectId file, std::uint64_t offset, std::string_view data) {
  exchange_baseline(file, offset, data);
  size_bounds_.record_write(file, offset + data.size());
  // A page that is overwritten whole enters the cache without a READ.
  const std::size_t page_bytes = getpagesize();
  const std::size_t prefix_bytes = std::min(-offset % page_bytes, data.size());
  data = data.substr(prefix_bytes, (data.size() - prefix_bytes) / page_bytes * page_bytes);
  start_read(file);
  finish_read(file, offset + prefix_bytes, data.size(), data);
}

void PageCache::record_reader(ObjectId file, pid_t thread) {
  CachedFile* cached = find_file(file);
  if (cached == nullptr) return;
  std::vector<pid_t>& threads = cached->reader_threads;
  std::erase(threads, thread);
  if (threads.size() == kMaxReaderThreadCount) threads.erase(threads.begin());
  threads.push_back(thread);
}

void PageCache::record_attributes(const Attributes& file) {
  CachedFile* cached = find_file(file.id);
  if (cached == nullptr || file.change_time <= cached->newest_change_time ||
      client_.has_buffered_writes(file.id)) {
    return;
  }
  cached->newest_change_time = file.change_time;
  cached->newest_size = file.size;
}

bool PageCache::try_prepare_attributes(const Attributes& file) {
  if (file.type != ObjectType::kFile) return true;
  // An OPEN with older attributes must not keep the pages once this reply has raised the size.
  versions_.clear_version_if_resized(file);
  size_bounds_.record_reply(file.id, file.size);
  return try_set_size(file.id, file.size, SizeSource::kAttributes) &&
         limit_outdated_size(file) == file.size;
}

Task<void> PageCache::prepare_attributes(Attributes file) {
  co_await evict_padding(file, SizeSource::kAttributes);
  // The padding below an outdated size was not evicted, so the kernel must discard the reply.
  if (limit_outdated_size(file) < file.size)
    co_await start_eviction(file.id, {.offset = file.size});
  size_bounds_.record_reply(file.id, file.size);
}

Task<void> PageCache::prepare_growth(ObjectId file, std::uint64_t end_offset) {
  if (const CachedFile* cached = find_file(file)) {
    const Attributes grown_file{.id = file,
                                .size = std::max(cached->padding_offset, end_offset),
                                .change_time = Timestamp::max()};
    co_await evict_padding(grown_file, SizeSource::kWrite);
  }
  size_bounds_.record_write(file, end_offset);
}

void PageCache::record_truncation(const Attributes& file) {
  std::ignore = try_prepare_attributes(file);
  const CachedFile* cached = find_file(file.id);
  if (cached != nullptr && cached->growth_size && *cached->growth_size > file.size) {
    *cached->growth_size = file.size;
  }
}

Task<void> PageCache::prepare_extension(Attributes file) {
  const CachedFile* cached = find_file(file.id);
  if (cached == nullptr || !(cached->may_have_padding || cached->is_growing)) co_return;
  const std::uint64_t offset =
      std::min(cached->padding_offset, cached->is_growing ? cached->old_padding_offset : file.size);
  if (offset >= file.size) co_return;
  const std::unique_ptr<File> content = client_.open_file(file, /*cache=*/std::nullopt);
  const Context context{.timeout = std::nullopt};
  const auto data_offset = co_await content->seek(context, offset, SeekTarget::kData);
  cached = find_file(file.id);
  if (cached == nullptr || (data_offset && !*data_offset)) co_return;

  // Until the reply, the kernel writes back no modified page, and a READ that ends below the
  // kernel's size is held. The eviction cannot finish in those cases.
  const runtime::Promise<bool> finished(loop_);
  runtime::Timer timeout(loop_);
  timeout.start_after(kExtensionTimeout, [finished] { finished.set_value(false); });
  std::ignore =
      start_eviction(file.id, {.offset = offset, .reader_threads = cached->reader_threads},
                     [finished] { finished.set_value(true); });
  co_await finished.get_future();
}

std::uint64_t PageCache::get_max_size(ObjectId file) {
  const CachedFile* cached = find_file(file);
  const bool is_growing = cached != nullptr && cached->is_growing;
  return std::max(size_bounds_.get_upper_bound(file), is_growing ? cached->max_waiting_size : 0);
}

Task<void> PageCache::raise_size(Attributes file) {
  if (!try_prepare_attributes(file)) co_await prepare_attributes(file);
  file.size = limit_outdated_size(file);
  if (file.size == 0) co_return;
  files_.try_emplace(file.id, CachedFile{.padding_offset = file.size});
  co_await start_eviction(
      file.id,
      {.offset = file.size, .min_size = std::make_shared<SharedSize::element_type>(file.size)});
}

Task<void> PageCache::ensure_min_size(Attributes file) {
  file.size = limit_outdated_size(file);
  while (size_bounds_.get_lower_bound(file.id) < file.size) {
    const CachedFile& cached =
        files_.try_emplace(file.id, CachedFile{.padding_offset = file.size}).first->second;
    if (cached.is_growing) {
      co_await eviction_finished_.wait();
      file.size = limit_outdated_size(file);
      continue;
    }
    versions_.clear_version_if_resized(file);
    // An open or a local write has already evicted the pages that `padding_offset` made stale.
    const std::uint64_t offset = file.size == cached.padding_offset ? file.size : 0;
    co_await start_growth(file.id, offset, file.size, SizeSource::kAttributes);
    co_return;
  }
}

Task<void> PageCache::evict(ObjectId file, std::uint64_t offset, std::uint64_t length) {
  const CachedFile* cached = find_file(file);
  if (cached != nullptr && cached->may_have_pages) {
    co_await start_eviction(file, {.offset = offset, .length = length});
  }
}

bool PageCache::is_evicting(ObjectId file) const {
  const auto cached = files_.find(file);
  return cached != files_.end() && cached->second.eviction_count > 0;
}

Task<void> PageCache::wait_for_evictions() {
  while (eviction_count_ > 0) co_await eviction_finished_.wait();
}

PageCache::CachedFile* PageCache::find_file(ObjectId file) {
  const auto cached = files_.find(file);
  return cached != files_.end() ? &cached->second : nullptr;
}

void PageCache::erase_if_unused(ObjectId file) {
  const CachedFile& cached = files_.at(file);
  if (cached.descriptor_count == 0 && cached.eviction_count == 0) files_.erase(file);
}

std::uint64_t PageCache::limit_outdated_size(const Attributes& file) {
  const CachedFile* cached = find_file(file.id);
  const bool is_outdated = cached != nullptr && file.change_time < cached->newest_change_time;
  return is_outdated ? std::min(file.size, cached->newest_size) : file.size;
}

// Every READ that starts from now on finds at least `size` bytes, or a later truncation.
bool PageCache::try_set_size(ObjectId file, std::uint64_t size, SizeSource source) {
  CachedFile* cached = find_file(file);
  if (cached == nullptr) {
    size_bounds_.raise_upper_bound(file, size);
    return true;
  }
  // An earlier eviction may have voided a reply with attributes, which then cannot raise the size.
  const bool needs_eviction =
      source == SizeSource::kAttributes ? cached->may_have_pages : cached->may_have_padding;
  if (size < cached->padding_offset) {
    cached->may_have_padding = cached->may_have_pages;  // The kernel pads the new last page.
  } else if (size > cached->padding_offset && (needs_eviction || cached->is_growing)) {
    return false;
  }
  cached->padding_offset = size;
  if (!cached->is_growing) size_bounds_.raise_upper_bound(file, size);
  return !cached->is_growing;
}

Task<void> PageCache::evict_padding(Attributes file, SizeSource source) {
  while (!try_set_size(file.id, limit_outdated_size(file), source)) {
    const std::uint64_t size = limit_outdated_size(file);
    CachedFile& cached = files_.at(file.id);
    if (cached.is_growing) {
      cached.max_waiting_size = std::max(cached.max_waiting_size, size);
      co_await eviction_finished_.wait();
      continue;
    }
    const std::uint64_t offset = source == SizeSource::kAttributes ? 0 : cached.padding_offset;
    co_await start_growth(file.id, offset, size, source);
    co_return;
  }
}

runtime::Future<bool> PageCache::start_growth(ObjectId file, std::uint64_t offset,
                                              std::uint64_t size, SizeSource source) {
  CachedFile& cached = files_.at(file);
  Eviction eviction{.offset = offset, .reader_threads = cached.reader_threads};
  if (source == SizeSource::kAttributes) {
    // The eviction voids the reply, so it does what the kernel would have done with it.
    eviction.min_size = std::make_shared<SharedSize::element_type>(size);
  }
  cached.growth_size = eviction.min_size;
  cached.old_padding_offset = std::exchange(cached.padding_offset, size);
  cached.max_waiting_size = size;
  cached.may_have_padding = false;
  cached.is_growing = true;
  return start_eviction(file, std::move(eviction), [=, this, &cached] {
    cached.is_growing = false;
    size_bounds_.raise_upper_bound(file, size);
    // A truncation or a short READ during the eviction has lowered `padding_offset`.
    if (cached.growth_size) size_bounds_.record_raised_size(file, cached.padding_offset);
  });
}

void PageCache::limit_baseline_memory() {
  if (baseline_bytes_ <= get_max_baseline_bytes() || is_evicting_baselines_) return;
  is_evicting_baselines_ = true;
  auto& [file, cached] = *std::ranges::max_element(
      files_, {}, [](const auto& entry) { return entry.second.baselines.get_byte_count(); });
  PageBaselines& baselines = cached.baselines;
  std::ignore =
      start_eviction(file, {}, [this, &baselines, generation = baselines.start_eviction()] {
        baseline_bytes_ -= baselines.get_byte_count();
        baselines.finish_eviction(generation);
        baseline_bytes_ += baselines.get_byte_count();
        is_evicting_baselines_ = false;
      });
}

runtime::Future<bool> PageCache::start_eviction(ObjectId file, Eviction eviction,
                                                runtime::Callback on_finished) {
  const runtime::Promise<bool> evicted(loop_);
  ++eviction_count_;
  ++files_.at(file).eviction_count;
  evictor_.start(nodes_.list_nodes(file), std::move(eviction),
                 [=, this, on_finished = std::move(on_finished)]() mutable {
                   if (on_finished) on_finished();
                   --eviction_count_;
                   --files_.at(file).eviction_count;
                   erase_if_unused(file);
                   evicted.set_value(true);
                   eviction_finished_.notify_all();
                 });
  return evicted.get_future();
}

}  // namespace tetherfs::mount
