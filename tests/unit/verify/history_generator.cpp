#include "unit/verify/history_generator.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/cookie_range.h"
#include "simulation/runtime/random.h"
#include "verify/history_recorder.h"
#include "verify/model/rules.h"
#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

// Gives each one-letter name a fixed cookie and cuts out the requested page.
void paginate_listing(const calls::ReadDirectory& call, DirectoryPage& page) {
  for (DirectoryEntry& entry : page.entries) entry.cookie = kMinCookie + (entry.name[0] - 'a');
  std::erase_if(page.entries,
                [&call](const DirectoryEntry& entry) { return entry.cookie <= call.after_cookie; });
  page.is_last = page.entries.size() <= call.max_entries;
  if (!page.is_last) page.entries.resize(call.max_entries);
}

class HistoryGenerator {
 public:
  explicit HistoryGenerator(const GeneratorOptions& options)
      : options_(options), random_(options.seed) {}

  History generate() {
    std::vector<std::optional<RunningCall>> clients(options_.client_count);
    const auto is_running = [](const auto& running) { return running.has_value(); };
    while (has_calls_left() || std::ranges::any_of(clients, is_running)) {
      const auto client = random_.generate_below(options_.client_count);
      advance_client(client, clients[client]);
      if (!delayed_calls_.empty() && random_.generate_bool(0.05)) {
        execute_next_step(delayed_calls_.back());
        delayed_calls_.pop_back();
      }
    }
    return recorder_.get_history();
  }

 private:
  struct RunningCall {
    std::size_t index = 0;
    Credentials user;
    Call call;
    Cursor cursor;
    std::optional<Result<Reply>> result;
  };

  [[nodiscard]] bool has_calls_left() const {
    return recorder_.get_operation_count() < options_.operation_count;
  }

  void advance_client(std::uint32_t client, std::optional<RunningCall>& running) {
    if (!running) {
      if (has_calls_left()) running = start_call(client);
    } else if (!running->result) {
      execute_next_step(*running);
    } else {
      for (const ObjectId id : get_result_ids(*running->result)) remember_id(id);
      recorder_.record_return(running->index, *running->result);
      running.reset();
    }
  }

  RunningCall start_call(std::uint32_t client) {
    const std::uint32_t uid = random_.generate_bool(0.1) ? 1000 : 0;
    RunningCall running{.user = {.uid = uid, .gid = uid}, .call = choose_call()};
    running.index = recorder_.record_invocation(client, running.user, running.call);
    if (is_mutation(running.call) && random_.generate_bool(options_.unknown_probability)) {
      if (random_.generate_bool(0.5)) delayed_calls_.push_back(running);
      running.result.emplace(Error::kOutcomeUnknown);
    }
    return running;
  }

  void execute_next_step(RunningCall& running) {
    Step step{.tree = tree_,
              .user = running.user,
              .new_id = ObjectId{running.index + 2},
              .cursor = running.cursor};
    StepReply reply = execute_step(step, running.call);
    running.cursor = step.cursor;
    if (step.errors.must_fail()) {
      running.result.emplace(step.errors.get_errors().back());
    } else if (reply) {
      if (auto* page = std::get_if<DirectoryPage>(&*reply)) {
        paginate_listing(std::get<calls::ReadDirectory>(running.call), *page);
      }
      running.result.emplace(*reply);
    }
  }

  void remember_id(ObjectId id) {
    std::vector<ObjectId>& ids = tree_.find_object(id)->is_directory() ? directories_ : files_;
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }

  // Prefers recently seen objects, and forgets most deleted ones.
  ObjectId choose_id(std::vector<ObjectId>& ids) {
    constexpr std::size_t kRecentCount = 6;
    if (ids.empty() || random_.generate_bool(0.1)) return kRootId;
    const ObjectId id =
        ids[ids.size() - 1 - random_.generate_below(std::min(ids.size(), kRecentCount))];
    if (!tree_.find_object(id)->has_name() && random_.generate_bool(0.5)) std::erase(ids, id);
    return id;
  }

  std::string choose_name() {
    return {static_cast<char>('a' + random_.generate_below(options_.name_count))};
  }

  Call choose_call() {
    const ObjectId directory = choose_id(directories_);
    const ObjectId file = choose_id(files_);
    const ObjectId object = random_.choose_value({directory, file});
    const std::string name = choose_name();
    const std::string content = std::to_string(recorder_.get_operation_count());
    const Via via = random_.choose_value({Via::kHandle, Via::kDescriptor});
    const auto mode = random_.choose_value<std::uint32_t>({0777, 0755, 01777});
    const calls::Rename rename{directory, name, choose_id(directories_), choose_name(),
                               random_.choose_value({RenameMode::kReplace, RenameMode::kNoReplace,
                                                     RenameMode::kExchange})};
    return random_.choose_value<Call>({
        calls::CreateFile{directory, name, {mode, content, random_.generate_bool(0.5)}},
        calls::CreateDirectory{directory, name, {.mode = mode}},
        calls::CreateLink{file, directory, name},
        calls::Unlink{directory, name},
        calls::Unlink{directory, name},
        calls::RemoveDirectory{directory, name},
        rename,
        rename,
        rename,
        calls::Write{file, random_.choose_value<std::optional<std::uint64_t>>({0, {}}), content,
                     via},
        calls::SetAttributes{object, {.mode = mode}, via},
        calls::LookupEntry{directory, name},
        calls::Lookup{directory, name},
        calls::LookupPath{"/" + name + "/" + choose_name()},
        calls::ReadFile{directory, name},
        calls::ReadDirectory{directory, random_.choose_value<std::uint64_t>({0, 0, kMinCookie}),
                             random_.choose_value<std::uint32_t>({2, 100})},
        calls::GetAttributes{object, via},
        calls::Read{file, 0, 100, via},
        calls::GetParent{directory},
        calls::ResolvePath{object},
    });
  }

  GeneratorOptions options_;
  simulation::Random random_;
  Tree tree_{0, 0};
  HistoryRecorder recorder_;
  std::vector<RunningCall> delayed_calls_;
  std::vector<ObjectId> directories_;
  std::vector<ObjectId> files_;
};

}  // namespace

History generate_history(const GeneratorOptions& options) {
  return HistoryGenerator(options).generate();
}

}  // namespace tetherfs::verify
