// Saves and restores the state of the classes in client/data.

#include <algorithm>
#include <cstring>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "base/planted_bug.h"
#include "client/data/file_table.h"
#include "protocol/conversions.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::client {
namespace {

using InheritedMutation = OperationLog::InheritedMutation;
using protocol::decode_time;
using protocol::encode_time;
using Update = proto::WriterUpdate;

// Far longer than any registration counts as confirmed.
constexpr std::chrono::hours kUnconfirmedAge{1};

std::uint32_t encode_error(std::optional<Error> error) { return error ? to_underlying(*error) : 0; }

std::optional<Error> decode_error(std::uint32_t number) {
  return number != 0 ? std::optional(static_cast<Error>(number)) : std::nullopt;
}

}  // namespace

void DescriptorErrors::encode(proto::SavedFile& saved) const {
  saved.set_descriptor_error(encode_error(error_));
  saved.set_error_count(count_);
  saved.set_error_count_at_revocation(count_at_revocation_);
}

void DescriptorErrors::restore(const proto::SavedFile& saved) {
  error_ = decode_error(saved.descriptor_error());
  count_ = saved.error_count();
  count_at_revocation_ = saved.error_count_at_revocation();
}

// The successor applies the outcome of an update in progress to the state before it.
void Registration::encode(proto::SavedFile& saved) const {
  const State state = state_ == State::kChanging ? previous_state_ : state_;
  if (state == State::kHeld) saved.set_registration_state(proto::SavedFile::HELD);
  if (state == State::kRevoked) saved.set_registration_state(proto::SavedFile::REVOKED);
  if (state == State::kUnknown) saved.set_registration_state(proto::SavedFile::UNKNOWN);
  saved.set_writer_session(session_);
  saved.set_registration_number(number_);
  saved.set_truncation_time(encode_time(truncation_time_));
}

void Registration::restore(const proto::SavedFile& saved) {
  session_ = saved.writer_session();
  number_ = saved.registration_number();
  truncation_time_ = decode_time(saved.truncation_time());
  confirmation_.time = loop_.get_monotonic_time() - kUnconfirmedAge;
  if (saved.registration_state() == proto::SavedFile::HELD) set_state(State::kHeld);
  if (saved.registration_state() == proto::SavedFile::REVOKED) set_state(State::kRevoked);
  covers_all_writes_ = state_ == State::kHeld || state_ == State::kRevoked;
  if (saved.registration_state() == proto::SavedFile::UNKNOWN) set_state(State::kUnknown);
}

void Registration::apply_inherited_update(const Update& update) {
  // No byte was accepted under a registration that the predecessor has not recorded.
  if (update.action() == Update::REGISTER && update.registration() > number_)
    finish_update(update, Error::kOutcomeUnknown);
  const bool has_ended =
      update.action() == Update::RELEASE || update.action() == Update::REPORT_LOSS;
  if (has_ended && update.registration() == number_) set_state(State::kAbsent);
}

void WriterFence::encode(proto::SavedFile& saved) const {
  if (state_ == State::kHeld) saved.set_fence_state(proto::SavedFile::HELD);
  if (state_ == State::kRevoked) saved.set_fence_state(proto::SavedFile::REVOKED);
  if (state_ == State::kUnknown) saved.set_fence_state(proto::SavedFile::UNKNOWN);
  saved.set_fence_number(number_);
}

void WriterFence::restore(const proto::SavedFile& saved) {
  is_restoring_ = true;
  number_ = saved.fence_number();
  confirmation_.time = loop_.get_monotonic_time() - kUnconfirmedAge;
  if (saved.fence_state() == proto::SavedFile::HELD) set_state(State::kHeld);
  if (saved.fence_state() == proto::SavedFile::REVOKED) set_state(State::kRevoked);
  if (saved.fence_state() == proto::SavedFile::UNKNOWN) set_state(State::kUnknown);
}

void WriterFence::resume() {
  is_restoring_ = false;
  wake();
}

void FileWriter::encode(proto::SavedFile& saved) const {
  protocol::encode(cache_.get_attributes(), *saved.mutable_attributes());
  if (credentials_) protocol::encode(*credentials_, *saved.mutable_credentials());
  registration_.encode(saved);
  fence_.encode(saved);
  errors_.encode(saved);
  saved.set_own_truncation_time(encode_time(own_truncation_time_));
  saved.set_unreported_loss(encode_error(unreported_loss_));
  saved.set_has_unordered_bytes(has_unordered_bytes_);
  saved.set_has_writable_pages(restored_ ? restored_->has_writable_pages
                                         : external_caches_.needs_registration());
  saved.set_has_revoked_pages(restored_ ? restored_->has_revoked_pages
                                        : evictions_.get_task_count() > 0);
}

void FileWriter::restore(const proto::SavedFile& saved) {
  restored_ = {saved.has_writable_pages(), saved.has_revoked_pages()};
  if (saved.has_credentials()) credentials_ = protocol::decode(saved.credentials());
  registration_.restore(saved);
  fence_.restore(saved);
  errors_.restore(saved);
  own_truncation_time_ = decode_time(saved.own_truncation_time());
  unreported_loss_ = decode_error(saved.unreported_loss());
  has_unordered_bytes_ = saved.has_unordered_bytes();
  checked_recovery_version_ = 0;
  is_revoked_without_loss_ = saved.fence_state() == proto::SavedFile::REVOKED && !unreported_loss_;
}

void FileWriter::apply_inherited_update(const Update& update, const Credentials& credentials) {
  if (!restored_) restored_ = {false, false};
  record_credentials(credentials);
  // A second report would find no registration, and so count against the content of a rerun.
  if (update.action() == Update::REPORT_LOSS && unreported_loss_ && !has_unordered_bytes_) {
    services_.lost_writes.record_report(
        file_, decode_time(static_cast<std::int64_t>(update.truncation_version())),
        /*has_failure_mark=*/false);
    unreported_loss_.reset();
  }
  registration_.apply_inherited_update(update);
  mark_changed();
}

void FileWriter::restore_write(const proto::SavedWrite& saved, std::string_view bytes,
                               runtime::StateStore::Record record, bool is_lost) {
  if (is_lost) {
    const WriteBlock::Range range{saved.offset(), static_cast<std::uint32_t>(saved.byte_count())};
    return record_loss(Error::kOutcomeUnknown, std::array{range});
  }
  buffer_.restore_write(saved, bytes, std::move(record));
  has_writes_ = true;
  if (!lease_pin_) lease_pin_ = session_.get_lock_leases().pin_lease(file_);
  services_.inputs.record_write(file_);
  services_.inputs.record_read(file_);
}

void FileWriter::resume() {
  const RestoredCaches caches = std::exchange(restored_, std::nullopt).value_or(RestoredCaches{});
  buffer_.seal();
  if (caches.has_writable_pages) external_caches_.record_fill();
  if (caches.has_revoked_pages) evictions_.spawn(evict_revoked_caches());
  wake();
  fence_.resume();
}

runtime::StateStore::Record WriteBuffer::save_write(const WriteSource& source, std::uint64_t offset,
                                                    std::string_view data,
                                                    std::string_view baseline) const {
  proto::SavedWrite saved;
  saved.set_file(to_underlying(file_));
  saved.set_offset(offset);
  saved.set_byte_count(data.size());
  saved.set_requires_hole(source.requires_hole);
  if (open_records_.empty()) {
    protocol::encode(source.credentials, *saved.mutable_credentials());
    saved.set_lease(source.lease);
    saved.set_fence_sequence(source.sequence);
    saved.set_is_synchronous(source.is_synchronous);
  }
  const auto length = static_cast<std::uint32_t>(saved.ByteSizeLong());
  auto record = services_.store->add_record(proto::SAVED_WRITE, ++services_.last_write_number,
                                            sizeof length + length + data.size() + baseline.size());
  char* position = record.get_bytes().data();
  std::memcpy(position, &length, sizeof length);
  position += sizeof length;
  saved.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(position));
  data.copy(position + length, data.size());
  baseline.copy(position + length + data.size(), baseline.size());
  return record;
}

// The blocks get their earlier boundaries, so each write fits.
void WriteBuffer::restore_write(const proto::SavedWrite& saved, std::string_view bytes,
                                runtime::StateStore::Record record) {
  WriteSource source = open_source_;
  if (saved.has_credentials()) {
    seal();
    source = {.credentials = protocol::decode(saved.credentials()),
              .lease = saved.lease(),
              .sequence = saved.fence_sequence(),
              .is_synchronous = saved.is_synchronous()};
  }
  source.requires_hole = saved.requires_hole();
  const std::size_t byte_count = write(source, saved.offset(), bytes.substr(0, saved.byte_count()),
                                       bytes.substr(saved.byte_count()), &record);
  check(byte_count == saved.byte_count(), "a restored write fits its block");
}

void LostWrites::attach_store(runtime::StateStore& store) {
  const auto encode = [this](std::uint64_t file, proto::SavedLoss& saved) {
    const auto entry = records_.find(ObjectId{file});
    if (entry == records_.end()) return false;
    const Record& record = entry->second;
    saved.set_error(to_underlying(record.error));
    if (record.truncation_time) saved.set_truncation_time(encode_time(*record.truncation_time));
    saved.mutable_missing_ranges()->insert(record.missing_ranges.begin(),
                                           record.missing_ranges.end());
    saved.set_has_failed_write(record.has_failed_write);
    saved.set_has_failure_mark(!unmarked_files_.contains(entry->first));
    saved.set_is_reported_by_sync(record.number <= synced_loss_count_);
    return true;
  };
  const auto restore = [this](std::uint64_t file, const proto::SavedLoss& saved) {
    Record& record = records_[ObjectId{file}];
    record.error = static_cast<Error>(saved.error());
    if (saved.has_truncation_time()) record.truncation_time = decode_time(saved.truncation_time());
    record.missing_ranges.insert(saved.missing_ranges().begin(), saved.missing_ranges().end());
    record.has_failed_write = saved.has_failed_write();
    set_failure_mark(ObjectId{file}, saved.has_failure_mark());
    // The next syncfs(2) reports a loss that neither it nor fsync(2) has.
    if (!record.missing_ranges.empty() && !saved.is_reported_by_sync())
      record.number = ++loss_count_;
  };
  saved_.attach<proto::SavedLoss>(store, proto::SAVED_LOSS, encode, restore);
}

std::vector<std::shared_ptr<FileState>> FileTable::attach_store(runtime::StateStore& store) {
  services_.store = &store;
  services_.last_write_number = store.get_first_number();
  lost_writes_.attach_store(store);

  std::vector<std::shared_ptr<FileState>> states;
  const auto encode = [this](std::uint64_t file, proto::SavedFile& saved) {
    const auto state = find(ObjectId{file});
    if (state) state->writer.encode(saved);
    return state != nullptr;
  };
  const auto restore = [&](std::uint64_t /*file*/, const proto::SavedFile& saved) {
    states.emplace_back(open(protocol::decode(saved.attributes())))->writer.restore(saved);
  };
  services_.saved_files.attach<proto::SavedFile>(store, proto::SAVED_FILE, encode, restore);

  for (const InheritedMutation& inherited : session_.get_operations().get_inherited_mutations()) {
    const Update& update = inherited.get_writer_update();
    if (update.registration() == 0 || !inherited.result) continue;
    states.emplace_back(open(protocol::decode(inherited.result->attributes())))
        ->writer.apply_inherited_update(update, protocol::decode(inherited.mutation.credentials()));
  }
  restore_writes(store);
  return states;
}

void FileTable::restore_writes(runtime::StateStore& store) {
  // By file: the latest commit that was not refused.
  absl::flat_hash_map<std::uint64_t, const InheritedMutation*> commits;
  for (const InheritedMutation& inherited : session_.get_operations().get_inherited_mutations()) {
    if (inherited.last_write_number != 0 && inherited.may_be_applied())
      commits[inherited.mutation.write().object()] = &inherited;
  }
  // No byte may be stored behind a commit whose outcome is unknown.
  absl::flat_hash_set<std::uint64_t> failed_files;
  for (auto& record : store.take_records(proto::SAVED_WRITE)) {
    if (is_planted(PlantedBug::kTakeoverDropsWrites)) break;
    std::string_view bytes(record.get_bytes().data(), record.get_bytes().size());
    std::uint32_t length = 0;
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&length), sizeof length));
    const auto saved = runtime::parse_saved_message<proto::SavedWrite>(bytes.substr(0, length));
    const auto commit = commits.find(saved.file());
    if (commit != commits.end() && record.get_key() <= commit->second->last_write_number) {
      if (commit->second->result) continue;
      failed_files.insert(saved.file());
    }
    const auto state = find(ObjectId{saved.file()});
    check(state != nullptr, "the file of a saved write is saved");
    state->writer.restore_write(saved, bytes.substr(length), std::move(record),
                                failed_files.contains(saved.file()));
  }
}

}  // namespace tetherfs::client
