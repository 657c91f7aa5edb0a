#pragma once

#include <string_view>

#include <tl/expected.hpp>

#include "tetherfs/result.h"

namespace tetherfs::c_api {

// An Error, or a failure that only the C API has, such as a loop of symbolic links.
struct Failure {
  Failure(Error error);
  // `text` must have static storage duration.
  Failure(int number, std::string_view text) : error_number(number), message(text) {}

  int error_number;
  std::string_view message;
};

// A value or a Failure. Converts implicitly from both, and from an Error.
template <typename T>
class [[nodiscard]] Outcome : public tl::expected<T, Failure> {
 public:
  using tl::expected<T, Failure>::expected;
  Outcome() = default;
  Outcome(Failure failure) : tl::expected<T, Failure>(tl::unexpect, failure) {}
  Outcome(Error error) : Outcome(Failure(error)) {}
};

using Status = Outcome<void>;

template <typename T>
Status to_status(const Result<T>& result) {
  return result ? Status() : Status(result.error());
}

// Records `message` for tetherfs_get_error_message on this thread, and returns `error_number`.
int report_error(int error_number, std::string_view message);

}  // namespace tetherfs::c_api
