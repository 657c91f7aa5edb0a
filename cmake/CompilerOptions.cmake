set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Wimplicit-fallthrough -Werror
                    -Wno-missing-designated-field-initializers -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)

if(TETHERFS_SANITIZERS)
  add_compile_options(-O1 -g1 -fsanitize=${TETHERFS_SANITIZERS} -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${TETHERFS_SANITIZERS})
endif()

if(TETHERFS_PLANTED_BUGS)
  if(CMAKE_BUILD_TYPE MATCHES "Rel")
    message(FATAL_ERROR "TETHERFS_PLANTED_BUGS cannot be set in a ${CMAKE_BUILD_TYPE} build")
  endif()
  add_compile_definitions(TETHERFS_PLANTED_BUGS)
endif()
