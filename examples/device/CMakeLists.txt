cmake_minimum_required(VERSION 3.25)
project(CanopyDeviceExample LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
find_package(Canopy 0.3 REQUIRED)

add_executable(embed embed.cpp)
target_link_libraries(embed PRIVATE Canopy::device Canopy::dsp Canopy::store)
