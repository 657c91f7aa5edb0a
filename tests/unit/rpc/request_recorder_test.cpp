#include "rpc/request_recorder.h"

#include <algorithm>
#include <map>

#include <gmock/gmock.h>

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;

void record_lookup(RequestRecorder& recorder, std::uint32_t uid,
                   std::chrono::nanoseconds duration) {
  proto::Request request;
  request.mutable_query()->mutable_credentials()->set_uid(uid);
  request.mutable_query()->mutable_lookup()->set_directory(7);
  recorder.record_response(nullptr, recorder.summarize_request(request, 10), {}, duration);
}

TEST(RequestRecorderTest, BucketIncludesItsUpperBound) {
  RequestRecorder recorder;
  for (const auto duration : {0us, 25us, 26us, 3'600'000'000us})
    record_lookup(recorder, 0, duration);
  const auto& names = get_operation_names();
  runtime::LatencyHistogram::Totals totals;
  recorder.get_durations(std::ranges::find(names, "lookup") - names.begin()).add_to_totals(totals);
  EXPECT_EQ(totals.bucket_counts[0], 2);
  EXPECT_EQ(totals.bucket_counts[1], 1);
  EXPECT_EQ(totals.bucket_counts.back(), 1);
  EXPECT_DOUBLE_EQ(totals.seconds, 3600.000051);
}

// Prometheus refuses a scrape with two series of equal labels.
TEST(RequestRecorderTest, OperationNamesAreUnique) {
  const auto& names = get_operation_names();
  for (const std::string& name : names) EXPECT_EQ(std::ranges::count(names, name), 1) << name;
}

TEST(RequestRecorderTest, RequestWithoutAnOperationIsUnknown) {
  RequestRecorder recorder;
  const RequestSampler sampler(recorder);
  proto::Request request;
  EXPECT_EQ(recorder.summarize_request(request, 0).operation, 0);
  request.mutable_mutation();
  EXPECT_EQ(recorder.summarize_request(request, 0).operation, 0);
  request.mutable_query()->mutable_get_attributes();
  EXPECT_EQ(recorder.summarize_request(request, 0).object, 0);
}

TEST(RequestRecorderTest, SampleIsBoundedAndEstimatesEarlyAndLateRequests) {
  RequestRecorder recorder;
  record_lookup(recorder, 9, 1ms);
  const RequestSampler sampler(recorder);
  for (int index = 0; index < 100'000; ++index)
    record_lookup(recorder, index < 25'000 ? 1 : 2, 1ms);
  proto::GetActivityReply reply;
  sampler.append_samples(reply);
  EXPECT_EQ(reply.samples_size(), RequestSampler::kMaxSampleCount);
  std::map<std::uint32_t, double> counts_by_uid;
  for (const proto::RequestSample& sample : reply.samples()) {
    EXPECT_EQ(sample.object(), 7);
    counts_by_uid[sample.uid()] += sample.weight();
  }
  EXPECT_NEAR(counts_by_uid[1], 25'000, 5000);
  EXPECT_DOUBLE_EQ(counts_by_uid[1] + counts_by_uid[2], 100'000);
}

}  // namespace
}  // namespace tetherfs::rpc
