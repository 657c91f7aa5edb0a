#include "client/data/truncated_files.h"

#include <deque>

#include "client/data/writer_requests.h"
#include "client/operations/listings.h"
#include "client/operations/queries.h"
#include "client/sessions/lapse_guard.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxEntryCount = 65536;
constexpr std::uint32_t kPageEntryCount = 1024;

Task<Result<void>> check_file(Session& session, FileTable& files, const Call& call,
                              const Attributes& file, Timestamp time) {
  if (file.type != ObjectType::kFile || file.change_time <= time || file.is_sealed) co_return {};
  // A successor must not take the result of this request for that of the operation.
  const Call query{.credentials = call.credentials, .deadline = call.deadline};
  const auto state = co_await read_writer_state(session, files.get_poller(), query, file.id);
  if (state.has_error(Error::kUnavailable)) co_return state.error();
  if (state &&
      state->truncation_time > session.get_lapse_guard().exclude_own_truncation(file.id, time))
    co_return Error::kWriterRevoked;
  co_return {};
}

}  // namespace

Task<Result<void>> check_truncations(Session& session, FileTable& files, const Call& call,
                                     ObjectId root, Timestamp time) {
  const auto attributes = co_await get_attributes(session, call, root, Via::kHandle);
  if (attributes.has_error(Error::kUnavailable)) co_return attributes.error();
  if (!attributes) co_return {};
  if (attributes->type != ObjectType::kDirectory)
    co_return co_await check_file(session, files, call, *attributes, time);
  std::size_t entry_count = 0;
  for (std::deque directories{root}; !directories.empty(); directories.pop_front()) {
    for (std::uint64_t cookie = 0; entry_count < kMaxEntryCount;) {
      const auto page =
          co_await lookup_entries(session, call, directories.front(), cookie, kPageEntryCount);
      if (page.has_error(Error::kUnavailable)) co_return page.error();
      if (!page || page->empty()) break;
      for (const EntryWithAttributes& entry : *page) {
        const Attributes& object = entry.attributes;
        if (object.type == ObjectType::kDirectory) directories.push_back(object.id);
        if (const auto status = co_await check_file(session, files, call, object, time); !status)
          co_return status;
      }
      entry_count += page->size();
      cookie = page->back().entry.cookie;
    }
  }
  co_return {};
}

}  // namespace tetherfs::client
