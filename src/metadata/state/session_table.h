#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "metadata/state/header.h"
#include "storage/wire_record.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// The stored replies that make a retried mutation apply once.
class SessionTable {
 public:
  SessionTable(storage::RowStore& store, Header& header) : store_(store), header_(header) {}

  // Returns nothing if the request has certainly not been executed. Otherwise returns its stored
  // reply, or Error::kOutcomeUnknown if that reply may have been discarded.
  [[nodiscard]] std::optional<proto::ReplyRecord> find_reply(const proto::RequestId& id) const;

  // Also discards the client's replies below id.watermark(), and its oldest one if it has more than
  // kMaxMutationWindow.
  void store_reply(const proto::RequestId& id, const proto::ReplyRecord& reply);

  // Adds clients from `first_client` on that are idle since command.cutoff_time() to `command`,
  // with bounded work. Returns the client at which to continue, or nothing at the end of the table.
  std::optional<std::uint64_t> find_idle_clients(std::uint64_t first_client,
                                                 proto::ExpireSessionsCommand& command) const;

  void expire(const proto::ExpireSessionsCommand& command);

  [[nodiscard]] static bool is_record_valid(std::string_view bytes);

 private:
  // The fields of a SessionRecord.
  struct Session {
    std::uint64_t watermark = 0;
    std::int64_t latest_send_time = 0;
    std::int64_t horizon = 0;
    std::uint64_t reply_count = 0;
  };

  static Session read_session(storage::RecordReader& record);
  [[nodiscard]] static Session decode_session(std::string_view bytes);
  [[nodiscard]] std::optional<Session> find_session(std::uint64_t client) const;
  void put_session(std::uint64_t client, const Session& session);
  // Erases the replies with a sequence number in [first, last], and returns their number.
  std::size_t erase_replies(std::uint64_t client, std::uint64_t first, std::uint64_t last);
  void raise_watermark(std::uint64_t client, Session& session, std::uint64_t watermark);

  storage::RowStore& store_;
  Header& header_;
};

}  // namespace tetherfs::metadata
