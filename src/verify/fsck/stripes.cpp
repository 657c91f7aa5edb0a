#include "verify/fsck/stripes.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>

#include <fmt/format.h>

#include "protocol/stripe.h"

namespace tetherfs::verify {
namespace {

using Stripe = proto::LookupChunksReply::Stripe;

// Returns an empty string if the stripe survives `parity_count` servers, and any failure domain.
std::string describe_misplacement(const proto::StripeRecord& stripe, const proto::ClusterMap& map) {
  std::set<std::uint32_t> servers;
  std::map<protocol::FailureDomain, std::uint32_t> fragment_counts;
  for (const proto::FragmentRecord& fragment : stripe.fragments()) {
    if (!servers.insert(fragment.server()).second) {
      return fmt::format("has two fragments on server {}", fragment.server());
    }
    const protocol::FailureDomain domain = protocol::get_failure_domain(map, fragment.server());
    if (++fragment_counts[domain] > stripe.code().parity_count()) {
      return fmt::format("has more than {} fragments in the failure domain of server {}",
                         stripe.code().parity_count(), fragment.server());
    }
  }
  return "";
}

// A chunk whose own fragments are intact needs no decoding.
bool is_certainly_readable(const proto::StripeRecord& stripe, std::uint32_t offset,
                           std::uint32_t length) {
  const auto& fragments = stripe.fragments();
  const auto is_corrupt = &proto::FragmentRecord::is_corrupt;
  return std::cmp_less_equal(std::ranges::count_if(fragments, is_corrupt),
                             stripe.code().parity_count()) ||
         std::ranges::none_of(
             fragments.begin() + offset / stripe.fragment_length(),
             fragments.begin() + (offset + length - 1) / stripe.fragment_length() + 1, is_corrupt);
}

Task<void> check_group(ClusterReader& reader, GroupId group, const proto::ClusterMap& map,
                       FsckReport& report) {
  proto::LookupChunksRequest request;
  proto::ChunkId& cursor = *request.mutable_first_stripe();
  while (const auto reply = co_await reader.lookup_chunks(group, request)) {
    for (const Stripe& stripe : reply->stripes()) {
      for (const int index : check_stripe(stripe, map, report)) {
        const ObjectId file{stripe.chunks(index).owner()};
        if (!report.unreadable_files.contains(file) &&
            co_await reader.is_chunk_unreadable(stripe.content().chunks(index))) {
          report.unreadable_files.insert(file);
        }
      }
      cursor = stripe.record().id();
      cursor.set_counter(cursor.counter() + 1);
    }
    if (!reply->stripes().empty()) continue;
    report.chunk_count += reply->chunk_count();
    report.chunk_bytes += reply->byte_count();
    report.stripe_count += reply->stripe_totals().stripe_count();
    co_return;
  }
}

}  // namespace

std::vector<int> check_stripe(const Stripe& stripe, const proto::ClusterMap& map,
                              FsckReport& report) {
  const proto::StripeRecord& record = stripe.record();
  const auto add_defect = [&](DefectKind kind, const std::string& description) {
    const proto::ChunkId& id = record.id();
    const auto owner = std::ranges::find_if(stripe.chunks(), &proto::ChunkRecord::has_location);
    report.defects.push_back({kind, ObjectId{owner == stripe.chunks().end() ? 0 : owner->owner()},
                              fmt::format("stripe {}-{} of group {} {}", id.term(), id.counter(),
                                          id.group(), description)});
  };
  if (!protocol::is_stripe_valid(record) ||
      stripe.chunks_size() != stripe.content().chunks_size()) {
    add_defect(DefectKind::kInvalidStripe, "is malformed");
    return {};
  }
  if (const std::string description = describe_misplacement(record, map); !description.empty()) {
    add_defect(DefectKind::kMisplacedFragments, description);
  }

  std::vector<int> suspect_indexes;
  std::uint64_t end_offset = 0;
  std::uint64_t live_length = 0;
  for (int index = 0; index < stripe.chunks_size(); ++index) {
    const proto::ChunkRecord& chunk = stripe.chunks(index);
    const std::uint32_t length = stripe.content().chunks(index).length();
    end_offset += length;
    if (chunk.location().stripe().SerializeAsString() != record.id().SerializeAsString()) continue;
    if (length == 0 || chunk.length() != length ||
        chunk.location().offset() != end_offset - length || end_offset > record.data_length()) {
      add_defect(DefectKind::kInvalidStripe,
                 fmt::format("disagrees with the location of its chunk {}", index));
      return {};
    }
    live_length += length;
    if (!is_certainly_readable(record, chunk.location().offset(), length)) {
      suspect_indexes.push_back(index);
    }
  }
  if (live_length != record.live_length()) {
    add_defect(DefectKind::kInvalidStripe,
               fmt::format("counts {} live bytes, but its chunks have {}", record.live_length(),
                           live_length));
  }
  return suspect_indexes;
}

Task<void> check_chunk_groups(ClusterReader& reader, const proto::ClusterMap& map,
                              FsckReport& report) {
  co_await reader.run_concurrently(reader.get_chunk_group_count(), [&](std::uint32_t index) {
    return check_group(reader, GroupId{to_underlying(kFirstChunkGroup) + index}, map, report);
  });
}

}  // namespace tetherfs::verify
