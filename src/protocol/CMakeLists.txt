set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)

foreach(schema ${schemas})
  cmake_path(GET schema STEM name)
  set(output ${generated_directory}/protocol/${name}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory} ${schema}
    DEPENDS ${schema})
  list(APPEND generated_sources ${output}.cc)
endforeach()

add_custom_target(generate_protocol DEPENDS ${generated_sources})
add_library(tetherfs_protocol STATIC ${sources} ${generated_sources})
add_dependencies(tetherfs_protocol generate_protocol)
target_include_directories(tetherfs_protocol SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
target_link_libraries(tetherfs_protocol PUBLIC tetherfs_base protobuf::libprotobuf)
