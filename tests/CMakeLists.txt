find_package(GTest REQUIRED)
include(GoogleTest)
include_directories(${CMAKE_CURRENT_SOURCE_DIR})

add_custom_target(unit_tests)

add_subdirectory(simulation)
add_subdirectory(unit)
add_subdirectory(cluster)
add_subdirectory(black_box)
add_subdirectory(kernel_contract)
add_subdirectory(property)
add_subdirectory(fuzz)
add_subdirectory(replay)
