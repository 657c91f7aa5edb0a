#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "mount/data/spill_directory.h"
#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/upcall.h"

// A directory offset is the cookie of the last entry that was returned.
namespace tetherfs::mount {
namespace {

using Entries = std::span<const DirectoryEntry>;

// While the pages of all streams are smaller, a new listing is kept whole in the saved state.
constexpr std::size_t kMaxTotalPageBytes = 128 * kMebibyte;

struct ListingRequest {
  fuse_ino_t node = 0;
  ObjectId directory{};
  std::uint64_t descriptor = 0;
  std::uint64_t after_cookie = 0;
  std::size_t max_bytes = 0;
};

std::unique_ptr<DirectoryReader> open_reader(const Upcall& upcall, Context context,
                                             ObjectId directory, ListingOptions options) {
  options.spill_directory = get_spill_directory();
  return upcall.get_client().open_directory(std::move(context), directory, std::move(options));
}

// Includes "." and "..".
Task<Result<Entries>> read_entries(const Upcall& upcall, const ListingRequest& request) {
  if (upcall.get_state().nodes.is_placeholder(request.node)) co_return Entries();
  DescriptorTable& descriptors = upcall.get_state().descriptors;
  DirectoryStream& stream = descriptors.get_stream(request.descriptor);
  if (!stream.can_continue(request.after_cookie)) {
    Client& client = upcall.get_client();
    const Context context = upcall.get_context();
    const auto parent = co_await client.get_parent(context, request.directory);
    if (!parent) co_return parent.error();
    std::vector<DirectoryEntry> dots{{".", request.directory, ObjectType::kDirectory, kDotCookie},
                                     {"..", *parent, ObjectType::kDirectory, kDotDotCookie}};
    stream.restart(
        request.after_cookie,
        open_reader(upcall, context, request.directory, {.after_cookie = request.after_cookie}),
        std::move(dots));
    const auto first_entries = co_await stream.read_entries(request.after_cookie);
    if (!first_entries) co_return first_entries;
    while (!stream.has_last_page() && descriptors.count_page_bytes() < kMaxTotalPageBytes) {
      if (!co_await stream.extend_page()) break;
    }
  }
  if (const auto options = stream.find_missing_reader()) {
    stream.set_reader(open_reader(upcall, upcall.get_context(), request.directory, *options));
  }
  co_return co_await stream.read_entries(request.after_cookie);
}

// The kernel counts an entry of READDIRPLUS as a lookup if it has a node id.
void count_reference(const Upcall& /*upcall*/, const struct stat& /*entry*/) {}
void count_reference(const Upcall& upcall, const fuse_entry_param& entry) {
  if (entry.ino == 0) return;
  upcall.get_state().nodes.add_reference(entry.ino);
  upcall.get_state().permissions.record_unordered_reply(entry.ino, entry.attr);
}

// Calls `add_entry`, which is fuse_add_direntry or fuse_add_direntry_plus, with `describe(entry)`
// for as many of `entries` as fit in `max_bytes`.
template <typename AddEntry, typename Describe>
DataReply encode_entries(const Upcall& upcall, Entries entries, std::size_t max_bytes,
                         AddEntry add_entry, Describe describe) {
  std::string buffer(max_bytes, '\0');
  std::size_t used_bytes = 0;
  for (const DirectoryEntry& entry : entries) {
    const auto description = describe(entry);
    const std::size_t entry_bytes =
        add_entry(upcall.get_request(), buffer.data() + used_bytes, max_bytes - used_bytes,
                  entry.name.c_str(), &description, static_cast<off_t>(entry.cookie));
    if (entry_bytes > max_bytes - used_bytes) break;
    used_bytes += entry_bytes;
    count_reference(upcall, description);
  }
  buffer.resize(used_bytes);
  return {std::move(buffer)};
}

struct stat to_minimal_stat(const DirectoryEntry& entry) {
  return to_stat({.id = entry.id, .type = entry.type});
}

Task<Reply> read_directory(Upcall upcall, ListingRequest request) {
  const auto entries = co_await read_entries(upcall, request);
  if (!entries) co_return to_entry_error(entries.error());
  co_return encode_entries(upcall, *entries, request.max_bytes, fuse_add_direntry, to_minimal_stat);
}

// The kernel treats an entry with a node id as the reply to a LOOKUP: it stores the size, and moves
// a directory to that name. The snapshot may be old, so an entry gets its node id and attributes
// only from a lookup made during this upcall. A directory gets neither, because the DentryTable
// could not tell whether the kernel has moved it.
Task<Reply> read_directory_plus(Upcall upcall, ListingRequest request) {
  const auto entries = co_await read_entries(upcall, request);
  if (!entries) co_return to_entry_error(entries.error());
  if (entries->empty()) co_return DataReply{};
  const std::size_t min_entry_bytes =
      fuse_add_direntry_plus(upcall.get_request(), nullptr, 0, "x", nullptr, 0);
  const auto max_entries = static_cast<std::uint32_t>(request.max_bytes / min_entry_bytes);
  // A caller without search permission gets the names alone.
  const std::vector<EntryWithAttributes> current_entries =
      (co_await upcall.get_client().lookup_entries(upcall.get_context(), request.directory,
                                                   request.after_cookie, max_entries))
          .value_or(std::vector<EntryWithAttributes>());
  for (const EntryWithAttributes& current : current_entries)
    co_await upcall.get_state().files.refresh_size(current.attributes);
  const auto describe = [&](const DirectoryEntry& entry) {
    const auto current = std::ranges::lower_bound(
        current_entries, entry.cookie, {},
        [](const EntryWithAttributes& other) { return other.entry.cookie; });
    const auto node = upcall.get_state().nodes.find_node({request.node, entry.name}, entry.id);
    if (current == current_entries.end() || current->entry != entry ||
        current->attributes.link_count == 0 || !node || entry.type == ObjectType::kDirectory) {
      return fuse_entry_param{.attr = to_minimal_stat(entry)};
    }
    Attributes object = current->attributes;
    if (object.type == ObjectType::kFile)
      object.size = upcall.get_state().files.look_up(upcall.get_caller(), *node, object);
    return upcall.make_entry(object, node);
  };
  co_return encode_entries(upcall, *entries, request.max_bytes, fuse_add_direntry_plus, describe);
}

template <auto Handler>
void serve_listing(fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                   fuse_file_info* file) {
  Upcall::serve(request, Handler,
                ListingRequest{node, get_object(request, node), file->fh,
                               static_cast<std::uint64_t>(offset), size});
}

}  // namespace

void add_listing_operations(fuse_lowlevel_ops& operations) {
  operations.readdir = serve_listing<read_directory>;
  operations.readdirplus = serve_listing<read_directory_plus>;
}

}  // namespace tetherfs::mount
