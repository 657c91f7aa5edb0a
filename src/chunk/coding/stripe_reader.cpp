#include "chunk/coding/stripe_reader.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <span>
#include <tuple>

#include "base/content_limits.h"
#include "base/probe.h"
#include "chunk/coding/background_call.h"
#include "chunk/coding/computation.h"
#include "chunk/coding/reed_solomon.h"
#include "protocol/chunk_checksum.h"
#include "protocol/cluster_map.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using proto::ReadChunkReply;

proto::ReadFragmentRequest make_read_request(const proto::FragmentRecord& fragment,
                                             FragmentRange range) {
  proto::ReadFragmentRequest read;
  read.set_disk(fragment.disk());
  *read.mutable_fragment() = fragment.id();
  read.set_offset(range.offset);
  read.set_length(range.length);
  read.set_purpose(range.purpose);
  return read;
}

// Gives Error::kUnavailable if a source was corrupt in transit.
Result<std::vector<ReadChunkReply>> decode_replies(const proto::ErasureCode& code,
                                                   const std::map<int, ReadChunkReply>& sources,
                                                   const std::vector<int>& target_indexes) {
  std::size_t length = kMaxChunkBytes;
  for (const auto& [index, reply] : sources) {
    if (protocol::compute_data_checksum(reply.data()) != reply.checksum())
      return Error::kUnavailable;
    length = std::min(length, reply.data().size());
  }
  FragmentViews views;
  for (const auto& [index, reply] : sources) {
    views[index] = std::string_view(reply.data()).substr(0, length);
  }
  std::vector<ReadChunkReply> targets;
  for (std::string& data : compute_fragments(code, views, target_indexes)) {
    ReadChunkReply& target = targets.emplace_back();
    target.set_checksum(protocol::compute_data_checksum(data));
    target.set_data(std::move(data));
  }
  return targets;
}

}  // namespace

Task<Result<ReadChunkReply>> StripeReader::read_chunk(const proto::StripeRecord& stripe,
                                                      std::uint32_t chunk_offset,
                                                      const proto::ReadChunkRequest& range) {
  const std::uint64_t data_offset = std::uint64_t{chunk_offset} + range.offset();
  if (data_offset + range.length() > stripe.data_length()) co_return Error::kInvalidArgument;
  const auto index = static_cast<int>(data_offset / stripe.fragment_length());
  const auto offset = static_cast<std::uint32_t>(data_offset % stripe.fragment_length());
  const FragmentRange part{offset, std::min(range.length(), stripe.fragment_length() - offset)};

  const proto::FragmentRecord& fragment = stripe.fragments(index);
  if (get_condition(stripe, index) <= DiskCondition::kLeaving) {
    if (range.accepts_redirect()) {
      hit_probe<"coding.read_redirected">();
      ReadChunkReply reply;
      reply.set_redirect_server(fragment.server());
      *reply.mutable_redirect() = make_read_request(fragment, part);
      co_return reply;
    }
    const auto reservation = shard_.decode_budget.try_reserve(part.length);
    if (!reservation) co_return Error::kOverloaded;
    Result<ReadChunkReply> reply = co_await read_fragment(stripe, index, part);
    // Decoding would multiply the load.
    if (reply || reply.error() == Error::kOverloaded) co_return reply;
  }

  // Decoding needs a thread of the data directory. The reader tries another replica at once.
  if (shard_.is_data_directory_stalled()) co_return Error::kUnavailable;
  const auto reservation =
      shard_.decode_budget.try_reserve(std::size_t{part.length} * stripe.code().data_count());
  if (!reservation) co_return Error::kOverloaded;
  Result<std::vector<ReadChunkReply>> replies = co_await decode_range(stripe, {index}, part);
  if (!replies) co_return replies.error();
  hit_probe<"coding.degraded_read">();
  ++shard_.counters.degraded_reads;
  co_return std::move(replies->front());
}

Task<Result<ReadChunkReply>> StripeReader::read_fragment(const proto::StripeRecord& stripe,
                                                         int index, FragmentRange range) {
  const proto::FragmentRecord& fragment = stripe.fragments(index);
  const ServerId server{fragment.server()};
  if (protocol::is_server_removed(shard_.cluster_map, server)) co_return Error::kNotFound;
  const auto request = std::make_shared<proto::Request>();
  request->set_group(stripe.id().group());
  *request->mutable_read_fragment() = make_read_request(fragment, range);
  Result<proto::Response> response = co_await (range.purpose == proto::ReadFragmentRequest::CLIENT
                                                   ? shard_.call_server(server, request)
                                                   : call_until_admitted(shard_, server, request));
  if (!response && get_condition(stripe, index) == DiskCondition::kGone) co_return Error::kNotFound;
  if (!response && response.error() != Error::kNotFound) co_return response.error();
  if (response && range.purpose == proto::ReadFragmentRequest::SCRUB) {
    co_return response->read_chunk();
  }

  const std::size_t length = response ? response->read_chunk().data().size() : 0;
  if (length > range.length) co_return Error::kUnavailable;
  if (length < range.length && !fragment.is_corrupt()) on_suspicion_(get_key(stripe.id()), index);
  if (length == 0) co_return Error::kNotFound;
  co_return std::move(*response->mutable_read_chunk());
}

Task<Result<std::vector<std::string>>> StripeReader::rebuild_fragments(
    const proto::StripeRecord& stripe, std::vector<int> indexes) {
  std::vector<std::string> fragments(indexes.size());
  for (std::uint32_t offset = 0; offset < stripe.fragment_length();
       offset = fragments.front().size()) {
    Result<std::vector<ReadChunkReply>> parts = co_await decode_range(
        stripe, indexes,
        {offset, stripe.fragment_length() - offset, proto::ReadFragmentRequest::REPAIR});
    if (!parts) co_return parts.error();
    for (std::size_t index = 0; index < fragments.size(); ++index) {
      fragments[index] = std::move(fragments[index]) + std::move(*(*parts)[index].mutable_data());
    }
  }
  co_return fragments;
}

Task<Result<std::vector<ReadChunkReply>>> StripeReader::decode_range(
    const proto::StripeRecord& stripe, std::vector<int> indexes, FragmentRange range) {
  Result<Replies> sources = co_await read_sources(stripe, indexes, range);
  if (!sources) co_return sources.error();
  co_return co_await run_computation(
      shard_, std::bind_front(decode_replies, stripe.code(), std::move(*sources), indexes));
}

Task<Result<StripeReader::Replies>> StripeReader::read_sources(const proto::StripeRecord& stripe,
                                                               std::vector<int> avoided_indexes,
                                                               FragmentRange range) {
  std::vector<int> candidates(stripe.fragments_size());
  std::iota(candidates.begin(), candidates.end(), 0);
  std::ranges::sort(candidates, {}, [&](int index) {
    return std::tuple(get_condition(stripe, index) > DiskCondition::kLeaving,
                      stripe.fragments(index).is_corrupt(),
                      std::ranges::count(avoided_indexes, index), index);
  });

  const std::size_t required_count = stripe.code().data_count();
  Replies replies;
  std::size_t defective_count = 0;
  for (std::span<const int> rest = candidates; replies.size() < required_count && !rest.empty();) {
    const auto indexes = rest.first(std::min(rest.size(), required_count - replies.size()));
    rest = rest.subspan(indexes.size());
    std::vector<Task<Result<ReadChunkReply>>> reads;
    for (const int index : indexes) reads.push_back(read_fragment(stripe, index, range));
    auto results = co_await runtime::when_all(shard_.loop, std::move(reads));
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      if (results[rank]) replies[indexes[rank]] = std::move(*results[rank]);
      if (results[rank].has_error(Error::kNotFound)) ++defective_count;
    }
  }
  if (replies.size() == required_count) co_return replies;
  co_return defective_count > stripe.code().parity_count() ? Error::kNotFound : Error::kUnavailable;
}

}  // namespace tetherfs::chunk
