# A project outside TetherFS that uses the installed library.
cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES CXX)

find_package(TetherFS 0.1 REQUIRED)
add_executable(consumer consumer.cpp)
target_link_libraries(consumer PRIVATE TetherFS::client)
