#include "verify/failed_changes.h"

#include <algorithm>
#include <variant>

#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

// Such an append leaves the mark `lost`, which refuses every client.
bool is_lost_write(const Operation& change) {
  return std::holds_alternative<calls::Append>(change.call) &&
         change.returned_at != kNeverReturned &&
         (change.result.has_error(Error::kOutcomeUnknown) ||
          change.result.has_error(Error::kLockLost) ||
          change.result.has_error(Error::kWriterRevoked));
}

// A client reports the error of its own change in place of Error::kWriteLost.
bool can_cause_error(const Operation& change, const Operation& publication) {
  const Error error = publication.result.error();
  if (change.invoked_at > publication.returned_at) return false;
  if (change.client != publication.client)
    return is_lost_write(change) && error == Error::kWriteLost;
  return (is_lost_write(change) || is_revoked_change(change)) &&
         (error == Error::kWriteLost || error == change.result.error());
}

// The truncation of another client leaves the failure mark of the client of `change`.
bool ends_mark(const Operation& other, const Operation& change, const Operation& publication) {
  if (!other.result || other.invoked_at < change.returned_at ||
      other.returned_at > publication.invoked_at) {
    return false;
  }
  const ObjectId file = get_argument_ids(change.call).front();
  if (const auto* link = std::get_if<calls::CreateLink>(&other.call)) return link->object == file;
  const auto* truncation = std::get_if<calls::SetAttributes>(&other.call);
  return truncation && truncation->changes.size == 0 && truncation->object == file &&
         (other.client == change.client || publication.client != change.client);
}

}  // namespace

std::vector<ObjectId> list_marked_files(const History& history, const Operation& publication) {
  const bool is_publication = std::holds_alternative<calls::Rename>(publication.call) ||
                              std::holds_alternative<calls::CreateLink>(publication.call);
  const Result<Reply>& result = publication.result;
  if (!is_publication ||
      !(result.has_error(Error::kWriteLost) || result.has_error(Error::kWriterRevoked) ||
        result.has_error(Error::kLockLost))) {
    return {};
  }
  std::vector<ObjectId> files;
  for (const Operation& change : history) {
    const auto is_end = [&](const Operation& other) {
      return ends_mark(other, change, publication);
    };
    if (can_cause_error(change, publication) && std::ranges::none_of(history, is_end))
      files.push_back(get_argument_ids(change.call).front());
  }
  return files;
}

}  // namespace tetherfs::verify
