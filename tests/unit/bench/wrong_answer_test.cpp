// Runs whole workloads on a local directory, through backends that give wrong answers.

#include <cerrno>
#include <functional>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "bench/benchmark.h"
#include "unit/bench/local_benchmark.h"

namespace tetherfs::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Each set member alters the answers of one call.
struct Fault {
  std::function<void(Answer<Status>&)> alter_status;
  std::function<void(FileData&)> alter_file;
  std::function<void(std::string&)> alter_symlink;
  std::function<void(std::vector<DirectoryEntry>&)> alter_page;
  std::function<void(std::string& block, int block_index)> alter_block;
  std::string_view skipped_call;  // Reports success and has no effect.
  bool renames_by_link = false;   // Leaves the source name.
  bool fails_rename = false;
};

class FaultyReader final : public SequentialReader {
 public:
  FaultyReader(std::unique_ptr<SequentialReader> reader, const Fault& fault)
      : reader_(std::move(reader)), fault_(fault) {}

  Task<Answer<std::string>> read(std::uint32_t length) override {
    auto answer = co_await reader_->read(length);
    if (answer && fault_.alter_block) fault_.alter_block(*answer, block_count_++);
    co_return answer;
  }

 private:
  std::unique_ptr<SequentialReader> reader_;
  const Fault& fault_;
  int block_count_ = 0;
};

class FaultyBackend final : public Backend {
 public:
  FaultyBackend(std::unique_ptr<Backend> backend, const Fault& fault)
      : backend_(std::move(backend)), fault_(fault) {}

  Task<Answer<Status>> get_status(const Location& location) override {
    auto answer = co_await backend_->get_status(location);
    if (fault_.alter_status) fault_.alter_status(answer);
    co_return answer;
  }
  Task<Answer<FileData>> read_file(const Location& location) override {
    auto answer = co_await backend_->read_file(location);
    if (answer && fault_.alter_file) fault_.alter_file(*answer);
    co_return answer;
  }
  Task<Answer<std::string>> read_symlink(const Location& location) override {
    auto answer = co_await backend_->read_symlink(location);
    if (answer && fault_.alter_symlink) fault_.alter_symlink(*answer);
    co_return answer;
  }
  Task<Answer<Listing>> list_directory(const Directory& directory) override {
    auto answer = co_await backend_->list_directory(directory);
    if (answer && fault_.alter_page) fault_.alter_page(answer->pages.front());
    co_return answer;
  }
  Task<Answer<std::unique_ptr<SequentialReader>>> open_reader(const Location& location) override {
    auto answer = co_await backend_->open_reader(location);
    if (!answer) co_return answer;
    co_return std::make_unique<FaultyReader>(std::move(*answer), fault_);
  }
  Task<Answer<std::unique_ptr<SequentialWriter>>> open_writer(const Location& location) override {
    return backend_->open_writer(location);
  }
  Task<Answer<ObjectId>> write_file(const Location& location, const std::string& content,
                                    WriteOptions options) override {
    const bool is_skipped = fault_.skipped_call == "overwrite" && !options.is_exclusive;
    const std::string written = is_skipped ? "" : content;
    co_return co_await backend_->write_file(location, written, options);
  }
  Task<Answer<ObjectId>> create_directory(const Location& location) override {
    return backend_->create_directory(location);
  }
  Task<Answer<ObjectId>> create_symlink(const Location& location,
                                        const std::string& target) override {
    return backend_->create_symlink(location, target);
  }
  Task<Answer<void>> create_link(const Location& source, const Location& target) override {
    return run_unless_skipped("link", backend_->create_link(source, target));
  }
  Task<Answer<void>> set_mode(const Location& location, std::uint32_t mode) override {
    return run_unless_skipped("setattr", backend_->set_mode(location, mode));
  }
  Task<Answer<void>> unlink(const Location& location) override {
    return run_unless_skipped("unlink", backend_->unlink(location));
  }
  Task<Answer<void>> remove_directory(const Location& location) override {
    return run_unless_skipped("rmdir", backend_->remove_directory(location));
  }
  Task<Answer<void>> rename(const Location& source, const Location& target) override {
    if (fault_.renames_by_link) co_return co_await backend_->create_link(source, target);
    const auto answer = co_await run_unless_skipped("rename", backend_->rename(source, target));
    if (fault_.fails_rename) co_return tl::unexpected(Failure{ENOENT, "applied twice"});
    co_return answer;
  }

 private:
  Task<Answer<void>> run_unless_skipped(std::string_view call, Task<Answer<void>> task) const {
    if (fault_.skipped_call == call) co_return {};
    co_return co_await task;
  }

  std::unique_ptr<Backend> backend_;
  const Fault& fault_;
};

struct FaultCase {
  std::string name;
  std::string_view workload;
  Fault fault;
  std::string expected_description;
};

void PrintTo(const FaultCase& fault_case, std::ostream* stream) { *stream << fault_case.name; }

class WrongAnswerTest : public testing::TestWithParam<FaultCase> {};

TEST_P(WrongAnswerTest, IsReportedAsViolation) {
  LocalBenchmark benchmark(GetParam().workload, 1, 4000);
  benchmark.options.create_backend = [factory = benchmark.options.create_backend](
                                         runtime::EpollEventLoop& loop, std::size_t index) {
    return std::make_unique<FaultyBackend>(factory(loop, index), GetParam().fault);
  };
  if (GetParam().workload == "publish") benchmark.options.schedule.operation_limit = 40;
  if (GetParam().workload == "stream") benchmark.options.workload.content_bytes = 2 * kMebibyte;

  const Statistics statistics = run_benchmark(benchmark.options).statistics;

  EXPECT_GT(statistics.violation_count, 0);
  EXPECT_THAT(statistics.violation_descriptions,
              Contains(HasSubstr(GetParam().expected_description)));
}

Fault alter_existing_status(const std::function<void(Status&)>& alter) {
  return {.alter_status = [alter](Answer<Status>& answer) {
    if (answer) alter(*answer);
  }};
}

Fault replace_missing_status(const Answer<Status>& replacement) {
  return {.alter_status = [replacement](Answer<Status>& answer) {
    if (!answer) answer = replacement;
  }};
}

void lose_name(Answer<Status>& answer) { answer = tl::unexpected(Failure{ENOENT, "not found"}); }
void flip_last_byte(FileData& file) {
  if (!file.content.empty()) file.content.back() ^= 1;
}
void truncate_content(FileData& file) { file.content.resize(file.content.size() / 2); }
void change_file_id(FileData& file) { file.status.id = kRootId; }
void omit_entry(std::vector<DirectoryEntry>& page) { page.pop_back(); }
void repeat_entry(std::vector<DirectoryEntry>& page) { page.push_back(page.front()); }
void add_entry(std::vector<DirectoryEntry>& page) { page.push_back({.name = "task-7-1.out"}); }
void change_entry_ids(std::vector<DirectoryEntry>& page) {
  for (DirectoryEntry& entry : page) entry.id = kRootId;
}

void flip_byte_of_second_block(std::string& block, int block_index) {
  if (block_index == 1) block.at(5) ^= 1;
}
void truncate_second_block(std::string& block, int block_index) {
  if (block_index == 1) block.clear();
}
void extend_file(std::string& block, int /*block_index*/) {
  if (block.empty()) block = "x";
}
Fault repeat_first_block() {
  return {.alter_block = [first = std::string()](std::string& block, int block_index) mutable {
    if (block_index == 0) first = block;
    block = first;
  }};
}

std::vector<FaultCase> get_fault_cases() {
  return {
      {"MixStatId", "mix", alter_existing_status([](Status& status) { status.id = kRootId; }),
       "expected id"},
      {"MixStatSize", "mix", alter_existing_status([](Status& status) { ++status.size; }),
       "expected size"},
      {"MixStatLinkCount", "mix",
       alter_existing_status([](Status& status) { ++status.link_count; }), "expected link count"},
      {"MixStatType", "mix",
       alter_existing_status([](Status& status) { status.type = ObjectType::kDirectory; }),
       "expected type"},
      {"MixLostName", "mix", {.alter_status = lose_name}, "expected success"},
      {"MixMissingNameFound", "mix", replace_missing_status(Status{}), "expected ENOENT"},
      {"MixMissingNameStale", "mix", replace_missing_status(tl::unexpected(Failure{ESTALE, "x"})),
       "expected ENOENT"},
      {"MixContent", "mix", {.alter_file = flip_last_byte}, "content differs"},
      {"MixReadId", "mix", {.alter_file = change_file_id}, "expected id"},
      {"MixSymlinkTarget",
       "mix",
       {.alter_symlink = [](std::string& target) { target.front() = '_'; }},
       "content differs at offset 0"},
      {"MixOmittedEntry", "mix", {.alter_page = omit_entry}, "is not listed"},
      {"MixRepeatedEntry", "mix", {.alter_page = repeat_entry}, "is listed twice"},
      {"MixExtraEntry", "mix", {.alter_page = add_entry}, "does not exist"},
      {"MixEntryId", "mix", {.alter_page = change_entry_ids}, "expected id"},
      {"MixLostOverwrite", "mix", {.skipped_call = "overwrite"}, "read /"},
      {"MixLostLink", "mix", {.skipped_call = "link"}, "expected"},
      {"MixLostSetattr", "mix", {.skipped_call = "setattr"}, "expected mode"},
      {"MixLostUnlink", "mix", {.skipped_call = "unlink"}, "expected ENOENT"},
      {"MixLostRmdir", "mix", {.skipped_call = "rmdir"}, "expected ENOENT"},
      {"MixLostRename", "mix", {.skipped_call = "rename"}, "expected"},
      {"MixFailedRename", "mix", {.fails_rename = true}, "applied twice"},
      {"PublishContent", "publish", {.alter_file = flip_last_byte}, "differs at offset 4095"},
      {"PublishPartialContent", "publish", {.alter_file = truncate_content}, "length 4096"},
      {"PublishReadId", "publish", {.alter_file = change_file_id}, "expected id"},
      {"PublishBothNames", "publish", {.renames_by_link = true}, "listed after its rename"},
      {"PublishOmittedEntry", "publish", {.alter_page = omit_entry}, "is not listed"},
      {"PublishEntryId", "publish", {.alter_page = change_entry_ids}, "expected id"},
      {"PublishLostRename", "publish", {.skipped_call = "rename"}, "expected success"},
      {"PublishLostUnlink", "publish", {.skipped_call = "unlink"}, "rename or removal"},
      {"StreamContent",
       "stream",
       {.alter_block = flip_byte_of_second_block},
       "differs at offset 1048581"},
      {"StreamRepeatedBlock", "stream", repeat_first_block(), "content differs"},
      {"StreamShortFile",
       "stream",
       {.alter_block = truncate_second_block},
       "length 2097152, got 1048576"},
      {"StreamLongFile", "stream", {.alter_block = extend_file}, "length 2097152, got 2097153"},
      {"StreamLostUnlink", "stream", {.skipped_call = "unlink"}, "cleanup /bench-stream-"},
  };
}

INSTANTIATE_TEST_SUITE_P(Faults, WrongAnswerTest, testing::ValuesIn(get_fault_cases()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tetherfs::bench
