#include "simulation/application_workload.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/units.h"
#include "client/extended_client.h"
#include "client/sessions/lapse_guard.h"
#include "runtime/timer.h"
#include "verify/history_format.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;
using verify::format_id;

constexpr std::uint32_t kCounterBytes = 20;
constexpr Duration kProbeInterval = 100ms;
// The 10 s of the servers, less the interval between two polls.
constexpr Duration kMinRevocationSilence = 6s;

}  // namespace

template <typename T>
bool ApplicationWorkload::check_status(Session session, std::string_view call_name,
                                       const Result<T>& result, bool changes_truncated_file) {
  if (result) return true;
  const Error error = result.error();
  ++counters_[fmt::format("application.error.{}", get_message(error))];
  if (error == Error::kLockLost) hit_probe<"simulator.application_lost_lock">();
  const std::shared_ptr<ContactProbe> probe = share_contact_probe(session);
  // The probe covers only one partition, and none of the time before its scenario.
  const bool is_guarded =
      changes_truncated_file && error == Error::kWriterRevoked &&
      client::get_lapse_guard(dynamic_cast<client::ExtendedClient&>(session.client))
          .find_lapse(session.loop.get_monotonic_time() - probe->get_age());
  if (is_success_required_ || (!is_guarded && !is_permitted_expiry(error, *probe))) {
    const Duration gap =
        error == Error::kLockLost ? probe->get_max_renewal_gap() : probe->get_max_gap();
    report_violation(fmt::format("{} failed after at most {} ms without contact: {}", call_name,
                                 gap / 1ms, get_message(error)));
  }
  return false;
}

bool ApplicationWorkload::is_permitted_expiry(Error error, const ContactProbe& probe) const {
  // The client's clock measures the gap, and a server's clock the lease.
  const double drift = configuration_.max_clock_drift;
  if (error == Error::kLockLost)
    return probe.get_max_renewal_gap() * (1 + drift) >=
           configuration_.get_lock_lease() * (1 - drift);
  if (error == Error::kWriterRevoked) return probe.get_max_gap() >= kMinRevocationSilence;
  if (error == Error::kStale) return probe.get_max_gap() >= configuration_.get_orphan_grace();
  return error == Error::kOutcomeUnknown &&
         probe.get_age() + max_clock_offset_ - min_clock_offset_ >=
             configuration_.server.metadata.session_timeout;
}

void ApplicationWorkload::record_server_clock_offset(Duration offset) {
  min_clock_offset_ = std::min(min_clock_offset_, offset);
  max_clock_offset_ = std::max(max_clock_offset_, offset);
}

void ApplicationWorkload::record_renewal_delay(const Client& client, const proto::Envelope& renewal,
                                               Duration delay) {
  if (renewal.has_request() &&
      GroupId{renewal.request().group()} != get_partition(counter_file_.id))
    return;
  const auto entry = contact_probes_.find(&client);
  if (entry == contact_probes_.end()) return;
  if (const auto probe = entry->second.lock())
    probe->record_renewal_delay(renewal.has_response(), delay);
}

// The concurrent scenarios of a client share its lock lease and open files, and so their expiry.
std::shared_ptr<ContactProbe> ApplicationWorkload::share_contact_probe(Session session) {
  std::weak_ptr<ContactProbe>& entry = contact_probes_[&session.client];
  std::shared_ptr<ContactProbe> probe = entry.lock();
  if (!probe) {
    entry = probe = std::make_shared<ContactProbe>(session, counter_file_.id, kProbeInterval,
                                                   configuration_.get_lock_lease());
  }
  return probe;
}

void ApplicationWorkload::start(ObjectId directory, const Attributes& counter_file,
                                const Attributes& guarded_file) {
  guarded_file_ = guarded_file;
  directory_ = directory;
  counter_file_ = counter_file;
}

Task<void> ApplicationWorkload::run_scenario(Session session) {
  if (!directory_) co_return;
  const std::shared_ptr<ContactProbe> probe = share_contact_probe(session);
  switch (random_.generate_below(6)) {
    case 0:
      co_return co_await update_published_file(session);
    case 1:
      co_return co_await increment_counter(session, random_.generate_duration({0ms, 20ms}));
    case 2:
    case 3:
      co_await publish_file(session);
      [[fallthrough]];
    default:
      co_await read_published_file(session);
  }
}

void ApplicationWorkload::check_results() const {
  if (violation_) throw SeedFailure(Outcome::kViolation, *violation_);
}

// Never flushes: the rename must.
Task<void> ApplicationWorkload::publish_file(Session session) {
  Client& client = session.client;
  const std::string name = fmt::format("temporary-{}", ++name_count_);
  const Result<CreateResult> created = co_await client.create_file(context_, *directory_, name, {});
  if (created.has_error(Error::kNoSpace) || !check_status(session, "create_file", created))
    co_return;
  const ObjectId id = created->attributes.id;
  std::unique_ptr<File> file = client.open_file(created->attributes, std::nullopt);
  bool is_complete = true;
  for (int count = random_.generate_between(1, 4); is_complete && count > 0; --count) {
    is_complete = check_status(session, "a change",
                               co_await change_file(session, id, *file, files_[id].content));
  }
  if (random_.generate_bool(0.5)) file.reset();
  Result<void> renamed;
  if (is_complete) {
    renamed = co_await client.rename(context_, *directory_, name, *directory_,
                                     choose_published_name(), RenameMode::kReplace);
  }
  // This stands for a write with an unknown outcome only if a flush reports that.
  if (renamed.has_error(Error::kWriteLost)) {
    if (!file) file = client.open_file(created->attributes, std::nullopt);
    const Result<void> flushed = co_await file->flush(context_);
    if (flushed.has_error(Error::kOutcomeUnknown)) renamed = flushed;
  }
  if (is_complete && check_status(session, "rename", renamed)) {
    ++counters_["application.publications"];
  } else {
    std::ignore = co_await client.unlink(context_, *directory_, name);
  }
}

Task<void> ApplicationWorkload::update_published_file(Session session) {
  const Result<Attributes> attributes = co_await lookup_published_file(session);
  if (!attributes) co_return;
  const ObjectId id = attributes->id;
  TrackedFile& tracked = files_.at(id);
  if (tracked.version % 2 != 0) co_return;
  ++tracked.version;
  const std::unique_ptr<File> file = session.client.open_file(*attributes, std::nullopt);
  for (int count = random_.generate_between(1, 4); count > 0; --count) {
    const Result<void> changed = co_await change_file(session, id, *file, tracked.content);
    if (!check_status(session, "a change", changed, tracked.was_truncated_to_zero)) co_return;
  }
  // The writer sees its own buffered writes, unless they are lost, which the flush then reports.
  const std::uint64_t size = tracked.content.get_size();
  const Result<std::string> data = co_await file->read(context_, 0, size + 1);
  if (!check_status(session, "flush", co_await file->flush(context_))) co_return;
  if (check_status(session, "read", data) && *data != tracked.content.read(0, size)) {
    report_violation(fmt::format("the writer of {} does not read its own writes", format_id(id)));
  }
  ++tracked.version;
  ++counters_["application.updates"];
}

Task<void> ApplicationWorkload::read_published_file(Session session) {
  const Result<Attributes> attributes = co_await lookup_published_file(session);
  if (!attributes) co_return;
  const ObjectId id = attributes->id;
  const std::uint64_t version = files_.at(id).version;
  if (version % 2 != 0) co_return;
  const std::unique_ptr<File> file = session.client.open_file(*attributes, std::nullopt);
  bool is_old_orphan = false;
  if (random_.generate_bool(0.15)) {
    co_await runtime::sleep_for(session.loop, 200ms);
    const auto current = co_await session.client.get_attributes(context_, id, Via::kDescriptor);
    is_old_orphan = check_status(session, "get_attributes", current) && current->link_count == 0;
    if (is_old_orphan)
      co_await runtime::sleep_for(session.loop, 2 * configuration_.get_orphan_grace());
  }
  if (!co_await compare_content(session, id, *file, version)) co_return;
  if (version == 0) hit_probe<"simulator.read_after_rename">();
  if (version > 0) hit_probe<"simulator.read_after_flush">();
  if (is_old_orphan) hit_probe<"simulator.read_of_orphan_after_grace">();
}

Task<Result<Attributes>> ApplicationWorkload::lookup_published_file(Session session) {
  const runtime::MonotonicTime start_time = session.loop.get_monotonic_time();
  const auto attributes =
      co_await session.client.lookup(context_, *directory_, choose_published_name());
  // The client cannot report the file as open while the reply is in flight.
  share_contact_probe(session)->record_gap(session.loop.get_monotonic_time() - start_time);
  if (!attributes.has_error(Error::kNotFound)) check_status(session, "lookup", attributes);
  co_return attributes;
}

Task<Result<void>> ApplicationWorkload::change_file(Session session, ObjectId id, File& file,
                                                    verify::Content& content) {
  if (random_.generate_bool(0.2)) {
    co_await runtime::sleep_for(session.loop, random_.generate_duration({0ms, 100ms}));
  }
  const std::uint64_t size = content.get_size();
  const std::uint64_t offset =
      random_.generate_bool(0.4) ? size : random_.generate_below(size + kMaxInlineBytes);
  std::string data = generate_data();
  switch (random_.generate_below(10)) {
    case 0:
      content.write(size, data);
      co_return co_await file.append(context_, std::move(data));
    case 1:
      content.punch_hole(offset, data.size());
      co_return co_await file.punch_hole(context_, offset, data.size());
    case 2: {
      content.resize(offset);
      const auto resized =
          co_await session.client.set_attributes(context_, id, {.size = offset}, Via::kDescriptor);
      if (resized && offset == 0) files_.at(id).was_truncated_to_zero = true;
      co_return resized ? Result<void>() : resized.error();
    }
    case 3:
      co_return co_await set_modification_time(session, id);
    default:
      content.write(offset, data);
      co_return co_await file.write(context_, offset, std::move(data));
  }
}

// Buffered writes must be stored before the time is set, or in the same command.
Task<Result<void>> ApplicationWorkload::set_modification_time(Session session, ObjectId id) {
  Client& client = session.client;
  const Timestamp time(random_.generate_duration({0s, 1000s}));
  const AttributeChanges changes{.modification_time = TimeChange{time}};
  auto file = co_await client.set_attributes(context_, id, changes, Via::kDescriptor);
  if (file) file = co_await client.get_attributes(context_, id, Via::kDescriptor);
  if (!file) co_return file.error();
  if (file->modification_time != time) {
    report_violation(fmt::format("{} lacks the modification time that was set", format_id(id)));
  }
  co_return {};
}

Task<bool> ApplicationWorkload::compare_content(Session session, ObjectId id, File& file,
                                                std::uint64_t version) {
  const TrackedFile& tracked = files_.at(id);
  const std::uint64_t size = tracked.content.get_size();
  const auto length = static_cast<std::uint32_t>(size / random_.generate_between(1, 4) + 1);
  for (std::uint64_t offset = 0; offset <= size; offset += length) {
    const Result<std::string> data = co_await file.read(context_, offset, length);
    if (!check_status(session, "read", data) || tracked.version != version) co_return false;
    if (*data == tracked.content.read(offset, length)) continue;
    report_violation(fmt::format("file {} of size {} gave {} wrong bytes at offset {}, length {}",
                                 format_id(id), size, data->size(), offset, length));
  }
  co_return true;
}

Task<void> ApplicationWorkload::increment_counter(Session session, Duration hold_time) {
  if (!directory_) co_return;
  const std::shared_ptr<ContactProbe> probe = share_contact_probe(session);
  Client& client = session.client;
  const ObjectId id = counter_file_.id;
  const std::unique_ptr<File> file = client.open_file(counter_file_, std::nullopt);
  // Caches a value that taking the lock must drop.
  check_status(session, "read", co_await file->read(context_, 0, kCounterBytes));
  const LockOwner owner{.token = ++lock_count_};
  if (!check_status(session, "lock",
                    co_await client.set_lock(context_, id, owner, {LockMode::kExclusive},
                                             OnLockConflict::kWait))) {
    co_return;
  }
  const auto value = co_await increment_locked_counter(session, *file, hold_time);
  const std::unique_ptr<File> copy = client.open_file(guarded_file_, std::nullopt);
  const bool is_copied =
      value &&
      check_status(session, "write",
                   co_await copy->write(context_, 0, fmt::format("{:{}}", *value, kCounterBytes)));
  check_status(session, "unlock",
               co_await client.set_lock(context_, id, owner, {}, OnLockConflict::kFail));
  if (!is_copied) co_return;
  co_await runtime::sleep_for(session.loop, hold_time);
  if (!check_status(session, "flush", co_await copy->flush(context_))) co_return;
  stored_copies_.insert(*value);
  check_missed_copy(*value);
}

Task<void> ApplicationWorkload::check_guarded_copy(Session session, std::uint64_t value) {
  const auto content =
      co_await session.client.read(context_, guarded_file_.id, 0, kCounterBytes, Via::kDescriptor);
  if (!check_status(session, "read", content)) co_return;
  std::uint64_t copy = 0;
  if (absl::SimpleAtoi(content->data, &copy) && copy >= value) co_return;
  missed_copies_.insert(value);
  check_missed_copy(value);
}

void ApplicationWorkload::check_missed_copy(std::uint64_t value) {
  if (stored_copies_.contains(value) && missed_copies_.contains(value))
    report_violation(fmt::format("the copy of {} was stored after its lock had ended", value));
}

Task<void> ApplicationWorkload::check_guarded_fence(Session session, std::uint64_t value) {
  const bool has_successor = *acknowledged_values_.rbegin() > value;
  const auto written = co_await session.client.write(context_, guarded_file_.id, kCounterBytes, "x",
                                                     Via::kDescriptor);
  if (check_status(session, "write", written) && has_successor)
    report_violation(fmt::format("the reader of {} wrote another file after its successor", value));
}

void ApplicationWorkload::check_uncontended_pause(Simulation& simulation, Session session,
                                                  const std::function<void()>& pause_client) {
  if (!directory_) return;
  const auto set_lock = [&](LockMode mode) {
    return simulation.run_task(
        session.client.set_lock(context_, counter_file_.id, {}, {mode}, OnLockConflict::kWait));
  };
  const bool is_locked = set_lock(LockMode::kExclusive).has_value();
  pause_client();
  const auto read = simulation.run_task(
      session.client.read(context_, counter_file_.id, 0, kCounterBytes, Via::kDescriptor));
  if (!is_locked || !read || !set_lock(LockMode::kUnlocked))
    report_violation("a lock did not outlast a pause in which nobody else requested it");
}

Task<std::optional<std::uint64_t>> ApplicationWorkload::increment_locked_counter(
    Session session, File& file, Duration hold_time) {
  const std::uint64_t min_value = *acknowledged_values_.rbegin();
  const Result<std::string> text = co_await file.read(context_, 0, kCounterBytes);
  if (!check_status(session, "read", text)) co_return std::nullopt;
  std::uint64_t value = 0;
  if ((!text->empty() && !absl::SimpleAtoi(*text, &value)) || value < min_value) {
    report_violation(fmt::format("the counter reads {} under its lock after {} was acknowledged",
                                 verify::quote_bytes(*text), min_value));
  }
  co_await check_guarded_copy(session, value);
  lock_holder_ = &session.client;
  co_await runtime::sleep_for(session.loop, hold_time);
  lock_holder_ = nullptr;
  co_await check_guarded_fence(session, value);

  const std::string next_text = fmt::format("{:{}}", ++value, kCounterBytes);
  if (random_.generate_bool(0.5)) {
    const auto written =
        co_await session.client.write(context_, counter_file_.id, 0, next_text, Via::kDescriptor);
    if (!check_status(session, "write", written)) co_return std::nullopt;
  } else if (!check_status(session, "write", co_await file.write(context_, 0, next_text)) ||
             !check_status(session, "flush", co_await file.flush(context_))) {
    co_return std::nullopt;
  }
  hit_probe<"simulator.counter_incremented">();
  if (!acknowledged_values_.insert(value).second)
    report_violation(fmt::format("two lock holders have written the counter value {}", value));
  co_return value;
}

void ApplicationWorkload::report_violation(std::string message) {
  spdlog::info("violation: {}", message);
  if (!violation_) violation_ = std::move(message);
}

std::string ApplicationWorkload::choose_published_name() {
  return random_.choose_value({"published-1", "published-2"});
}

// Sometimes larger than a chunk.
std::string ApplicationWorkload::generate_data() {
  const std::size_t min_size = random_.generate_bool(0.002)
                                   ? kMaxChunkBytes
                                   : random_.choose_value<std::size_t>({0, 0, kMaxInlineBytes});
  return random_.generate_bytes(min_size + random_.generate_between<std::size_t>(1, 4 * kKibibyte));
}

}  // namespace tetherfs::simulation
