// The scenarios of Workload for file data, extended attributes and locks.

#include <algorithm>
#include <optional>
#include <utility>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/units.h"
#include "simulation/discard_result.h"
#include "simulation/workload.h"

namespace tetherfs::simulation {

namespace {

// Most file data is within this many bytes of offset 0 or of kSparseOffset, so that writes overlap.
constexpr std::uint64_t kRegionBytes = 3 * kMaxInlineBytes;
constexpr std::uint64_t kSparseOffset = std::uint64_t{1} << 40;
constexpr ObjectId kIdInAbsentPartition = make_object_id(GroupId{kMaxPartitionCount - 1}, 1);

}  // namespace

Task<void> Workload::write_random_file(Session session) {
  const ObjectId file = hints_.choose_object(ObjectType::kFile);
  std::optional<std::uint64_t> offset;
  if (random_.generate_bool(0.4)) offset = random_.generate_below(40);
  if (random_.generate_bool(0.01)) offset = kMaxInlineBytes - random_.generate_below(12);
  return write_data(session, file, offset, generate_content());
}

Task<void> Workload::write_chunk(Session session) {
  const ObjectId file =
      random_.generate_bool(0.01) ? kIdInAbsentPartition : choose_contended_file();
  std::optional<std::uint64_t> offset;
  if (random_.generate_bool(0.85)) offset = choose_offset();
  const std::size_t max_extra_bytes = random_.generate_bool(0.1) ? kRegionBytes : kKibibyte;
  return write_data(
      session, file, offset,
      random_.generate_bytes(kMaxInlineBytes + 1 + random_.generate_below(max_extra_bytes)));
}

// Leaves many short extents, which compaction then merges.
Task<void> Workload::write_fragments(Session session) {
  const ObjectId file = choose_contended_file();
  for (int count = random_.generate_between(1, 6); count > 0; --count) {
    const std::uint64_t offset = choose_offset();
    co_await write_data(session, file, offset, generate_content());
  }
}

Task<void> Workload::truncate_random_file(Session session) {
  const ObjectId file = choose_contended_file();
  const AttributeChanges changes{.size = choose_offset()};
  const Via via = choose_via();
  return discard_result(session.client.set_attributes(generate_context(), file, changes, via));
}

Task<void> Workload::read_random_range(Session session) {
  const ObjectId file = choose_contended_file();
  const std::uint64_t offset = choose_offset();
  const auto length = random_.generate_below<std::uint32_t>(kRegionBytes);
  const Via via = choose_via();
  return discard_result(session.client.read(generate_context(), file, offset, length, via));
}

Task<void> Workload::use_open_file(Session session) {
  const ObjectId id = choose_contended_file();
  const Result<Attributes> attributes =
      co_await session.client.get_attributes(generate_context(), id, Via::kHandle);
  if (!attributes || attributes->type != ObjectType::kFile) co_return;
  const std::unique_ptr<File> file = session.client.open_file(*attributes, std::nullopt);
  for (int count = random_.generate_between(1, 4); count > 0; --count) {
    co_await call_unbuffered_method(*file);
  }
}

Task<void> Workload::call_unbuffered_method(File& file) {
  const Context context = generate_context();
  const std::uint64_t offset = choose_offset();
  switch (random_.generate_below(5)) {
    case 0:
      return discard_result(file.append(context, generate_content()));
    case 1:
      return discard_result(file.punch_hole(context, offset, random_.generate_below(kRegionBytes)));
    case 2:
      return discard_result(file.extend(context, offset));
    default:
      return discard_result(
          file.seek(context, offset, random_.choose_value({SeekTarget::kData, SeekTarget::kHole})));
  }
}

// Nothing retains the file, so a late link races its collection.
Task<void> Workload::publish_unnamed_file(Session session) {
  if (is_tree_full()) co_return co_await unlink_random_entry(session);
  Client& client = session.client;
  const EntryKey key = hints_.choose_any_key();
  const ObjectId directory = random_.generate_bool(0.3) ? key.directory : hints_.choose_directory();
  const CreateOptions options{
      .mode = choose_mode(),
      .content = generate_content(),
      .naming = random_.generate_bool(0.8) ? FileNaming::kUnnamed : FileNaming::kNeverNamed};
  const auto created = co_await client.create_file(generate_context(), directory, "", options);
  if (!created) co_return;
  const ObjectId file = created->attributes.id;
  co_await write_data(session, file, std::nullopt, generate_content());
  const Duration delay =
      random_.generate_duration({orphan_grace_period_ * 3 / 2, orphan_grace_period_ * 2});
  const auto link_time =
      session.loop.get_monotonic_time() + random_.choose_value({Duration(), delay});
  while (session.loop.get_monotonic_time() < link_time) {
    co_await runtime::sleep_for(session.loop, orphan_grace_period_ / 8);
    co_await discard_result(client.get_attributes(generate_context(), file, Via::kDescriptor));
  }
  update_hint(key, co_await client.create_link(generate_context(), file, key.directory, key.name));
  co_await discard_result(client.read_file(generate_context(), key.directory, key.name));
}

Task<void> Workload::use_random_xattr(Session session) {
  Client& client = session.client;
  const Context context = generate_context();
  const ObjectId object =
      random_.generate_bool(0.6) ? choose_contended_file() : hints_.choose_object();
  const char* const other_name = options_.uses_container_calls ? "trusted.a" : "security.a";
  const std::string name =
      random_.choose_value<const char*>({"user.a", "user.a", "user.b", other_name});
  const Via via = choose_via();
  switch (random_.generate_below(5)) {
    case 0:
      return discard_result(client.get_xattr(context, object, name, via));
    case 1:
      return discard_result(client.list_xattrs(context, object, via));
    case 2:
      return discard_result(client.remove_xattr(context, object, name, via));
    default:
      const XattrCondition condition = random_.choose_value(
          {XattrCondition::kNone, XattrCondition::kMustBeAbsent, XattrCondition::kMustExist});
      return discard_result(
          client.set_xattr(context, object, name, generate_content(), condition, via));
  }
}

// Takes, converts and splits locks of one owner, and writes under them.
Task<void> Workload::use_random_locks(Session session) {
  Client& client = session.client;
  const ObjectId file = choose_contended_file();
  const LockOwner owner{++content_count_, random_.choose_value({LockKind::kFcntl, LockKind::kFcntl,
                                                                LockKind::kFlock})};
  for (int count = random_.generate_between(1, 3); count > 0; --count) {
    const LockRange range = choose_lock_range();
    if (range.mode != LockMode::kUnlocked && random_.generate_bool(0.3)) {
      co_await discard_result(client.test_lock(generate_context(), file, owner, range));
    }
    const Result<void> status =
        co_await client.set_lock(generate_context(), file, owner, range, OnLockConflict::kFail);
    if (status) co_await write_data(session, file, 0, generate_content());
  }
  co_await discard_result(
      client.set_lock(generate_context(), file, owner, {}, OnLockConflict::kFail));
}

Task<void> Workload::write_data(Session session, ObjectId file, std::optional<std::uint64_t> offset,
                                std::string data) {
  const auto length = static_cast<std::uint32_t>(std::max(data.size(), kMaxInlineBytes));
  const bool is_chunk = data.size() > kMaxInlineBytes;
  const Via via = choose_via();
  Client& client = session.client;
  const Result<Attributes> result =
      co_await client.write(generate_context(), file, offset, std::move(data), via);
  if (result && is_chunk) hit_probe<"simulator.chunked_write">();
  if (result && result->size > kSparseOffset) hit_probe<"simulator.sparse_write">();
  // An overwrite changes no attribute, so only a read tells the checker whether it was applied.
  // A chunk may be overwritten soon, so it is read while that can still show its loss.
  if (is_chunk || result.has_error(Error::kOutcomeUnknown) ||
      result.has_error(Error::kUnavailable)) {
    co_await discard_result(
        client.read({.timeout = std::nullopt}, file, offset.value_or(0), length, Via::kDescriptor));
  }
}

ObjectId Workload::choose_contended_file() {
  const std::vector<EntryHint> files = hints_.list_entries(ObjectType::kFile);
  if (files.empty() || random_.generate_bool(0.3)) return hints_.choose_object(ObjectType::kFile);
  return std::ranges::min(files, {}, &EntryHint::id).id;
}

std::uint64_t Workload::choose_offset() {
  if (random_.generate_bool(0.01)) return kMaxFileBytes - random_.generate_below(kRegionBytes);
  const std::uint64_t base_offset = random_.generate_bool(0.1) ? kSparseOffset : 0;
  return base_offset + (random_.generate_bool(0.2) ? 0 : random_.generate_below(kRegionBytes));
}

LockRange Workload::choose_lock_range() {
  LockRange range{random_.choose_value({LockMode::kUnlocked, LockMode::kShared, LockMode::kShared,
                                        LockMode::kExclusive, LockMode::kExclusive})};
  if (random_.generate_bool(0.5)) return range;
  range.first_byte = random_.generate_below(4);
  range.last_byte = range.first_byte + random_.generate_below(3);
  return range;
}

}  // namespace tetherfs::simulation
