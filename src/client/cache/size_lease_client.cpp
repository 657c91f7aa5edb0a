#include "client/cache/size_lease_client.h"

#include <tuple>
#include <utility>

#include "client/session.h"

namespace tetherfs::client {
namespace {

// By then the lease has expired.
constexpr std::chrono::seconds kReleaseTimeout{5};
// Less than a leader grants, by more than the drift of the clocks.
constexpr std::chrono::seconds kMinDuration{4};

}  // namespace

Task<Result<SizeLeasePointer>> SizeLeaseClient::acquire_lease(ObjectId file) {
  const runtime::Promise<Result<LeaseTime>> granted(session_.get_loop());
  const runtime::Promise<bool> released(session_.get_loop());
  const auto lease = std::make_shared<SizeLease>(session_.get_loop(), released);
  // In the background, so that the release of a cancelled call cannot overtake the request.
  scope_.spawn(request_and_release(file, granted, released));
  const auto expiry_time = co_await granted.get_future();
  if (!expiry_time) co_return expiry_time.error();
  lease->set_expiry_time(*expiry_time);
  co_return lease;
}

SizeLeasePointer SizeLeaseClient::prepare_truncation_lease(ObjectId file) {
  const runtime::Promise<bool> released(session_.get_loop());
  truncation_leases_[file] = ++lease_count_;
  scope_.spawn(wait_and_release(file, lease_count_, released));
  auto lease = std::make_shared<SizeLease>(session_.get_loop(), released);
  lease->set_expiry_time(LeaseTime::read_clocks(session_.get_loop()) + kMinDuration);
  return lease;
}

void SizeLeaseClient::add_lease_id(proto::Request& request) {
  const proto::SetAttributesRequest& truncation = request.mutation().set_attributes();
  if (!request.mutation().has_write() && !truncation.has_size()) return;
  request.mutable_size_lease()->set_client(session_.get_instance_id());
  request.mutable_size_lease()->set_first_client(session_.get_client_id());
  const auto entry = truncation_leases_.find(ObjectId{truncation.object()});
  if (entry != truncation_leases_.end()) request.mutable_size_lease()->set_number(entry->second);
}

Task<Result<proto::Response>> SizeLeaseClient::send_update(ObjectId file, std::uint64_t number,
                                                           bool is_release) {
  proto::Request request;
  request.mutable_size_lease()->set_client(session_.get_instance_id());
  request.mutable_size_lease()->set_number(number);
  request.mutable_update_size_lease()->set_file(to_underlying(file));
  request.mutable_update_size_lease()->set_is_release(is_release);
  const runtime::MonotonicTime deadline =
      is_release ? session_.get_loop().get_monotonic_time() + kReleaseTimeout
                 : runtime::kNoDeadline;
  return session_.send_request(get_partition(file), std::move(request), deadline);
}

Task<void> SizeLeaseClient::request_and_release(ObjectId file,
                                                runtime::Promise<Result<LeaseTime>> granted,
                                                runtime::Promise<bool> released) {
  const std::uint64_t number = ++lease_count_;
  const LeaseTime send_time = LeaseTime::read_clocks(session_.get_loop());
  const auto response = co_await send_update(file, number, /*is_release=*/false);
  if (response) {
    granted.set_value(send_time + std::chrono::microseconds(response->size_lease_microseconds()));
  } else {
    granted.set_value(response.error());
  }
  co_await wait_and_release(file, number, released);
}

Task<void> SizeLeaseClient::wait_and_release(ObjectId file, std::uint64_t number,
                                             runtime::Promise<bool> released) {
  co_await released.get_future();
  std::erase_if(truncation_leases_, [=](const auto& entry) { return entry.second == number; });
  std::ignore = co_await send_update(file, number, /*is_release=*/true);
}

}  // namespace tetherfs::client
