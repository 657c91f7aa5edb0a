#include "simulation/kernel/connection.h"

#include <array>
#include <string_view>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::kernel {

namespace {

constexpr auto kOpcodeNames = std::to_array<std::string_view>(
    {"LOOKUP", "FORGET", "GETATTR", "SETATTR", "GETXATTR", "CREATE", "OPEN", "READ", "WRITE",
     "FALLOCATE", "FLUSH", "FSYNC", "RELEASE", "SETLKW", "SETLK", "LINK", "RENAME", "UNLINK",
     "MKDIR"});

std::string format_request(const Request& request) {
  std::string text(kOpcodeNames.at(static_cast<std::size_t>(request.opcode)));
  if (request.node != 0) text += fmt::format(" node={:x}", request.node);
  if (!request.name.empty()) text += fmt::format(" name={}", request.name);
  if (request.descriptor) text += fmt::format(" descriptor={}", *request.descriptor);
  if (request.new_size) text += fmt::format(" size={}", *request.new_size);
  if (request.length != 0) text += fmt::format(" range={}+{}", request.offset, request.length);
  if (request.has_lock_owner) text += " direct";
  if (request.is_write_back) text += " write-back";
  return text;
}

std::string format_reply(const Result<Reply>& reply) {
  if (!reply) return std::string(get_message(reply.error()));
  if (reply->descriptor == 0) return fmt::format("size={}", reply->size + reply->data.size());
  return fmt::format("descriptor={} direct={} keeps_pages={}", reply->descriptor,
                     reply->uses_direct_io, reply->keeps_pages);
}

}  // namespace

Task<Result<Reply>> Connection::send(Thread& thread, Request request) {
  co_await thread.allow_preemption(PreemptionPoint::kRequest);
  std::optional<Result<Reply>> result;
  WaitQueue queue(WaitQueue::Kind::kReply);
  send_in_background(&thread, std::move(request), [&](Result<Reply> reply) {
    result = std::move(reply);
    queue.wake_all();
  });
  while (!result) co_await queue.wait(thread);
  co_return std::move(*result);
}

void Connection::send_in_background(const Thread* thread, Request request, ReplyHandler on_reply) {
  if (!receiver_) return;
  if (thread != nullptr) {
    request.is_from_daemon = thread->is_daemon();
    if (thread->is_identified()) request.thread = thread->get_id();
  }
  if (spdlog::should_log(spdlog::level::debug)) {
    const std::uint64_t number = ++request_count_;
    spdlog::debug("{} {}thread {} sends #{} {}", host_name_,
                  request.is_from_daemon ? "daemon " : "", thread != nullptr ? thread->get_id() : 0,
                  number, format_request(request));
    on_reply = [this, number, handler = std::move(on_reply)](Result<Reply> reply) {
      spdlog::debug("{} reply #{}: {}", host_name_, number, format_reply(reply));
      handler(std::move(reply));
    };
  }
  receiver_(std::move(request), std::move(on_reply));
}

}  // namespace tetherfs::simulation::kernel
