#include "verify/model/model.h"

#include <algorithm>
#include <tuple>

#include "base/cookie_range.h"
#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

// True if a link of `file` is `object` itself, or is below it.
bool contains_file(const Tree& tree, const Object& object, ObjectId file_id) {
  const Object* file = tree.find_object(file_id);
  if (!file) return false;
  for (const Link& link : file->links) {
    for (const Object* ancestor = tree.find_object(link.directory); ancestor;
         ancestor = tree.find_parent(*ancestor)) {
      if (ancestor == &object) return true;
    }
  }
  return file == &object;
}

// True if the rename or link of `operation` would publish one of its marked files, or its unlink
// would remove one.
bool publishes_marked_file(const Tree& tree, const Operation& operation) {
  const auto is_marked = [&](const Object* object) {
    return object && std::ranges::any_of(operation.marked_files, [&](ObjectId file) {
             return contains_file(tree, *object, file);
           });
  };
  const auto is_entry_marked = [&](ObjectId directory, const std::string& name) {
    const Object* parent = tree.find_object(directory);
    return parent && is_marked(tree.find_child(*parent, name));
  };
  if (const auto* link = std::get_if<calls::CreateLink>(&operation.call)) {
    // Only a client's own record, which gives another error, outlasts the file's last name.
    const Object* file = tree.find_object(link->object);
    return std::ranges::count(operation.marked_files, link->object) > 0 && file &&
           (file->has_name() || file->inode.is_linkable_orphan ||
            !operation.result.has_error(Error::kWriteLost));
  }
  if (const auto* unlink = std::get_if<calls::Unlink>(&operation.call)) {
    const Object* parent = tree.find_object(unlink->directory);
    const Object* file = parent ? tree.find_child(*parent, unlink->name) : nullptr;
    return file && !file->is_directory() && is_marked(file);
  }
  const auto* rename = std::get_if<calls::Rename>(&operation.call);
  return rename && (is_entry_marked(rename->source_directory, rename->source_name) ||
                    (rename->mode == RenameMode::kExchange &&
                     is_entry_marked(rename->target_directory, rename->target_name)));
}

}  // namespace

Model::Model(const History& history, const CheckOptions& options)
    : history_(history), options_(options), tree_(options.root_uid, options.root_gid) {
  for (const Operation& operation : history) {
    if (const auto id = get_created_id(operation)) created_ids_.insert(*id);
    const auto* call = std::get_if<calls::ReadDirectory>(&operation.call);
    if (!call || !operation.result) continue;
    for (const DirectoryEntry& entry : std::get<DirectoryPage>(*operation.result).entries) {
      cookies_.try_emplace({call->directory, entry.name}, entry.cookie);
    }
  }
}

StepOutcome Model::apply_step(std::size_t index, Cursor& cursor) {
  const Operation& operation = history_[index];
  const std::size_t change_count = tree_.get_change_count();
  const std::uint64_t previous_hash = tree_.get_hash();
  Step step = make_step(index, cursor);
  const StepReply reply = execute_step(step, operation.call);

  const bool is_unknown = step.origin.is_unknown;
  if (is_unknown && tree_.get_hash() != previous_hash) return StepOutcome::kFinished;
  if (operation.result && reply && match_reply(operation.call, *reply, *operation.result)) {
    return StepOutcome::kFinished;
  }
  tree_.undo_to(change_count);
  if (!operation.result && (accept_error(step, operation.call, operation.result.error()) ||
                            publishes_marked_file(tree_, operation))) {
    return StepOutcome::kFinished;
  }
  if (is_unknown || reply || step.errors.must_fail() || reports_change(operation)) {
    return StepOutcome::kRejected;
  }
  cursor = step.cursor;
  return StepOutcome::kContinues;
}

Step Model::make_step(std::size_t index, const Cursor& cursor) {
  const Operation& operation = history_[index];
  return {.tree = tree_,
          .user = operation.credentials,
          .new_id = get_new_id(index),
          .cursor = cursor,
          .origin = {operation.client, operation.invoked_at, operation.returned_at,
                     operation.result.has_error(Error::kOutcomeUnknown)},
          .options = options_};
}

ObjectId Model::get_new_id(std::size_t index) const {
  return get_created_id(history_[index]).value_or(ObjectId{kPlaceholderBit | index});
}

bool Model::is_unbound(ObjectId id) const {
  return !created_ids_.contains(id) && !tree_.find_object(id);
}

bool Model::accept_error(const Step& step, const Call& call, Error error) {
  if (error == Error::kNoSpace && is_create(call)) return options_.allow_no_space;
  if (error == Error::kStale && step.used_orphan) {
    Inode inode = step.used_orphan->inode;
    inode.is_collected = true;
    tree_.set_inode(*step.used_orphan, std::move(inode));
  }
  return std::ranges::count(step.errors.get_errors(), error) > 0;
}

bool Model::match_reply(const Call& call, const Reply& expected, const Reply& actual) {
  if (const auto* resolve = std::get_if<calls::ResolvePath>(&call)) {
    const std::vector<std::string> paths = tree_.get_paths(*tree_.find_object(resolve->object));
    return std::ranges::count(paths, std::get<std::string>(actual)) > 0;
  }
  return std::visit(
      [&]<typename T>(const T& expected_value) {
        const T& actual_value = std::get<T>(actual);
        if constexpr (std::is_same_v<T, DirectoryPage>) {
          return match_page(std::get<calls::ReadDirectory>(call), expected_value, actual_value);
        } else if constexpr (std::is_same_v<T, std::vector<std::string>>) {
          return std::ranges::is_permutation(expected_value, actual_value);
        } else if constexpr (requires { this->match(expected_value, actual_value); }) {
          return match(expected_value, actual_value);
        } else {
          return expected_value == actual_value;
        }
      },
      expected);
}

bool Model::match(ObjectId expected, ObjectId actual) {
  if (!is_placeholder(expected)) return expected == actual;
  const Object& object = *tree_.find_object(expected);
  // An earlier entry of the same listing may have bound the object.
  if (object.inode.bound_id) return object.inode.bound_id == actual;
  if (!is_unbound(actual)) return false;
  Inode inode = object.inode;
  inode.bound_id = actual;
  tree_.set_inode(object, std::move(inode));
  return true;
}

bool Model::match(const Attributes& expected, const Attributes& actual) {
  const auto get_fields = [](const Attributes& attributes) {
    return std::tie(attributes.type, attributes.mode, attributes.uid, attributes.gid,
                    attributes.link_count, attributes.size, attributes.device);
  };
  return get_fields(expected) == get_fields(actual) && match(expected.id, actual.id);
}

bool Model::match(const DirectoryEntry& expected, const DirectoryEntry& actual) {
  return expected.name == actual.name && expected.type == actual.type &&
         match(expected.id, actual.id);
}

bool Model::match(const CreateResult& expected, const CreateResult& actual) {
  return expected.created == actual.created && match(expected.attributes, actual.attributes);
}

bool Model::match(const FileContent& expected, const FileContent& actual) {
  return expected.data == actual.data && match(expected.attributes, actual.attributes);
}

bool Model::has_valid_cookies(const calls::ReadDirectory& call, const DirectoryPage& page) const {
  std::uint64_t previous_cookie = call.after_cookie;
  for (const DirectoryEntry& entry : page.entries) {
    if (entry.cookie <= previous_cookie || !is_valid_cookie(entry.cookie) ||
        entry.cookie != cookies_.at({call.directory, entry.name})) {
      return false;
    }
    previous_cookie = entry.cookie;
  }
  return true;
}

// The page must hold exactly those entries of `listing` whose cookies are in the range it covers.
bool Model::match_page(const calls::ReadDirectory& call, const DirectoryPage& listing,
                       const DirectoryPage& page) {
  if (page.entries.size() > call.max_entries || !has_valid_cookies(call, page)) return false;
  if (page.entries.empty() && !page.is_last) return call.max_entries == 0;
  const std::uint64_t last_cookie = page.is_last ? kMaxCookie : page.entries.back().cookie;
  const bool covers_all_cookies = call.after_cookie < kMinCookie && page.is_last;

  std::size_t matched_count = 0;
  for (const DirectoryEntry& expected : listing.entries) {
    const auto cookie = cookies_.find({call.directory, expected.name});
    if (cookie == cookies_.end()) {
      if (covers_all_cookies) return false;
    } else if (cookie->second > call.after_cookie && cookie->second <= last_cookie) {
      const auto actual =
          std::ranges::lower_bound(page.entries, cookie->second, {}, &DirectoryEntry::cookie);
      if (actual == page.entries.end() || !match(expected, *actual)) return false;
      ++matched_count;
    }
  }
  return matched_count == page.entries.size();
}

}  // namespace tetherfs::verify
