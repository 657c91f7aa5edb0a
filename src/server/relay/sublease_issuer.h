#pragma once

#include <cstddef>
#include <cstdint>

#include "metadata/leases/grant_table.h"
#include "metadata/leases/hotness.h"
#include "server/relay/relay_context.h"

namespace tetherfs::server {

// What a relay may promise at one instant.
struct SubleaseTerms {
  runtime::Duration remaining_time{};  // Of the relay's own lease. Zero issues no sublease.
  std::uint64_t revalidation_count = 0;
  bool uses_relays = true;
};

// The sessions and grants of one relay's clients. It is to them what a LeaseIssuer is to the relay.
class SubleaseIssuer {
 public:
  SubleaseIssuer(RelayContext& context, GroupId partition);
  SubleaseIssuer(const SubleaseIssuer&) = delete;
  SubleaseIssuer& operator=(const SubleaseIssuer&) = delete;
  ~SubleaseIssuer();

  [[nodiscard]] metadata::GrantTable& get_grants() { return grants_; }
  [[nodiscard]] std::size_t count_clients() { return users_.count_clients(context_.get_time()); }

  // Records the grants in response.lease, which the relay must hold, and completes that update.
  void add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                  runtime::MonotonicTime arrival_time, const SubleaseTerms& terms,
                  proto::Response& response);

 private:
  void issue_sublease(metadata::LeaseSession& session, runtime::MonotonicTime arrival_time,
                      const SubleaseTerms& terms, proto::LeaseUpdate& update);
  void schedule_cleanup();

  RelayContext& context_;
  metadata::LeaseSessions sessions_;
  metadata::GrantTable grants_;
  metadata::CacheUserCounter users_;
  runtime::Timer cleanup_timer_;
};

}  // namespace tetherfs::server
