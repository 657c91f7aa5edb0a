#include "tetherfs/client_thread.h"

#include "client/factory.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/task_scope.h"

namespace tetherfs {

struct ClientThread::State {
  State(const client::ClientConfig& config, const ClientOptions& options)
      : network(loop, client::load_key(config)),
        client(client::create_client(loop, network, config, options)) {}

  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network;
  std::unique_ptr<Client> client;
  runtime::TaskScope scope;
};

ClientThread::ClientThread(const std::filesystem::path& config_path, const ClientOptions& options)
    : state_(std::make_unique<State>(client::load_client_config(config_path), options)) {
  state_->loop.enable_response_pacing();
  state_->loop.start("tetherfs-client");
}

ClientThread::~ClientThread() {
  submit([](Client& client) { return client.close_cache(); }).wait();
  state_->loop.stop();
  state_->loop.join();
}

Client& ClientThread::get_client() const { return *state_->client; }

void ClientThread::spawn(Task<void> task) {
  state_->loop.post(
      [&scope = state_->scope, task = std::move(task)]() mutable { scope.spawn(std::move(task)); });
}

}  // namespace tetherfs
