#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "mount/data/spill_directory.h"
#include "mount/kernel_types.h"
#include "mount/operations/directory_entries.h"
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

Task<Reply> read_directory(Upcall upcall, ListingRequest request) {
  const auto entries = co_await read_entries(upcall, request);
  if (!entries) co_return to_entry_error(entries.error());
  co_return encode_entries(upcall.get_request(), *entries, request.max_bytes);
}

void serve_listing(fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                   fuse_file_info* file) {
  Upcall::serve(request, read_directory,
                ListingRequest{node, get_object(request, node), file->fh,
                               static_cast<std::uint64_t>(offset), size});
}

}  // namespace

void add_listing_operations(fuse_lowlevel_ops& operations) { operations.readdir = serve_listing; }

}  // namespace tetherfs::mount
