#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <exception>
#include <filesystem>
#include <memory>
#include <utility>

#include "c_api/status.h"
#include "tetherfs/client_thread.h"
#include "tetherfs/tetherfs.h"

namespace tetherfs::c_api {

// The client behind a TetherfsClient, shared with every object that was opened through it.
class Connection {
 public:
  // Throws SetupError for an unusable config file.
  [[nodiscard]] static std::shared_ptr<Connection> open_connection(
      const std::filesystem::path& config_path, Context context, std::uint32_t umask);
  // Returns a new connection with the settings of this one, which may be inherited.
  [[nodiscard]] std::shared_ptr<Connection> open_copy() const {
    return open_connection(config_path_, context_, umask_);
  }

  [[nodiscard]] Client& get_client() const { return thread_.get_client(); }
  [[nodiscard]] const Context& get_context() const { return context_; }
  [[nodiscard]] std::uint32_t get_umask() const { return umask_; }
  [[nodiscard]] TetherfsAttributes convert_attributes(const Attributes& attributes) const;

  // A forked child lacks the client's thread, so it can neither use nor destroy this object.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

  // Runs `operation(*this, arguments...)`, a Task<Status>, on the client's thread. Returns 0 or the
  // reported errno value.
  template <typename Operation, typename... Arguments>
  int run_operation(Operation operation, Arguments&&... arguments) {
    if (is_inherited()) return report_error(ECHILD, "the client was opened before a fork");
    try {
      const Status status =
          thread_.submit([&](Client& /*client*/) { return operation(*this, arguments...); }).get();
      return status ? 0 : report_error(status.error().error_number, status.error().message);
    } catch (const std::exception& error) {
      return report_error(EIO, error.what());
    }
  }

  // Like run_operation, for an operation that resolves paths. ESTALE then means that an object was
  // deleted after its lookup and that nothing was changed, so the operation starts again.
  template <typename Operation, typename... Arguments>
  int run_path_operation(Operation operation, Arguments&&... arguments) {
    constexpr int kMaxAttempts = 1000;
    int error_number = ESTALE;
    for (int attempt = 0; attempt < kMaxAttempts && error_number == ESTALE; ++attempt) {
      error_number = run_operation(operation, arguments...);
    }
    return error_number;
  }

 private:
  Connection(const std::filesystem::path& config_path, Context context, std::uint32_t umask)
      : config_path_(std::filesystem::absolute(config_path)),
        context_(std::move(context)),
        umask_(umask),
        thread_(config_path) {}

  const std::filesystem::path config_path_;
  const Context context_;
  const std::uint32_t umask_;
  const pid_t process_id_ = getpid();
  ClientThread thread_;
};

// Frees an object of the C API, unless it is null or inherited.
template <typename Object>
void free_object(Object* object) {
  if (object != nullptr && !object->connection->is_inherited()) delete object;
}

}  // namespace tetherfs::c_api

struct TetherfsClient {
  std::shared_ptr<tetherfs::c_api::Connection> connection;
};
