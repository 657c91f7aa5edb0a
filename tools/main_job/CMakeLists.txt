# The programs of the main job. They link no part of the product, so they measure any release.
add_executable(tetherfs_commit_floor commit_floor.cpp floor_protocol.cpp)
target_link_libraries(tetherfs_commit_floor PRIVATE Threads::Threads)
add_executable(tetherfs_publish_load publish_load.cpp worker.cpp floor_protocol.cpp)
target_link_libraries(tetherfs_publish_load PRIVATE Threads::Threads)
add_custom_target(main_job DEPENDS tetherfs tetherfs_commit_floor tetherfs_publish_load)
