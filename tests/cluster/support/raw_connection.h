#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/support/test_cluster.h"
#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"
#include "runtime/file_descriptor.h"
#include "runtime/tls/tls_session.h"

namespace tetherfs::cluster_test {

[[nodiscard]] std::string get_bytes(const auto& object) {
  return {reinterpret_cast<const char*>(&object), sizeof object};
}

[[nodiscard]] std::string make_frame(const std::string& payload);

// A blocking connection to server 1 of a test's cluster that sends arbitrary bytes.
class RawConnection {
 public:
  // Sends nothing.
  explicit RawConnection(const TestCluster& cluster);
  // Sends the preamble and performs the TLS handshake. All later bytes are encrypted.
  RawConnection(const TestCluster& cluster, std::shared_ptr<runtime::TlsContext> key);

  // The server may close the connection before it has read everything.
  void send_bytes(std::string_view bytes);
  // Returns the server's refusal, or "".
  std::string send_hello(std::optional<rpc::Endpoint> sender = {}, bool registers_writers = true);
  // Returns nothing if the server closes the connection instead of answering.
  [[nodiscard]] std::optional<proto::Response> send_request(const proto::Request& request);
  [[nodiscard]] std::optional<proto::Response> receive_response();
  // Discards input until the server closes the connection. Fails the test after a timeout.
  void wait_for_close();

 private:
  void flush_session();
  // These three return nothing or false once the server has closed the connection.
  [[nodiscard]] bool fill_session();
  [[nodiscard]] std::optional<std::string> receive_bytes(std::size_t byte_count);
  [[nodiscard]] std::optional<proto::Envelope> receive_envelope();

  FileSystemId file_system_;
  runtime::FileDescriptor socket_;
  std::unique_ptr<runtime::TlsSession> session_;
  std::uint64_t last_call_id_ = 0;
};

}  // namespace tetherfs::cluster_test
