#pragma once

#include <memory>

#include "verify/call_recorder.h"

namespace tetherfs::verify {

// Records the pages of `reader` as one `call` that spans its first successful read_page, so that
// all of them must show one instant within that. Stops once the reader reports no snapshot.
[[nodiscard]] std::unique_ptr<DirectoryReader> make_recording_reader(
    CallRecorder recorder, Credentials credentials, calls::ReadDirectory call,
    std::unique_ptr<DirectoryReader> reader);

}  // namespace tetherfs::verify
