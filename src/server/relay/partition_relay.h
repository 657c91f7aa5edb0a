#pragma once

#include "server/relay/hotness_predictor.h"
#include "server/relay/query_combiner.h"

namespace tetherfs::server {

// Serves the requests that the clients of one server send to a hot partition. See "Hot partitions"
// in docs/leases.md.
class PartitionRelay {
 public:
  PartitionRelay(RelayContext& context, GroupId partition)
      : context_(context),
        subleases_(context, partition),
        session_(context, partition, subleases_),
        combiner_(context, session_) {}

  // `lease` has been removed from request.leases. If it names another relay, the request is served
  // without a session. `request` must outlive the Task.
  Task<proto::Response> handle_request(proto::Request& request, proto::LeaseRequest lease);
  void handle_notification(const proto::LeaseUpdate& update) {
    session_.handle_notification(update);
  }

 private:
  Task<SharedReply> forward_request(proto::Request& request, const proto::LeaseRequest& lease);
  // Returns the response of `reply`, with those of its grants that the relay still holds.
  [[nodiscard]] proto::Response make_response(const LeaderReply& reply, bool accepts_grants);

  RelayContext& context_;
  SubleaseIssuer subleases_;
  RelaySession session_;
  QueryCombiner combiner_;
  HotnessPredictor hotness_predictor_;
};

}  // namespace tetherfs::server
