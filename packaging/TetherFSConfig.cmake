# Defines the target TetherFS::client. The libraries are static, so it needs their dependencies.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(absl)
find_dependency(fmt)
find_dependency(OpenSSL 3)
find_dependency(spdlog)
find_dependency(Protobuf)
find_dependency(PkgConfig)
pkg_check_modules(tomlplusplus REQUIRED QUIET IMPORTED_TARGET tomlplusplus)
pkg_check_modules(xxhash REQUIRED QUIET IMPORTED_TARGET libxxhash)

include(${CMAKE_CURRENT_LIST_DIR}/TetherFSTargets.cmake)
