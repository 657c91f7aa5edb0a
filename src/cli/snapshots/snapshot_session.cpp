#include "cli/snapshots/snapshot_session.h"

#include <stdexcept>
#include <utility>

#include "cli/progress.h"
#include "client/factory.h"
#include "client/snapshots/snapshot_requests.h"

namespace tetherfs::cli {

proto::TreeSnapshotReply require_snapshot_reply(Result<proto::TreeSnapshotReply> reply) {
  if (reply.has_error(Error::kNotPermitted))
    throw SetupError("this command needs the admin key; use admin.toml");
  if (reply.has_error(Error::kUnavailable)) {
    throw UnavailableError(
        "the control group has not answered in time; see tetherfs status and tetherfs snapshot "
        "list");
  }
  if (!reply) throw std::runtime_error(std::string(get_message(reply.error())));
  if (reply->is_refusal_transient()) throw UnavailableError(reply->refusal());
  if (!reply->refusal().empty()) throw std::runtime_error(reply->refusal());
  return std::move(*reply);
}

void throw_snapshot_error(Error error) {
  switch (error) {
    case Error::kUnavailable:
      throw UnavailableError("a server has not answered in time; see tetherfs status");
    case Error::kNotPermitted:
    case Error::kAccessDenied:
      throw SetupError("this command needs a key without limits, such as that of admin.toml");
    case Error::kStale:
    case Error::kSnapshotDamaged:
      throw SetupError(
          "a snapshot was deleted meanwhile, or is damaged; see tetherfs snapshot list");
    default:
      throw std::runtime_error("cannot read the snapshot: " + std::string(get_message(error)));
  }
}

SnapshotSession::SnapshotSession(const std::filesystem::path& config_path, double timeout_seconds)
    : caller_(config_path, timeout_seconds, protocol::Feature::kTreeSnapshots),
      client_(client::create_client(caller_.get_loop(), caller_.get_network(), caller_.get_config(),
                                    {.cache_bytes = 0})),
      objects_(caller_.get_loop(), client_->get_snapshot_reader(),
               std::chrono::ceil<std::chrono::milliseconds>(
                   std::chrono::duration<double>(timeout_seconds))) {}

Task<proto::TreeSnapshotCatalog> SnapshotSession::fetch_catalog(bool includes_usage) {
  co_return require_snapshot_reply(co_await client::list_snapshots(caller_.get_router(),
                                                                   includes_usage,
                                                                   caller_.make_deadline()))
      .catalog();
}

void SnapshotSession::run_command(Task<void> command,
                                  std::function<std::string()> format_progress) {
  if (const std::exception_ptr exception =
          caller_.run_task(run_with_progress(std::move(command), std::move(format_progress)))) {
    std::rethrow_exception(exception);
  }
}

Task<std::exception_ptr> SnapshotSession::run_with_progress(
    Task<void> command, std::function<std::string()> format_progress) {
  runtime::TaskScope progress;
  progress.spawn(print_progress(get_loop(), std::move(format_progress)));
  try {
    co_await command;
  } catch (const std::exception&) {
    co_return std::current_exception();
  }
  co_return nullptr;
}

}  // namespace tetherfs::cli
