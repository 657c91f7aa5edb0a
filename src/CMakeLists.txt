# The largest header that most sources of a layer include.
set(bench_precompiled_header src/bench/measurement.h)
set(chunk_precompiled_header src/chunk/leader.h)
set(client_precompiled_header src/client/session.h)
set(control_precompiled_header src/control/cluster_health.h)
set(metadata_precompiled_header src/metadata/leader/leader_term.h)
set(mount_precompiled_header src/mount/upcall.h)
set(replication_precompiled_header src/replication/replica_parts.h)
set(rpc_precompiled_header src/rpc/envelope.h)
set(server_precompiled_header src/server/server.h)
set(vfs_precompiled_header src/vfs/services.h)

# Builds the sources below `directory` as the library tetherfs_<directory>.
function(add_layer directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_library(tetherfs_${directory} STATIC ${sources})
  target_link_libraries(tetherfs_${directory} PUBLIC ${ARGN})
  precompile_headers(tetherfs_${directory} ${${directory}_precompiled_header})
endfunction()

add_layer(base absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
          absl::function_ref absl::inlined_vector absl::node_hash_map absl::strings fmt::fmt
          spdlog::spdlog PkgConfig::tomlplusplus PkgConfig::xxhash Threads::Threads)
target_include_directories(tetherfs_base PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>)

add_subdirectory(protocol)
add_layer(runtime tetherfs_base OpenSSL::SSL)
add_layer(metrics tetherfs_runtime PkgConfig::prometheus)
add_layer(rpc tetherfs_protocol tetherfs_runtime)
add_layer(raft tetherfs_protocol)
add_layer(storage tetherfs_protocol tetherfs_runtime rocksdb PkgConfig::zstd)
add_layer(replication tetherfs_raft tetherfs_rpc tetherfs_storage)
add_layer(metadata tetherfs_replication)
add_layer(chunk tetherfs_replication PkgConfig::isal)
add_layer(control tetherfs_replication)
add_layer(server tetherfs_chunk tetherfs_control tetherfs_metadata tetherfs_metrics)
add_layer(client tetherfs_rpc)
add_layer(vfs tetherfs_client)
add_layer(mount tetherfs_metrics tetherfs_vfs PkgConfig::fuse3 PkgConfig::systemd)
add_layer(verify tetherfs_client tetherfs_metadata)
add_layer(bench tetherfs_client tetherfs_control tetherfs_verify)

# libtetherfs.so exports only the C API.
file(GLOB c_api_sources CONFIGURE_DEPENDS c_api/*.cpp)
add_library(tetherfs_c_api SHARED ${c_api_sources})
target_link_libraries(tetherfs_c_api PRIVATE tetherfs_client)
target_link_options(tetherfs_c_api PRIVATE LINKER:--as-needed LINKER:--gc-sections
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/c_api/exports.map)
set_target_properties(tetherfs_c_api PROPERTIES OUTPUT_NAME tetherfs SOVERSION 0)
set_target_properties(tetherfs_base tetherfs_protocol tetherfs_runtime tetherfs_rpc tetherfs_client
                      PROPERTIES POSITION_INDEPENDENT_CODE ON)

# It needs only glibc, because a program may bring its own libstdc++. Lazy binding would save all
# registers on the stack of a signal handler.
add_library(tetherfs_preload MODULE preload/preload.cpp)
target_include_directories(tetherfs_preload PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(tetherfs_preload PRIVATE -fno-exceptions -fno-delete-null-pointer-checks
                       -fno-sanitize=all)
target_link_options(tetherfs_preload PRIVATE -nostdlib++ -fno-sanitize=all LINKER:--as-needed
                    LINKER:-z,now)
set_target_properties(tetherfs_preload PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS cli/*.cpp)
add_executable(tetherfs ${cli_sources})
add_dependencies(tetherfs tetherfs_preload)
precompile_headers(tetherfs <CLI/CLI.hpp> <nlohmann/json.hpp> src/cli/membership.h)
# These archives precede the shared libraries, and so replace them. That saves an indirect call for
# each field and allocation: see journal/request-path.md.
find_library(PROTOBUF_ARCHIVE libprotobuf.a REQUIRED)
find_library(JEMALLOC_ARCHIVE libjemalloc_pic.a REQUIRED)
if(NOT TETHERFS_SANITIZERS)
  target_link_libraries(tetherfs PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${JEMALLOC_ARCHIVE}>"
                        ${PROTOBUF_ARCHIVE})
  # The alignment is for map_code_with_huge_pages.
  target_link_options(tetherfs PRIVATE LINKER:--as-needed LINKER:-z,max-page-size=0x200000
                      LINKER:-z,separate-code)
endif()
target_link_libraries(tetherfs PRIVATE tetherfs_bench tetherfs_mount tetherfs_server absl::time)
target_compile_definitions(tetherfs PRIVATE TETHERFS_VERSION="${PROJECT_VERSION}")
