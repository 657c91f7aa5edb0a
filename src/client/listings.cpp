#include "client/listings.h"

#include <deque>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "client/handle_batches.h"
#include "client/notifier.h"
#include "protocol/conversions.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {
namespace {

// All readers of a client together read ahead this many times ListingOptions::max_read_ahead_bytes.
constexpr std::size_t kClientReadAheadFactor = 4;

proto::ReadDirectoryRequest make_request(ObjectId directory, std::uint64_t after_cookie,
                                         std::uint32_t max_entries) {
  proto::ReadDirectoryRequest request;
  request.set_directory(to_underlying(directory));
  request.set_after_cookie(after_cookie);
  request.set_max_entries(max_entries);
  return request;
}

Task<Result<proto::ReadDirectoryReply>> fetch_page(Session& session, Call call,
                                                   proto::ReadDirectoryRequest request) {
  const GroupId partition = get_partition(ObjectId{request.directory()});
  proto::Query query;
  *query.mutable_read_directory() = std::move(request);
  auto reply = co_await session.send_query(call, partition, std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_read_directory());
}

DirectoryPage decode_page(const proto::ReadDirectoryReply& reply) {
  DirectoryPage page{.is_last = reply.is_last()};
  page.entries.reserve(reply.entries_size());
  for (const proto::Entry& entry : reply.entries()) page.entries.push_back(protocol::decode(entry));
  return page;
}

std::size_t get_byte_count(const DirectoryPage& page) {
  std::size_t byte_count = page.entries.size() * sizeof(DirectoryEntry);
  for (const DirectoryEntry& entry : page.entries) byte_count += entry.name.size();
  return byte_count;
}

class SnapshotReader final : public DirectoryReader {
 public:
  SnapshotReader(Session& session, Context context, ObjectId directory,
                 const ListingOptions& options)
      : session_(session),
        context_(std::move(context)),
        max_read_ahead_bytes_(options.max_read_ahead_bytes),
        next_request_(make_request(directory, options.after_cookie, options.max_page_entries)) {}
  SnapshotReader(const SnapshotReader&) = delete;
  SnapshotReader& operator=(const SnapshotReader&) = delete;
  ~SnapshotReader() override { session_.get_listing_byte_count() -= buffered_bytes_; }

  Task<Result<DirectoryPage>> read_page() override {
    while (pages_.empty()) {
      if (error_) co_return *std::exchange(error_, std::nullopt);
      if (has_fetched_all_) co_return DirectoryPage{.is_last = true};
      start_fetching();
      if (is_fetching_) co_await progress_.wait();
    }
    FetchedPage fetched = std::move(pages_.front());
    pages_.pop_front();
    const std::size_t byte_count = get_byte_count(fetched.page);
    buffered_bytes_ -= byte_count;
    session_.get_listing_byte_count() -= byte_count;
    is_snapshot_ = fetched.is_snapshot;
    start_fetching();
    co_return std::move(fetched.page);
  }

  [[nodiscard]] bool is_snapshot() const override { return is_snapshot_; }

 private:
  struct FetchedPage {
    DirectoryPage page;
    bool is_snapshot = true;
  };

  void start_fetching() {
    if (!is_fetching_) scope_.spawn(fetch_pages());
  }

  [[nodiscard]] bool may_read_ahead() const {
    return buffered_bytes_ < max_read_ahead_bytes_ &&
           session_.get_listing_byte_count() / kClientReadAheadFactor < max_read_ahead_bytes_;
  }

  Task<void> fetch_pages() {
    is_fetching_ = true;
    while (!has_fetched_all_ && (pages_.empty() || may_read_ahead())) {
      const auto reply =
          co_await fetch_page(session_, session_.start_call(context_), next_request_);
      progress_.notify_all();
      if (!reply) {
        // While pages remain, the read_page that takes the next one starts another attempt.
        if (pages_.empty()) error_ = reply.error();
        break;
      }
      add_page(*reply);
    }
    is_fetching_ = false;
  }

  void add_page(const proto::ReadDirectoryReply& reply) {
    if (next_request_.has_version() && next_request_.version() != reply.version()) {
      hit_probe<"client.listing_snapshot_lost">();
      has_one_version_ = false;
    }
    next_request_.set_version(reply.version());
    next_request_.set_after_cookie(reply.last_cookie());
    has_fetched_all_ = reply.is_last();
    if (reply.entries().empty() && !reply.is_last()) return;
    const std::size_t byte_count =
        get_byte_count(pages_.emplace_back(decode_page(reply), has_one_version_).page);
    buffered_bytes_ += byte_count;
    session_.get_listing_byte_count() += byte_count;
  }

  Session& session_;
  const Context context_;
  const std::size_t max_read_ahead_bytes_;
  proto::ReadDirectoryRequest next_request_;
  bool is_fetching_ = false;
  bool has_fetched_all_ = false;
  bool has_one_version_ = true;  // Of the pages fetched.
  bool is_snapshot_ = true;      // Of the pages returned.
  std::deque<FetchedPage> pages_;
  std::size_t buffered_bytes_ = 0;
  std::optional<Error> error_;
  Notifier progress_{session_.get_loop()};
  runtime::TaskScope scope_;
};

}  // namespace

Task<Result<DirectoryPage>> read_directory(Session& session, Call call, ObjectId directory,
                                           std::uint64_t after_cookie, std::uint32_t max_entries) {
  const auto reply = co_await fetch_page(session, std::move(call),
                                         make_request(directory, after_cookie, max_entries));
  if (!reply) co_return reply.error();
  co_return decode_page(*reply);
}

Task<Result<std::vector<EntryWithAttributes>>> lookup_entries(Session& session, Call call,
                                                              ObjectId directory,
                                                              std::uint64_t after_cookie,
                                                              std::uint32_t max_entries) {
  proto::ReadDirectoryRequest request = make_request(directory, after_cookie, max_entries);
  request.set_with_attributes(true);
  const auto reply = co_await fetch_page(session, call, std::move(request));
  if (!reply) co_return reply.error();
  std::vector<Handle> handles;
  for (const proto::Entry& entry : reply->entries()) {
    if (!entry.has_attributes())
      handles.push_back({session.get_file_system(), ObjectId{entry.id()}});
  }
  const auto fetched = co_await open_handles(session, call, std::move(handles));
  auto next_fetched = fetched.begin();
  std::vector<EntryWithAttributes> entries;
  for (const proto::Entry& entry : reply->entries()) {
    const Result<Attributes> attributes =
        entry.has_attributes() ? protocol::decode(entry.attributes()) : *next_fetched++;
    if (!attributes && attributes.error() != Error::kStale) co_return attributes.error();
    // The name of a stale object stays listed, because a rename may have replaced it.
    const DirectoryEntry listed = protocol::decode(entry);
    entries.push_back(
        {listed, attributes.value_or(Attributes{.id = listed.id, .type = listed.type})});
  }
  co_return entries;
}

std::unique_ptr<DirectoryReader> open_directory(Session& session, Context context,
                                                ObjectId directory, const ListingOptions& options) {
  return std::make_unique<SnapshotReader>(session, std::move(context), directory, options);
}

}  // namespace tetherfs::client
