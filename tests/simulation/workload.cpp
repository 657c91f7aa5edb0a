#include "simulation/workload.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/probe.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "simulation/discard_result.h"

namespace tetherfs::simulation {

namespace {

constexpr std::uint32_t kFirstUserId = 1000;
constexpr std::uint32_t kFirstGroupId = 100;

Task<void> run_concurrently(runtime::EventLoop& loop, Task<void> first, Task<void> second) {
  std::vector<Task<void>> tasks;
  tasks.push_back(std::move(first));
  tasks.push_back(std::move(second));
  return runtime::when_all(loop, std::move(tasks));
}

}  // namespace

Workload::Workload(Random& random, const Configuration& configuration)
    : random_(random),
      options_(configuration.workload),
      orphan_grace_period_(std::chrono::milliseconds(
          configuration.cluster_map.parameters().orphan_grace_milliseconds())),
      hints_(random, options_.root_id, options_.name_count,
             configuration.cluster_map.parameters().object_number_bits()) {
  const std::pair<Scenario, int> base_weights[] = {
      {&Workload::create_random_file, 4},
      {&Workload::create_random_directory, 5},
      {&Workload::create_random_symlink, 1},
      {&Workload::link_random_object, 2},
      {&Workload::unlink_random_entry, 2},
      {&Workload::remove_random_directory, 2},
      {&Workload::rename_random_entry, 6},
      {&Workload::write_random_file, 3},
      {&Workload::change_random_attributes, 2},
      {&Workload::read_random_entry, 4},
      {&Workload::read_random_object, 4},
      {&Workload::list_random_directory, 4},
      {&Workload::lookup_random_path, 1},
      {&Workload::use_random_handles, 2},
      {&Workload::publish_file, 2},
      {&Workload::observe_rename, 2},
      {&Workload::resolve_path_during_moves, 1},
      {&Workload::move_directories_in_ring, 2},
      {&Workload::race_renames_of_one_name, 1},
      {&Workload::race_removal_with_insertion, 1},
      {&Workload::use_unlinked_file, 1},
      {&Workload::create_random_special_file, 1},
      {&Workload::list_during_renames, 1},
      {&Workload::write_chunk, 2},
      {&Workload::write_fragments, 1},
      {&Workload::truncate_random_file, 1},
      {&Workload::read_random_range, 2},
      {&Workload::use_open_file, 1},
      {&Workload::use_random_xattr, 2},
      {&Workload::use_random_locks, 2},
  };
  for (const auto& [scenario, weight] : base_weights) {
    scenarios_.insert(scenarios_.end(), weight * random.choose_value({1UL, 4UL, 4UL, 16UL}),
                      scenario);
  }
  if (options_.uses_acls) scenarios_.resize(scenarios_.size() * 9 / 8, &Workload::use_random_acl);
  if (options_.uses_container_calls)
    scenarios_.resize(scenarios_.size() * 17 / 16, &Workload::publish_unnamed_file);
}

Task<void> Workload::run_scenario(Session session) {
  return (this->*random_.choose_element(scenarios_))(session);
}

Task<void> Workload::poll_entry(Session session, EntryHint entry) {
  const std::uint64_t hit_count = session.client.get_counters().hit_count;
  for (int count = 0; count < 20; ++count) {
    const Context context = generate_context();
    co_await discard_result(session.client.lookup(context, entry.key.directory, entry.key.name));
    co_await runtime::sleep_for(session.loop, std::chrono::milliseconds(25));
  }
  if (session.client.get_counters().hit_count > hit_count) hit_probe<"simulator.cache_polled">();
}

Task<void> Workload::change_entry(Session session, EntryHint entry) {
  if (options_.uses_acls && random_.generate_bool(0.3)) {
    co_return co_await set_random_acl(
        session, random_.choose_value({entry.id, entry.key.directory}), kAccessAclName);
  }
  if (random_.generate_bool(0.5)) {
    co_return co_await rename_entry(session, entry.key, hints_.choose_any_key(),
                                    RenameMode::kReplace);
  }
  const AttributeChanges changes{.mode = choose_mode()};
  co_await discard_result(
      session.client.set_attributes(generate_context(), entry.id, changes, Via::kHandle));
}

Task<void> Workload::use_random_acl(Session session) {
  const ObjectId object = hints_.choose_object();
  const std::string name(random_.choose_value({kAccessAclName, kDefaultAclName}));
  switch (random_.generate_below(4)) {
    case 0:
      return discard_result(
          session.client.get_xattr(generate_context(), object, name, choose_via()));
    case 1:
      return discard_result(
          session.client.remove_xattr(generate_context(), object, name, choose_via()));
    default:
      return set_random_acl(session, object, name);
  }
}

Task<void> Workload::set_random_acl(Session session, ObjectId object, std::string_view name) {
  Acl acl{{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}};
  for (const std::uint32_t index : {0U, 1U}) {
    if (random_.generate_bool(0.4)) acl.push_back({AclTag::kUser, kFirstUserId + index});
    if (random_.generate_bool(0.4)) acl.push_back({AclTag::kGroup, kFirstGroupId + index});
  }
  // Named entries without a mask are invalid.
  if (random_.generate_bool(acl.size() > 3 ? 0.95 : 0.3)) acl.push_back({AclTag::kMask});
  for (AclEntry& entry : acl)
    entry.permissions = random_.choose_value({7U, random_.generate_below(8U)});
  std::ranges::sort(acl);
  return discard_result(session.client.set_xattr(generate_context(), object, std::string(name),
                                                 encode_acl(acl), XattrCondition::kNone,
                                                 choose_via()));
}

Task<void> Workload::create_random_file(Session session) {
  return is_tree_full() ? unlink_random_entry(session)
                        : create_file(session, hints_.choose_any_key());
}

Task<void> Workload::create_random_directory(Session session) {
  if (hints_.list_entries(ObjectType::kDirectory).size() >= options_.max_directory_count) {
    co_return co_await remove_random_directory(session);
  }
  const EntryKey key = hints_.choose_any_key();
  DirectoryOptions options{.mode = choose_mode()};
  if (random_.generate_bool(0.85)) options.partition = random_.generate_below(1000U);
  const Context context = generate_context();
  update_hint(key,
              co_await session.client.create_directory(context, key.directory, key.name, options));
}

Task<void> Workload::create_random_symlink(Session session) {
  if (is_tree_full()) co_return co_await unlink_random_entry(session);
  const EntryKey key = hints_.choose_any_key();
  const std::string target = fmt::format("target-{}", ++content_count_);
  const Context context = generate_context();
  update_hint(key,
              co_await session.client.create_symlink(context, key.directory, key.name, target));
}

Task<void> Workload::create_random_special_file(Session session) {
  if (is_tree_full()) co_return co_await unlink_random_entry(session);
  const EntryKey key = hints_.choose_any_key();
  SpecialFileOptions options{
      .type = random_.choose_value({ObjectType::kFifo, ObjectType::kBlockDevice}),
      .mode = choose_mode(),
      .device = ++content_count_};
  if (options_.uses_container_calls && random_.generate_bool(0.3))
    options = {.type = ObjectType::kCharacterDevice};
  const Context context = generate_context();
  update_hint(
      key, co_await session.client.create_special_file(context, key.directory, key.name, options));
}

Task<void> Workload::link_random_object(Session session) {
  if (is_tree_full()) co_return co_await unlink_random_entry(session);
  const EntryKey key = hints_.choose_any_key();
  const ObjectId object = hints_.choose_object(
      random_.choose_value({ObjectType::kFile, ObjectType::kFile, ObjectType::kSymlink}));
  const Context context = generate_context();
  update_hint(key, co_await session.client.create_link(context, object, key.directory, key.name));
}

Task<void> Workload::unlink_random_entry(Session session) {
  const ObjectType type =
      random_.choose_value({ObjectType::kFile, ObjectType::kFile, ObjectType::kSymlink,
                            ObjectType::kSymlink, ObjectType::kFifo, ObjectType::kBlockDevice});
  return remove_entry(session, hints_.choose_existing_key(type), type);
}

Task<void> Workload::remove_random_directory(Session session) {
  const ObjectType type = ObjectType::kDirectory;
  return remove_entry(session, hints_.choose_existing_key(type), type);
}

Task<void> Workload::rename_random_entry(Session session) {
  const EntryKey source = hints_.choose_existing_key();
  const RenameMode mode = choose_rename_mode();
  const bool is_target_existing = mode == RenameMode::kExchange || random_.generate_bool(0.3);
  EntryKey target = is_target_existing ? hints_.choose_existing_key() : hints_.choose_any_key();
  if (random_.generate_bool(0.15)) target.directory = source.directory;
  return rename_entry(session, source, target, mode);
}

Task<void> Workload::change_random_attributes(Session session) {
  const ObjectId object = hints_.choose_object();
  AttributeChanges changes;
  if (random_.generate_bool(0.5)) changes.mode = choose_mode();
  if (random_.generate_bool(0.2)) changes.uid = kFirstUserId + random_.generate_below(2);
  if (random_.generate_bool(0.2)) changes.gid = kFirstGroupId + random_.generate_below(2);
  if (random_.generate_bool(0.3)) changes.size = random_.generate_below(40);
  if (random_.generate_bool(0.1)) changes.modification_time = TimeChange{};
  if (random_.generate_bool(0.1)) changes.access_time = TimeChange{session.loop.get_wall_time()};
  const Via via = choose_via();
  return discard_result(session.client.set_attributes(generate_context(), object, changes, via));
}

Task<void> Workload::read_random_entry(Session session) {
  const EntryKey key =
      random_.generate_bool(0.7) ? hints_.choose_existing_key() : hints_.choose_any_key();
  switch (random_.generate_below(3)) {
    case 0:
      return lookup_entries(session, {key});
    case 1:
      return discard_result(session.client.lookup(generate_context(), key.directory, key.name));
    default:
      return discard_result(session.client.read_file(generate_context(), key.directory, key.name));
  }
}

Task<void> Workload::read_random_object(Session session) {
  Client& client = session.client;
  const Context context = generate_context();
  const Via via = choose_via();
  const std::uint32_t number = random_.generate_below(8);
  switch (random_.generate_below(6)) {
    case 0:
      return discard_result(client.check_access(context, hints_.choose_object(), number));
    case 1:
      return discard_result(
          client.read_symlink(context, hints_.choose_object(ObjectType::kSymlink)));
    case 2:
      return discard_result(client.get_parent(context, hints_.choose_directory()));
    case 3:
      return discard_result(
          client.read(context, hints_.choose_object(ObjectType::kFile), number, 100, via));
    default:
      return discard_result(client.get_attributes(context, hints_.choose_object(), via));
  }
}

Task<void> Workload::list_random_directory(Session session) {
  const ObjectId directory = hints_.choose_directory();
  const std::uint32_t page_size = random_.choose_value({1U, 2U, kMaxPageEntries, kMaxPageEntries});
  for (std::uint64_t cookie = 0;;) {
    const Result<DirectoryPage> page =
        co_await session.client.read_directory(generate_context(), directory, cookie, page_size);
    const bool is_whole_directory = page && page->is_last && cookie == 0;
    if (is_whole_directory || page.has_error(Error::kStale)) hints_.remove_entries(directory);
    if (!page) co_return;
    for (const DirectoryEntry& entry : page->entries) {
      hints_.set_entry({directory, entry.name}, entry.id, entry.type);
      cookie = entry.cookie;
    }
    if (page->is_last) co_return;
  }
}

Task<void> Workload::lookup_random_path(Session session) {
  std::string path = options_.root_path;
  for (int depth = random_.generate_between(1, 3); depth > 0; --depth) {
    path += "/" + hints_.choose_name();
  }
  return discard_result(session.client.lookup_path(generate_context(), path));
}

Task<void> Workload::use_random_handles(Session session) {
  std::vector<Handle> handles(random_.generate_between(1, 3));
  for (Handle& handle : handles) handle = session.client.get_handle(hints_.choose_object());
  if (random_.generate_bool(0.5)) {
    return discard_result(session.client.open_handles(generate_context(), handles));
  }
  return discard_result(session.client.resolve_paths(generate_context(), handles));
}

Task<void> Workload::publish_file(Session session) {
  const EntryKey temporary = hints_.choose_any_key();
  const EntryKey target =
      is_tree_full() ? hints_.choose_existing_key(ObjectType::kFile) : hints_.choose_any_key();
  co_await create_file(session, temporary);
  co_await rename_entry(session, temporary, target, RenameMode::kReplace);
  co_await discard_result(
      session.client.read_file(generate_context(), target.directory, target.name));
}

// A half-visible rename shows both names or neither to the alternating lookups.
Task<void> Workload::observe_rename(Session session) {
  const EntryKey source = hints_.choose_existing_key();
  const EntryKey target = hints_.choose_any_key();
  return run_concurrently(
      session.loop, rename_entry(session, source, target, choose_rename_mode()),
      lookup_entries(session, {source, target, source, target, source, target}));
}

// An object leaves its directory, which then moves. A path from links of different instants would
// show the object below the directory's new name.
Task<void> Workload::resolve_path_during_moves(Session session) {
  const std::vector<EntryHint> entries = hints_.list_entries(std::nullopt);
  if (entries.empty()) return create_random_directory(session);
  const EntryHint& child = random_.choose_element(entries);
  const auto parent = std::ranges::find(entries, child.key.directory, &EntryHint::id);
  if (parent == entries.end()) return rename_random_entry(session);
  return run_concurrently(session.loop, move_entries(session, {child.key, parent->key}),
                          resolve_path_repeatedly(session, child.id));
}

// Moves each of a few directories below the next one. If all succeeded, they would form a cycle.
Task<void> Workload::move_directories_in_ring(Session session) {
  std::vector<EntryHint> ring = hints_.list_entries(ObjectType::kDirectory);
  random_.shuffle_elements(ring);
  ring.resize(std::min(ring.size(), random_.choose_value<std::size_t>({2, 2, 3, 4})));
  std::vector<Task<void>> renames;
  for (std::size_t index = 0; index < ring.size(); ++index) {
    const EntryKey target{ring[(index + 1) % ring.size()].id, hints_.choose_name()};
    renames.push_back(rename_entry(session, ring[index].key, target, choose_rename_mode()));
  }
  return runtime::when_all(session.loop, std::move(renames));
}

Task<void> Workload::race_renames_of_one_name(Session session) {
  const EntryKey source = hints_.choose_existing_key();
  const EntryKey first_target = hints_.choose_any_key();
  const EntryKey second_target = hints_.choose_any_key();
  return run_concurrently(session.loop,
                          rename_entry(session, source, first_target, RenameMode::kReplace),
                          rename_entry(session, source, second_target, RenameMode::kNoReplace));
}

Task<void> Workload::race_removal_with_insertion(Session session) {
  const std::vector<EntryHint> directories = hints_.list_entries(ObjectType::kDirectory);
  if (directories.empty()) return create_random_directory(session);
  const EntryHint directory = random_.choose_element(directories);
  const EntryKey child{directory.id, hints_.choose_name()};
  Task<void> removal = random_.generate_bool(0.5)
                           ? remove_entry(session, directory.key, directory.type)
                           : rename_entry(session, random_.choose_element(directories).key,
                                          directory.key, RenameMode::kReplace);
  Task<void> insertion =
      random_.generate_bool(0.5)
          ? create_file(session, child)
          : rename_entry(session, hints_.choose_existing_key(), child, RenameMode::kReplace);
  return run_concurrently(session.loop, std::move(removal), std::move(insertion));
}

Task<void> Workload::use_unlinked_file(Session session) {
  const std::vector<EntryHint> files = hints_.list_entries(ObjectType::kFile);
  if (files.empty()) co_return;
  const EntryHint file = random_.choose_element(files);
  Client& client = session.client;
  client.retain(file.id);
  co_await remove_entry(session, file.key, file.type);
  const std::string data = generate_content();
  co_await discard_result(client.write(generate_context(), file.id, {}, data, Via::kDescriptor));
  co_await discard_result(client.read(generate_context(), file.id, 0, 100, Via::kDescriptor));
  client.release(file.id);
}

// Renames entries of a directory between the pages of its listing.
Task<void> Workload::list_during_renames(Session session) {
  const ObjectId directory = hints_.choose_existing_key().directory;
  const std::unique_ptr<DirectoryReader> reader = session.client.open_directory(
      generate_context(), directory,
      {.max_page_entries = random_.choose_value({1U, 1U, 2U}), .max_read_ahead_bytes = 0});
  // The reader is one page ahead, so it fetches page n + 2 after the rename that follows page n.
  std::optional<int> first_affected_page;
  for (int page_index = 0;; ++page_index) {
    const Result<DirectoryPage> page = co_await reader->read_page();
    if (!page) co_return;
    if (first_affected_page == page_index) hit_probe<"simulator.listing_snapshot_across_rename">();
    if (page->is_last) co_return;
    const EntryKey source{directory, page->entries.back().name};
    const EntryKey target{directory, hints_.choose_name()};
    if (source.name == kReservedName || source == target) continue;
    const RenameMode mode = choose_rename_mode();
    if (!co_await session.client.rename(generate_context(), directory, source.name, directory,
                                        target.name, mode))
      continue;
    hints_.rename_entry(source, target, mode);
    if (!first_affected_page) first_affected_page = page_index + 2;
  }
}

Task<void> Workload::create_file(Session session, EntryKey key) {
  const CreateOptions options{.mode = choose_mode(),
                              .content = generate_content(),
                              .exclusive = random_.generate_bool(0.7)};
  const Result<CreateResult> result =
      co_await session.client.create_file(generate_context(), key.directory, key.name, options);
  if (result) update_hint(key, result->attributes);
}

Task<void> Workload::remove_entry(Session session, EntryKey key, ObjectType type) {
  const auto remove = type == ObjectType::kDirectory ? &Client::remove_directory : &Client::unlink;
  const Result<void> result =
      co_await (session.client.*remove)(generate_context(), key.directory, key.name);
  if (result || result.has_error(Error::kNotFound) || result.has_error(Error::kStale)) {
    hints_.remove_entry(key);
  }
}

Task<void> Workload::rename_entry(Session session, EntryKey source, EntryKey target,
                                  RenameMode mode) {
  const Result<void> result = co_await session.client.rename(
      generate_context(), source.directory, source.name, target.directory, target.name, mode);
  if (result) hints_.rename_entry(source, target, mode);
}

Task<void> Workload::move_entries(Session session, std::vector<EntryKey> keys) {
  for (const EntryKey& key : keys) {
    const EntryKey target{random_.choose_value({options_.root_id, key.directory}),
                          hints_.choose_name()};
    co_await rename_entry(session, key, target, RenameMode::kReplace);
  }
}

Task<void> Workload::resolve_path_repeatedly(Session session, ObjectId object) {
  const std::vector<Handle> handles{session.client.get_handle(object)};
  for (int count = 0; count < 3; ++count) {
    co_await discard_result(session.client.resolve_paths(generate_context(), handles));
  }
}

Task<void> Workload::lookup_entries(Session session, std::vector<EntryKey> keys) {
  for (const EntryKey& key : keys) {
    const Result<DirectoryEntry> entry =
        co_await session.client.lookup_entry(generate_context(), key.directory, key.name);
    if (entry) hints_.set_entry(key, entry->id, entry->type);
    if (entry.has_error(Error::kNotFound) || entry.has_error(Error::kStale))
      hints_.remove_entry(key);
  }
}

void Workload::update_hint(const EntryKey& key, const Result<Attributes>& result) {
  if (result) hints_.set_entry(key, result->id, result->type);
}

bool Workload::is_tree_full() const { return hints_.get_entry_count() >= options_.max_entry_count; }

Context Workload::generate_context() {
  Context context{.timeout = std::nullopt};
  if (random_.generate_bool(options_.unprivileged_probability)) {
    context.credentials.uid = kFirstUserId + random_.generate_below(2);
    context.credentials.gid = kFirstGroupId + random_.generate_below(2);
    if (random_.generate_bool(0.3)) context.credentials.supplementary_groups = {kFirstGroupId};
    if (options_.uses_container_calls && random_.generate_bool(0.3)) {
      context.credentials.user_namespace = {{{kFirstUserId, random_.generate_between(1U, 2U)}},
                                            {{kFirstGroupId, random_.generate_between(1U, 2U)}}};
    }
  }
  if (random_.generate_bool(options_.short_timeout_probability)) {
    context.timeout = std::chrono::milliseconds(random_.choose_value({2, 50, 300, 1000}));
  }
  return context;
}

// Unique contents identify the write that a read saw. Large ones span disk sectors.
std::string Workload::generate_content() {
  std::string content = fmt::format("{};", ++content_count_);
  if (random_.generate_bool(options_.large_content_probability)) {
    content.append(random_.generate_below(3 * kKibibyte), 'x');
  }
  return content;
}

std::uint32_t Workload::choose_mode() {
  if (random_.generate_bool(0.6)) return 0777;
  return random_.choose_value({0755, 0770, 0700, 0644, 0333, 01777, 02777, 06777});
}

RenameMode Workload::choose_rename_mode() {
  if (options_.uses_container_calls && !is_tree_full() && random_.generate_bool(0.15))
    return random_.choose_value(
        {RenameMode::kReplaceWithWhiteout, RenameMode::kNoReplaceWithWhiteout});
  return random_.choose_value(
      {RenameMode::kReplace, RenameMode::kReplace, RenameMode::kNoReplace, RenameMode::kExchange});
}

Via Workload::choose_via() { return random_.choose_value({Via::kHandle, Via::kDescriptor}); }

}  // namespace tetherfs::simulation
