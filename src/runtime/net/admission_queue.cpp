#include "runtime/net/admission_queue.h"

#include <cerrno>
#include <iterator>
#include <optional>
#include <utility>

#include <asio/post.hpp>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/units.h"
#include "runtime/descriptor_limit.h"
#include "runtime/net/tcp_format.h"
#include "runtime/net/tcp_socket.h"
#include "runtime/timer.h"
#include "runtime/tls/tls_session.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kReadBytes = 2 * kKibibyte;
constexpr std::size_t kShardsPerThread = 2;
// The share of one source address. A handshake has two steps.
constexpr int kStepsPerPeriod = 64;
constexpr Duration kSharePeriod = std::chrono::seconds(5);

}  // namespace

struct AdmissionQueue::Candidate {
  Candidate(EpollEventLoop& loop, Id new_id, FileDescriptor descriptor)
      : id(new_id), socket(std::move(descriptor)), timeout(loop) {}

  Id id;
  FileDescriptor socket;  // Closed once the candidate has been discarded.
  std::string source = get_peer_address(socket).host;
  bool has_started = false;
  Priority priority;  // Of its latest step.
  std::optional<DescriptorWatcher> watcher;
  Timer timeout;
  Preamble preamble;
  std::size_t preamble_bytes = 0;       // Received so far.
  std::unique_ptr<TlsSession> session;  // During a step, only its thread uses this.
};

AdmissionQueue::AdmissionQueue(EpollEventLoop& loop, std::vector<TcpNetwork*> shards,
                               ListenerOptions options)
    : loop_(loop),
      shards_(std::move(shards)),
      configured_options_(options),
      idle_thread_count_((shards_.size() + kShardsPerThread - 1) / kShardsPerThread),
      threads_(idle_thread_count_) {}

void AdmissionQueue::add_connection(FileDescriptor descriptor) {
  const Id id = ++last_id_;
  const auto candidate = std::make_shared<Candidate>(loop_, id, std::move(descriptor));
  const auto on_readable = [this, &ready = *candidate](Readiness /*readiness*/) {
    if (!(ready.session ? read_handshake_input(ready) : read_preamble(ready)))
      return discard(ready.id);
    start_handshake_steps();
  };
  candidate->watcher.emplace(loop_, candidate->socket.get(), Readiness{.is_readable = true},
                             on_readable);
  candidates_.emplace(id, candidate);
  unstarted_ids_.insert_id(candidate->source, id);
  candidate->timeout.start_after(options_.authentication_timeout, [this, id] { discard(id); });
  // Another process can change the limit.
  options_ = configured_options_.clamp_to_descriptor_limit(get_descriptor_limit());
  while (unstarted_ids_.get_size() > options_.max_pending_connections)
    discard(unstarted_ids_.get_victim());
}

void AdmissionQueue::close() {
  while (!candidates_.empty()) discard(candidates_.begin()->first);
  threads_.join();
}

bool AdmissionQueue::read_preamble(Candidate& candidate) {
  Preamble& preamble = candidate.preamble;
  const auto space =
      std::as_writable_bytes(std::span(&preamble, 1)).subspan(candidate.preamble_bytes);
  const ssize_t byte_count = recv(candidate.socket.get(), space.data(), space.size(), 0);
  if (byte_count <= 0) return byte_count < 0 && errno == EAGAIN;
  candidate.preamble_bytes += byte_count;
  if (candidate.preamble_bytes < sizeof preamble) return true;

  if (preamble.magic != kPreambleMagic) return false;
  if (preamble.transport_version.get() != kTransportVersion) {
    log_refusal(candidate, fmt::format("it has transport version {}, this server has version {}",
                                       preamble.transport_version.get(), kTransportVersion));
    return false;
  }
  candidate.session =
      std::make_unique<TlsSession>(shards_.front()->get_tls_context(), TlsSession::Side::kAcceptor);
  return read_handshake_input(candidate);
}

bool AdmissionQueue::read_handshake_input(Candidate& candidate) {
  const std::span<char> space = candidate.session->prepare_input(kReadBytes);
  const ssize_t byte_count = recv(candidate.socket.get(), space.data(), space.size(), 0);
  if (byte_count <= 0) return byte_count < 0 && errno == EAGAIN;
  candidate.session->commit_input(byte_count);
  candidate.watcher->set_interest({});
  if (const MonotonicTime now = loop_.get_monotonic_time(); now >= period_end_time_) {
    step_counts_by_source_.clear();
    period_end_time_ = now + kSharePeriod;
  }
  const bool is_within_share = ++step_counts_by_source_[candidate.source] <= kStepsPerPeriod;
  candidate.priority = {is_within_share, candidate.has_started, candidate.id};
  runnable_.insert(candidate.priority);
  return true;
}

void AdmissionQueue::start_handshake_steps() {
  while (idle_thread_count_ > 0 && !runnable_.empty()) {
    const Id id = std::get<Id>(runnable_.extract(std::prev(runnable_.end())).value());
    Candidate& next = *candidates_.at(id);
    next.has_started = true;
    --idle_thread_count_;
    // The references move back to the loop, which alone may destroy sockets and timers.
    asio::post(threads_, [self = shared_from_this(), candidate = candidates_.at(id)]() mutable {
      candidate->session->advance_handshake();
      EpollEventLoop& loop = self->loop_;
      loop.post([self = std::move(self), candidate = std::move(candidate)] {
        ++self->idle_thread_count_;
        self->finish_handshake_step(candidate);
        self->start_handshake_steps();
      });
    });
    unstarted_ids_.erase_id(next.source, id);
    started_ids_.insert_id(next.source, id);
    while (started_ids_.get_size() > options_.max_handshakes) discard(started_ids_.get_victim());
  }
}

void AdmissionQueue::finish_handshake_step(const CandidatePointer& candidate) {
  if (!candidate->socket.is_open()) return;
  TlsSession& session = *candidate->session;
  if (!session.get_refusal().empty()) log_refusal(*candidate, session.get_refusal());

  // The send buffer of a new socket holds all the output of a handshake.
  const std::string_view output = session.get_output();
  session.consume_output(std::max<ssize_t>(
      0, send(candidate->socket.get(), output.data(), output.size(), MSG_NOSIGNAL)));
  if (session.get_output().empty()) {
    if (session.get_state() == TlsSession::State::kHandshaking) {
      return candidate->watcher->set_interest({.is_readable = true});
    }
    if (session.get_state() == TlsSession::State::kEstablished) {
      candidate->watcher.reset();
      const ShardIndex shard = candidate->preamble.shard.get();
      shards_[shard % shards_.size()]->select_network(shard).adopt_socket(
          std::move(candidate->socket), std::move(candidate->session));
    }
  }
  discard(candidate->id);
}

void AdmissionQueue::log_refusal(Candidate& candidate, const std::string& cause) {
  if (!refusal_log_.try_acquire(loop_.get_monotonic_time())) return;
  spdlog::warn("refused a connection from {}: {}", candidate.source, cause);
}

void AdmissionQueue::discard(Id id) {
  const auto node = candidates_.extract(id);
  if (!node) return;
  Candidate& candidate = *node.mapped();
  runnable_.erase(candidate.priority);
  unstarted_ids_.erase_id(candidate.source, id);
  started_ids_.erase_id(candidate.source, id);
  candidate.timeout.cancel();
  candidate.watcher.reset();
  candidate.socket = {};
}

}  // namespace tetherfs::runtime
