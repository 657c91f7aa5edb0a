file(GLOB_RECURSE workload_sources CONFIGURE_DEPENDS library/*.cpp mount/*.cpp)
if(workload_sources)
  add_library(tetherfs_black_box_workloads STATIC ${workload_sources})
  target_link_libraries(tetherfs_black_box_workloads PUBLIC tetherfs_verify
                        tetherfs_conflict_workload)
endif()
