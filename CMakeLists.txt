cmake_minimum_required(VERSION 3.25)
project(Canopy VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
option(CANOPY_TESTS "Build the tests and benchmarks" ${PROJECT_IS_TOP_LEVEL})

include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)
include(cmake/Instrument.cmake)
include(cmake/Isolation.cmake)

if(CANOPY_TESTS)
  enable_testing()
  canopy_add_folders(src tests)
  if(NOT CANOPY_INSTRUMENT)
    canopy_add_folders(bench)
  endif()
else()
  canopy_add_folders(src)
endif()
include(cmake/Install.cmake)
# Last of all, so that no later line can add a link.
cmake_language(DEFER CALL canopy_enforce_isolation)

# What `canopy run` and an app need, without the tests.
add_custom_target(programs)
add_dependencies(programs canopy canopyd canopy_shared canopy_diskshim_preload)
