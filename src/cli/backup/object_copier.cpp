#include "cli/backup/object_copier.h"

#include <unistd.h>

#include <algorithm>
#include <exception>
#include <iterator>
#include <stdexcept>
#include <utility>

#include <fmt/core.h>

#include "base/escape.h"
#include "base/units.h"
#include "cli/system_call.h"

namespace tetherfs::cli {
namespace {

using client::ObjectVersion;

constexpr std::uint64_t kSegmentBytes = 4 * kMebibyte;

// Returns disjoint segments that cover exactly the bytes of `ranges`.
std::vector<ByteRange> split_into_segments(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  std::vector<ByteRange> segments;
  std::uint64_t offset = 0;
  for (const ByteRange& range : ranges) {
    for (offset = std::max(offset, range.begin); offset < range.end; offset = segments.back().end)
      segments.push_back({offset, std::min(range.end, offset + kSegmentBytes)});
  }
  return segments;
}

void write_range(int descriptor, std::uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const ssize_t length = check_system_call(
        "write the copy", pwrite(descriptor, data.data(), data.size(), static_cast<off_t>(offset)));
    data.remove_prefix(length);
    offset += length;
  }
}

}  // namespace

Task<void> ObjectCopier::update_file(const ObjectVersion& version, const Paths& paths,
                                     const Paths& candidates, ContentCheck check) {
  const Attributes& attributes = version.attributes;
  std::optional<SourceEntry> copy;
  for (const std::string& candidate : candidates) {
    copy = co_await find_entry(candidate);
    if (copy && co_await has_content(*copy, attributes, check) &&
        (check != ContentCheck::kBytes || claim_inode(*copy))) {
      break;
    }
    copy.reset();
  }
  if (!copy) copy = co_await create_copy(version, paths[0]);
  co_await job_.run_blocking([&] {
    const SourceEntry entry = std::move(copy.value());
    for (const std::string& path : paths) link_copy(entry, attributes.id, path);
    copy_attributes(entry, version);
  });
  job_.get_counters().entry_count += paths.size();
  if (version.may_be_incomplete) {
    ++job_.get_counters().incomplete_count;
    job_.print_notice(paths[0], "possibly incomplete: it had a writer at the time of the snapshot");
  }
}

Task<void> ObjectCopier::update_directory(const ObjectVersion& version, std::string path) {
  co_await job_.run_blocking([&] {
    const std::optional<SourceEntry> copy = job_.get_target().find_entry(path);
    if (!copy || copy->get_attributes().type != ObjectType::kDirectory)
      throw std::runtime_error("the copy lacks this directory");
    copy_attributes(*copy, version);
  });
  ++job_.get_counters().entry_count;
}

Task<void> ObjectCopier::verify_file(const ObjectVersion& version, const Paths& paths) {
  job_.get_counters().entry_count += paths.size();
  const std::optional<SourceEntry> copy = co_await find_entry(paths[0]);
  if (!copy) co_return job_.report_failure(paths[0], "is missing");
  if (copy->get_attributes().type != version.attributes.type)
    co_return job_.report_failure(paths[0], "differs in its type");
  if (!claim_inode(*copy)) job_.report_failure(paths[0], "is a hard link of another file");
  if (!co_await has_content(*copy, version.attributes, ContentCheck::kBytes))
    job_.report_failure(paths[0], "differs in its content");
  co_await verify_attributes(*copy, version, paths[0]);
  for (const std::string& path : std::span(paths).subspan(1)) {
    const std::optional<SourceEntry> link = co_await find_entry(path);
    if (!link || link->get_inode() != copy->get_inode())
      job_.report_failure(path,
                          link ? "is no hard link of " + escape_name(paths[0]) : "is missing");
  }
}

Task<void> ObjectCopier::verify_directory(const ObjectVersion& version, const std::string& path) {
  ++job_.get_counters().entry_count;
  const std::optional<SourceEntry> copy = co_await find_entry(path);
  if (!copy) throw std::runtime_error("is missing");
  if (copy->get_attributes().type != ObjectType::kDirectory)
    throw std::runtime_error("differs in its type");
  co_await verify_attributes(*copy, version, path);
}

Task<void> ObjectCopier::verify_attributes(const SourceEntry& copy, const ObjectVersion& version,
                                           const std::string& path) {
  std::string differences;
  co_await job_.run_blocking([&] { differences = describe_attribute_differences(copy, version); });
  if (!differences.empty()) job_.report_failure(path, "differs in its " + differences);
}

Task<std::optional<SourceEntry>> ObjectCopier::find_entry(const std::string& path) {
  std::optional<SourceEntry> entry;
  co_await job_.run_blocking([&] { entry = job_.get_target().find_entry(path); });
  co_return entry;
}

bool ObjectCopier::claim_inode(const SourceEntry& copy) {
  return copy.get_attributes().link_count == 1 || claimed_inodes_.insert(copy.get_inode()).second;
}

Task<bool> ObjectCopier::has_content(const SourceEntry& copy, const Attributes& expected,
                                     ContentCheck check) {
  const Attributes& actual = copy.get_attributes();
  if (actual.type != expected.type) co_return false;
  if (expected.type == ObjectType::kSymlink) {
    std::string link_target;
    co_await job_.run_blocking([&] { link_target = copy.read_link_target(); });
    co_return link_target == co_await read_link_target(expected.id);
  }
  if (expected.type != ObjectType::kFile) co_return actual.device == expected.device;
  if (actual.size != expected.size) co_return false;
  if (check == ContentCheck::kBytes) co_return co_await has_equal_bytes(copy, expected);
  co_return check == ContentCheck::kSize || actual.modification_time == expected.modification_time;
}

// A range that is a hole in both files is not read.
Task<bool> ObjectCopier::has_equal_bytes(const SourceEntry& copy, const Attributes& expected) {
  std::vector<ByteRange> ranges = co_await list_data_ranges(expected);
  if (expected.allocated_bytes < expected.size) {
    co_await job_.run_blocking(
        [&] { std::ranges::copy(copy.list_data_ranges(), std::back_inserter(ranges)); });
  }
  const std::vector segments = split_into_segments(std::move(ranges));
  bool is_equal = true;
  co_await job_.run_for_segments(segments.size(), [&](std::size_t index) {
    return compare_segment(copy, expected.id, segments[index], is_equal);
  });
  co_return is_equal;
}

Task<void> ObjectCopier::compare_segment(const SourceEntry& copy, ObjectId id, ByteRange segment,
                                         bool& is_equal) {
  if (!is_equal) co_return;
  const std::string data = co_await read_range(id, segment);
  bool is_segment_equal = false;
  co_await job_.run_blocking([&] { is_segment_equal = copy.read_range(segment) == data; });
  is_equal &= is_segment_equal;
  job_.get_counters().verified_bytes += data.size();
}

Task<void> ObjectCopier::copy_segment(int descriptor, ObjectId id, ByteRange segment) {
  const std::string data = co_await read_range(id, segment);
  co_await job_.run_blocking([&] { write_range(descriptor, segment.begin, data); });
  job_.get_counters().copied_bytes += data.size();
}

Task<SourceEntry> ObjectCopier::create_copy(const ObjectVersion& version, const std::string& path) {
  const TargetDirectory& target = job_.get_target();
  const std::string temporary_path = make_temporary_path(version.attributes.id, path);
  std::exception_ptr exception;
  try {
    co_await create_temporary_copy(version.attributes, temporary_path);
  } catch (const std::exception&) {
    exception = std::current_exception();
  }
  std::optional<SourceEntry> copy;
  co_await job_.run_blocking([&] {
    if (exception) {
      target.remove_entry(temporary_path);
      std::rethrow_exception(exception);
    }
    try {
      if (const auto entry = target.find_entry(temporary_path)) copy_attributes(*entry, version);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
      // The content is kept. update_file repeats the call, and reports the failure.
    }
    target.move_entry(temporary_path, path);
    copy = target.find_entry(path);
  });
  if (!copy) throw std::runtime_error("the copy was removed meanwhile");
  co_return std::move(*copy);
}

Task<void> ObjectCopier::create_temporary_copy(const Attributes& attributes,
                                               const std::string& path) {
  if (attributes.type == ObjectType::kFile) co_return co_await write_content(attributes, path);
  std::string link_target;
  if (attributes.type == ObjectType::kSymlink)
    link_target = co_await read_link_target(attributes.id);
  co_await job_.run_blocking(
      [&] { job_.get_target().create_special_file(path, attributes, link_target); });
}

Task<void> ObjectCopier::write_content(const Attributes& attributes, const std::string& path) {
  const std::vector segments = split_into_segments(co_await list_data_ranges(attributes));
  runtime::FileDescriptor file;
  co_await job_.run_blocking([&] { file = job_.get_target().create_file(path); });
  co_await job_.run_for_segments(segments.size(), [&](std::size_t index) {
    return copy_segment(file.get(), attributes.id, segments[index]);
  });
  co_await job_.run_blocking([&] {
    if ((segments.empty() ? 0 : segments.back().end) < attributes.size) {
      check_system_call("extend the copy",
                        ftruncate(file.get(), static_cast<off_t>(attributes.size)));
    }
    if (attributes.size > 0) check_system_call("sync the copy", fsync(file.get()));
    file = {};
  });
}

void ObjectCopier::link_copy(const SourceEntry& copy, ObjectId id, const std::string& path) const {
  const TargetDirectory& target = job_.get_target();
  const std::optional<SourceEntry> existing = target.find_entry(path);
  if (!existing) return target.create_link(copy, path);
  if (existing->get_inode() == copy.get_inode()) return;
  const std::string temporary_path = make_temporary_path(id, path);
  target.create_link(copy, temporary_path);
  target.move_entry(temporary_path, path);
}

// The snapshot's name is random, so the snapshot has no such entry. A repeated phase replaces it.
std::string ObjectCopier::make_temporary_path(ObjectId id, const std::string& path) const {
  return fmt::format("{}/.{}-{:x}", path.substr(0, path.rfind('/')), snapshot_.name(),
                     to_underlying(id));
}

Task<std::vector<ByteRange>> ObjectCopier::list_data_ranges(const Attributes& attributes) {
  if (attributes.allocated_bytes >= attributes.size)
    co_return std::vector<ByteRange>{{0, attributes.size}};
  client::SnapshotObjectReader& objects = job_.get_objects();
  std::vector<ByteRange> ranges;
  for (const auto& [begin, end] :
       require_snapshot_read(co_await objects.get_reader().list_data_ranges(
           objects.get_context(), {snapshot_.id(), attributes.id}))) {
    ranges.push_back({begin, end});
  }
  co_return ranges;
}

Task<std::string> ObjectCopier::read_range(ObjectId id, ByteRange range) {
  client::SnapshotObjectReader& objects = job_.get_objects();
  const auto length = static_cast<std::uint32_t>(range.end - range.begin);
  std::string data = require_snapshot_read(co_await objects.get_reader().read(
      objects.get_context(), {snapshot_.id(), id}, range.begin, length, Via::kHandle));
  if (data.size() != length) throw std::runtime_error("the file ends before its size");
  co_return data;
}

Task<std::string> ObjectCopier::read_link_target(ObjectId id) {
  client::SnapshotObjectReader& objects = job_.get_objects();
  co_return require_snapshot_read(
      co_await objects.get_reader().read_symlink(objects.get_context(), {snapshot_.id(), id}));
}

}  // namespace tetherfs::cli
