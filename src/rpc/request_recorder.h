#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "protocol/rpc.pb.h"
#include "runtime/latency_histogram.h"

namespace tetherfs::rpc {

using SharedClientDescription = std::shared_ptr<const proto::ClientDescription>;

// Returns the field names of the mutations, the queries and the other request bodies, after
// "unknown". The index of a name identifies an operation.
[[nodiscard]] const std::vector<std::string>& get_operation_names();
[[nodiscard]] std::size_t get_operation(const proto::Request& request);

// What is recorded of a request. It is taken first, because a handler may empty the request.
struct RequestSummary {
  std::size_t operation = 0;
  std::size_t received_bytes = 0;
  bool is_mutation = false;
  // Set only while a RequestSampler exists.
  std::optional<std::uint32_t> uid;
  std::uint64_t object = 0;
};

// The statistics of the clients' requests on one event loop, in memory of a fixed size. Only that
// loop records, and any thread may read or sample.
class RequestRecorder {
 public:
  // Higher wire numbers count as 0.
  static constexpr std::size_t kErrorCount = 128;

  [[nodiscard]] RequestSummary summarize_request(const proto::Request& request,
                                                 std::size_t frame_bytes) const;
  // Call after `response` was sent, which computes its size.
  void record_response(const SharedClientDescription& client, const RequestSummary& request,
                       const proto::Response& response, std::chrono::nanoseconds duration);
  void record_error(std::uint32_t error) {
    error_counts_[error < kErrorCount ? error : 0].add_value(1);
  }

  [[nodiscard]] const runtime::LatencyHistogram& get_durations(std::size_t operation) const {
    return durations_[operation];
  }
  [[nodiscard]] std::uint64_t get_error_count(std::size_t error) const {
    return error_counts_[error].get_value();
  }
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_.get_value(); }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_.get_value(); }
  [[nodiscard]] std::size_t get_sampler_count() const { return sampler_count_; }

 private:
  friend class RequestSampler;

  struct Sample {
    SharedClientDescription client;
    RequestSummary request;
    std::size_t sent_bytes = 0;
  };

  struct Reservoir {
    std::vector<Sample> samples;
    std::uint64_t request_count = 0;
  };

  void offer_sample(const Sample& sample);

  std::vector<runtime::LatencyHistogram> durations_{get_operation_names().size()};
  std::array<runtime::SingleWriterCounter, kErrorCount> error_counts_;
  runtime::SingleWriterCounter received_bytes_;
  runtime::SingleWriterCounter sent_bytes_;
  std::atomic<std::size_t> sampler_count_ = 0;
  std::mutex mutex_;  // Guards `reservoirs_`.
  std::list<Reservoir> reservoirs_;
  std::minstd_rand random_;  // NOLINT(bugprone-random-generator-seed): the simulator replays it.
};

// Keeps a uniform sample of the requests that end during its life, by reservoir sampling.
class RequestSampler {
 public:
  static constexpr std::size_t kMaxSampleCount = 1024;

  // `recorder` must outlive the sampler.
  explicit RequestSampler(RequestRecorder& recorder);
  RequestSampler(const RequestSampler&) = delete;
  RequestSampler& operator=(const RequestSampler&) = delete;
  ~RequestSampler();

  // The weights of the appended samples add up to the number of requests.
  void append_samples(proto::GetActivityReply& reply) const;

 private:
  RequestRecorder& recorder_;
  std::list<RequestRecorder::Reservoir>::iterator reservoir_;
};

}  // namespace tetherfs::rpc
