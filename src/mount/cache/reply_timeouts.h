#pragma once

#include "mount/upcall.h"

namespace tetherfs::mount {

// Call for each reply, directly before it is sent. Adds an attribute timeout if the kernel needs no
// further GETATTR for the object in `reply`.
void add_attribute_timeout(const Upcall& upcall, Reply& reply);

}  // namespace tetherfs::mount
