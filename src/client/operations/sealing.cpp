#include "client/operations/sealing.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <ranges>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/namespace_limits.h"
#include "base/request_limits.h"
#include "client/operations/handle_batches.h"
#include "client/operations/listings.h"
#include "client/operations/queries.h"
#include "protocol/conversions.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxConcurrentObjects = 256;
// The release of a fence follows the close in the background, and a dead holder counts as alive for
// 10 s after its last poll, which lasts 3 s.
constexpr std::chrono::seconds kFenceTimeout{15};
constexpr std::chrono::milliseconds kFencePollInterval{50};
// Each inspection that has waited for a close is followed by another.
constexpr int kMaxInspectionCount = 4;

// Sealing cannot be undone, so the whole tree is read and checked before the first mutation. Each
// mutation then requires the change time that was read. The sealed parts are read too: an
// interrupted run or a forced recovery may have left outside links or unsealed objects there.
class TreeSealer {
 public:
  TreeSealer(Session& session, Context context, SealReport& report)
      : session_(session), context_(std::move(context)), report_(report) {}

  Task<Result<void>> seal_tree(ObjectId id) {
    std::deque<Level> levels;
    // A writer may change the tree before its close, after the change times were read.
    for (int count = 0; count == 0 || has_waited_for_close_; ++count) {
      if (count == kMaxInspectionCount) co_return Error::kWouldBlock;
      if (const auto status = co_await inspect_tree(id, levels); !status) co_return status;
    }
    if (!has_unsealed_object_) co_return {};
    for (const Level& level : levels) {
      const auto name = std::ranges::find_if(level, [this](const Name& candidate) {
        const auto count = link_counts_.find(candidate.object.id);
        return count != link_counts_.end() && count->second < candidate.object.link_count;
      });
      if (name != level.end()) co_return record_failure(*name, Error::kTooManyLinks);
    }
    for (const Level& level : std::views::reverse(levels)) {
      const auto status = co_await visit_level(level, &TreeSealer::seal_object);
      if (!status) co_return status;
    }
    co_return {};
  }

 private:
  struct Name {
    Attributes object;
    const Name* parent = nullptr;
    std::string bytes;
  };
  using Level = std::vector<Name>;  // The objects at one depth.
  using Visitor = Task<Result<void>> (TreeSealer::*)(const Name&);

  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }

  // Replaces `levels` and all other results of an earlier call.
  Task<Result<void>> inspect_tree(ObjectId id, std::deque<Level>& levels) {
    levels.clear();
    link_counts_.clear();
    checked_fence_indexes_.clear();
    has_unsealed_object_ = has_waited_for_close_ = false;
    const auto top = co_await get_attributes(session_, start_call(), id, Via::kHandle);
    if (!top) co_return top.error();
    add_name(*top, /*parent=*/nullptr, "");
    while (!next_level_.empty()) {
      levels.push_back(std::exchange(next_level_, {}));
      const auto status = co_await visit_level(levels.back(), &TreeSealer::inspect_object);
      if (!status) co_return status;
    }
    co_return {};
  }

  void add_name(const Attributes& object, const Name* parent, std::string bytes) {
    has_unsealed_object_ |= !object.is_sealed;
    if (object.type != ObjectType::kDirectory && object.link_count > 1) ++link_counts_[object.id];
    next_level_.push_back({object, parent, std::move(bytes)});
  }

  [[nodiscard]] bool is_owner(const Attributes& object) const {
    const std::uint32_t uid = session_.get_effective_uid(context_.credentials);
    return uid == 0 || uid == object.uid;
  }

  Error record_failure(const Name& name, Error error) {
    for (const Name* part = &name; part->parent != nullptr; part = part->parent)
      report_.failed_path.insert(0, '/' + part->bytes);
    return error == Error::kStale && name.parent != nullptr ? Error::kWouldBlock : error;
  }

  Task<Result<void>> visit_level(const Level& level, Visitor visitor) {
    for (std::size_t first = 0; first < level.size(); first += kMaxConcurrentObjects) {
      std::vector<Task<Result<void>>> visits;
      for (const Name& name :
           level | std::views::drop(first) | std::views::take(kMaxConcurrentObjects))
        visits.push_back((this->*visitor)(name));
      const auto results = co_await runtime::when_all(session_.get_loop(), std::move(visits));
      for (std::size_t index = 0; index < results.size(); ++index) {
        if (!results[index]) co_return record_failure(level[first + index], results[index].error());
      }
    }
    co_return {};
  }

  Task<Result<void>> inspect_object(const Name& name) {
    // The seal of a directory needs the ownership of its entries.
    const bool needs_owner =
        !name.object.is_sealed || (name.parent != nullptr && !name.parent->object.is_sealed);
    if (needs_owner && !is_owner(name.object)) co_return Error::kNotPermitted;
    if (name.object.type == ObjectType::kDirectory) co_return co_await add_entries(name);
    if (name.object.type != ObjectType::kFile || name.object.is_sealed) co_return {};
    // No client learns of a mapping before its first page fault, so any writable descriptor counts.
    runtime::EventLoop& loop = session_.get_loop();
    for (const runtime::MonotonicTime deadline = loop.get_monotonic_time() + kFenceTimeout;;) {
      const bool is_last_attempt = loop.get_monotonic_time() >= deadline;
      const auto writers = co_await check_writers(name.object.id);
      if (!writers) co_return writers.error();
      if (!writers->has_live_fence()) {
        checked_fence_indexes_[name.object.id] = writers->applied_index();
        co_return {};
      }
      if (is_last_attempt) co_return Error::kWritesPending;
      has_waited_for_close_ = true;
      co_await runtime::sleep_for(loop, kFencePollInterval);
    }
  }

  Task<Result<void>> add_entries(const Name& directory) {
    for (std::uint64_t cookie = 0;;) {
      auto page = co_await read_directory(session_, start_call(), directory.object.id, cookie,
                                          kMaxPageEntries);
      if (!page) co_return page.error();
      std::vector<Handle> handles;
      for (const DirectoryEntry& entry : page->entries)
        handles.push_back({session_.get_file_system(), entry.id});
      const auto objects = co_await open_handles(session_, start_call(), std::move(handles));
      for (std::size_t index = 0; index < objects.size(); ++index) {
        if (objects[index].has_error(Error::kStale)) co_return Error::kWouldBlock;
        if (!objects[index]) co_return objects[index].error();
        add_name(*objects[index], &directory, std::move(page->entries[index].name));
        cookie = page->entries[index].cookie;
      }
      if (page->is_last) co_return {};
    }
  }

  Task<Result<proto::ListWritersReply>> check_writers(ObjectId file) {
    using Writer = proto::ListWritersReply::Writer;
    proto::Request request;
    request.mutable_list_writers()->set_first_file(to_underlying(file));
    request.mutable_list_writers()->set_is_single_file(true);
    const auto response = co_await session_.send_request(get_partition(file), std::move(request),
                                                         start_call().deadline);
    if (!response) co_return response.error();
    const auto& files = response->list_writers().files();
    if (files.empty() || files[0].writers().empty()) co_return response->list_writers();
    const Writer::State state = files[0].writers(0).state();
    if (state == Writer::LOST) co_return Error::kWriteLost;
    co_return state == Writer::ABANDONED ? Error::kFileAbandoned : Error::kWritesPending;
  }

  Task<Result<void>> seal_object(const Name& name) {
    const Attributes& object = name.object;
    if (object.is_sealed) co_return {};
    const bool has_other_links = object.type != ObjectType::kDirectory && object.link_count > 1;
    if (has_other_links && link_counts_.erase(object.id) == 0) co_return {};
    proto::Mutation mutation;
    mutation.mutable_seal()->set_object(to_underlying(object.id));
    mutation.mutable_seal()->set_expected_change_time(protocol::encode_time(object.change_time));
    if (object.type == ObjectType::kFile)
      mutation.mutable_seal()->set_checked_fence_index(checked_fence_indexes_.at(object.id));
    const Call call = start_call();
    const auto reply =
        co_await session_.send_mutation(call, get_partition(object.id), std::move(mutation));
    if (!reply) co_return reply.error();
    ++report_.sealed_object_count;
    co_return {};
  }

  Session& session_;
  const Context context_;
  SealReport& report_;
  Level next_level_;
  bool has_unsealed_object_ = false;
  bool has_waited_for_close_ = false;
  absl::flat_hash_map<ObjectId, std::uint64_t> checked_fence_indexes_;
  absl::flat_hash_map<ObjectId, std::uint32_t> link_counts_;  // Within the tree.
};

}  // namespace

Task<Result<void>> seal_tree(Session& session, Context context, ObjectId object,
                             SealReport* report) {
  SealReport unused_report;
  if (report == nullptr) report = &unused_report;
  *report = {};
  if (object == kRootId || object == session.get_root()) co_return Error::kInvalidArgument;
  TreeSealer sealer(session, std::move(context), *report);
  co_return co_await sealer.seal_tree(object);
}

Task<Result<void>> remove_sealed_tree(Session& session, Call call, ObjectId directory,
                                      std::string name) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  proto::Mutation mutation;
  proto::RemoveRequest& request = *mutation.mutable_remove();
  request.set_directory(to_underlying(directory));
  request.set_name(std::move(name));
  request.set_is_directory(true);
  request.set_is_sealed_tree(true);
  const auto reply =
      co_await session.send_mutation(call, get_partition(directory), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return {};
}

}  // namespace tetherfs::client
