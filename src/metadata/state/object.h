#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include <absl/functional/function_ref.h>

#include "protocol/partition.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// One name of an object.
struct Link {
  ObjectId directory{};
  std::string name;

  bool operator==(const Link&) const = default;
};

struct Object : Attributes {
  static constexpr std::size_t kPendingWriterBytes = 3 * sizeof(std::uint64_t);

  // The link that resolve_paths follows. Further hard links are separate cells. Empty for the root
  // and for an orphan, except that a removed directory may keep `directory`.
  Link first_link;
  std::uint64_t link_version = 0;   // Increases whenever `first_link` changes.
  std::uint32_t depth = 0;          // Of a directory when it was created. Only guides placement.
  std::uint64_t entry_version = 0;  // Increases by one with each change to a directory's entries.
  // Extents beyond the size remain from a truncation. The file cannot grow until they are erased.
  bool has_dead_extents = false;
  // The object was collected and is stale. The record keeps its number until its cells are erased.
  bool is_deleted = false;
  // As in ObjectRecord.
  bool has_lost_write = false;
  bool is_published = false;
  bool has_declared_dead_writer = false;
  Timestamp truncation_time{};
  std::string pending_writers{};
  // The file's cells in WriterTable, which alone changes these.
  std::uint32_t registration_count = 0;
  std::uint32_t abandoned_count = 0;
  bool has_exclusive_writer = false;
  bool is_exclusivity_suspended = false;
  // That of the directory of `first_link`, unless this is a project root or a retag is pending.
  std::uint64_t project = 0;
  bool is_project_root = false;
  Timestamp project_change_time{};  // As in ObjectRecord.
  std::string former_links{};       // See projects/link_history.h.
  bool is_orphan_in_use = false;    // It has no link, and still counts as usage.
  // If not 0, the file has never had a name and may get one. Its item in the orphan queue has this
  // index.
  std::uint64_t linkable_queue_index = 0;
  bool has_trash_entries = false;
  bool is_trashed = false;  // It has left the orphan queue, and is stale for all but a restore.
  // As in base/acl.h. Each is nonempty exactly if its flag in Attributes is set.
  std::string access_acl{};
  std::string default_acl{};

  void set_acls(std::string new_access_acl, std::string new_default_acl) {
    access_acl = std::move(new_access_acl);
    default_acl = std::move(new_default_acl);
    has_access_acl = !access_acl.empty();
    has_default_acl = !default_acl.empty();
  }
  // For an orphan that has left the orphan queue.
  void set_only_link(Link link) {
    first_link = std::move(link);
    link_count = 1;
    is_orphan_in_use = false;
    ++link_version;
  }
  // Considers only truncations to zero.
  [[nodiscard]] bool is_truncated_after(Timestamp time) const {
    return truncation_time != Timestamp() && truncation_time > time;
  }
  [[nodiscard]] bool is_directory() const { return type == ObjectType::kDirectory; }
  [[nodiscard]] bool is_orphan() const { return link_count == 0; }
  [[nodiscard]] bool is_linkable_orphan() const { return linkable_queue_index != 0; }
  // Returns whether the file has a registration, a pending BufferReport or a mark.
  [[nodiscard]] bool has_writer_state() const {
    return registration_count != 0 || abandoned_count != 0 || has_lost_write ||
           !pending_writers.empty();
  }
};

// Advances the change time even if `time` is behind it, as after a failover to a slower clock or
// when concurrent transactions resolve out of order. Also changes the content version, which is a
// change time at which the object had its present content.
inline void mark_changed(Attributes& attributes, Timestamp time) {
  attributes.change_time = std::max(time, attributes.change_time + Timestamp::duration(1));
  attributes.content_version = attributes.change_time.time_since_epoch().count();
}

inline void mark_modified(Attributes& attributes, Timestamp time) {
  mark_changed(attributes, time);
  attributes.modification_time = attributes.change_time;
}

inline void mark_created(Attributes& attributes, Timestamp time) {
  attributes.access_time = attributes.modification_time = attributes.change_time = time;
  attributes.content_version = time.time_since_epoch().count();
}

// These convert from and to the bytes of an ObjectRecord, which holds the id's generation.
// `first_id` is the id with the object's number and generation 0.
void encode_record(const Object& object, unsigned number_bits,
                   absl::FunctionRef<void(std::string_view)> store_bytes);
void decode_record(std::string_view bytes, ObjectId first_id, unsigned number_bits, Object& object);
[[nodiscard]] bool is_object_record_valid(std::string_view bytes);

void encode(const Link& link, proto::ParentLink& message);
[[nodiscard]] Link decode(const proto::ParentLink& message);

}  // namespace tetherfs::metadata
