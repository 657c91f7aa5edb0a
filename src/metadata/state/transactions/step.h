#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>

#include <absl/container/inlined_vector.h>

#include "metadata/state/entries/undo_log.h"
#include "metadata/state/object.h"
#include "metadata/state/transactions/lock.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

// For a proto::Mutation, or the body of a step.
template <typename Message>
[[nodiscard]] std::optional<std::int64_t> get_max_truncation_time(const Message& message) {
  return message.has_max_truncation_time() ? std::optional(message.max_truncation_time())
                                           : std::nullopt;
}

template <typename Message>
[[nodiscard]] std::optional<std::uint64_t> get_guarded_session(const Message& message) {
  return message.has_guarded_session() ? std::optional(message.guarded_session()) : std::nullopt;
}

// The part of a mutation that concerns one object. proto::Step describes the kinds and their
// fields.
struct Step {
  struct InspectEntry {
    std::string name;

    bool operator==(const InspectEntry&) const = default;
  };
  struct SetEntry {
    std::string name;
    std::optional<EntryTarget> target;

    bool operator==(const SetEntry&) const = default;
  };
  struct AddLink {
    Link link;
    std::optional<std::int64_t> write_barrier_time{};
    std::uint64_t project = 0;
    std::optional<std::int64_t> max_truncation_time{};
    std::optional<std::uint64_t> guarded_session{};

    bool operator==(const AddLink&) const = default;
  };
  struct RemoveLink {
    Link link;
    bool requires_owner;
    ObjectId replacement{};
    bool is_sealed_tree = false;
    std::uint64_t project = 0;
    std::optional<std::uint32_t> remover_uid{};
    std::uint64_t directory_version = 0;

    // A commit matches its steps with the prepared ones. The last two fields may change in between
    // without a change of the entry, and either value serves the trash.
    bool operator==(const RemoveLink& other) const {
      return std::tie(link, requires_owner, replacement, is_sealed_tree, project) ==
             std::tie(other.link, other.requires_owner, other.replacement, other.is_sealed_tree,
                      other.project);
    }
  };
  struct MoveLink {
    Link old_link;
    Link new_link;
    bool requires_owner;
    std::optional<std::int64_t> expected_change_time;
    std::optional<std::int64_t> write_barrier_time{};
    bool is_repair = false;
    std::optional<std::int64_t> max_truncation_time{};
    std::optional<std::uint64_t> guarded_session{};

    bool operator==(const MoveLink&) const = default;
  };
  struct CreateObject {
    Link link;
    Attributes attributes;
    std::uint32_t depth;
    std::uint64_t project = 0;
    std::string access_acl{};
    std::string default_acl{};

    bool operator==(const CreateObject&) const = default;
  };
  struct InheritProject {
    Link old_link;
    Link new_link;
    std::uint64_t project;
    bool checks_quota;

    bool operator==(const InheritProject&) const = default;
  };
  struct SetProjectRoot {
    std::uint64_t project;

    bool operator==(const SetProjectRoot&) const = default;
  };

  // Returns null if the step is of another kind.
  template <typename Kind>
  [[nodiscard]] const Kind* get_if() const {
    return std::get_if<Kind>(&kind);
  }
  // Returns null unless the step inspects or sets an entry.
  [[nodiscard]] const std::string* get_entry_name() const;
  [[nodiscard]] bool changes_links() const {
    return get_if<AddLink>() != nullptr || get_if<RemoveLink>() != nullptr ||
           get_if<MoveLink>() != nullptr;
  }
  // Returns whether the step gives its object a new name for a rename or a link.
  [[nodiscard]] bool is_publication() const {
    return get_if<AddLink>() != nullptr || get_if<MoveLink>() != nullptr;
  }
  [[nodiscard]] bool is_retag() const {
    return get_if<InheritProject>() != nullptr || get_if<SetProjectRoot>() != nullptr;
  }
  // Returns the lock that an intent for the step holds.
  [[nodiscard]] Lock get_lock() const;

  bool operator==(const Step&) const = default;

  ObjectId object{};
  std::variant<std::monostate, InspectEntry, SetEntry, AddLink, RemoveLink, MoveLink, CreateObject,
               InheritProject, SetProjectRoot>
      kind;
};

// Only a rename between projects has more steps than the inline capacity.
using Steps = absl::InlinedVector<Step, 5>;

// A directory entry before a mutation, and what the caller may do to it.
struct EntryState {
  std::optional<EntryTarget> target;
  bool is_writable = false;
  bool requires_owner = false;  // The directory is sticky and the caller does not own it.
  std::optional<std::uint32_t> inherited_gid;  // Set if the directory is setgid.
  std::uint32_t directory_depth = 0;
  std::uint64_t project = 0;  // Of the directory.
  bool is_sealed = false;
  std::string default_acl{};  // Of the directory.
  std::uint64_t directory_version = 0;

  // Returns the reason why the entry is not writable.
  [[nodiscard]] Error get_write_error() const {
    return is_sealed ? Error::kSealed : Error::kAccessDenied;
  }
};

struct StepResult {
  EntryState entry;           // For InspectEntry and SetEntry.
  Attributes attributes;      // For AddLink: before the step. For CreateObject: only the id.
  std::uint64_t project = 0;  // For MoveLink: that of the object.
};

void encode(const Step& step, proto::Step& message);
[[nodiscard]] Step decode(const proto::Step& message);

// `result` is that of `step`.
void encode(const Step& step, const Result<StepResult>& result, proto::StepResult& message);
Result<StepResult> decode(const proto::StepResult& message);

template <typename Message>
[[nodiscard]] std::optional<std::int64_t> get_write_barrier_time(const Message& message) {
  if (!message.has_write_barrier_time()) return std::nullopt;
  return message.write_barrier_time();
}

}  // namespace tetherfs::metadata
