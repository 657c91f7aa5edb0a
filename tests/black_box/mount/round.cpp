#include "black_box/mount/round.h"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <latch>
#include <optional>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/check.h"
#include "verify/history_format.h"

namespace tetherfs::black_box::mount {
namespace {

// A mutation of unknown outcome may still add or remove an entry.
void remove_tree(MountCaller& caller, const Entry& entry, const std::stop_token& stop) {
  while (!stop.stop_requested() && caller.rmdir(entry, {ENOENT, ENOTEMPTY}) == ENOTEMPTY) {
    const auto directory = caller.open(entry, O_RDONLY | O_DIRECTORY, {ENOENT});
    if (!directory) return;
    const std::vector<DirectoryEntry> children = *caller.list(*directory);
    for (const DirectoryEntry& child : children) {
      if (stop.stop_requested()) return;
      if (child.type == ObjectType::kDirectory) {
        remove_tree(caller, {*directory, child.name}, stop);
      } else {
        caller.unlink({*directory, child.name}, {ENOENT});
      }
    }
  }
}

}  // namespace

int parse_leading_number(std::string_view text) {
  int number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::string Random::draw_bytes(std::size_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    const std::uint64_t word = engine_();
    bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  bytes.resize(size);
  return bytes;
}

void Random::sleep_up_to(std::chrono::microseconds limit) {
  std::this_thread::sleep_for(std::chrono::microseconds(draw_below(limit.count())));
}

Round::Round(const RoundParameters& parameters)
    : name_(parameters.name),
      log_(parameters.state, name_, parameters.promise),
      random_(parameters.seed),
      is_only_scenario_(parameters.is_only_scenario) {}

void Round::remove_files(MountCaller& caller) {
  for (const std::string& name : top_names_) {
    remove_tree(caller, {caller.get_top(), name}, get_context().stop);
  }
}

std::string Round::make_top_name() {
  const std::scoped_lock lock(mutex_);
  return top_names_.emplace_back(fmt::format("{}.{}", name_, top_names_.size()));
}

std::string Round::create_top_directory(MountCaller& caller) {
  std::string name = make_top_name();
  caller.mkdir({caller.get_top(), name});
  return name;
}

void Round::run_workers(std::size_t worker_count, const WorkerFunction& function,
                        bool has_private_descriptors) {
  const std::size_t first_mount = random_.draw_below(get_mount_count());
  std::latch all_connected(static_cast<std::ptrdiff_t>(worker_count));
  const auto run_worker = [&](std::size_t index, Random random) {
    if (has_private_descriptors) {
      check(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0, "close_range failed");
    }
    std::optional<MountCaller> caller;
    try {
      {
        const absl::Cleanup arrive = [&] { all_connected.count_down(); };
        caller.emplace(log_, (first_mount + index) % get_mount_count());
      }
      all_connected.wait();
      function({index, *caller, random});
    } catch (const OutcomeUnknown&) {
      log_.get_state().add_count("interrupted_workers");
    } catch (const WorkloadAborted&) {
      return;
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(worker_count);
  for (std::size_t index = 0; index < worker_count; ++index) {
    threads.emplace_back(run_worker, index, Random(random_.draw_seed()));
  }
  threads.clear();
  log_.get_state().throw_if_aborted();
}

void Round::run_writers_and_readers(std::size_t writer_count, const WorkerFunction& write,
                                    std::size_t reader_count, const WorkerFunction& read) {
  std::atomic<std::size_t> running_writer_count = writer_count;
  run_workers(writer_count + reader_count, [&](const Worker& worker) {
    if (worker.index < writer_count) {
      const absl::Cleanup finish = [&] { --running_writer_count; };
      return write(worker);
    }
    while (running_writer_count > 0) read(worker);
    read(worker);
  });
}

std::vector<Round::CachedReader> Round::open_cached_readers(MountCaller& caller,
                                                            const std::string& path) {
  const OpenObject file = *caller.open({caller.get_top(), path}, O_WRONLY);
  const auto resize_file = [&](off_t size) {
    caller.make_call({fmt::format("ftruncate to {}", size), {path}, true}, {},
                     [&] { return ftruncate(file.descriptor.get(), size); });
  };
  resize_file(1 << 20);
  const std::array<timespec, 2> old_times{};
  caller.make_call({"futimens", {path}, true}, {},
                   [&] { return futimens(file.descriptor.get(), old_times.data()); });
  std::vector<CachedReader> readers;
  for (std::size_t index = 0; index < get_mount_count(); ++index) {
    auto reader = std::make_unique<MountCaller>(log_, index);
    OpenObject cached_file = *reader->open({reader->get_top(), path}, O_RDONLY);
    readers.push_back({std::move(reader), std::move(cached_file)});
  }
  resize_file(0);
  return readers;
}

void Round::check_version(VersionBounds& bounds, int minimum, int version,
                          const std::string& path) {
  const int maximum = bounds.get_maximum();
  if (version < minimum || version > maximum) {
    log_.report_violation(fmt::format("a read of {} returned version {}, expected {} to {}", path,
                                      version, minimum, maximum),
                          path);
  }
  bounds.raise_minimum(version);
}

void Round::check_range(const MountCaller& caller, const OpenObject& file, std::size_t offset,
                        std::string_view bytes, std::string_view content, std::size_t min_size) {
  if (bytes.empty() && offset < min_size) {
    log_.report_violation(
        fmt::format("mount {} read the end of the file at offset {}, expected {} or more",
                    caller.get_mount_index(), offset, min_size),
        file.path);
  }
  const std::string_view expected = content.substr(offset);
  if (expected.starts_with(bytes)) return;
  const std::size_t index = std::ranges::mismatch(bytes, expected).in1 - bytes.begin();
  log_.report_violation(
      fmt::format("mount {} read {} at offset {}, expected {}", caller.get_mount_index(),
                  verify::quote_bytes(bytes.substr(index, 8)), offset + index,
                  verify::quote_bytes(expected.substr(index, 8))),
      file.path);
}

}  // namespace tetherfs::black_box::mount
