#pragma once

#include <memory>

#include "verify/call_recorder.h"

namespace tetherfs::verify {

// Records the unbuffered calls of `file`: append, punch_hole, extend and seek. Buffered reads and
// writes are not linearizable and are not recorded, so a checked history allows no such write.
[[nodiscard]] std::unique_ptr<File> make_recording_file(CallRecorder recorder, ObjectId id,
                                                        std::unique_ptr<File> file);

}  // namespace tetherfs::verify
