#include "chunk/disks/data_disk.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/units.h"
#include "chunk/disks/repair_reserve.h"
#include "chunk/files/chunk_file.h"

namespace tetherfs::chunk {
namespace {

constexpr std::uint64_t kTicksPerProbe = std::chrono::seconds(5) / kDiskTickInterval;
// A small file costs a seek, which the limit on scrubs counts as this many bytes.
constexpr std::size_t kMinScrubBytes = 256 * kKibibyte;

}  // namespace

std::string get_directory_name(GroupId group, FileKind kind) {
  return get_group_directory_name(group) + (kind == FileKind::kFragment ? ".fragments" : "");
}

DataDisk::DataDisk(DiskRuntime runtime, const ServiceOptions& options, FailureHandler on_failure)
    : id_(runtime.id),
      path_(std::move(runtime.path)),
      weight_(std::max(1.0, static_cast<double>(runtime.initial_space.total_bytes()))),
      max_queue_bytes_(options.max_disk_queue_bytes),
      stall_delay_(options.disk_stall_delay),
      rates_(is_builtin() ? options.builtin_disk_rates : options.data_disk_rates),
      on_failure_(std::move(on_failure)),
      volume_(std::make_shared<Volume>(std::move(runtime.directory),
                                       std::move(runtime.measure_space),
                                       std::move(runtime.probe_disk))) {
  for (runtime::Executor* writer : runtime.executors.writers) writers_.emplace_back(*writer);
  for (runtime::Executor* reader : runtime.executors.readers) readers_.emplace_back(*reader);
  if (runtime.executors.background != nullptr) {
    background_threads_.emplace_back(*runtime.executors.background);
  }
  record_space(std::move(runtime.initial_space));
}

// Closing the last descriptor of a lazily unmounted file system can block.
void DataDisk::detach() {
  const std::scoped_lock lock(mutex_);
  is_detached_ = true;
  post_callback(Queue::kBackground, [volume = std::move(volume_)]() mutable { volume.reset(); });
}

std::uint64_t DataDisk::Thread::get_pending_count() const {
  const std::uint64_t finished = executor.get_finished_count();
  return executor.get_posted_count() - finished;
}

bool DataDisk::is_idle() const {
  return std::ranges::all_of(
      std::array{&writers_, &readers_, &background_threads_}, [](auto* pool) {
        return std::ranges::all_of(*pool,
                                   [](auto& thread) { return thread.get_pending_count() == 0; });
      });
}

proto::Space DataDisk::get_space() const {
  const std::scoped_lock lock(mutex_);
  return space_;
}

void DataDisk::record_space(proto::Space space) {
  const std::uint64_t reserve_bytes = is_builtin() ? get_builtin_repair_reserve(space.total_bytes())
                                                   : get_repair_reserve(space.total_bytes());
  space.set_repair_bytes(std::min(reserve_bytes, space.available_bytes()));
  space.set_available_bytes(space.lacks_inodes() ? 0
                                                 : space.available_bytes() - space.repair_bytes());
  const std::scoped_lock lock(mutex_);
  space_ = std::move(space);
}

bool DataDisk::has_space(std::size_t byte_count, WriteKind kind) const {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t repair_bytes = kind == WriteKind::kNewChunk ? 0 : space_.repair_bytes();
  if (kind == WriteKind::kConversion)
    byte_count += get_conversion_margin(space_.total_bytes(), is_builtin());
  return space_.total_bytes() == 0 || space_.available_bytes() + repair_bytes >= byte_count;
}

std::shared_ptr<void> DataDisk::reserve_queue(std::size_t byte_count) {
  queued_bytes_ += byte_count;
  return {this, [self = shared_from_this(), byte_count](void* /*disk*/) {
            self->queued_bytes_ -= byte_count;
          }};
}

runtime::Duration DataDisk::reserve_repair_bandwidth(runtime::MonotonicTime now,
                                                     std::size_t byte_count) {
  return repair_limiter_.reserve_bandwidth(now, std::max(byte_count, rates_.min_repair_bytes));
}

runtime::Duration DataDisk::reserve_scrub_bandwidth(runtime::MonotonicTime now,
                                                    std::size_t byte_count) {
  return scrub_limiter_.reserve_bandwidth(now, std::max(byte_count, kMinScrubBytes));
}

void DataDisk::post_callback(Queue queue, runtime::Callback callback) {
  std::deque<Thread>* pool = queue == Queue::kWrite ? &writers_ : &readers_;
  if (queue == Queue::kBackground && !background_threads_.empty()) pool = &background_threads_;
  std::ranges::min_element(*pool, {}, &Thread::get_pending_count)
      ->executor.post(std::move(callback));
}

std::shared_ptr<DataDisk::Volume> DataDisk::get_volume() const {
  const std::scoped_lock lock(mutex_);
  return volume_;
}

Result<void> DataDisk::access_volume(absl::FunctionRef<Result<void>(Volume&)> operation) {
  const std::shared_ptr<Volume> volume = get_volume();
  if (!volume) return Error::kNotFound;
  try {
    return operation(*volume);
  } catch (const std::system_error& error) {
    if (is_builtin()) throw;
    on_failure_(*this, error.what());
    return Error::kNotFound;
  }
}

Result<runtime::Disk*> DataDisk::open_group_directory(Volume& volume, GroupId group, FileKind kind,
                                                      DirectoryMode mode) {
  const std::scoped_lock lock(volume.mutex);
  std::unique_ptr<runtime::Disk>& directory = volume.group_directories[{group, kind}];
  if (directory) return directory.get();
  const std::string name = get_directory_name(group, kind);
  if (mode == DirectoryMode::kOpen && !volume.directory->has_subdirectory(name)) {
    return Error::kNotFound;
  }
  try {
    directory = volume.directory->open_subdirectory(name);
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) return Error::kNoSpace;
    throw;
  }
  return directory.get();
}

Result<void> DataDisk::access_directory(GroupId group, FileKind kind, DirectoryMode mode,
                                        absl::FunctionRef<void(runtime::Disk&)> operation) {
  return access_volume([&](Volume& volume) -> Result<void> {
    const Result<runtime::Disk*> directory = open_group_directory(volume, group, kind, mode);
    if (!directory) return directory.error();
    operation(**directory);
    return {};
  });
}

Result<void> DataDisk::run_write(std::size_t byte_count, WriteKind kind,
                                 absl::FunctionRef<Result<void>()> write) {
  const std::shared_ptr<Volume> volume = get_volume();
  if (!volume || !is_writable()) return Error::kUnavailable;
  const std::size_t required_bytes = writing_bytes_ += byte_count;
  const absl::Cleanup finish_write = [&] { writing_bytes_ -= byte_count; };
  record_space(volume->measure_space());
  if (!has_space(required_bytes, kind)) return Error::kNoSpace;
  const Result<void> status = write();
  // One bad sector fails one write, and a broken disk also fails the probe.
  if (status.has_error(Error::kUnavailable)) volume->probe_disk();
  return status;
}

void DataDisk::tick() {
  runtime::Duration longest_duration{};
  for (std::deque<Thread>* pool : {&writers_, &readers_}) {
    for (Thread& thread : *pool) {
      const std::uint64_t finished_count = thread.executor.get_finished_count();
      const bool is_blocked =
          std::exchange(thread.finished_count, finished_count) == finished_count &&
          thread.executor.get_posted_count() > finished_count;
      thread.blocked_duration =
          is_blocked ? thread.blocked_duration + kDiskTickInterval : runtime::Duration::zero();
      longest_duration = std::max(longest_duration, thread.blocked_duration);
    }
  }
  blocked_duration_ = longest_duration;
  if (is_measuring_.exchange(true)) return;
  start_measurement(/*includes_probe=*/++tick_count_ % kTicksPerProbe == 0);
}

void DataDisk::start_measurement(bool includes_probe) {
  post_callback(includes_probe ? Queue::kWrite : Queue::kRead, [this, includes_probe] {
    std::ignore = access_volume([&](Volume& volume) {
      record_space(volume.measure_space());
      if (includes_probe) volume.probe_disk();
      return Result<void>();
    });
    is_measuring_ = false;
  });
}

}  // namespace tetherfs::chunk
