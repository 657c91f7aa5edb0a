#include "client/data/page_report.h"

#include <utility>

#include "client/data/writer_requests.h"

namespace tetherfs::client {
namespace {

constexpr std::chrono::seconds kRenewalInterval{3};

}  // namespace

Task<Result<void>> PageReport::send_report(Credentials credentials, bool is_pending) {
  if (!is_pending) is_confirmed_ = false;
  const auto status = co_await send_buffer_report(
      session_, std::move(credentials), file_,
      is_pending ? proto::BufferReport::PENDING : proto::BufferReport::EMPTY, Timestamp::max());
  if (status || status.error() == Error::kStale) {
    may_exist_ = is_confirmed_ = status && is_pending;
    renewal_time_ = session_.get_loop().get_monotonic_time() + kRenewalInterval;
  } else if (status.error() == Error::kOutcomeUnknown) {
    may_exist_ = true;
  }
  co_return status;
}

}  // namespace tetherfs::client
