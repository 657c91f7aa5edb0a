file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(tetherfs_black_box ${sources})
target_link_libraries(tetherfs_black_box PRIVATE tetherfs_cluster_support tetherfs_conflict_workload
                      tetherfs_verify)
add_dependencies(tetherfs_black_box tetherfs skewed_clock)
