#pragma once

#include "runtime/threads/notifier.h"

namespace tetherfs::client {

using runtime::Notifier;

}  // namespace tetherfs::client
