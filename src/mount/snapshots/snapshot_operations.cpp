#include "mount/snapshots/snapshot_operations.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/xattr_names.h"
#include "mount/data/directory_stream.h"
#include "mount/kernel_types.h"
#include "mount/operations/directory_entries.h"

namespace tetherfs::mount {

namespace {

// Objects of a snapshot never change. This only bounds how long an open directory outlives it.
constexpr double kCacheTimeoutSeconds = 10;
constexpr std::uint32_t kPrefetchBytes = 8 * kMebibyte;
// The size of a fuse_dirent with a short name.
constexpr std::size_t kMinEntryBytes = 32;

// Its link count of 1 tells find(1) that the number of subdirectories is unknown.
Attributes make_list_attributes() {
  return {.id = SnapshotNodes::make_inode_number(0, ObjectId{SnapshotNodes::kListNode}),
          .type = ObjectType::kDirectory,
          .mode = 0555,
          .link_count = 1};
}

Attributes set_inode_number(std::uint32_t slot, Attributes attributes) {
  attributes.id = SnapshotNodes::make_inode_number(slot, attributes.id);
  return attributes;
}

void add_dot_entries(std::uint64_t after_cookie, ObjectId directory, ObjectId parent,
                     std::vector<DirectoryEntry>& entries) {
  if (after_cookie < kDotCookie)
    entries.push_back({".", directory, ObjectType::kDirectory, kDotCookie});
  if (after_cookie < kDotDotCookie)
    entries.push_back({"..", parent, ObjectType::kDirectory, kDotDotCookie});
}

}  // namespace

// Root passes the kernel's permission checks, so only an upcall can refuse a squashed one.
SnapshotOperations::SnapshotOperations(MountState& state, SnapshotNodes& nodes)
    : state_(state),
      reader_(state.client.get_snapshot_reader()),
      nodes_(nodes),
      cache_timeout_seconds_(state.client.get_principal().squashes_root ? 0
                                                                        : kCacheTimeoutSeconds) {}

fuse_entry_param SnapshotOperations::make_list_entry() {
  return {.ino = SnapshotNodes::kListNode, .attr = to_stat(make_list_attributes())};
}

SnapshotOperations::Node SnapshotOperations::get_node(const Upcall& upcall) const {
  const Node* node = nodes_.find_node(upcall.get_header().node);
  return node != nullptr ? *node : Node();
}

// The groups of a thread in another PID namespace are unknown. The kernel has checked its access
// against the same permissions, so a refusal means that it is in the object's group.
template <typename Query>
auto SnapshotOperations::run_as_caller(const Upcall& upcall, Query query)
    -> decltype(query(Context())) {
  Context context = upcall.get_context();
  auto result = co_await query(context);
  if (!result.has_error(Error::kAccessDenied) || upcall.get_thread() != kUnknownThread ||
      context.credentials.uid == 0) {
    co_return result;
  }
  context.credentials.supplementary_groups.push_back(get_node(upcall).gid);
  co_return co_await query(context);
}

fuse_entry_param SnapshotOperations::make_entry(Node node, const Attributes& attributes,
                                                double entry_timeout_seconds) {
  node.object.id = attributes.id;
  node.gid = attributes.gid;
  return {.ino = nodes_.add_reference(node),
          .generation = static_cast<std::uint32_t>(node.object.snapshot),
          .attr = to_stat(set_inode_number(node.slot, attributes)),
          .attr_timeout = cache_timeout_seconds_,
          .entry_timeout = entry_timeout_seconds};
}

Task<Reply> SnapshotOperations::lookup_entry(Upcall upcall, std::string name) {
  // The kernel asks for these to open a file handle.
  if (name == "." || name == "..") co_return Error::kStale;
  if (is_list(upcall)) co_return co_await lookup_snapshot(upcall, name);
  const Node directory = get_node(upcall);
  const auto attributes = co_await run_as_caller(upcall, [&](Context context) {
    return reader_.lookup(std::move(context), directory.object, name);
  });
  if (!attributes) co_return attributes.error();
  co_return make_entry(directory, *attributes, cache_timeout_seconds_);
}

// The kernel caches neither outcome, so each path sees the snapshots of that instant.
Task<Reply> SnapshotOperations::lookup_snapshot(const Upcall& upcall, const std::string& name) {
  const auto snapshots = co_await reader_.list_snapshots(upcall.get_context_without_groups());
  if (!snapshots) co_return snapshots.error();
  const auto snapshot = std::ranges::find(*snapshots, name, &proto::TreeSnapshot::name);
  if (snapshot == snapshots->end()) co_return Error::kNotFound;
  const auto root = co_await fetch_root(upcall, *snapshot);
  if (!root) co_return root.error();
  co_return make_entry({.object = {.snapshot = snapshot->id()}, .slot = snapshot->slot()}, *root,
                       /*entry_timeout_seconds=*/0);
}

Task<Result<Attributes>> SnapshotOperations::fetch_root(const Upcall& upcall,
                                                        const proto::TreeSnapshot& snapshot) {
  const auto root = co_await reader_.get_attributes(
      upcall.get_context_without_groups(), {snapshot.id(), state_.nodes.get_root_object()});
  // A removed sealed directory has no link. A key is refused a root that was not yet its project's.
  if (root ? root->link_count == 0
           : root.error() == Error::kStale || root.error() == Error::kAccessDenied) {
    co_return Error::kNotFound;
  }
  co_return root;
}

Task<Reply> SnapshotOperations::get_attributes(Upcall upcall) {
  if (is_list(upcall)) co_return make_list_attributes();
  const Node node = get_node(upcall);
  const auto attributes =
      co_await reader_.get_attributes(upcall.get_context_without_groups(), node.object);
  if (!attributes) co_return attributes.error();
  co_return CachedAttributesReply{set_inode_number(node.slot, *attributes), cache_timeout_seconds_};
}

Task<Reply> SnapshotOperations::open_object(Upcall upcall, fuse_file_info file) {
  const std::uint32_t access_mask = to_access_mask(file.flags);
  if ((access_mask & kAccessWrite) != 0) co_return Error::kSealed;
  if (is_list(upcall)) co_return file;
  const Node node = get_node(upcall);
  const auto attributes = co_await run_as_caller(upcall, [&](Context context) {
    return reader_.get_attributes(std::move(context), node.object, access_mask);
  });
  if (!attributes) co_return attributes.error();
  // A snapshot keeps the versions of a privileged program that an update has replaced.
  if (access_mask == kAccessExecute && (attributes->mode & (S_ISUID | S_ISGID)) != 0)
    co_return Error::kAccessDenied;
  file.keep_cache = attributes->type == ObjectType::kFile ? 1 : 0;
  co_return file;
}

Task<Reply> SnapshotOperations::read_directory(Upcall upcall, std::uint64_t after_cookie,
                                               std::size_t max_bytes) {
  const auto max_count = static_cast<std::uint32_t>(max_bytes / kMinEntryBytes + 1);
  const auto entries = co_await (is_list(upcall) ? list_snapshots(upcall, after_cookie)
                                                 : list_entries(upcall, after_cookie, max_count));
  if (!entries) co_return entries.error();
  co_return encode_entries(upcall.get_request(), *entries, max_bytes);
}

Task<Result<SnapshotOperations::Entries>> SnapshotOperations::list_snapshots(
    const Upcall& upcall, std::uint64_t after_cookie) {
  const auto snapshots = co_await reader_.list_snapshots(upcall.get_context_without_groups());
  if (!snapshots) co_return snapshots.error();
  const ObjectId root = state_.nodes.get_root_object();
  Entries entries;
  add_dot_entries(after_cookie, make_list_attributes().id, root, entries);
  for (const proto::TreeSnapshot& snapshot : *snapshots) {
    const std::uint64_t cookie = kDotDotCookie + snapshot.id();
    if (cookie <= after_cookie) continue;
    if (root != kRootId && (co_await fetch_root(upcall, snapshot)).has_error(Error::kNotFound))
      continue;
    entries.push_back({snapshot.name(), SnapshotNodes::make_inode_number(snapshot.slot(), root),
                       ObjectType::kDirectory, cookie});
  }
  co_return entries;
}

Task<Result<SnapshotOperations::Entries>> SnapshotOperations::list_entries(
    const Upcall& upcall, std::uint64_t after_cookie, std::uint32_t max_count) {
  const Node directory = get_node(upcall);
  const auto get_inode_number = [&](ObjectId id) {
    return SnapshotNodes::make_inode_number(directory.slot, id);
  };
  ObjectId parent = make_list_attributes().id;
  if (after_cookie < kDotDotCookie && directory.object.id != state_.nodes.get_root_object()) {
    const auto id =
        co_await reader_.get_parent(upcall.get_context_without_groups(), directory.object);
    if (!id) co_return id.error();
    parent = get_inode_number(*id);
  }
  auto page = co_await run_as_caller(upcall, [&](Context context) {
    return reader_.read_directory(std::move(context), directory.object, after_cookie, max_count);
  });
  if (!page) co_return page.error();
  Entries entries;
  add_dot_entries(after_cookie, get_inode_number(directory.object.id), parent, entries);
  for (DirectoryEntry& entry : page->entries) {
    entry.id = get_inode_number(entry.id);
    entries.push_back(std::move(entry));
  }
  co_return entries;
}

Task<Reply> SnapshotOperations::read_file(Upcall upcall, std::uint64_t offset,
                                          std::uint32_t length) {
  Node* node = nodes_.find_node(upcall.get_header().node);
  if (node == nullptr) co_return Error::kStale;
  const bool is_sequential = std::exchange(node->read_end_offset, offset + length) == offset;
  auto data =
      co_await reader_.read(upcall.get_context_without_groups(), node->object, offset, length,
                            Via::kDescriptor, is_sequential && offset > 0 ? kPrefetchBytes : 0);
  // A key that squashes root is checked again for a file of root.
  if (data.has_error(Error::kAccessDenied)) {
    data = co_await run_as_caller(upcall, [&](Context context) {
      return reader_.read(std::move(context), get_node(upcall).object, offset, length,
                          Via::kDescriptor);
    });
  }
  if (!data) co_return data.error();
  co_return DataReply{std::move(*data)};
}

Task<Reply> SnapshotOperations::seek_in_file(Upcall upcall, std::uint64_t offset, int whence) {
  const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  const auto position = co_await run_as_caller(upcall, [&](Context context) {
    return reader_.seek(std::move(context), get_node(upcall).object, offset, target);
  });
  if (!position) co_return position.error();
  co_return SeekReply{*position};
}

Task<Reply> SnapshotOperations::read_symlink(Upcall upcall) {
  auto target =
      co_await reader_.read_symlink(upcall.get_context_without_groups(), get_node(upcall).object);
  if (!target) co_return target.error();
  co_return SymlinkReply{std::move(*target)};
}

Task<Reply> SnapshotOperations::get_xattr(Upcall upcall, std::string name, std::size_t max_bytes) {
  if (is_acl_name(name) ? !state_.acls.is_enabled() : !is_supported_xattr_name(name))
    co_return Error::kUnsupported;
  if (is_list(upcall)) co_return Error::kNoAttribute;
  auto value = co_await run_as_caller(upcall, [&](Context context) {
    return reader_.get_xattr(std::move(context), get_node(upcall).object, name);
  });
  if (!value) co_return value.error();
  co_return XattrReply{std::move(*value), max_bytes};
}

Task<Reply> SnapshotOperations::list_xattrs(Upcall upcall, std::size_t max_bytes) {
  XattrReply reply{.max_bytes = max_bytes};
  if (is_list(upcall)) co_return reply;
  const auto names =
      co_await reader_.list_xattrs(upcall.get_context_without_groups(), get_node(upcall).object);
  if (!names) co_return names.error();
  for (const std::string& name : *names) {
    if (!is_acl_name(name) || state_.acls.is_enabled()) reply.data.append(name).push_back('\0');
  }
  co_return reply;
}

}  // namespace tetherfs::mount
