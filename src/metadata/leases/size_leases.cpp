#include "metadata/leases/size_leases.h"

#include <algorithm>
#include <functional>

#include "base/probe.h"
#include "protocol/extent.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxLeaseCount = 16384;
// No lease is granted for this long after end_leases, because the successor would not know it.
// A transfer waits no longer for releases, because a stalled disk can keep a lease pending.
constexpr std::chrono::seconds kTransferTimeout{1};

// Returns 0 unless `request` is for a lease, or may change the size of a file.
ObjectId get_operand(const proto::Request& request) {
  const proto::Mutation& mutation = request.mutation();
  if (mutation.set_attributes().has_size()) return ObjectId{mutation.set_attributes().object()};
  if (!mutation.write().extents().empty() && !mutation.write().keeps_size())
    return ObjectId{mutation.write().object()};
  return ObjectId{request.update_size_lease().file()};
}

// Returns the first entry of `file` whose sequence number is below `end_sequence` and whose value
// satisfies `predicate`, or null.
template <typename Map, typename Predicate>
const Map::value_type* find_entry(const Map& entries, ObjectId file, std::uint64_t end_sequence,
                                  Predicate predicate) {
  const auto end = entries.lower_bound({file, end_sequence});
  const auto entry = std::find_if(entries.lower_bound({file, 0}), end,
                                  [&](const auto& other) { return predicate(other.second); });
  return entry != end ? &*entry : nullptr;
}

}  // namespace

SizeLeases::Admission::Admission(SizeLeases& owner, const proto::Request& request)
    : owner_(owner), request_(request) {
  const ObjectId file = get_operand(request);
  if (file == ObjectId{}) return;
  if (request.size_lease().number() != 0) {
    lease_key_ = owner.add_lease(file, request.size_lease());
    is_refused_ = !lease_key_;
  }
  // The retry of an applied mutation changes nothing, and a later lease may wait for its reply.
  if (!request.has_mutation() || owner.state_.sessions.find_reply(request.mutation().id())) return;
  change_key_ = {file, ++owner.sequence_};
  owner.changes_[*change_key_] = {.client = request.size_lease().client(),
                                  .is_truncation = request.mutation().has_set_attributes()};
}

SizeLeases::Admission::~Admission() {
  if (!change_key_ && !lease_key_) return;
  if (change_key_) owner_.changes_.erase(*change_key_);
  if (lease_key_ && owner_.leases_.contains(*lease_key_))
    owner_.leases_[*lease_key_].expiry_time = owner_.loop_.get_monotonic_time() + kDuration;
  owner_.changed_.notify_all();
}

Task<Result<void>> SizeLeases::Admission::wait_until_ready() {
  if (is_refused_) co_return Error::kOverloaded;
  while (const auto expiry_time = find_conflict()) {
    if (!co_await owner_.changed_.wait(*expiry_time)) hit_probe<"size_lease.expired">();
  }
  if (owner_.is_stopped_) co_return Error::kNotLeader;
  co_return {};
}

std::optional<runtime::MonotonicTime> SizeLeases::Admission::find_conflict() const {
  if (owner_.is_stopped_) return std::nullopt;
  const auto is_foreign = [this](const auto& entry) {
    return entry.client != request_.size_lease().client();
  };
  if (lease_key_ &&
      find_entry(owner_.changes_, lease_key_->first, lease_key_->second, is_foreign) != nullptr) {
    return runtime::kNoDeadline;
  }
  if (!change_key_) return std::nullopt;
  const auto* lease =
      find_entry(owner_.leases_, change_key_->first, change_key_->second, [&](const Lease& other) {
        return is_foreign(other) && owner_.loop_.get_monotonic_time() < other.expiry_time;
      });
  if (lease == nullptr || !may_extend_file()) return std::nullopt;
  return lease->second.expiry_time;
}

// The holder of a lease may wait for an overwrite, which can be the write-back of a page.
bool SizeLeases::Admission::may_extend_file() const {
  const ObjectId id = get_operand(request_);
  if (find_entry(owner_.changes_, id, UINT64_MAX, std::mem_fn(&Change::is_truncation)) != nullptr)
    return true;
  const proto::WriteRequest& write = request_.mutation().write();
  const auto file = owner_.state_.objects.find(id);
  if (!file) return false;
  return write.appends() || std::ranges::any_of(write.extents(), [&](const proto::Extent& extent) {
           return protocol::get_end_offset(extent) > file->size;
         });
}

void SizeLeases::release_lease(const proto::Request& request) {
  const std::optional<Key> key = find_lease(get_operand(request), request.size_lease());
  if (!key) return;
  leases_.erase(*key);
  changed_.notify_all();
}

runtime::MonotonicTime SizeLeases::end_leases() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now >= transfer_deadline_) release_deadline_ = now + kTransferTimeout;
  transfer_deadline_ = now + kTransferTimeout;
  erase_expired_leases();
  return has_leases() ? release_deadline_ : runtime::MonotonicTime::min();
}

void SizeLeases::stop() {
  is_stopped_ = true;
  changed_.notify_all();
}

std::optional<SizeLeases::Key> SizeLeases::add_lease(ObjectId file, const proto::SizeLeaseId& id) {
  erase_expired_leases();
  if (loop_.get_monotonic_time() < transfer_deadline_ || leases_.size() >= kMaxLeaseCount)
    return std::nullopt;
  const Key key = find_lease(file, id).value_or(Key{file, ++sequence_});
  leases_[key] = {.client = id.client(), .number = id.number()};
  return key;
}

std::optional<SizeLeases::Key> SizeLeases::find_lease(ObjectId file,
                                                      const proto::SizeLeaseId& id) const {
  const auto* lease = find_entry(leases_, file, UINT64_MAX, [&](const Lease& other) {
    return other.client == id.client() && other.number == id.number();
  });
  return lease != nullptr ? std::optional(lease->first) : std::nullopt;
}

void SizeLeases::erase_expired_leases() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  std::erase_if(leases_, [=](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace tetherfs::metadata
