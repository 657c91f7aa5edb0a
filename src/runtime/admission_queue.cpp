#include "runtime/admission_queue.h"

#include <iterator>
#include <utility>

#include <asio/post.hpp>
#include <asio/read.hpp>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "runtime/tcp_format.h"
#include "runtime/tcp_stream.h"
#include "runtime/timer.h"
#include "runtime/tls_session.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kReadBytes = 2 * kKibibyte;
constexpr std::size_t kShardsPerThread = 2;

}  // namespace

struct AdmissionQueue::Candidate {
  Candidate(AsioEventLoop& loop, Id new_id)
      : id(new_id), socket(loop.get_io_context().get_executor()), timeout(loop) {}

  Id id;
  TcpSocket socket;  // Closed once the candidate has been discarded.
  Timer timeout;
  Preamble preamble;
  std::unique_ptr<TlsSession> session;  // During a step, only its thread uses this.
};

AdmissionQueue::AdmissionQueue(AsioEventLoop& loop, std::vector<TcpNetwork*> shards,
                               ListenerOptions options)
    : loop_(loop),
      shards_(std::move(shards)),
      options_(options),
      idle_thread_count_((shards_.size() + kShardsPerThread - 1) / kShardsPerThread),
      threads_(idle_thread_count_) {}

void AdmissionQueue::add_connection(FileDescriptor descriptor) {
  const Id id = ++last_id_;
  const auto candidate = std::make_shared<Candidate>(loop_, id);
  std::error_code error = assign_descriptor(candidate->socket, std::move(descriptor));
  if (error || candidate->socket.non_blocking(true, error)) return;

  candidates_.emplace(id, candidate);
  unstarted_ids_.insert(id);
  candidate->timeout.start_after(options_.authentication_timeout, [this, id] { discard(id); });
  read_preamble(candidate);
  if (unstarted_ids_.size() > options_.max_pending_connections) discard(*unstarted_ids_.begin());
}

void AdmissionQueue::close() {
  while (!candidates_.empty()) discard(candidates_.begin()->first);
  threads_.join();
}

void AdmissionQueue::read_preamble(const CandidatePointer& candidate) {
  auto on_read = [this, self = shared_from_this(), candidate](std::error_code error, std::size_t) {
    const Preamble& preamble = candidate->preamble;
    if (error || !candidate->socket.is_open() || preamble.magic != kPreambleMagic) {
      return discard(candidate->id);
    }
    if (preamble.transport_version.get() != kTransportVersion) {
      log_refusal(*candidate, fmt::format("it has transport version {}, this server has version {}",
                                          preamble.transport_version.get(), kTransportVersion));
      return discard(candidate->id);
    }
    candidate->session = std::make_unique<TlsSession>(shards_.front()->get_tls_context(),
                                                      TlsSession::Side::kAcceptor);
    read_handshake_input(candidate);
  };
  asio::async_read(candidate->socket, asio::buffer(&candidate->preamble, sizeof(Preamble)),
                   std::move(on_read));
}

void AdmissionQueue::read_handshake_input(const CandidatePointer& candidate) {
  const std::span<char> space = candidate->session->prepare_input(kReadBytes);
  candidate->socket.async_read_some(
      asio::buffer(space.data(), space.size()),
      [this, self = shared_from_this(), candidate](std::error_code error, std::size_t size) {
        if (error || !candidate->socket.is_open()) return discard(candidate->id);
        candidate->session->commit_input(size);
        runnable_.emplace(started_ids_.contains(candidate->id), candidate->id);
        start_handshake_steps();
      });
}

void AdmissionQueue::start_handshake_steps() {
  while (idle_thread_count_ > 0 && !runnable_.empty()) {
    const Id id = runnable_.extract(std::prev(runnable_.end())).value().second;
    --idle_thread_count_;
    // The references move back to the loop, which alone may destroy sockets and timers.
    asio::post(threads_, [self = shared_from_this(), candidate = candidates_.at(id)]() mutable {
      candidate->session->advance_handshake();
      AsioEventLoop& loop = self->loop_;
      loop.post([self = std::move(self), candidate = std::move(candidate)] {
        ++self->idle_thread_count_;
        self->finish_handshake_step(candidate);
        self->start_handshake_steps();
      });
    });
    unstarted_ids_.erase(id);
    started_ids_.insert(id);
    if (started_ids_.size() > options_.max_handshakes) discard(*started_ids_.begin());
  }
}

void AdmissionQueue::finish_handshake_step(const CandidatePointer& candidate) {
  if (!candidate->socket.is_open()) return;
  TlsSession& session = *candidate->session;
  if (!session.get_refusal().empty()) log_refusal(*candidate, session.get_refusal());

  // The send buffer of a new socket holds all the output of a handshake.
  std::error_code error;
  session.consume_output(candidate->socket.write_some(asio::buffer(session.get_output()), error));
  if (session.get_output().empty()) {
    if (session.get_state() == TlsSession::State::kHandshaking) {
      return read_handshake_input(candidate);
    }
    if (session.get_state() == TlsSession::State::kEstablished) {
      shards_[candidate->preamble.shard.get() % shards_.size()]->adopt_socket(
          FileDescriptor(candidate->socket.release()), std::move(candidate->session));
    }
  }
  discard(candidate->id);
}

void AdmissionQueue::log_refusal(Candidate& candidate, const std::string& cause) {
  if (!refusal_log_.try_acquire(loop_.get_monotonic_time())) return;
  std::error_code error;
  spdlog::warn("refused a connection from {}: {}",
               candidate.socket.remote_endpoint(error).address().to_string(), cause);
}

void AdmissionQueue::discard(Id id) {
  const auto node = candidates_.extract(id);
  if (!node) return;
  runnable_.erase({started_ids_.contains(id), id});
  unstarted_ids_.erase(id);
  started_ids_.erase(id);
  Candidate& candidate = *node.mapped();
  candidate.timeout.cancel();
  candidate.socket = TcpSocket(candidate.socket.get_executor());
}

}  // namespace tetherfs::runtime
