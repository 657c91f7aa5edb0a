#include "server/metrics/activity_report.h"

#include <chrono>
#include <deque>

#include "runtime/timer.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

constexpr std::size_t kMaxSamplerCount = 8;
constexpr std::chrono::seconds kMaxSamplingTime{60};

}  // namespace

Task<proto::Response> report_activity(runtime::EventLoop& loop, const rpc::RpcServer& server,
                                      std::vector<rpc::RequestRecorder*> recorders,
                                      proto::GetActivityRequest request) {
  proto::Response response;
  const std::chrono::milliseconds duration(request.sampling_milliseconds());
  if (duration.count() == 0) {
    proto::GetActivityReply& reply = *response.mutable_activity();
    for (const auto& client : server.list_clients()) *reply.add_clients() = *client;
  } else if (duration > kMaxSamplingTime) {
    response.set_error(to_underlying(Error::kInvalidArgument));
  } else if (recorders.front()->get_sampler_count() >= kMaxSamplerCount) {
    response.set_error(to_underlying(Error::kOverloaded));
  } else {
    std::deque<rpc::RequestSampler> samplers;
    for (rpc::RequestRecorder* recorder : recorders) samplers.emplace_back(*recorder);
    co_await runtime::sleep_for(loop, duration);
    for (const auto& sampler : samplers) sampler.append_samples(*response.mutable_activity());
  }
  co_return response;
}

}  // namespace tetherfs::server
