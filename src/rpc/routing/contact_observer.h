#pragma once

#include <memory>

namespace tetherfs::proto {
class Request;
class Response;
}  // namespace tetherfs::proto

namespace tetherfs::rpc {

// Learns how long the calls of a Router wait for an answer.
class ContactObserver {
 public:
  struct Silence;  // Defined by the implementation.

  virtual ~ContactObserver() = default;

  // The call keeps the result until it ends. Null means that its responses do not matter.
  [[nodiscard]] virtual std::shared_ptr<Silence> start_call(const proto::Request& request) = 0;
  // For the response to each attempt.
  virtual void record_response(Silence& silence, const proto::Response& response) = 0;
};

}  // namespace tetherfs::rpc
