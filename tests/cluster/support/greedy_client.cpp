#include "cluster/support/greedy_client.h"

#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "client/config.h"
#include "cluster/support/cluster_access.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"

namespace tetherfs::cluster_test {

GreedyClient::GreedyClient(const TestCluster& cluster, Options options)
    : options_(std::move(options)),
      address_(get_address(cluster, options_.server)),
      file_system_(client::load_client_config(cluster.get_client_config()).file_system),
      network_(loop_, load_client_key(cluster)),
      streams_(options_.connection_count) {
  loop_.post([this] { fill_queues(); });
  loop_.start("greedy-client");
}

GreedyClient::~GreedyClient() {
  loop_.stop();
  loop_.join();
}

void GreedyClient::fill_queues() {
  constexpr std::size_t kQueueBytes = 64 * kKibibyte;
  for (Stream& stream : streams_) {
    if (!stream.connection) {
      stream.connection = network_.connect(address_, 0);
      stream.connection->start(stream);
      stream.connection->set_receive_paused(!options_.reads_responses);
      rpc::send_envelope(*stream.connection,
                         rpc::make_hello({to_underlying(file_system_), {}},
                                         static_cast<ServerId>(options_.server)));
    }
    // The queue of a connection that has failed does not grow.
    for (std::size_t byte_count = stream.connection->get_queued_bytes();
         byte_count < kQueueBytes;) {
      proto::Request request = options_.make_request(++request_count_);
      request.set_call_id(request_count_);
      byte_count += request.ByteSizeLong();
      check(rpc::send_request(*stream.connection, request), "the request fits in a frame");
    }
  }
  timer_.start_after(std::chrono::milliseconds(2), [this] { fill_queues(); });
}

}  // namespace tetherfs::cluster_test
