#pragma once

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

namespace tetherfs::cli {

// Returns `result` unless it is negative. Otherwise throws a std::system_error for errno, with the
// message "cannot ACTION" or "cannot ACTION OBJECT".
template <typename T>
T check_system_call(std::string_view action, T result, std::string_view object = {}) {
  if (result >= 0) return result;
  const int error_number = errno;
  std::string message = std::string("cannot ").append(action);
  if (!object.empty()) message.append(" ").append(object);
  throw std::system_error(error_number, std::generic_category(), message);
}

}  // namespace tetherfs::cli
