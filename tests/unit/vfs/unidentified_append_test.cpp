// An unidentified write with RWF_APPEND races a remote extension, and the calls after that.
#include <fcntl.h>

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

// The parameter selects the call that follows the extension: an overwrite of the hole, or a read.
class UnidentifiedAppendHoleTest : public ModelMountTest,
                                   public testing::WithParamInterface<bool> {};

TEST_P(UnidentifiedAppendHoleTest, KeepsAHoleThatAnotherClientHasReadOrFilled) {
  constexpr std::uint64_t kExtendedSize = 200;
  const std::string record = "yyyyy";
  const bool fills_hole = GetParam();
  Host host = create_host(0, /*max_preemption=*/10ms, /*identifies_callers=*/false);
  Application writer = create_thread(host);
  const auto read_range = [&](ObjectId file) {
    return run_task(client_->read({}, file, kInitialSize, record.size(), Via::kHandle))
        .value()
        .data;
  };
  int refusal_count = 0;
  for (int round = 0; round < 300; ++round) {
    const FilePointer output = run_task(writer.open_file(create_file(), O_WRONLY)).value();
    const ObjectId file{output->inode->node};
    std::optional<Result<void>> status;
    runtime::TaskScope calls;
    calls.spawn(
        store_result(writer.write_file(*output, 0, record, {.has_append_flag = true}), status));
    simulation_.run_for(round % 30 * 500us);
    ASSERT_TRUE(run_task(client_->set_attributes({}, file, {.size = kExtendedSize}, Via::kHandle)));
    if (fills_hole)
      ASSERT_TRUE(run_task(client_->write({}, file, kInitialSize, "zzzzz", Via::kHandle)));
    const std::string expected = fills_hole ? "zzzzz" : read_range(file);
    ASSERT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 10s));
    ASSERT_TRUE(*status || status->has_error(Error::kWouldBlock));
    if (!*status) ++refusal_count;
    ASSERT_TRUE(run_task(writer.close_file(*output)));
    ASSERT_EQ(read_range(file), expected) << "in round " << round;
  }
  EXPECT_GT(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(FillsHole, UnidentifiedAppendHoleTest, testing::Bool());

}  // namespace
}  // namespace tetherfs::simulation::mounts
