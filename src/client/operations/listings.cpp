#include "client/operations/listings.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "base/request_limits.h"
#include "client/notifier.h"
#include "client/operations/handle_batches.h"
#include "client/operations/page_queue.h"
#include "protocol/conversions.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {
namespace {

// Servers keep no earlier versions of a directory with fewer than half as many entries.
constexpr int kMaxRetainedEntries = 2048;
// Of a listing whose version is lost before the caller has seen an entry.
constexpr int kMaxRestartCount = 8;

proto::ReadDirectoryRequest make_request(ObjectId directory, std::uint64_t after_cookie,
                                         std::uint32_t max_entries) {
  proto::ReadDirectoryRequest request;
  request.set_directory(to_underlying(directory));
  request.set_after_cookie(after_cookie);
  request.set_max_entries(max_entries);
  request.set_ignores_version(true);
  return request;
}

std::optional<proto::ReadDirectoryReply> find_cached_page(
    Session& session, const Call& call, const proto::ReadDirectoryRequest& request) {
  if (request.with_attributes() || request.prefetch_count() > 0 || request.max_entries() == 0) {
    return std::nullopt;
  }
  CacheView view = session.view_cache(call);
  const auto listing = view.find_listing(ObjectId{request.directory()});
  if (!listing || (request.has_version() && !listing->value->has_version(request.version()))) {
    return std::nullopt;
  }
  return listing->value->encode_page(request.after_cookie(),
                                     request.needs_snapshot()
                                         ? kMaxPageEntries
                                         : std::min(request.max_entries(), kMaxPageEntries));
}

Task<Result<proto::ReadDirectoryReply>> fetch_page(Session& session, Call call,
                                                   proto::ReadDirectoryRequest request) {
  if (request.prefetch_count() == 0) {
    session.get_prefetch_policy().record_listing(ObjectId{request.directory()});
  }
  if (auto page = find_cached_page(session, call, request)) {
    co_await session.record_hit();
    co_return std::move(*page);
  }
  const GroupId partition = get_partition(ObjectId{request.directory()});
  proto::Query query;
  *query.mutable_read_directory() = request;
  auto reply = co_await session.send_query(call, partition, std::move(query));
  if (!reply) co_return reply.error();
  session.get_cache().store_page(request, reply->read_directory());
  co_return std::move(*reply->mutable_read_directory());
}

DirectoryPage decode_page(const proto::ReadDirectoryReply& reply) {
  DirectoryPage page{.is_last = reply.is_last()};
  page.entries.reserve(reply.entries_size());
  for (const proto::Entry& entry : reply.entries()) page.entries.push_back(protocol::decode(entry));
  return page;
}

// Fetches all pages as fast as the servers return them, so that the speed of the caller does not
// decide whether the servers still have the version of the first page. The caller gets that page
// only once the others are fetched or the memory is full, so that the listing can start again.
class SnapshotReader final : public DirectoryReader {
 public:
  SnapshotReader(Session& session, Context context, ObjectId directory,
                 const ListingOptions& options)
      : session_(session),
        context_(std::move(context)),
        next_request_(make_request(directory, /*after_cookie=*/0, options.max_page_entries)),
        pages_(options, session.get_listing_byte_count()) {
    next_request_.set_needs_snapshot(true);
    next_request_.clear_ignores_version();
    // The first request always starts at 0, so that it fetches all of a small directory.
    if (options.after_cookie > 0) seek_after(options.after_cookie);
    if (options.version) {
      next_request_.set_version(*options.version);
      next_request_.set_after_cookie(options.after_cookie);
      remaining_restart_count_ = 0;
    }
  }

  Task<Result<DirectoryPage>> read_page() override {
    while (true) {
      if (remaining_restart_count_ > 0 && is_fetching_ && pages_.can_append_in_memory()) {
        co_await progress_.wait();
        continue;
      }
      if (!pages_.is_empty()) {
        remaining_restart_count_ = 0;
        std::optional<DirectoryPage> page = take_page();
        start_fetching();
        if (page) co_return std::move(*page);
        continue;
      }
      if (error_) co_return *std::exchange(error_, std::nullopt);
      if (has_fetched_all_) co_return DirectoryPage{.is_last = true};
      start_fetching();
      if (is_fetching_) co_await progress_.wait();
    }
  }

  // A forward seek keeps the fetched pages, because the servers may no longer have their version.
  void seek_after(std::uint64_t cookie) override {
    skipped_cookie_ = cookie;
    if (cookie < std::exchange(last_returned_cookie_, cookie)) discard_fetched_pages();
  }

 private:
  // Returns nothing if the next page precedes the caller's position or must be fetched again.
  std::optional<DirectoryPage> take_page() {
    std::optional<DirectoryPage> page = pages_.pop_page();
    if (!page) {
      discard_fetched_pages();
      return std::nullopt;
    }
    page->version = next_request_.version();
    std::erase_if(page->entries,
                  [this](const DirectoryEntry& entry) { return entry.cookie <= skipped_cookie_; });
    if (page->entries.empty()) return page->is_last ? page : std::nullopt;
    last_returned_cookie_ = page->entries.back().cookie;
    return page;
  }

  void discard_fetched_pages() {
    scope_.cancel_all();
    pages_.clear();
    error_.reset();
    is_fetching_ = has_fetched_all_ = false;
    if (next_request_.has_version()) next_request_.set_after_cookie(last_returned_cookie_);
    if (whole_listing_) {
      pages_.push_reply(*whole_listing_);
      has_fetched_all_ = true;
    }
  }

  void start_fetching() {
    if (!is_fetching_) scope_.spawn(fetch_pages());
  }

  Task<void> fetch_pages() {
    is_fetching_ = true;
    while (!has_fetched_all_ && pages_.has_capacity()) {
      auto reply = co_await fetch_page(session_, session_.start_call(context_), next_request_);
      progress_.notify_all();
      if (is_snapshot_lost(reply)) {
        hit_probe<"client.listing_snapshot_lost">();
        if (remaining_restart_count_ > 0) {
          --remaining_restart_count_;
          pages_.clear();
          next_request_.clear_version();
          next_request_.clear_after_cookie();
          continue;
        }
        reply = Error::kSnapshotLost;
      }
      if (!reply) {
        // While pages remain, the read_page that takes the next one starts another attempt.
        if (pages_.is_empty()) error_ = reply.error();
        break;
      }
      if (!next_request_.has_version() && reply->is_last() &&
          reply->entries_size() <= kMaxRetainedEntries) {
        whole_listing_ = *reply;
      }
      next_request_.set_version(reply->version());
      next_request_.set_after_cookie(std::max(reply->last_cookie(), last_returned_cookie_));
      has_fetched_all_ = reply->is_last();
      pages_.push_reply(std::move(*reply));
    }
    is_fetching_ = false;
  }

  [[nodiscard]] bool is_snapshot_lost(const Result<proto::ReadDirectoryReply>& reply) const {
    if (!next_request_.has_version()) return false;
    return reply ? reply->version() != next_request_.version() : reply.has_error(Error::kStale);
  }

  Session& session_;
  const Context context_;
  proto::ReadDirectoryRequest next_request_;
  std::uint64_t last_returned_cookie_ = 0;
  std::optional<std::uint64_t> skipped_cookie_;  // A seek has skipped the entries up to it.
  std::optional<proto::ReadDirectoryReply> whole_listing_;  // Of a small directory.
  int remaining_restart_count_ = kMaxRestartCount;          // 0 once the caller has a page.
  bool is_fetching_ = false;
  bool has_fetched_all_ = false;
  PageQueue pages_;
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

Task<void> prefetch_entries(Session& session, const Call& call,
                            proto::ReadDirectoryRequest request) {
  std::ignore = co_await fetch_page(session, call, std::move(request));
}

std::unique_ptr<DirectoryReader> open_directory(Session& session, Context context,
                                                ObjectId directory, const ListingOptions& options) {
  return std::make_unique<SnapshotReader>(session, std::move(context), directory, options);
}

}  // namespace tetherfs::client
