#include "verify/search/footprint.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/hash_fields.h"
#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

enum class KeyKind : std::uint8_t {
  kObject,    // An object's existence, inode and links.
  kListing,   // The set of a directory's entries.
  kEntry,     // One name in a directory.
  kBindings,  // The ids of all placeholders.
  kCursor,    // Orders the steps of one operation.
};

class FootprintBuilder {
 public:
  FootprintBuilder(const Tree& tree, const Cursor& cursor, bool may_change)
      : tree_(tree), cursor_(cursor), may_change_(may_change) {}

  void add_key(KeyKind kind, std::uint64_t value, AccessMode mode) {
    footprint_.push_back({hash_fields({}, kind, value), mode});
  }

  // Covers the attributes, which for a directory depend on its listing.
  void add_object(ObjectId id, AccessMode mode) {
    add_object_key(KeyKind::kObject, id, mode);
    add_object_key(KeyKind::kListing, id, AccessMode::kRead);
  }

  void add_call(const calls::LookupPath& call) {
    const std::vector<std::string> names = split_path(call.path);
    if (cursor_.step_count == names.size()) return add_object(cursor_.object, AccessMode::kRead);
    add_entry(cursor_.object, names[cursor_.step_count], AccessMode::kRead);
  }

  void add_call(const calls::CreateLink& call) {
    add_entry(call.directory, call.name, AccessMode::kRead);
    add_object(call.object, get_change_mode());
    add_ancestors(call.directory);
  }

  void add_call(const calls::Unlink& call) {
    add_entry(call.directory, call.name, get_change_mode());
  }

  void add_call(const calls::RemoveDirectory& call) {
    add_entry(call.directory, call.name, get_change_mode());
  }

  void add_call(const calls::Rename& call) {
    add_entry(call.source_directory, call.source_name, get_change_mode());
    add_entry(call.target_directory, call.target_name, get_change_mode());
    if (call.source_directory == call.target_directory) return;
    add_ancestors(call.source_directory);
    add_ancestors(call.target_directory);
  }

  void add_call(const calls::ResolvePath& call) {
    add_object_key(KeyKind::kObject, call.object, AccessMode::kRead);
    const Object* object = tree_.find_object(call.object);
    if (!object) return;
    for (const Link& link : object->links) add_ancestors(link.directory);
  }

  // The remaining calls access one entry or one object.
  template <typename Arguments>
  void add_call(const Arguments& call) {
    if constexpr (requires { call.name; }) {
      if (cursor_.step_count > 0) return add_object(cursor_.object, AccessMode::kRead);
      add_entry(call.directory, call.name, AccessMode::kRead);
    } else if constexpr (requires { call.object; }) {
      add_object(call.object, get_change_mode());
    } else {
      add_object(call.directory, AccessMode::kRead);
    }
  }

  Footprint take_footprint() { return std::move(footprint_); }

 private:
  [[nodiscard]] AccessMode get_change_mode() const {
    return may_change_ ? AccessMode::kWrite : AccessMode::kRead;
  }

  // A placeholder and its bound id share their keys.
  [[nodiscard]] std::uint64_t get_canonical_id(ObjectId id) const {
    const Object* object = tree_.find_object(id);
    return static_cast<std::uint64_t>(object ? object->id : id);
  }

  void add_object_key(KeyKind kind, ObjectId id, AccessMode mode) {
    add_key(kind, get_canonical_id(id), mode);
  }

  void add_entry(ObjectId directory, const std::string& name, AccessMode child_mode) {
    add_object_key(KeyKind::kObject, directory, AccessMode::kRead);
    add_key(KeyKind::kEntry, hash_fields(name, get_canonical_id(directory)), get_change_mode());
    if (may_change_) add_object_key(KeyKind::kListing, directory, AccessMode::kUpdate);
    const Object* parent = tree_.find_object(directory);
    const Object* child = parent ? tree_.find_child(*parent, name) : nullptr;
    if (child) add_object(child->id, child_mode);
  }

  // The root never moves.
  void add_ancestors(ObjectId directory) {
    for (const Object* ancestor = tree_.find_object(directory); ancestor && ancestor->id != kRootId;
         ancestor = tree_.find_parent(*ancestor)) {
      add_object_key(KeyKind::kObject, ancestor->id, AccessMode::kRead);
    }
  }

  const Tree& tree_;
  const Cursor& cursor_;
  bool may_change_;
  Footprint footprint_;
};

bool are_conflicting(AccessMode first, AccessMode second) {
  return first != second || first == AccessMode::kWrite;
}

}  // namespace

Footprint compute_footprint(const Model& model, const History& history, std::size_t index,
                            const Cursor& cursor) {
  const Operation& operation = history[index];
  const bool may_change =
      reports_change(operation) || operation.result.has_error(Error::kOutcomeUnknown);
  const bool may_show_expiry =
      operation.result && std::holds_alternative<calls::TestLock>(operation.call);
  FootprintBuilder builder(model.get_tree(), cursor, may_change || may_show_expiry);
  std::visit([&builder](const auto& call) { builder.add_call(call); }, operation.call);
  for (const ObjectId file : operation.marked_files) builder.add_call(calls::ResolvePath{file});
  builder.add_key(KeyKind::kCursor, index, AccessMode::kWrite);
  if (may_change && is_create(operation.call)) {
    builder.add_object(model.get_new_id(index), AccessMode::kWrite);
  }
  if (operation.result.has_error(Error::kStale)) {  // The step may mark an orphan as collected.
    for (const ObjectId id : get_argument_ids(operation.call)) {
      builder.add_object(id, AccessMode::kWrite);
    }
  }
  if (std::ranges::any_of(get_result_ids(operation.result),
                          [&model](ObjectId id) { return model.is_unbound(id); })) {
    builder.add_key(KeyKind::kBindings, 0, AccessMode::kWrite);
  }
  return builder.take_footprint();
}

void FootprintUnion::add(const Footprint& footprint) {
  for (const Access& access : footprint) {
    AccessMode& mode = modes_.try_emplace(access.key, access.mode).first->second;
    if (mode != access.mode) mode = AccessMode::kWrite;
  }
}

bool FootprintUnion::conflicts_with(const Footprint& footprint) const {
  return std::ranges::any_of(footprint, [this](const Access& access) {
    const auto mode = modes_.find(access.key);
    return mode != modes_.end() && are_conflicting(mode->second, access.mode);
  });
}

}  // namespace tetherfs::verify
