#include "metadata/state/session_table.h"

#include <algorithm>
#include <limits>

#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "storage/wire_record.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {
namespace {

using Record = proto::SessionRecord;

constexpr int kMaxSessionsPerScan = 256;

storage::RowKey get_row(std::uint64_t client) { return {kSessionTable, client}; }

}  // namespace

SessionTable::Session SessionTable::read_session(storage::RecordReader& record) {
  return {record.read_varint(Record::kWatermarkFieldNumber),
          static_cast<std::int64_t>(record.read_fixed64(Record::kLatestSendTimeFieldNumber)),
          static_cast<std::int64_t>(record.read_fixed64(Record::kHorizonFieldNumber)),
          record.read_varint(Record::kReplyCountFieldNumber)};
}

bool SessionTable::is_record_valid(std::string_view bytes) {
  storage::RecordReader record(bytes);
  read_session(record);
  return record.is_complete();
}

SessionTable::Session SessionTable::decode_session(std::string_view bytes) {
  storage::RecordReader record(bytes);
  const Session session = read_session(record);
  record.check_end();
  return session;
}

std::optional<SessionTable::Session> SessionTable::find_session(std::uint64_t client) const {
  const auto bytes = store_.get(get_row(client), kRecordColumn);
  if (!bytes) return std::nullopt;
  return decode_session(*bytes);
}

void SessionTable::put_session(std::uint64_t client, const Session& session) {
  storage::RecordWriter record(Record::kReplyCountFieldNumber, 0);
  record.add_varint(Record::kWatermarkFieldNumber, session.watermark);
  record.add_fixed64(Record::kLatestSendTimeFieldNumber, session.latest_send_time);
  record.add_fixed64(Record::kHorizonFieldNumber, session.horizon);
  record.add_varint(Record::kReplyCountFieldNumber, session.reply_count);
  store_.put(get_row(client), kRecordColumn, record.get_bytes());
}

std::optional<proto::ReplyRecord> SessionTable::find_reply(const proto::RequestId& id) const {
  if (is_planted(PlantedBug::kNoStoredReply)) return std::nullopt;
  const auto session = find_session(id.client());
  if (session) {
    auto reply =
        find_record<proto::ReplyRecord>(store_, get_row(id.client()), NumericColumn(id.sequence()));
    if (reply) {
      hit_probe<"session.stored_reply_found">();
      return reply;
    }
  }
  // Only a session that expired before the current one began can have executed the request.
  const std::int64_t horizon = session ? session->horizon : header_->session_horizon();
  const bool is_trimmed = session && id.sequence() < session->watermark;
  if (id.first_send_time() >= horizon && !is_trimmed) return std::nullopt;
  if (is_trimmed) hit_probe<"session.request_below_watermark">();
  if (!is_trimmed) hit_probe<"session.request_before_horizon">();
  proto::ReplyRecord refusal;
  refusal.set_error(to_underlying(Error::kOutcomeUnknown));
  return refusal;
}

void SessionTable::store_reply(const proto::RequestId& id, const proto::ReplyRecord& reply) {
  const storage::RowKey row = get_row(id.client());
  auto session = find_session(id.client());
  if (!session) {
    store_.declare_row_empty(row);
    session = {.horizon = header_->session_horizon()};
  }
  raise_watermark(id.client(), *session, id.watermark());
  put_record(store_, row, NumericColumn(id.sequence()), reply);
  if (++session->reply_count > kMaxMutationWindow) {
    std::uint64_t oldest_sequence = 0;
    store_.scan_row(row, NumericColumn(session->watermark),
                    [&](std::string_view column, std::string_view /*value*/) {
                      oldest_sequence = read_big_endian(column);
                      return false;
                    });
    raise_watermark(id.client(), *session, oldest_sequence + 1);
  }
  // Also if it is far in the future: expiry must move the horizon past every executed request.
  session->latest_send_time = std::max(session->latest_send_time, id.first_send_time());
  put_session(id.client(), *session);
}

void SessionTable::raise_watermark(std::uint64_t client, Session& session,
                                   std::uint64_t watermark) {
  if (watermark <= session.watermark) return;
  session.reply_count -= erase_replies(client, session.watermark, watermark - 1);
  session.watermark = watermark;
}

std::size_t SessionTable::erase_replies(std::uint64_t client, std::uint64_t first,
                                        std::uint64_t last) {
  absl::InlinedVector<std::uint64_t, 4> sequences;
  store_.scan_row(get_row(client), NumericColumn(first),
                  [&](std::string_view column, std::string_view /*value*/) {
                    const std::uint64_t sequence = read_big_endian(column);
                    if (sequence <= last) sequences.push_back(sequence);
                    return sequence < last;
                  });
  for (const std::uint64_t sequence : sequences) {
    store_.erase(get_row(client), NumericColumn(sequence));
  }
  return sequences.size();
}

std::optional<std::uint64_t> SessionTable::find_idle_clients(
    std::uint64_t first_client, proto::ExpireSessionsCommand& command) const {
  std::optional<std::uint64_t> next_client;
  int session_count = 0;
  std::uint64_t reply_count = 0;
  store_.scan_table(
      get_row(first_client), kRecordColumn,
      [&](std::uint64_t client, std::string_view column, std::string_view value) {
        if (column != kRecordColumn) return true;
        if (++session_count > kMaxSessionsPerScan || reply_count >= kMaxMutationWindow) {
          next_client = client;
          return false;
        }
        const Session session = decode_session(value);
        if (session.latest_send_time < command.cutoff_time()) {
          command.add_clients(client);
          reply_count += session.reply_count;
        }
        return true;
      });
  return next_client;
}

void SessionTable::expire(const proto::ExpireSessionsCommand& command) {
  for (const std::uint64_t client : command.clients()) {
    const auto session = find_session(client);
    if (!session || session->latest_send_time >= command.cutoff_time()) continue;
    hit_probe<"session.expired">();
    erase_replies(client, 0, std::numeric_limits<std::uint64_t>::max());
    store_.erase(get_row(client), kRecordColumn);
    // The horizon follows the forgotten requests and not the cutoff, so a leader whose clock is far
    // ahead does not cause future requests to be refused.
    header_.update([&](proto::PartitionHeader& header) {
      header.set_session_horizon(std::max(header.session_horizon(), session->latest_send_time + 1));
    });
  }
}

}  // namespace tetherfs::metadata
