#include "rpc/rpc_server.h"

#include <utility>

#include "rpc/session.h"

namespace tetherfs::rpc {

RpcServer::RpcServer(runtime::EventLoop& loop, runtime::Network& network, ServerIdentity identity,
                     InboundHandler& handler, RpcServerOptions options)
    : loop_(loop), network_(network), identity_(identity), handler_(handler), options_(options) {
  network_.set_accept_handler([this](std::unique_ptr<runtime::Connection> connection) {
    accept_connection(std::move(connection));
  });
}

RpcServer::~RpcServer() { network_.set_accept_handler(nullptr); }

void RpcServer::accept_connection(std::unique_ptr<runtime::Connection> connection) {
  const std::uint64_t id = ++last_session_id_;
  sessions_.emplace(id, std::make_shared<Session>(*this, id, std::move(connection)));
}

}  // namespace tetherfs::rpc
