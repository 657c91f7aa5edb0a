#include "c_api/status.h"

#include <array>
#include <cerrno>
#include <climits>

#include "tetherfs/tetherfs.h"

namespace tetherfs::c_api {
namespace {

// Has no destructor, because exit(3) destroys thread-local objects before it runs the handlers of
// atexit(3), which may call the API.
thread_local std::array<char, std::size_t{2} * PATH_MAX> error_message{};

// A mount waits instead of returning these two errors, so the error table gives both EIO.
int get_error_number(Error error) {
  if (error == Error::kUnavailable) return ETIMEDOUT;
  return error == Error::kOutcomeUnknown ? EINPROGRESS : to_errno(error);
}

}  // namespace

Failure::Failure(Error error) : Failure(get_error_number(error), get_message(error)) {}

int report_error(int error_number, std::string_view message) {
  error_message.at(message.copy(error_message.data(), error_message.size() - 1)) = '\0';
  return error_number;
}

}  // namespace tetherfs::c_api

const char* tetherfs_get_error_message() { return tetherfs::c_api::error_message.data(); }
