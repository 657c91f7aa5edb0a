# Tests on real processes. Each test has its own directory and ports, so they can run in parallel.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cluster_test ${sources})
target_link_libraries(cluster_test PRIVATE tetherfs_bench tetherfs_server tetherfs_conflict_workload
                      GTest::gmock GTest::gtest_main)
set_property(SOURCE build_paths.cpp PROPERTY COMPILE_DEFINITIONS
             TETHERFS_BINARY="$<TARGET_FILE:tetherfs>"
             EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples"
             PRELOAD_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
add_dependencies(cluster_test tetherfs)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2)

file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cpp)
foreach(source ${preload_sources})
  cmake_path(GET source STEM name)
  add_library(${name} MODULE ${source})
  add_dependencies(cluster_test ${name})
endforeach()
