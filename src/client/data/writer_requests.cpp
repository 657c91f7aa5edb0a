#include "client/data/writer_requests.h"

#include <utility>

#include "client/operations/mutations.h"

namespace tetherfs::client {
namespace {

proto::Mutation make_empty_write(ObjectId file) {
  proto::Mutation mutation;
  mutation.mutable_write()->set_object(to_underlying(file));
  mutation.mutable_write()->set_via_descriptor(true);
  return mutation;
}

}  // namespace

Task<Result<FileChange>> send_writer_update(Session& session, Credentials credentials,
                                            ObjectId file, const proto::WriterUpdate& update,
                                            std::optional<proto::WriterFence> fence) {
  proto::Mutation mutation = make_empty_write(file);
  *mutation.mutable_write()->mutable_writer() = update;
  if (fence) *mutation.mutable_write()->mutable_fence() = std::move(*fence);
  const Call call{.credentials = std::move(credentials)};
  co_return co_await mutate_file(session, call, file, std::move(mutation));
}

Task<Result<FileChange>> send_fence_action(Session& session, Credentials credentials, ObjectId file,
                                           proto::WriterFence fence) {
  proto::Mutation mutation = make_empty_write(file);
  *mutation.mutable_write()->mutable_fence() = std::move(fence);
  const Call call{.credentials = std::move(credentials)};
  co_return co_await mutate_file(session, call, file, std::move(mutation));
}

Task<Result<FileChange>> read_writer_state(Session& session, CallbackPoller& poller, Call call,
                                           ObjectId file) {
  proto::Mutation mutation = make_empty_write(file);
  // The release of a number that was never registered changes nothing.
  proto::WriterUpdate& update = *mutation.mutable_write()->mutable_writer();
  update = poller.make_registration();
  update.set_action(proto::WriterUpdate::RELEASE);
  update.clear_host();
  call.sequence = 0;
  const auto state = co_await mutate_file(session, call, file, std::move(mutation));
  if (state.has_error(Error::kOutcomeUnknown)) co_return Error::kUnavailable;
  co_return state;
}

Task<Result<std::vector<ListedWriter>>> list_writers(Session& session, Call call, ObjectId file) {
  using Writer = proto::ListWritersReply::Writer;
  proto::Request request;
  request.mutable_list_writers()->set_first_file(to_underlying(file));
  request.mutable_list_writers()->set_is_single_file(true);
  const auto response =
      co_await session.send_request(get_partition(file), std::move(request), call.deadline);
  if (!response) co_return response.error();
  std::vector<ListedWriter> writers;
  for (const auto& listed_file : response->list_writers().files()) {
    for (const Writer& writer : listed_file.writers()) {
      ListedWriter::State state = ListedWriter::State::kAbandoned;
      if (writer.state() == Writer::REGISTERED) state = ListedWriter::State::kRegistered;
      if (writer.state() == Writer::LOST) state = ListedWriter::State::kLost;
      writers.push_back({state, writer.host().name(), writer.host().id()});
    }
  }
  co_return writers;
}

Task<Result<void>> flush_other_writers(Session& session, CallbackPoller& poller,
                                       runtime::MonotonicTime deadline, ObjectId file,
                                       proto::WriterBarrier::Purpose purpose) {
  proto::Request request;
  *request.mutable_flush_writers() = poller.make_open_barrier(file);
  request.mutable_flush_writers()->mutable_barrier()->set_purpose(purpose);
  const auto response =
      co_await session.send_request(get_partition(file), std::move(request), deadline);
  if (!response) co_return response.error();
  co_return {};
}

}  // namespace tetherfs::client
