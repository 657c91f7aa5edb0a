#pragma once

#include <string>
#include <string_view>

#include "verify/history.h"

namespace tetherfs::verify {

// Every result is one line of printable ASCII.

// Returns the partition and the serial, as in "3:17".
[[nodiscard]] std::string format_id(ObjectId id);
// Returns the name of the Client method.
[[nodiscard]] std::string_view get_name(const Call& call);
[[nodiscard]] std::string_view format_type(ObjectType type);
[[nodiscard]] std::string quote_bytes(std::string_view bytes);
[[nodiscard]] std::string format_result(const Result<Reply>& result);
// Returns the interval, the caller, the call and the result.
[[nodiscard]] std::string format_operation(const Operation& operation);

}  // namespace tetherfs::verify
