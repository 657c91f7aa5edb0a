#include "c_api/status.h"

#include <cerrno>
#include <string>

#include "tetherfs/tetherfs.h"

namespace tetherfs::c_api {
namespace {

thread_local std::string error_message;

// A mount waits instead of returning these two errors, so the error table gives both EIO.
int get_error_number(Error error) {
  if (error == Error::kUnavailable) return ETIMEDOUT;
  return error == Error::kOutcomeUnknown ? EINPROGRESS : to_errno(error);
}

}  // namespace

Failure::Failure(Error error) : Failure(get_error_number(error), get_message(error)) {}

int report_error(int error_number, std::string_view message) {
  error_message = message;
  return error_number;
}

}  // namespace tetherfs::c_api

const char* tetherfs_get_error_message() { return tetherfs::c_api::error_message.c_str(); }
