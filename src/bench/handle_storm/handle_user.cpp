#include "bench/handle_storm/handle_user.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "base/request_limits.h"
#include "base/units.h"
#include "bench/checks.h"
#include "runtime/when_all.h"

namespace tetherfs::bench {
namespace {

void throw_if_wrong(const SavedHandle& file, const std::string& description) {
  if (!description.empty()) throw Violation(describe_handle(file.id), "{}", description);
}

bool has_identity(const Attributes& attributes, const SavedHandle& file) {
  return attributes.id == file.id && attributes.type == ObjectType::kFile &&
         attributes.modification_time == file.modification_time &&
         attributes.link_count == (file.state == FileState::kLinked ? 1 : 0);
}

}  // namespace

HandleUser::HandleUser(const SavedHandles& handles, HandleCounts& counts,
                       const ClientContext& context, std::uint64_t seed)
    : handles_(handles),
      counts_(counts),
      context_(context),
      library_(*context.backend->get_library()),
      open_files_(handles.get_open_files(context.index)),
      deleted_files_(handles.get_deleted_files(context.index)),
      random_(seed) {}

Task<void> HandleUser::prepare() { return handles_.open_files(*context_.backend, context_.index); }

Operation HandleUser::generate_operation(runtime::Duration /*elapsed*/) {
  if (!storm_position_) {
    return {.name = "read", .task = use_handle(get_file(random_() % get_handle_count()))};
  }
  const std::size_t end = std::min(*storm_position_ + kMaxAttributeBatch, get_handle_count());
  return {.name = "storm_batch", .task = use_batch(std::exchange(*storm_position_, end), end)};
}

bool HandleUser::is_finished() const { return storm_position_.value_or(0) == get_handle_count(); }

std::size_t HandleUser::get_handle_count() const {
  return open_files_.size() + deleted_files_.size();
}

const SavedHandle& HandleUser::get_file(std::size_t position) const {
  return position < open_files_.size() ? open_files_[position]
                                       : deleted_files_[position - open_files_.size()];
}

// Counts every wrong answer, and throws the first.
Task<void> HandleUser::use_batch(std::size_t begin, std::size_t end) {
  Client& client = library_.get_client();
  std::vector<Handle> handles;
  std::vector<const SavedHandle*> unlinked_files;
  std::vector<Task<std::string>> reads;
  for (std::size_t position = begin; position < end; ++position) {
    const SavedHandle& file = get_file(position);
    handles.push_back(client.get_handle(file.id));
    if (file.state != FileState::kUnlinked) continue;
    unlinked_files.push_back(&file);
    reads.push_back(read_file(file));
  }
  const auto answers = co_await client.open_handles(library_.get_context(), std::move(handles));
  const auto read_descriptions = co_await runtime::when_all(context_.loop, std::move(reads));
  counts_.storm_handles += end - begin;

  std::vector<std::string> descriptions;
  for (std::size_t position = begin; position < end; ++position) {
    descriptions.push_back(
        check_attributes(get_file(position), Via::kHandle, answers.at(position - begin)));
  }
  for (std::size_t position = begin; position < end; ++position) {
    throw_if_wrong(get_file(position), descriptions[position - begin]);
  }
  for (std::size_t index = 0; index < unlinked_files.size(); ++index) {
    throw_if_wrong(*unlinked_files[index], read_descriptions[index]);
  }
}

Task<void> HandleUser::use_handle(const SavedHandle& file) {
  throw_if_wrong(file, co_await read_file(file));
}

Task<std::string> HandleUser::read_file(const SavedHandle& file) {
  const Via via = file.state == FileState::kDeleted ? Via::kHandle : Via::kDescriptor;
  const auto answer =
      co_await library_.get_client().read(library_.get_context(), file.id, 0, kKibibyte, via);
  if (!answer) co_return check_attributes(file, via, answer.error());
  std::string description = check_attributes(file, via, answer->attributes);
  if (!description.empty() || answer->data == file.get_content()) co_return description;
  ++counts_.wrong_objects;
  co_return "the content is not that of this file";
}

std::string HandleUser::check_attributes(const SavedHandle& file, Via via,
                                         const Result<Attributes>& answer) {
  const bool is_stale = file.state == FileState::kDeleted ||
                        (file.state == FileState::kUnlinked && via == Via::kHandle);
  if (!answer) {
    if (answer.has_error(Error::kStale)) {
      if (is_stale) return "";
      ++counts_.false_stale_errors;
    }
    return fmt::format("expected {}, got \"{}\"", is_stale ? "a stale error" : "the open file",
                       get_message(answer.error()));
  }
  if (!is_stale && has_identity(*answer, file)) return "";
  ++counts_.wrong_objects;
  return fmt::format("expected {}, got id {} with link count {} and modification time {}",
                     is_stale ? "a stale error" : "the open file", to_underlying(answer->id),
                     answer->link_count, answer->modification_time.time_since_epoch().count());
}

}  // namespace tetherfs::bench
