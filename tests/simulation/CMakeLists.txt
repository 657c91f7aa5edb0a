file(GLOB runtime_sources CONFIGURE_DEPENDS runtime/*.cpp)
add_library(tetherfs_simulated_runtime STATIC ${runtime_sources})
target_link_libraries(tetherfs_simulated_runtime PUBLIC tetherfs_runtime tetherfs_storage)
