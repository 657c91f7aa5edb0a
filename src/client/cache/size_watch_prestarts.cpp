// The parts of SizeWatchClient that start a watch with the lookup of its file.
#include <algorithm>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "client/cache/size_watch_client.h"
#include "client/session.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

// An unadopted watch costs the poll that ends it, so one long watch does not suffice.
constexpr std::uint64_t kMinLongWatchCount = 3;
constexpr std::size_t kMaxPrestartedWatchCount = 64;
// As long as the lease of the lookup's grant.
constexpr std::chrono::milliseconds kAdoptionTimeout{400};

}  // namespace

auto SizeWatchClient::request_prestart(proto::Request& request) -> std::optional<PrestartTicket> {
  if (long_watch_count_ < kMinLongWatchCount ||
      request.query().lookup().detail() != proto::LookupRequest::ATTRIBUTES ||
      prestarted_watches_.size() >= kMaxPrestartedWatchCount || !heartbeats_.is_enabled()) {
    return std::nullopt;
  }
  runtime::EventLoop& loop = session_.get_loop();
  const Partition& partition = get_partition_state(GroupId{request.group()});
  proto::StartWatchRequest& start = *request.mutable_start_watch();
  start.set_client(session_.get_instance_id());
  start.set_first_client(session_.get_client_id());
  start.set_token(loop.generate_random());
  return PrestartTicket{partition.id, start.token(), partition.invalidation_count,
                        loop.get_monotonic_time()};
}

void SizeWatchClient::record_prestart(const PrestartTicket& ticket,
                                      const proto::Response& response) {
  if (!response.has_start_watch() || response.start_watch().token() != ticket.token) return;
  const Attributes file = protocol::decode(response.query().lookup().attributes());
  end_prestarted_watch(file.id);
  PrestartedWatch& watch =
      prestarted_watches_.try_emplace(file.id, session_.get_loop(), ticket).first->second;
  watch.reply = response.start_watch();
  watch.content_version = file.content_version;
  watch.recovery_version = session_.get_recovery_version();
  watch.expiry_timer.start_after(kAdoptionTimeout, [this, id = file.id] {
    long_watch_count_ = 0;
    end_prestarted_watch(id);
  });
}

bool SizeWatchClient::adopt_prestarted_watch(Partition& partition, const EntryPointer& entry) {
  const auto position = prestarted_watches_.find(entry->file.id);
  if (position == prestarted_watches_.end()) return false;
  const PrestartedWatch& watch = position->second;
  if (watch.content_version != entry->applied_version ||
      watch.ticket.invalidation_count != partition.invalidation_count ||
      watch.recovery_version != session_.get_recovery_version()) {
    return false;
  }
  const std::tuple epoch(watch.recovery_version, watch.reply.term(), watch.reply.epoch());
  const std::tuple known_epoch(partition.recovery_version, partition.term, partition.epoch);
  if (epoch != known_epoch) {
    // Other watches need a poll to follow the new epoch.
    if (epoch < known_epoch || !partition.entries.empty() || partition.is_polling) return false;
    change_epoch(partition, watch.reply.term(), watch.reply.epoch(), last_sequence_ + 1);
  }
  hit_probe<"session.prestarted_watch_adopted">();
  if (partition.entries.empty()) partition.cursor = watch.reply.applied_index();
  partition.contact_time = std::max(partition.contact_time, watch.ticket.send_time);
  entry->id = watch.reply.watch();
  entry->state = State::kRegistered;
  entry->start_version = 0;
  entry->is_started = true;
  partition.entries.emplace(entry->id, entry);
  prestarted_watches_.erase(position);
  heartbeats_.start();
  return true;
}

void SizeWatchClient::end_prestarted_watch(ObjectId file) {
  if (const auto watch = prestarted_watches_.extract(file))
    schedule_update(get_partition_state(file), watch.mapped().reply.watch());
}

}  // namespace tetherfs::client
