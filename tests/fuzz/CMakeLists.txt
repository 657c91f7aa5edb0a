# One libFuzzer binary holds every fuzz target. Only the asan preset builds it; the others define it
# so that clang-tidy finds its compile commands.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tetherfs_fuzzer EXCLUDE_FROM_ALL ${sources} ../unit/server/simulated_cluster.cpp)
target_link_libraries(tetherfs_fuzzer PRIVATE tetherfs_server tetherfs_simulated_runtime
                      tetherfs_verify)
target_link_options(tetherfs_fuzzer PRIVATE -fsanitize=fuzzer)
# FuzzedDataProvider.h comes with the compiler, and clang-tidy has another resource directory.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-resource-dir OUTPUT_VARIABLE resource_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE)
target_compile_options(tetherfs_fuzzer PRIVATE -idirafter${resource_directory}/include)
if(NOT TETHERFS_SANITIZERS MATCHES address)
  return()
endif()

# An edge counter costs one increment and needs no libFuzzer at link time, so the unit tests and the
# simulator share these objects with the fuzzer. Tracing comparisons would slow them down.
set(coverage_option -fsanitize-coverage=inline-8bit-counters,pc-table)
foreach(layer chunk metadata raft rpc storage)
  target_compile_options(tetherfs_${layer} PRIVATE ${coverage_option})
endforeach()
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/client/handle.cpp
                            ${PROJECT_SOURCE_DIR}/src/runtime/net/receive_buffer.cpp
                            ${PROJECT_SOURCE_DIR}/src/runtime/tls/tls_session.cpp
                            DIRECTORY ${PROJECT_SOURCE_DIR}/src
                            PROPERTIES COMPILE_OPTIONS ${coverage_option})

# A failing input is saved in this build directory.
function(add_fuzz_test name target run_count)
  add_test(NAME fuzz.${name} COMMAND tetherfs_fuzzer --target=${target} -seed=1 -runs=${run_count}
                                     -max_len=2048 -timeout=60 -verbosity=0 ${ARGN})
  set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz TIMEOUT 600)
endfunction()

add_fuzz_test(tls_handshake tls_handshake 1000)
add_fuzz_test(frames frames 500)
add_fuzz_test(session session 3000)
add_fuzz_test(handle handle 20000)
add_fuzz_test(corrupt_log corrupt_log 2000)
add_fuzz_test(forged_log forged_log 3000)
add_fuzz_test(chunk_file chunk_file 3000)
add_fuzz_test(raft_node raft_node 1500)
add_fuzz_test(client_requests client_requests 120)

# Each ends at the first violation of `property`, long before the last run.
function(add_detection_test target bug property)
  add_fuzz_test(detects_${bug} ${target} 20000 --planted-bug=${bug})
  set_tests_properties(fuzz.detects_${bug} PROPERTIES PASS_REGULAR_EXPRESSION ${property})
endfunction()

add_detection_test(corrupt_log log-ends-at-corruption "corruption is not read as the log's end")
add_detection_test(raft_node vote-after-data-loss "a recovering node does not vote")
add_detection_test(client_requests no-stored-reply "a retried mutation has the same reply")
add_detection_test(client_requests no-ancestor-validation unreachable_directory)
