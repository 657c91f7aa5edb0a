// Replacements of a data disk, with the commands of docs/disks.md.
#pragma once

#include "black_box/faults.h"

namespace tetherfs::black_box {

// The disk loses its content as soon as `disk fail` has accepted that.
void fail_and_replace_disk(Fault& fault);
// The disk loses its content as soon as `disk remove` has returned.
void remove_and_replace_disk(Fault& fault);

}  // namespace tetherfs::black_box
