#include "simulation/snapshots/mutation_sequence.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "simulation/projects/project_admin.h"

namespace tetherfs::simulation {

namespace {

constexpr std::size_t kMaxEntryCount = 10;
constexpr std::uint32_t kNameCount = 3;
constexpr std::uint32_t kDirectoryMode = 0777;

}  // namespace

MutationSequence::MutationSequence(Testbed& testbed, ObjectId parent, std::string name)
    : testbed_(testbed),
      host_(testbed.simulation, "sequence-" + name, testbed.configuration.cluster_map),
      root_entry_(parent, std::move(name)) {
  root_ = expect_result(testbed.simulation, "mkdir",
                        client_.create_directory(context_, parent, root_entry_.second,
                                                 {.mode = kDirectoryMode}))
              ->id;
}

void MutationSequence::queue_mutations(int count) {
  queued_count_ = count;
  if (is_idle()) tasks_.spawn(run_mutations());
}

Task<void> MutationSequence::run_mutations() {
  while (queued_count_ > 0 && !has_unknown_outcome_) {
    --queued_count_;
    const Result<void> status = co_await run_mutation();
    has_unknown_outcome_ = status.has_error(Error::kOutcomeUnknown);
    if (!has_unknown_outcome_) states_.push_back(list_model());
  }
}

MutationSequence::EntryKey MutationSequence::choose_entry() {
  std::vector directories = {root_};
  for (const auto& [entry, id] : entries_) {
    if (objects_.at(id).type == ObjectType::kDirectory) directories.push_back(id);
  }
  return {random_.choose_element(directories), std::to_string(random_.generate_below(kNameCount))};
}

Task<Result<void>> MutationSequence::run_mutation() {
  const EntryKey other_entry = choose_entry();
  const bool may_grow = entries_.size() < kMaxEntryCount && !entries_.contains(other_entry);
  if (entries_.empty() || (may_grow && random_.generate_bool(0.5)))
    co_return co_await create_object(other_entry);
  const auto [entry, id] = random_.choose_element(entries_);
  const bool is_file = objects_.at(id).type == ObjectType::kFile;
  if (is_file && random_.generate_bool(0.4)) co_return co_await change_file(id);
  if (is_file && may_grow && random_.generate_bool(0.2)) {
    const auto linked =
        co_await client_.create_link(context_, id, other_entry.first, other_entry.second);
    if (!linked) co_return linked.error();
    entries_[other_entry] = id;
    co_return {};
  }
  if (random_.generate_bool(0.2)) co_return co_await remove_entry(entry);
  co_return co_await rename_entry(entry, other_entry);
}

Task<Result<void>> MutationSequence::create_object(EntryKey entry) {
  Result<Attributes> object;
  std::string content;
  if (random_.generate_bool(0.4)) {
    const DirectoryOptions options{.mode = kDirectoryMode,
                                   .partition = random_.generate_below(1000U)};
    object = co_await client_.create_directory(context_, entry.first, entry.second, options);
  } else {
    content = std::to_string(states_.size());
    const CreateOptions options{.content = content};
    const auto file = co_await client_.create_file(context_, entry.first, entry.second, options);
    object = file ? Result<Attributes>(file->attributes) : file.error();
  }
  if (!object) co_return object.error();
  entries_[entry] = object->id;
  objects_[object->id] = {object->type, object->mode, std::move(content)};
  co_return {};
}

Task<Result<void>> MutationSequence::change_file(ObjectId id) {
  Object file = objects_.at(id);
  Result<Attributes> changed;
  if (random_.generate_bool(0.7)) {
    const std::size_t offset = random_.choose_value<std::size_t>({0, 0, 100, kMaxInlineBytes});
    const std::string data = random_.generate_bytes(
        random_.choose_value<std::size_t>({10, kMaxInlineBytes + 1, 2 * kMaxInlineBytes + 1}));
    file.content.resize(std::max(file.content.size(), offset + data.size()));
    file.content.replace(offset, data.size(), data);
    changed = co_await client_.write(context_, id, offset, data, Via::kHandle);
  } else {
    file.mode = random_.choose_value({0644, 0664, 0666});
    file.content.resize(random_.choose_value<std::size_t>({0, 50, file.content.size()}));
    const AttributeChanges changes{.mode = file.mode, .size = file.content.size()};
    changed = co_await client_.set_attributes(context_, id, changes, Via::kHandle);
  }
  if (!changed) co_return changed.error();
  objects_[id] = std::move(file);
  co_return {};
}

Task<Result<void>> MutationSequence::rename_entry(EntryKey source, EntryKey target) {
  const auto status = co_await client_.rename(context_, source.first, source.second, target.first,
                                              target.second, RenameMode::kReplace);
  if (!status || (entries_.contains(target) && entries_.at(target) == entries_.at(source)))
    co_return status;
  entries_[target] = entries_.extract(source).mapped();
  co_return {};
}

Task<Result<void>> MutationSequence::remove_entry(EntryKey entry) {
  const bool is_file = objects_.at(entries_.at(entry)).type == ObjectType::kFile;
  const auto remove = is_file ? &Client::unlink : &Client::remove_directory;
  const auto status = co_await (client_.*remove)(context_, entry.first, entry.second);
  if (status) entries_.erase(entry);
  co_return status;
}

TreeListing MutationSequence::list_model() const {
  TreeListing listing;
  for (const auto& [entry, id] : entries_) {
    const Object& object = objects_.at(id);
    const Attributes attributes{.id = id, .type = object.type, .mode = object.mode};
    listing.insert(describe_entry(entry.first, entry.second, attributes, object.content));
  }
  return listing;
}

void MutationSequence::check_state(const TreeListing& listing, std::size_t first_index,
                                   std::size_t last_index) const {
  // That state is unknown.
  if (last_index >= states_.size()) return;
  for (std::size_t index = first_index; index <= last_index; ++index) {
    if (states_[index] != listing) continue;
    if (listing != states_[first_index] && listing != states_[last_index])
      hit_probe<"snapshot.cut_between_mutations">();
    ++testbed_.counters["check.snapshot_states"];
    return;
  }
  throw SeedFailure(
      Outcome::kViolation,
      fmt::format("a snapshot shows none of the states {} to {}. It shows:\n{}\nThe first:\n{}\n"
                  "The last:\n{}",
                  first_index, last_index, fmt::join(listing, "\n"),
                  fmt::join(states_[first_index], "\n"), fmt::join(states_[last_index], "\n")));
}

void MutationSequence::remove_tree() { remove_subtree(root_entry_.first, root_entry_.second); }

void MutationSequence::remove_subtree(ObjectId directory, const std::string& name) {
  Simulation& simulation = testbed_.simulation;
  const DirectoryEntry entry =
      *expect_result(simulation, "lookup", client_.lookup_entry(context_, directory, name));
  if (entry.type != ObjectType::kDirectory) {
    std::ignore = expect_result(simulation, "unlink", client_.unlink(context_, directory, name));
    return;
  }
  const auto page = expect_result(simulation, "read_directory",
                                  client_.read_directory(context_, entry.id, 0, kMaxPageEntries));
  for (const DirectoryEntry& child : page->entries) remove_subtree(entry.id, child.name);
  std::ignore =
      expect_result(simulation, "rmdir", client_.remove_directory(context_, directory, name));
}

}  // namespace tetherfs::simulation
