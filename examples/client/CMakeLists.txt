cmake_minimum_required(VERSION 3.25)
project(CanopyExample LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
find_package(Canopy REQUIRED)

add_executable(where where.cpp)
target_link_libraries(where PRIVATE Canopy::client)
