// Clients create, move and delete files in a few partitions, so that object numbers are recycled.
// Handles of all ages are saved as text and tried on every server.

#include <map>
#include <memory>
#include <utility>

#include <fmt/format.h>

#include "base/ids.h"
#include "black_box/library/promises.h"
#include "black_box/library/retention.h"
#include "black_box/library/transcript.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kDirectoryCount = 3;
constexpr std::size_t kLiveLevelSize = 8;
constexpr std::size_t kDeletedLevelSize = 512;
constexpr std::size_t kBatchSize = 32;

enum class FileState : std::uint8_t { kLive, kUnknown, kDeleted };

struct SavedHandle {
  std::string text;
  ObjectId id{};
  std::string name;  // Unique, also the content, and kept by every move.
  ObjectId directory{};
  FileState state = FileState::kLive;
  Transcript transcript;
};

using SavedHandles = std::vector<std::shared_ptr<SavedHandle>>;

class HandleChecker {
 public:
  HandleChecker(Checker& checker, std::vector<ObjectId> directories)
      : checker_(checker), directories_(std::move(directories)) {}

  Task<void> run_worker(std::size_t client_index) {
    while (checker_.is_running()) {
      co_await replace_file(client_index);
      SavedHandles batch;
      for (std::size_t count = 0; count < kBatchSize; ++count) {
        const auto& saved = checker_.get_random().choose_element(count % 4 == 0 ? live_ : deleted_);
        if (saved) batch.push_back(saved);
      }
      co_await try_handles(client_index, std::move(batch));
      co_await checker_.wait_think_time();
    }
    SavedHandles all = live_;
    all.insert(all.end(), deleted_.begin(), deleted_.end());
    std::erase(all, nullptr);
    co_await try_handles(client_index, std::move(all));
  }

 private:
  using ObjectNumber = std::pair<GroupId, std::uint64_t>;

  [[nodiscard]] ObjectNumber get_number(ObjectId id) const {
    const std::uint64_t number_count = 1ULL << checker_.get_context().object_number_bits;
    return {get_partition(id), to_underlying(id) % number_count};
  }

  Task<void> replace_file(std::size_t client_index) {
    std::shared_ptr<SavedHandle> saved = co_await create_file(client_index);
    if (!saved) co_return;
    const auto predecessor = deleted_by_number_.find(get_number(saved->id));
    if (predecessor != deleted_by_number_.end()) {
      checker_.add_count("stale_handles_with_recycled_number");
      const SavedHandles both{predecessor->second, saved};
      co_await try_handles(client_index, both);
    }
    co_await move_file(client_index, *saved);
    std::swap(saved, live_[choose_replaced_slot(checker_.get_random(), kLiveLevelSize)]);
    if (saved) co_await delete_file(client_index, std::move(saved));
  }

  Task<std::shared_ptr<SavedHandle>> create_file(std::size_t client_index) {
    Client& client = checker_.get_client(client_index);
    const auto saved = std::make_shared<SavedHandle>();
    saved->name = checker_.generate_name("file");
    saved->directory = checker_.get_random().choose_element(directories_);
    const auto created = co_await saved->transcript.expect_success(
        checker_, client_index, fmt::format("create_file({})", saved->name),
        client.create_file(context_, saved->directory, saved->name, {.content = saved->name}));
    if (!created) co_return nullptr;
    saved->id = created->attributes.id;
    saved->text = encode_handle(client.get_handle(saved->id));
    co_return saved;
  }

  Task<void> move_file(std::size_t client_index, SavedHandle& saved) {
    const ObjectId target = checker_.get_random().choose_element(directories_);
    const auto status = co_await saved.transcript.expect_success(
        checker_, client_index, "rename",
        checker_.get_client(client_index)
            .rename(context_, saved.directory, saved.name, target, saved.name,
                    RenameMode::kReplace));
    saved.directory = target;
    if (!status) saved.state = FileState::kUnknown;
  }

  Task<void> delete_file(std::size_t client_index, std::shared_ptr<SavedHandle> saved) {
    if (std::exchange(saved->state, FileState::kUnknown) != FileState::kLive) co_return;
    if (!co_await saved->transcript.expect_success(
            checker_, client_index, "unlink",
            checker_.get_client(client_index).unlink(context_, saved->directory, saved->name))) {
      co_return;
    }
    saved->state = FileState::kDeleted;
    auto& slot = deleted_[choose_replaced_slot(checker_.get_random(), kDeletedLevelSize)];
    if (slot) deleted_by_number_.erase(get_number(slot->id));
    slot = deleted_by_number_[get_number(saved->id)] = saved;
  }

  // Uses one of the three kinds of call that take a handle.
  Task<void> try_handles(std::size_t client_index, SavedHandles batch) {
    if (batch.empty()) co_return;
    Client& client = checker_.get_client(client_index);
    std::vector<Handle> handles;
    std::vector<FileState> states;
    for (const auto& saved : batch) {
      handles.push_back(decode_handle(saved->text).value());
      states.push_back(saved->state);
    }
    const Attempt attempt{client_index, get_wall_time(), std::move(batch), std::move(states)};
    switch (checker_.is_running() ? checker_.get_random().generate_below(4) : 3) {
      case 0: {
        const std::vector<Result<FileContent>> contents{
            co_await client.read(context_, handles[0].id, 0, 100, Via::kHandle)};
        check_results(attempt, "read", contents);
        break;
      }
      case 1:
        check_results(attempt, "resolve_paths", co_await client.resolve_paths(context_, handles));
        break;
      default:
        check_results(attempt, "open_handles", co_await client.open_handles(context_, handles));
    }
  }

  struct Attempt {
    std::size_t client_index = 0;
    WallTime start;
    SavedHandles batch;
    std::vector<FileState> states_at_start;
  };

  static bool matches(const SavedHandle& saved, const Attributes& attributes) {
    return attributes.id == saved.id && attributes.size == saved.name.size();
  }
  static bool matches(const SavedHandle& saved, const FileContent& content) {
    return content.attributes.id == saved.id && content.data == saved.name;
  }
  static bool matches(const SavedHandle& saved, const std::string& path) {
    return path.ends_with("/" + saved.name);
  }

  template <typename T>
  void check_results(const Attempt& attempt, std::string_view call,
                     const std::vector<Result<T>>& results) {
    for (std::size_t index = 0; index < results.size(); ++index) {
      SavedHandle& saved = *attempt.batch[index];
      const Result<T>& result = results[index];
      std::string_view reason;
      if (result && !matches(saved, *result)) {
        reason = "a handle resolved to another object";
      } else if (result && attempt.states_at_start[index] == FileState::kDeleted) {
        reason = "the handle of a deleted file resolved";
      } else if (!result && (saved.state == FileState::kLive || result.error() != Error::kStale)) {
        reason = "a handle failed with a false error";
      } else {
        continue;
      }
      saved.transcript.add_line(attempt.client_index, attempt.start, call,
                                verify::format_result(verify::to_reply(result)));
      saved.transcript.report_violation(checker_, reason);
    }
    checker_.add_count_since("handles_tried", attempt.start, results.size());
  }

  Checker& checker_;
  const std::vector<ObjectId> directories_;
  const Context context_ = make_unlimited_context();
  SavedHandles live_{kRetentionLevelCount * kLiveLevelSize};
  SavedHandles deleted_{kRetentionLevelCount * kDeletedLevelSize};
  std::map<ObjectNumber, std::shared_ptr<SavedHandle>> deleted_by_number_;  // Of `deleted_`.
};

}  // namespace

Task<void> check_handle_identity(Checker& checker) {
  HandleChecker handles(
      checker, co_await checker.create_directories(checker.get_directory(), kDirectoryCount));
  co_await checker.run_workers([&](std::size_t index) { return handles.run_worker(index); });
}

}  // namespace tetherfs::black_box::library
