cmake_minimum_required(VERSION 3.25)
project(CanopyCExample LANGUAGES C)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(canopy REQUIRED IMPORTED_TARGET canopy)

add_executable(locate locate.c)
target_link_libraries(locate PRIVATE PkgConfig::canopy Threads::Threads)
