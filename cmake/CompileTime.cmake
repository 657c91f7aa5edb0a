# Most of a source's compile time goes to its headers. ccache caches the users of a precompiled
# header only with this sloppiness, and only if that header holds no modification time.
set(CMAKE_CXX_COMPILER_LAUNCHER
    env CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros ccache)
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")

# Precompiles the common headers and those in ARGN, if `target` has enough sources to gain from it.
# ARGN names the large headers that most sources of `target` include, as <header> or as a path below
# the repository's root. A wrong path is an error also if precompiled headers are disabled.
function(precompile_headers target)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/ REGEX "^[^<]")
  foreach(header ${ARGN})
    if(header MATCHES "^[^<]" AND NOT EXISTS ${header})
      message(FATAL_ERROR "The precompiled header ${header} of ${target} does not exist")
    endif()
  endforeach()
  get_target_property(sources ${target} SOURCES)
  list(LENGTH sources source_count)
  if(source_count LESS 8)
    return()
  endif()
  target_precompile_headers(${target} PRIVATE
    <algorithm> <chrono> <coroutine> <deque> <filesystem> <functional> <future> <map> <random>
    <ranges> <set> <span> <thread> <variant>
    <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
    <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
    <absl/functional/any_invocable.h> <fmt/format.h> <google/protobuf/extension_set.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/message.h>
    <spdlog/spdlog.h> <tl/expected.hpp> ${ARGN})
endfunction()

# For a test program, which spends its time in the libraries that it links.
function(reduce_test_compile_time target)
  precompile_headers(${target} <gmock/gmock.h> ${ARGN})
  target_compile_options(${target} PRIVATE -O1 -fno-inline-functions)
endfunction()
