#include <algorithm>
#include <utility>

#include "base/request_limits.h"
#include "metadata/operations/permissions.h"
#include "metadata/operations/queries.h"
#include "protocol/conversions.h"
#include "protocol/key_scope.h"
#include "protocol/lease.h"

namespace tetherfs::metadata {
namespace {

void add_attributes(const View& view, proto::ReadDirectoryReply& page) {
  const PartitionState& state = view.get_state();
  for (proto::Entry& entry : *page.mutable_entries()) {
    const ObjectId id{entry.id()};
    if (!state.is_local(id) || state.intents.is_locked({id, Lock::Scope::kObject, {}}, {}))
      continue;
    if (const auto object = state.objects.find(id);
        object && !object->is_orphan() &&
        protocol::is_in_scope(view.get_caller(), object->project)) {
      protocol::encode(*object, *entry.mutable_attributes());
    }
  }
}

// Points `name` to `target` in `page`, or removes it.
void change_page(std::uint64_t cookie, const std::string& name, std::optional<EntryTarget> target,
                 proto::ReadDirectoryReply& page) {
  auto& entries = *page.mutable_entries();
  const auto precedes_name = [&](const proto::Entry& entry) {
    return entry.cookie() != cookie ? entry.cookie() < cookie : entry.name() < name;
  };
  const auto index = std::ranges::partition_point(entries, precedes_name) - entries.begin();
  if (index < entries.size() && entries.begin()[index].name() == name) {
    entries.erase(entries.begin() + index);
  }
  if (!target) return;
  proto::Entry& entry = *entries.Add();
  entry.set_name(name);
  entry.set_id(to_underlying(target->id));
  entry.set_type(to_underlying(target->type));
  entry.set_cookie(cookie);
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
}

// Keeps names with equal cookies together, as EntryTable::list does.
void truncate_page(std::uint32_t max_entries, proto::ReadDirectoryReply& page) {
  if (std::cmp_less_equal(page.entries_size(), max_entries)) return;
  const std::uint64_t last_cookie = page.entries(static_cast<int>(max_entries) - 1).cookie();
  for (auto& entries = *page.mutable_entries(); entries.rbegin()->cookie() != last_cookie;) {
    entries.RemoveLast();
    page.set_is_last(false);
  }
}

// Lists the current entries after `after_cookie`, with the changes of pending commits.
Result<void> list_current_entries(View& view, const Object& directory, std::uint64_t after_cookie,
                                  std::uint32_t max_entries, proto::ReadDirectoryReply& page) {
  // Only a further entry that remains shows that the page is not the last.
  const std::uint32_t needed_count = max_entries + (view.get_state().intents.is_empty() ? 0 : 1);
  // A page that removals have shortened is read again, with space for more of them.
  for (std::uint32_t margin = 0;; margin = 2 * margin + needed_count - page.entries_size()) {
    page = view.get_state().entries.list(directory, directory.entry_version, after_cookie,
                                         needed_count + margin);
    const auto status = view.visit_entry_changes(
        directory.id, after_cookie, page.is_last() ? protocol::kMaxCookie : page.last_cookie(),
        [&](std::uint64_t cookie, const std::string& name) {
          change_page(cookie, name, view.find_entry(directory.id, name), page);
        });
    if (!status) return status;
    if (page.is_last() || std::cmp_greater_equal(page.entries_size(), needed_count)) break;
  }
  truncate_page(max_entries, page);
  page.set_last_cookie(page.entries().empty() ? std::min(after_cookie, protocol::kMaxCookie)
                                              : page.entries().rbegin()->cookie());
  return {};
}

// Returns the directory for a page of its current entries.
Result<Object> read_current_directory(const proto::ReadDirectoryRequest& request, View& view,
                                      const Object& applied) {
  // Only the intents in the range of such a page matter.
  if (request.ignores_version() && view.get_state().entries.keeps_versions(applied) &&
      applied.size / 2 > request.max_entries()) {
    return view.read_object({applied.id, Lock::Scope::kEntry, {}}, Via::kHandle);
  }
  return view.read_object(applied.id, Via::kHandle);
}

}  // namespace

Result<void> read_directory(const proto::ReadDirectoryRequest& request, View& view,
                            proto::ReadDirectoryReply& reply) {
  const PartitionState& state = view.get_state();
  auto directory = state.objects.find(ObjectId{request.directory()});
  if (!directory) return directory.error();
  if (!protocol::is_in_scope(view.get_caller(), directory->project)) return Error::kAccessDenied;
  // No intent was pending when a version in the history was read, and later ones do not affect it.
  const bool lists_earlier_version = request.has_version() &&
                                     state.entries.keeps_versions(*directory) &&
                                     state.entries.can_list(*directory, request.version());
  if (!lists_earlier_version) directory = read_current_directory(request, view, *directory);
  if (!directory) return directory.error();
  if (!directory->is_directory()) return Error::kNotDirectory;
  const std::uint32_t access_mask = kAccessRead | (request.with_attributes() ? kAccessExecute : 0);
  if (!has_access(view.get_caller(), *directory, access_mask)) return Error::kAccessDenied;

  const bool needs_one_page = request.needs_snapshot() && !state.entries.keeps_versions(*directory);
  const std::uint32_t max_entries =
      needs_one_page ? kMaxPageEntries : std::min(request.max_entries(), kMaxPageEntries);
  if (lists_earlier_version) {
    reply = state.entries.list(*directory, request.version(), request.after_cookie(), max_entries);
  } else if (const auto status =
                 list_current_entries(view, *directory, request.after_cookie(), max_entries, reply);
             !status) {
    return status;
  }
  if (request.with_attributes()) add_attributes(view, reply);
  return {};
}

}  // namespace tetherfs::metadata
