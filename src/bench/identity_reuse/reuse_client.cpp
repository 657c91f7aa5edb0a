#include "bench/identity_reuse/reuse_client.h"

#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::chrono::seconds kPinnedTimeout{2};
// How long a client skips a server that did not answer.
constexpr std::chrono::seconds kServerRetryDelay{10};

constexpr std::size_t kRandomHandlesPerBatch = 8;
constexpr std::size_t kContentBytes = 8;

enum class HandleCall : std::uint8_t { kRead, kWrite, kSetMode, kResolvePath, kCount };

bool is_unanswered(const Result<void>& answer) {
  return answer.has_error(Error::kUnavailable) || answer.has_error(Error::kOutcomeUnknown);
}

Task<Result<void>> call_with_handle(Client& client, Context context, HandleCall call, ObjectId id,
                                    Via via) {
  switch (call) {
    case HandleCall::kRead:
      co_return get_status(co_await client.read(context, id, 0, kContentBytes, via));
    case HandleCall::kWrite:
      co_return get_status(co_await client.write(context, id, std::nullopt, "stale", via));
    case HandleCall::kSetMode:
      co_return get_status(co_await client.set_attributes(context, id, {.mode = 0}, via));
    default:
      std::vector<Handle> handles = {client.get_handle(id)};
      co_return get_status((co_await client.resolve_paths(context, std::move(handles))).at(0));
  }
}

class ReuseClient final : public WorkloadClient {
 public:
  ReuseClient(ReuseState& state, const ClientContext& context, std::uint64_t seed)
      : state_(state),
        context_(context),
        library_(*context.backend->get_library()),
        servers_(library_.get_servers()),
        pinned_context_(make_pinned_context(library_)),
        random_(seed),
        location_{.name = fmt::format("client-{}", context.index)} {}

  Task<void> prepare() override { co_return; }

  Operation generate_operation(runtime::Duration elapsed) override {
    is_answered_ = true;
    const Step step = step_;
    step_ = step == Step::kUnlink ? Step::kCreate : static_cast<Step>(to_underlying(step) + 1);
    switch (step) {
      case Step::kCreate:
        return {.name = "create", .task = create_file(), .is_mutation = true};
      case Step::kUseStaleHandle:
        if (const auto id = predecessor_ ? predecessor_ : state_.stale_ids.find(random_())) {
          return {.name = "use_stale_handle", .task = use_stale_handle(*id, choose_server())};
        }
        break;
      case Step::kOpenHandles:
        return {.name = "open_handles", .task = open_handles(choose_server())};
      case Step::kUnlink:
        if (file_) return {.name = "unlink", .task = unlink_file(), .is_mutation = true};
        break;
    }
    return generate_operation(elapsed);
  }

  void classify_operation(Operation& operation) const override {
    if (!is_answered_) operation.name = "server_unavailable";
    if (step_ == Step::kUseStaleHandle && !file_) operation.name = "create_enospc";
  }

  std::optional<Operation> generate_final_operation() override {
    if (!file_) return std::nullopt;
    step_ = Step::kUnlink;
    return generate_operation({});
  }

 private:
  enum class Step : std::uint8_t { kCreate, kUseStaleHandle, kOpenHandles, kUnlink };

  Task<void> create_file() {
    location_.directory = &state_.directories[random_() % state_.directories.size()];
    const auto created = co_await library_.get_client().create_file(
        library_.get_context(), location_.directory->id, location_.name,
        {.content = generate_content(random_(), kContentBytes)});
    // Every number of the partition is in use or within its grace period.
    if (created.has_error(Error::kNoSpace)) co_return;
    file_ = expect_success(location_, created).attributes;
    predecessor_ = state_.stale_ids.find_predecessor(file_->id);
    // Each term starts at a random serial, so ids do not rise.
    if (predecessor_ == file_->id)
      throw Violation(location_.get_path(), "got the deleted id {}", to_underlying(file_->id));
  }

  Task<void> use_stale_handle(ObjectId id, ServerId server) {
    const auto call = static_cast<HandleCall>(random_() % to_underlying(HandleCall::kCount));
    // A file whose number has another owner is no orphan, so even a descriptor is stale.
    const Via via = id == predecessor_ && random_() % 2 == 0 ? Via::kDescriptor : Via::kHandle;
    check_stale(id, server,
                co_await call_with_handle(library_.get_pinned_client(server), pinned_context_, call,
                                          id, via));
  }

  // The live file is last in the batch. No use of a stale handle may have changed it.
  Task<void> open_handles(ServerId server) {
    Client& client = library_.get_pinned_client(server);
    std::vector<Handle> handles;
    if (predecessor_) handles.push_back(client.get_handle(*predecessor_));
    for (std::size_t count = 0; count < kRandomHandlesPerBatch; ++count) {
      if (const auto id = state_.stale_ids.find(random_()))
        handles.push_back(client.get_handle(*id));
    }
    const std::size_t stale_count = handles.size();
    if (file_) handles.push_back(client.get_handle(file_->id));

    const auto answers = co_await client.open_handles(pinned_context_, handles);
    for (std::size_t index = 0; index < stale_count; ++index) {
      check_stale(handles[index].id, server, get_status(answers.at(index)));
    }
    if (!file_) co_return;
    if (is_unanswered(get_status(answers.back()))) {
      skip_server(server);
    } else if (expect_success(location_, answers.back()) != *file_) {
      throw Violation(location_.get_path(),
                      "server {} returned attributes other than those at creation",
                      to_underlying(server));
    }
  }

  Task<void> unlink_file() {
    const ObjectId id = std::exchange(file_, std::nullopt)->id;
    predecessor_.reset();
    expect_success(location_, co_await context_.backend->unlink(location_));
    state_.stale_ids.save(id);
  }

  void check_stale(ObjectId id, ServerId server, const Result<void>& answer) {
    if (!expect_stale(id, server, answer)) {
      skip_server(server);
      return;
    }
    ++state_.stale_check_count;
    if (id == predecessor_) ++state_.recycled_check_count;
  }

  void skip_server(ServerId server) {
    is_answered_ = false;
    retry_times_[server] = context_.loop.get_monotonic_time() + kServerRetryDelay;
  }

  // Returns a skipped server only if all are skipped.
  ServerId choose_server() {
    const runtime::MonotonicTime now = context_.loop.get_monotonic_time();
    const std::size_t first_index = random_() % servers_.size();
    for (std::size_t offset = 0; offset < servers_.size(); ++offset) {
      const ServerId server = servers_[(first_index + offset) % servers_.size()];
      if (retry_times_[server] <= now) return server;
    }
    return servers_[first_index];
  }

  ReuseState& state_;
  const ClientContext& context_;
  Library& library_;
  std::vector<ServerId> servers_;
  std::map<ServerId, runtime::MonotonicTime> retry_times_;
  Context pinned_context_;
  std::mt19937_64 random_;

  Step step_ = Step::kCreate;
  bool is_answered_ = true;  // Of the last operation.
  Location location_;
  std::optional<Attributes> file_;
  std::optional<ObjectId> predecessor_;  // The deleted file that had the number of `file_`.
};

}  // namespace

std::unique_ptr<WorkloadClient> create_reuse_client(ReuseState& state, const ClientContext& context,
                                                    std::uint64_t seed) {
  return std::make_unique<ReuseClient>(state, context, seed);
}

Context make_pinned_context(const Library& library) {
  return {.credentials = library.get_context().credentials, .timeout = kPinnedTimeout};
}

bool expect_stale(ObjectId id, ServerId server, const Result<void>& answer) {
  if (is_unanswered(answer)) return false;
  if (answer.has_error(Error::kStale)) return true;
  throw Violation(describe_handle(id), "expected a stale error from server {}, got \"{}\"",
                  to_underlying(server), answer ? "success" : get_message(answer.error()));
}

}  // namespace tetherfs::bench
