#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"
#include "protocol/stripe.pb.h"

namespace tetherfs::chunk {

// A disk of any server. Each built-in disk has the id 0, so the id alone is ambiguous.
struct DiskAddress {
  ServerId server{};
  std::uint64_t disk = 0;

  auto operator<=>(const DiskAddress&) const = default;
};

[[nodiscard]] inline DiskAddress get_address(const proto::FragmentRecord& fragment) {
  return {ServerId{fragment.server()}, fragment.disk()};
}

}  // namespace tetherfs::chunk
