#pragma once

#include <fuzzer/FuzzedDataProvider.h>

// Each target runs one input, from a new state, and aborts if a property does not hold.
namespace tetherfs::fuzz {

using Input = FuzzedDataProvider;

void fuzz_tls_handshake(Input& input);
void fuzz_frames(Input& input);
void fuzz_session(Input& input);
void fuzz_handle(Input& input);
void fuzz_corrupt_log(Input& input);
void fuzz_forged_log(Input& input);
void fuzz_chunk_file(Input& input);
void fuzz_raft_node(Input& input);
void fuzz_client_requests(Input& input);

}  // namespace tetherfs::fuzz
