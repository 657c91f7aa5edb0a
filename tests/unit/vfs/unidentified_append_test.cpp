// An unidentified write with RWF_APPEND races a remote extension, and the calls after that.
#include <fcntl.h>

#include <functional>
#include <string_view>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

// The parameter is the size after the truncation.
class UnidentifiedAppendTest : public ModelMountTest,
                               public testing::WithParamInterface<std::uint64_t> {};

TEST_P(UnidentifiedAppendTest, LeavesNoHoleAfterAConcurrentExtensionAndTruncation) {
  constexpr std::uint64_t kExtendedSize = 200;
  const std::string record = "yyyyy";
  const std::string truncated_content(GetParam(), 'x');
  Host host = create_host(0, /*max_preemption=*/10ms, /*identifies_callers=*/false);
  Application writer = create_thread(host);
  const std::unique_ptr<Client> other_client = cluster_.create_client();
  int refusal_count = 0;
  int success_count = 0;
  for (int round = 0; round < 500; ++round) {
    const std::string name = create_file();
    const FilePointer output = run_task(writer.open_file(name, O_WRONLY)).value();
    const ObjectId file{output->inode->node};
    std::optional<Result<void>> status;
    runtime::TaskScope calls;
    calls.spawn(
        store_result(writer.write_file(*output, 0, record, {.has_append_flag = true}), status));
    std::optional<Result<Attributes>> extension;
    std::optional<Result<Attributes>> truncation;
    simulation_.run_for(round % 7 * 1ms);
    // A truncation to zero first waits for the writer's fence, so it must start before the
    // extension.
    const auto start_truncation = [&] {
      calls.spawn(store_result(
          other_client->set_attributes({}, file, {.size = GetParam()}, Via::kHandle), truncation));
    };
    if (GetParam() == 0) start_truncation();
    calls.spawn(store_result(
        client_->set_attributes({}, file, {.size = kExtendedSize}, Via::kHandle), extension));
    simulation_.run_for(round % 20 * 500us);
    if (GetParam() != 0) start_truncation();
    ASSERT_TRUE(simulation_.run_until([&] { return status && extension && truncation; }, 10s));
    ASSERT_TRUE(*extension && *truncation);
    ASSERT_TRUE(*status || status->has_error(Error::kWouldBlock));
    ++(*status ? success_count : refusal_count);
    ASSERT_TRUE(run_task(writer.close_file(*output)));
    const FilePointer input = run_task(writer.open_file(name, O_RDONLY)).value();
    const std::string content = run_task(writer.read_file(*input, 0, kExtendedSize)).value().data;
    if (content.size() != kExtendedSize && content != truncated_content + record)
      ASSERT_EQ(content, truncated_content) << "in round " << round;
  }
  EXPECT_GT(refusal_count, 0);
  EXPECT_GT(success_count, 0);
}

INSTANTIATE_TEST_SUITE_P(TruncatedSizes, UnidentifiedAppendTest, testing::Values(0, 10));

class UnidentifiedAppendHoleTest : public ModelMountTest {
 protected:
  static constexpr std::string_view kRecord = "yyyyy";

  void resize_file(ObjectId file, std::uint64_t size) {
    EXPECT_TRUE(run_task(client_->set_attributes({}, file, {.size = size}, Via::kHandle)));
  }
  std::string read_old_end(ObjectId file) {
    return run_task(client_->read({}, file, kInitialSize, kRecord.size(), Via::kHandle))
        .value()
        .data;
  }

  // In each round `run_calls` races an append, and returns the bytes that must remain at the old
  // end of the file. Returns the number of rounds in which the record has replaced them.
  int count_misplaced_appends(const std::function<std::string(ObjectId)>& run_calls) {
    Host host = create_host(0, /*max_preemption=*/10ms, /*identifies_callers=*/false);
    Application writer = create_thread(host);
    int misplaced_count = 0;
    for (int round = 0; round < 300; ++round) {
      const FilePointer output = run_task(writer.open_file(create_file(), O_WRONLY)).value();
      const ObjectId file{output->inode->node};
      std::optional<Result<void>> status;
      runtime::TaskScope calls;
      calls.spawn(store_result(
          writer.write_file(*output, 0, std::string(kRecord), {.has_append_flag = true}), status));
      simulation_.run_for(round % 30 * 500us);
      const std::string expected = run_calls(file);
      EXPECT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 10s));
      EXPECT_TRUE(status && (*status || status->has_error(Error::kWouldBlock)));
      EXPECT_TRUE(run_task(writer.close_file(*output)));
      if (const std::string actual = read_old_end(file); actual != expected) {
        EXPECT_EQ(actual, kRecord) << "in round " << round;
        ++misplaced_count;
      }
    }
    return misplaced_count;
  }
};

TEST_F(UnidentifiedAppendHoleTest, KeepsAHoleThatAnotherClientHasFilled) {
  EXPECT_EQ(count_misplaced_appends([&](ObjectId file) {
              resize_file(file, 200);
              EXPECT_TRUE(run_task(client_->write({}, file, kInitialSize, "zzzzz", Via::kHandle)));
              return "zzzzz";
            }),
            0);
}

using KnownIssueUnidentifiedAppendTest = UnidentifiedAppendHoleTest;

TEST_F(KnownIssueUnidentifiedAppendTest, AppendFillsAHoleThatAnotherClientHasRead) {
  EXPECT_GT(count_misplaced_appends([&](ObjectId file) {
              resize_file(file, 200);
              return read_old_end(file);
            }),
            0)
      << "the known issue is fixed: replace this test";
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
