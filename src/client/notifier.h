#pragma once

#include "runtime/notifier.h"

namespace tetherfs::client {

using runtime::Notifier;

}  // namespace tetherfs::client
